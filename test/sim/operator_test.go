package sim

import (
	"context"
	"strings"
	"time"

	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/core/mapping"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/core/spec"
)

const (
	pollInterval = 150 * time.Millisecond
	// commandTimeout is how long the operator waits for one command.
	commandTimeout = 12 * time.Second
	// stormPatience is how long the operator insists before the storm is called off.
	stormPatience = 15 * time.Second
	// healingTime is how long a cluster without faults has to get anywhere.
	healingTime = 60 * time.Second
)

// operator runs the migration.
type operator struct {
	*world
	dice *dice
	// nerves decide how to roll back.
	nerves  *dice
	caller  *caller
	storm   *storm
	foreign map[foreignWrite]bool
	// listed has those that have been seen on record.
	listed map[foreignWrite]bool
}

func newOperator(w *world) *operator {
	return &operator{world: w, foreign: map[foreignWrite]bool{}, listed: map[foreignWrite]bool{}, dice: newDice(w.seed, "operator"), nerves: newDice(w.seed, "nerves"), caller: w.newCaller(w.newProcess("operator"))}
}

func (w *world) file() spec.File {
	rules := mapping.Rules{entries: {EveryVersion: true}}
	if w.claimer != nil {
		rules[handles] = mapping.TableRule{Claims: true}
	}
	if w.families {
		rules[items] = mapping.TableRule{Embed: &mapping.EmbedRule{In: accounts}}
	}
	return spec.File{
		Name: "ledger", Source: spec.Endpoint{URL: string(side.Source)}, Target: spec.Endpoint{URL: string(side.Target)},
		Mapping:           rules,
		MaxBytesPerSecond: w.bytesPerSecond, MaxRetainedLogBytes: w.retainedBytes,
	}
}

func command[Request, Reply any](o *operator, call api.Call[Request, Reply], request Request) (Reply, error) {
	ctx, cancel := context.WithTimeout(o.ctx, commandTimeout)
	defer cancel()
	o.tell("operator: %s %+v", call.Name, request)
	reply, err := call.Do(ctx, o.caller, request)
	o.tell("operator: %s returns %+v, %v", call.Name, reply, err)
	return reply, err
}

// work takes the migration through a storm, and then demands that it gets ready
// and ends with both sides right.
func (o *operator) work() {
	o.sleep(o.dice.between(10*time.Millisecond, 400*time.Millisecond))
	var wakes time.Time
	if o.oneLoss {
		o.start()
		for range 1 + o.dice.below(2) {
			o.switchAndLoseANode()
		}
	} else {
		o.storm = o.startStorm()
		o.start()
		for range 1 + o.dice.below(4) {
			step := pick(o.dice, o.switchSides, o.switchAndMeddle, o.switchAndMeddle, o.tamper, nil)
			if step == nil {
				o.sleep(o.dice.between(10*time.Millisecond, 2*time.Second))
				step = pick(o.dice, o.pauseAndResume, o.sweepAgain, o.recopyATable, o.abort)
			}
			step()
		}
		o.storm.end()
		wakes = o.storm.wakes
	}
	o.settle()
	o.end()
	// Late messages and sleepers arrive, and the application goes on.
	o.oracle.quiet.Store(false)
	o.sleep(max(time.Until(wakes), 0) + 700*time.Millisecond)
	if wrong := o.oracle.wrong(o.oracle.state().Live); wrong != nil {
		o.violate("lost write", "at the end, the live side has %v wrong", wrong)
	}
}

// insist repeats something until it is done, which it must be once faults have healed.
func (o *operator) insist(what string, done func() bool) {
	for since := time.Now(); !done() && o.sleep(pollInterval); {
		if time.Since(since) > healingTime && !o.stormy.Load() {
			status, err := o.status()
			o.violate("no progress", "cannot %s: phase %s, blockers %q, errors %q, %v", what, status.Phase, status.Blockers, status.Errors, err)
		}
		if time.Since(since) > stormPatience && o.stormy.Load() {
			o.storm.end()
			since = time.Now()
		}
	}
}

// awhile repeats something until it is done, or the operator loses patience.
func (o *operator) awhile(patience time.Duration, done func() bool) bool {
	for since := time.Now(); !done(); {
		if time.Since(since) > patience || !o.sleep(pollInterval) {
			return false
		}
	}
	return true
}

func (o *operator) status() (api.Status, error) {
	return api.GetStatus.Do(o.ctx, o.caller, api.Nothing{})
}

func (o *operator) start() {
	o.oracle.setEnded(false)
	o.insist("start", func() bool {
		if stage := o.oracle.state().Stage; stage == plan.None || stage == plan.Ended {
			_, _ = command(o, api.Start, o.file())
		}
		return o.oracle.state().Stage == plan.Running
	})
}

