package drift

import (
	"context"
	"errors"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/core/side/memside"
	"github.com/tidemark/tidemark/internal/core/side/memside/memtest"
	"github.com/tidemark/tidemark/internal/core/spec"
	"github.com/tidemark/tidemark/internal/role/control/duty"
	"github.com/tidemark/tidemark/internal/role/control/kv/memkv"
	"github.com/tidemark/tidemark/internal/role/control/migration"
	"github.com/tidemark/tidemark/internal/role/control/records"
)

const limit = 1000

// rig is a keeper without workers. Only a key of no table gets a verdict.
type rig struct {
	*Keeper
	*memtest.Pair
	connections *duty.Connections
	t           *testing.T
}

func newRig(t *testing.T) *rig {
	d := &rig{Pair: memtest.NewPair(t, memside.Options{}, memside.Options{}), t: t}
	d.connections = duty.NewConnections(records.New(&memkv.Store{}, memkv.NoSeal{}), func(ctx context.Context, config side.Config) (side.Side, error) {
		return map[string]*memside.Store{"source": d.Source, "target": d.Target}[config.URL].Open(ctx, config)
	})
	d.elect()
	file := spec.File{Source: spec.Endpoint{URL: "source"}, Target: spec.Endpoint{URL: "target"}, MaxMismatches: limit}
	d.apply(migration.Started{Plan: &plan.Plan{Migration: "story", Revision: 1, File: file, Tables: []*record.Table{d.Table}}},
		migration.Prepared{Migration: "story"}, migration.JobDone{ID: 1}, migration.JobDone{ID: 2}, migration.JobDone{ID: 3})
	return d
}

func (d *rig) elect() {
	pulse, err := d.connections.Records.Pulse(d.t.Context())
	d.Must(err)
	stored, err := d.connections.Records.TakeOver(d.t.Context(), pulse, "here")
	d.Must(err)
	term, err := duty.NewTerm(d.t.Context(), d.connections, stored)
	d.Must(err)
	d.Keeper, err = New(d.t.Context(), term)
	d.Must(err)
}

func (d *rig) apply(events ...migration.Event) {
	for _, event := range events {
		_, err := d.term.Apply(d.t.Context(), event)
		d.Must(err)
	}
}

func (d *rig) revise(r migration.Revision) {
	d.apply(migration.Revised{Revision: r, Generation: d.term.Latest().Generation})
}

// admits reports whether some suspects are taken within a minute.
func (d *rig) admits(table string, count int, patient bool) bool {
	ctx, cancel := context.WithTimeout(d.t.Context(), time.Minute)
	defer cancel()
	suspects := make([]plan.Suspect, count)
	for i := range suspects {
		suspects[i] = plan.Suspect{Table: table, Key: d.Table.AppendKey(nil, record.IntValue(int64(i)))}
	}
	_, err := d.Keeper.Accuse(ctx, api.Accusation{Migration: "story", Suspects: suspects, Patient: patient})
	if !errors.Is(err, context.DeadlineExceeded) {
		d.Must(err)
	}
	return err == nil
}

// round runs one round, and returns the halt, if any.
func (d *rig) round() string {
	now, err := d.term.Situation(d.t.Context())
	d.Must(err)
	d.Must(d.runRound(d.t.Context(), now))
	return d.term.Latest().Halt.String()
}

func TestASweepWaitsForVerdictsButNeverForACopy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newRig(t)
		if !d.admits("gone", limit/patientDivisor+1, true) || d.admits("gone", 1, true) || !d.admits("gone", 1, false) {
			t.Fatal("a long queue must stop patient accusers, and only those")
		}
		if d.round(); !d.admits(d.Table.Name, limit, true) || d.admits("gone", 1, true) {
			t.Fatal("verdicts must make room, once")
		}
		if d.revise(migration.Revision{Recopy: []string{d.Table.Name}}); !d.admits("gone", 1, true) {
			t.Fatal("a sweep waits during a copy")
		}
	})
}

func TestTooManySuspectsHaltEvenAcrossLeaders(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newRig(t)
		d.admits(d.Table.Name, limit+spareSuspects, false)
		if halt := d.round(); halt != "" {
			t.Fatalf("at the limit: %s", halt)
		}
		d.elect()
		d.admits(d.Table.Name, 1, false)
		if halt := d.round(); !strings.Contains(halt, "33769 keys await their check") {
			t.Fatalf("past the limit, the halt is %q", halt)
		}
		d.revise(migration.Revision{Restart: true})
		if halt := d.round(); halt != "" {
			t.Fatalf("after a recopy: %s", halt)
		}
	})
}

// A sweep that goes on accusing must not keep the rounds from a batch that it has passed over.
func TestAnOldSuspectIsAskedAboutAgainWhileNewOnesKeepComing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newRig(t)
		d.admits(d.Table.Name, 1, false)
		cleared := d.term.Cleared()
		keepComing := func() {
			for range roundBatches + 1 {
				d.admits("gone", 1, false)
			}
			d.round()
		}
		keepComing()
		// The first suspect can now have its verdict.
		first, err := d.term.Suspects(t.Context(), "", 1)
		d.Must(err)
		first[0].Suspects[0].Table = "gone"
		d.Must(d.term.Rewrite(t.Context(), first[0]))
		for range 3 {
			keepComing()
		}
		if done, err := cleared(t.Context()); !done {
			t.Errorf("the first suspect still waits (%v)", err)
		}
	})
}

// A late answer is of no use, so a round that gave up too soon would ask for ever.
func TestAFullRoundWaitsForASlowLane(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newRig(t)
		d.admits(d.Table.Name, 4096, false)
		cleared := d.term.Cleared()
		report := api.Report{Worker: "slow", Slots: 1, Migration: "story"}
		beat := func() api.Orders {
			_, err := d.term.Situation(t.Context())
			d.Must(err)
			d.term.Board.Tick()
			orders, _ := d.term.Board.Heartbeat(report)
			d.Hear(report.Answers)
			return orders
		}
		for range 50 {
			beat()
			time.Sleep(duty.Tick)
		}
		var round sync.WaitGroup
		round.Go(func() { d.round() })
		synctest.Wait()
		questions := beat().Questions
		time.Sleep(2 * roundTimeout)
		for _, question := range questions {
			answer := api.Answer{ID: question.ID}
			for _, suspect := range question.Suspects {
				answer.Verdicts = append(answer.Verdicts, plan.Verdict{Suspect: suspect, Kind: plan.Equal})
			}
			report.Answers = append(report.Answers, answer)
		}
		beat()
		round.Wait()
		if done, err := cleared(t.Context()); !done || len(questions) == 0 {
			t.Errorf("after %d slow answers, suspects still wait (%v)", len(questions), err)
		}
	})
}

func TestDriftThatIsForgottenCountsForNothingBeforeTheNextRound(t *testing.T) {
	d := newRig(t)
	d.drift.Store(20_000)
	if err := d.Forget(t.Context()); err != nil || d.Count() != 0 {
		t.Errorf("%d keys still count: %v", d.Count(), err)
	}
}
