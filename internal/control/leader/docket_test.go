package leader

import (
	"context"
	"errors"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidemark/tidemark/internal/api"
	"github.com/tidemark/tidemark/internal/control/kv/memkv"
	"github.com/tidemark/tidemark/internal/control/records"
	"github.com/tidemark/tidemark/internal/control/steward"
	"github.com/tidemark/tidemark/internal/plan"
	"github.com/tidemark/tidemark/internal/record"
	"github.com/tidemark/tidemark/internal/side"
	"github.com/tidemark/tidemark/internal/side/memside"
	"github.com/tidemark/tidemark/internal/side/memside/memtest"
	"github.com/tidemark/tidemark/internal/spec"
)

const docketLimit = 1000

// docket is a leader without workers. Only a key of no table gets a verdict.
type docket struct {
	*Leader
	*memtest.Pair
	t *testing.T
}

func newDocket(t *testing.T) *docket {
	d := &docket{Pair: memtest.NewPair(t, memside.Options{}, memside.Options{}), t: t}
	d.elect(steward.New(records.New(&memkv.Store{}, memkv.NoSeal{}), func(ctx context.Context, config side.Config) (side.Side, error) {
		return map[string]*memside.Store{"source": d.Source, "target": d.Target}[config.URL].Open(ctx, config)
	}))
	file := spec.File{Source: spec.Endpoint{URL: "source"}, Target: spec.Endpoint{URL: "target"}, MaxMismatches: docketLimit}
	d.edit(func(e *records.Edit) {
		d.Must(begin(e, &plan.Plan{Migration: "story", Revision: 1, File: file, Tables: []*record.Table{d.Table}}, ""))
		e.Stage = plan.Running
	})
	return d
}

func (d *docket) elect(s *steward.Steward) {
	pulse, err := s.Records.Pulse(d.t.Context())
	d.Must(err)
	term, err := s.Records.TakeOver(d.t.Context(), pulse, "here")
	d.Must(err)
	d.Leader, err = New(d.t.Context(), s, term)
	d.Must(err)
}

func (d *docket) edit(edit func(*records.Edit)) {
	_, err := d.term.Change(d.t.Context(), func(e *records.Edit) error { edit(e); return nil })
	d.Must(err)
}

// admits reports whether some suspects are taken within a minute.
func (d *docket) admits(table string, count int, patient bool) bool {
	ctx, cancel := context.WithTimeout(d.t.Context(), time.Minute)
	defer cancel()
	suspects := make([]plan.Suspect, count)
	for i := range suspects {
		suspects[i] = plan.Suspect{Table: table, Key: d.Table.AppendKey(nil, record.IntValue(int64(i)))}
	}
	_, err := d.Leader.Accuse(ctx, api.Accusation{Migration: "story", Suspects: suspects, Patient: patient})
	if !errors.Is(err, context.DeadlineExceeded) {
		d.Must(err)
	}
	return err == nil
}

// round holds one round of the court, and returns the halt, if any.
func (d *docket) round() string {
	now, err := d.situation(d.t.Context())
	d.Must(err)
	d.Must(d.holdCourt(d.t.Context(), now))
	return d.term.Latest().Halt
}

func TestASweepWaitsForVerdictsButNeverForACopy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newDocket(t)
		if !d.admits("gone", docketLimit/patientDivisor+1, true) || d.admits("gone", 1, true) || !d.admits("gone", 1, false) {
			t.Fatal("a long queue must stop patient accusers, and only those")
		}
		if d.round(); !d.admits(d.Table.Name, docketLimit, true) || d.admits("gone", 1, true) {
			t.Fatal("verdicts must make room, once")
		}
		if d.edit(func(e *records.Edit) { e.AddJob(plan.Job{Kind: plan.Copy}) }); !d.admits("gone", 1, true) {
			t.Fatal("a sweep waits during a copy")
		}
	})
}

func TestTooManySuspectsHaltEvenAcrossLeaders(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newDocket(t)
		d.admits(d.Table.Name, docketLimit+spareSuspects, false)
		if halt := d.round(); halt != "" {
			t.Fatalf("at the limit: %s", halt)
		}
		d.elect(d.steward)
		d.admits(d.Table.Name, 1, false)
		if halt := d.round(); !strings.Contains(halt, "33769 keys await their check") {
			t.Fatalf("past the limit, the halt is %q", halt)
		}
		d.edit(func(e *records.Edit) { revision{restart: true}.apply(e, nil, nil) })
		if halt := d.round(); halt != "" {
			t.Fatalf("after a recopy: %s", halt)
		}
	})
}

func TestRepeatedFullVerifyKeepsOneSweep(t *testing.T) {
	d := newDocket(t)
	now, err := d.running(t.Context())
	d.Must(err)
	d.edit(func(e *records.Edit) { e.AddJob(plan.Job{Kind: plan.Sweep, Repair: true}) })
	// The second call is the first sent again.
	for _, call := range []struct {
		request string
		job     uint64
	}{{"a", 2}, {"a", 2}, {"b", 3}, {"c", 4}} {
		d.Must(d.queueSweep(api.WithRequestID(t.Context(), call.request), now))
		if jobs := d.term.Latest().Jobs; len(jobs) != 2 || !jobs[0].Repair || jobs[1].ID != call.job {
			t.Fatalf("after the call %q, the jobs are %+v", call.request, jobs)
		}
	}
}

// A sweep that goes on accusing must not keep the court from a batch that it has passed over.
func TestAnOldSuspectIsHeardAgainWhileNewOnesKeepComing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newDocket(t)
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
		d := newDocket(t)
		d.admits(d.Table.Name, 4096, false)
		cleared := d.term.Cleared()
		report := api.Report{Worker: "slow", Slots: 1, Migration: "story"}
		beat := func() api.Orders {
			now, err := d.situation(t.Context())
			d.Must(errors.Join(err, d.handOut(t.Context(), now)))
			orders, err := d.Heartbeat(t.Context(), report)
			d.Must(err)
			return orders
		}
		for range 50 {
			beat()
			time.Sleep(tickInterval)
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