// tend does what the status asks for, and reports whether a switch would be accepted.
func (o *operator) tend() (ready bool) {
	status, err := o.status()
	switch {
	case err != nil:
	case status.ForeignWrites > 0 && (status.Live == side.Source || status.Phase == api.Halted):
		o.dismissForeign()
	case status.Phase == api.Paused:
		_, _ = command(o, api.Adjust, api.Adjustment{Paused: new(false)})
	case status.Phase == api.Halted:
		var halted []string
		for _, table := range status.Tables {
			if table.Halt != "" && o.oracle.state().Halt == nil {
				halted = append(halted, table.Name)
			}
		}
		o.oracle.allow(gaps|drift, halted...)
		o.count("halts", 1)
		// The application may have deleted a table's last row during the halt, which looks like a loss.
		if _, err := command(o, api.Recopy, api.RecopyRequest{Tables: halted}); err != nil && strings.Contains(err.Error(), "is empty on the target") {
			_, _ = command(o, api.Recopy, api.RecopyRequest{Tables: halted, AcceptLoss: o.tables()})
		}
	case status.Drift > 0 && status.Phase == api.Replicating && o.oracle.allows(drift|repairs):
		_, _ = command(o, api.Repair, api.RepairRequest{})
	}
	return status.Ready
}

func (o *operator) switchSides() {
	o.awhile(o.dice.between(300*time.Millisecond, 10*time.Second), o.tend)
	if o.switchNow(); o.oracle.state().Live == side.Target && o.nerves.chance(0.3) {
		o.count("rollbacks asked for at once", 1)
		o.switchNow()
	}
}

func (o *operator) switchNow() {
	before := o.oracle.state()
	request := api.SwitchRequest{To: before.Live.Other()}
	if request.To == side.Source && !o.oneLoss { // These two give up no write.
		request.SlowWrites, request.MaxPause = o.nerves.chance(0.2), pick(o.nerves, 0, 0, 8*time.Second)
	}
	_, err := command(o, api.Switch, request)
	after := o.oracle.state()
	switch {
	case err == nil && after.Live == before.Live:
		o.violate("wrong answer", "a switch succeeded, and the %s is still live", after.Live)
	case after.Live != before.Live:
		o.count("switches to the "+string(after.Live), 1)
	case after.Attempt > before.Attempt:
		o.count("switches given up", 1)
	}
}

func (o *operator) pauseAndResume() {
	_, _ = command(o, api.Adjust, api.Adjustment{Paused: new(true)})
	o.sleep(o.dice.between(50*time.Millisecond, 2*time.Second))
	_, _ = command(o, api.Adjust, api.Adjustment{Paused: new(false)})
}

func (o *operator) sweepAgain() { _, _ = command(o, api.Verify, api.VerifyRequest{Full: true}) }

func (o *operator) recopyATable() {
	table := pick(o.dice, o.tables()...)
	if o.oracle.allow(gaps, table); o.oracle.state().Attempt > 0 || o.caller.answering.Load() > 0 {
		// The source is mended key by key, and differs meanwhile.
		o.oracle.allow(drift, table)
	}
	o.count("recopies", 1)
	_, _ = command(o, api.Recopy, api.RecopyRequest{Tables: []string{table}})
}

// abort asks for an abort whichever side is live, and starts again if it is accepted.
func (o *operator) abort() {
	if _, err := command(o, api.Abort, api.AbortRequest{}); err == nil {
		o.count("aborts", 1)
		o.oracle.setEnded(true)
		if state := o.oracle.state(); state.Live != side.Source || state.Switch != nil {
			o.violate("wrong answer", "abort was accepted while the %s was live, and the switch was %v", state.Live, state.Switch)
		}
		o.sleep(o.dice.between(10*time.Millisecond, time.Second))
	}
	o.awaitCommands()
	if o.oracle.state().Stage != plan.Running {
		o.oracle.allow(gaps)
		o.start()
	}
}

// awaitCommands waits until no node is at work on a command that the operator gave up on.
func (o *operator) awaitCommands() bool {
	return o.awhile(2*time.Second, func() bool { return o.caller.answering.Load() == 0 && o.oracle.state().Switch == nil })
}

// settle demands that the migration gets ready, and that both sides are then right.
func (o *operator) settle() {
	o.insist("get ready", func() bool { return o.tend() && !o.poisoned() })
	if !o.oneLoss && o.dice.chance(0.3) {
		live := o.oracle.state().Live
		o.insist("switch", func() bool {
			if o.tend() && o.oracle.state().Live == live {
				o.switchNow()
			}
			return o.oracle.state().Live != live
		})
	}
	o.insist("make the sides equal", func() bool {
		// A poisoned write from the storm may have been slow, and needs overwriting too.
		o.oracle.quiet.Store(!o.poisoned())
		return o.tend() && o.oracle.wrong(side.Source) == nil && o.oracle.wrong(side.Target) == nil
	})
	o.oracle.quiet.Store(false)
	o.sleep(o.dice.between(time.Millisecond, 200*time.Millisecond))
}

// poisoned reports whether the application has yet to overwrite a row that a side rejects.
func (o *operator) poisoned() bool {
	for _, table := range o.existingTables() {
		for id := range warmIDs {
			if valueOf(o.oracle.latest(rowID{table, id}), secondColumn) < 0 {
				return true
			}
		}
	}
	return false
}

func (o *operator) end() {
	o.accountForForeign()
	o.insist("end", func() bool {
		if o.oracle.state().Live == side.Target {
			_, err := command(o, api.Finish, api.FinishRequest{})
			if err != nil && strings.Contains(err.Error(), "lost a part of its log") {
				o.dismissForeign()
			}
			return err == nil
		}
		_, err := command(o, api.Abort, api.AbortRequest{})
		return err == nil
	})
	o.oracle.setEnded(true)
}
