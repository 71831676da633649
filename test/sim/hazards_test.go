package sim

import (
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/core/side/memside"
)

// hazard is something that may befall the cluster during a storm.
type hazard func(*storm)

var allHazards = []hazard{
	(*storm).crash, (*storm).crash, (*storm).pause, (*storm).oversleep, (*storm).cutOff, (*storm).restartAll, (*storm).loseEtcd,
	(*storm).loseDisk, (*storm).restoreOldDisk, (*storm).loseLog, (*storm).truncate, (*storm).addColumn,
}

// someHazards picks a few, so that rare ones are not drowned by the rest.
func someHazards(d *dice) (some []hazard) {
	for _, h := range allHazards {
		if d.chance(0.2) {
			some = append(some, h)
		}
	}
	return some
}

// storm brings about one hazard after another.
type storm struct {
	*world
	dice *dice
	// calm is closed when the storm is over.
	calm chan struct{}
	// strikes asks for a hazard of any kind, at once.
	strikes chan struct{}
	// healing waits for all harm to pass, but for a process that oversleeps.
	healing sync.WaitGroup
	// sleeper wakes after a switch or the end, and not before wakes.
	sleeper *process
	wakes   time.Time
	columns int
}

func (w *world) startStorm() *storm {
	s := &storm{world: w, dice: newDice(w.seed, "storm"), calm: make(chan struct{}), strikes: make(chan struct{}, 1)}
	w.stormy.Store(true)
	s.healing.Go(func() {
		for {
			hazards := w.hazards
			select {
			case <-time.After(s.dice.between(50*time.Millisecond, 5*time.Second)):
			case <-s.strikes:
				hazards = allHazards
			case <-s.calm:
				return
			case <-s.ctx.Done():
				return
			}
			if len(hazards) > 0 {
				pick(s.dice, hazards...)(s)
			}
		}
	})
	if w.changesSchema {
		changes := &storm{world: w, dice: newDice(w.seed, "schema"), calm: s.calm}
		s.healing.Go(func() {
			for range 8 {
				if changes.wait(changes.dice.between(20*time.Millisecond, 8*time.Second)) {
					pick(changes.dice, schemaHazards...)(changes)
				}
			}
		})
	}
	return s
}

func (s *storm) strike() {
	select {
	case s.strikes <- struct{}{}:
	default:
	}
}

func (s *storm) end() {
	if !s.stormy.Swap(false) {
		return
	}
	close(s.calm)
	s.healing.Wait()
	s.tell("the storm is over")
}

// wait reports whether the storm is still on after d.
func (s *storm) wait(d time.Duration) bool {
	select {
	case <-time.After(d):
		return true
	case <-s.calm:
	case <-s.ctx.Done():
	}
	return false
}

func (s *storm) happen(what, format string, args ...any) {
	s.count(what, 1)
	s.tell("%s: %s", what, fmt.Sprintf(format, args...))
}

// harm does something to a sound process, more often than not the leader or a
// worker, and undoes it after a while.
func (s *storm) harm(what string, do func(*process) (undo func())) {
	name := pick(s.dice, pick(s.dice, s.names()...), s.leader(), "worker1")
	p, span := s.process(name), s.dice.between(20*time.Millisecond, 5*time.Second)
	if p.silent() || p.ctx.Err() != nil {
		return
	}
	s.happen(what, "%s, for %v", name, span)
	undo := do(p)
	s.healing.Go(func() {
		s.wait(span)
		undo()
	})
}

func (w *world) leader() string {
	if pulse, _ := w.oracle.etcd.Pulse(w.ctx); pulse.Address != "" {
		return pulse.Address
	}
	return controlNames[0]
}

func (w *world) kill(p *process) (restart func()) {
	p.kill()
	return func() { w.launch(p.name) }
}

func cutOff(p *process) (rejoin func()) {
	p.cutOff.Store(true)
	return func() { p.cutOff.Store(false) }
}

func (s *storm) crash()  { s.harm("crashes", s.kill) }
func (s *storm) pause()  { s.harm("pauses", (*process).pause) }
func (s *storm) cutOff() { s.harm("partitions", cutOff) }

// oversleep pauses a process until the migration has moved on without it.
func (s *storm) oversleep() {
	p := s.process(pick(s.dice, pick(s.dice, s.names()...), s.leader(), "worker1"))
	if s.sleeper != nil || p.silent() || p.ctx.Err() != nil {
		return
	}
	s.happen("long pauses", "%s", p.name)
	wake, milestone, further := p.pause(), s.nextMilestone(), s.dice.between(time.Millisecond, 400*time.Millisecond)
	if s.sleeper = p; s.dice.chance(0.03) {
		s.count("pauses of a minute", 1)
		s.wakes = time.Now().Add(time.Minute)
	}
	s.running.Go(func() {
		select {
		case <-milestone:
		case <-s.ctx.Done():
		}
		s.sleep(max(further, time.Until(s.wakes)))
		s.tell("%s wakes", p.name)
		wake()
	})
}

func (s *storm) restartAll() {
	s.happen("cluster restarts", "every node")
	var restarts []func()
	for _, name := range s.names() {
		if p := s.process(name); p.ctx.Err() == nil {
			restarts = append(restarts, s.kill(p))
		}
	}
	s.wait(s.dice.between(10*time.Millisecond, time.Second))
	for _, restart := range restarts {
		restart()
	}
	s.wait(2 * time.Second)
}

func (w *world) holdElection(span time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.etcdDown = time.Now().Add(span)
}

func (s *storm) loseEtcd() {
	span := s.dice.between(100*time.Millisecond, 3*time.Second)
	s.happen("etcd outages", "%v", span)
	s.holdElection(span)
	s.wait(span)
}

// standbyShard picks a shard of the standby side, if one is taking replay.
func (s *storm) standbyShard() (role side.Role, shard int, ok bool) {
	state := s.oracle.state()
	role = state.Live.Other()
	shard = s.dice.below(max(s.options[role].Shards, 1))
	return role, shard, state.Stage == plan.Running && s.oracle.fence(role, shard).Step == side.Standby
}

func (s *storm) loseDisk() {
	if role, shard, ok := s.standbyShard(); ok && role == side.Target {
		s.happen("disks lost", "%s %d", role, shard)
		s.oracle.allow(gaps | drift | recopies)
		s.stores[role].Restore(shard, memside.Disk{})
	}
}

func (s *storm) restoreOldDisk() {
	role, shard, ok := s.standbyShard()
	disk, migration, age := s.stores[role].Snapshot(shard), s.oracle.state().Migration, s.dice.between(5*time.Millisecond, 4*time.Second)
	if !ok || !s.wait(age) || s.oracle.fence(role, shard).Step != side.Standby || s.oracle.state().Migration != migration {
		return
	}
	s.happen("old disks", "%s %d, from %v ago", role, shard, age)
	s.oracle.allow(gaps | drift | recopies | map[side.Role]excuse{side.Source: halts}[role])
	s.stores[role].Restore(shard, disk)
}

func (s *storm) loseLog() {
	role := pick(s.dice, roles...)
	stream := s.dice.below(max(s.options[role].Shards, 1))
	s.happen("logs lost", "%s %d", role, stream)
	s.oracle.allow(halts | recopies)
	s.stores[role].TrimLog(stream)
}

// sourceIsLive reports whether the source's fence would let a statement through.
func (s *storm) sourceIsLive() bool { return s.oracle.fence(side.Source, 0).Step == side.Live }

func (s *storm) truncate() {
	if table := pick(s.dice, s.tables()...); s.sourceIsLive() {
		s.happen("truncations", "%s", table)
		s.oracle.allow(gaps, table)
		s.stores[side.Source].Truncate(shapeOf(table))
	}
}

func (s *storm) addColumn() {
	if s.families { // a store keeps the items where the new column would be
		return
	}
	if table := pick(s.dice, s.tables()...); s.sourceIsLive() && s.columns < 3 {
		s.columns++
		s.happen("columns added", "%s", table)
		if err := s.stores[side.Source].AddColumn(table, record.Column{Name: strings.Repeat("x", s.columns), Type: record.Int64}); err != nil {
			s.violate("setup", "%v", err)
		}
	}
}
