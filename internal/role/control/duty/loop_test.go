package duty_test

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidemark/tidemark/internal/base/retry"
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
	"github.com/tidemark/tidemark/internal/role/control/schedule"
)

// runningTerm leads a running migration. A try to open its target hangs while targetDown is set.
func runningTerm(t *testing.T, targetDown *atomic.Bool) *duty.Term {
	pair := memtest.NewPair(t, memside.Options{}, memside.Options{})
	c := duty.NewConnections(records.New(&memkv.Store{}, memkv.NoSeal{}), func(ctx context.Context, config side.Config) (side.Side, error) {
		switch {
		case config.URL == "source":
			return pair.Source.Open(ctx, config)
		case targetDown.Load():
			<-ctx.Done()
			return side.Side{}, ctx.Err()
		}
		return pair.Target.Open(ctx, config)
	})
	stored, err := c.Records.TakeOver(t.Context(), records.Pulse{}, "here")
	pair.Must(err)
	term, err := duty.NewTerm(t.Context(), c, stored)
	pair.Must(err)
	file := spec.File{Source: spec.Endpoint{URL: "source"}, Target: spec.Endpoint{URL: "target"}}
	for _, event := range []migration.Event{
		migration.Started{Plan: &plan.Plan{Migration: "story", Revision: 1, File: file, Tables: []*record.Table{pair.Table}}}, migration.Prepared{Migration: "story"},
	} {
		_, err := term.Apply(t.Context(), event)
		pair.Must(err)
	}
	t.Cleanup(func() { term.Wait(); c.Close() })
	return term
}

func counting(rounds *atomic.Int32, outcome error) func(context.Context, schedule.Situation) error {
	return func(context.Context, schedule.Situation) error { rounds.Add(1); return outcome }
}

func hang(ctx context.Context, _ schedule.Situation) error { <-ctx.Done(); return ctx.Err() }

func TestChoresOfOneLoopKeepTheirOwnPeriodsAndFailures(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		term := runningTerm(t, new(atomic.Bool))
		var slow, failing, quiet, paced atomic.Int32
		term.Loop(t.Context(),
			duty.Chore{What: "failing", Every: time.Hour, Do: counting(&failing, errors.New("no"))},
			duty.Chore{What: "slow", Every: 4 * time.Second, Do: counting(&slow, nil)},
			duty.Chore{What: "quiet", Quiet: true, Do: counting(&quiet, errors.New("no")), Pace: func(failures int) time.Duration { return time.Duration(failures) * time.Second }},
			duty.Chore{What: "paced"}.SelfPaced(func(context.Context, schedule.Situation) (time.Duration, error) {
				paced.Add(1)
				return 6 * time.Second, nil
			}))
		time.Sleep(10*time.Second + duty.Tick)
		if got, want := []int32{failing.Load(), slow.Load(), quiet.Load(), paced.Load()}, []int32{11, 3, 5, 2}; !slices.Equal(got, want) {
			t.Errorf("the rounds in 10 s are %v, want %v", got, want)
		}
		if got := term.Notices.Failures(); !slices.Equal(got, []string{"failing: no"}) {
			t.Errorf("the status has %q", got)
		}
	})
}

func TestTheBarrierHasEveryChoreDoneButALongOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		term := runningTerm(t, new(atomic.Bool))
		var rounds atomic.Int32
		term.Loop(t.Context(), duty.Chore{What: "hangs", Do: hang, Pace: func(int) time.Duration { return time.Hour }}, duty.Chore{What: "rare", Every: time.Hour, Do: counting(&rounds, nil)})
		term.Loop(t.Context(), duty.Chore{What: "long", Limit: retry.Forever, Do: hang})
		time.Sleep(time.Minute)
		ctx, cancel := context.WithTimeout(t.Context(), duty.LookTimeout+time.Second)
		defer cancel()
		if err := term.Rounds.Await(ctx); err != nil || rounds.Load() != 2 {
			t.Errorf("after the barrier the chore has been done %d times, want 2: %v", rounds.Load(), err)
		}
	})
}

func TestAChoreOfOneSideGoesOnWhileTheOtherDoesNotOpen(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var targetDown, hasTarget atomic.Bool
		targetDown.Store(true)
		term := runningTerm(t, &targetDown)
		var source, others atomic.Int32
		for _, needs := range []duty.Needs{duty.BothSides, duty.BothSides, duty.BothSides, duty.OnlyTarget, duty.EndedTarget} {
			term.Loop(t.Context(), duty.Chore{Needs: needs, Every: time.Hour, Do: counting(&others, nil)})
		}
		synctest.Wait()
		term.Loop(t.Context(), duty.Chore{Needs: duty.OnlySource, Every: time.Second, Do: func(_ context.Context, now schedule.Situation) error {
			if hasTarget.Store(now.Sides.Target.Store != nil); now.Direction.Live.Store != nil {
				source.Add(1)
			}
			return nil
		}})
		if time.Sleep(25 * time.Second); source.Load() < 9 || others.Load() > 0 {
			t.Errorf("10 s after the first try to open the sides has failed, the source has had %d rounds, and the chores that need the target %d", source.Load(), others.Load())
		}
		targetDown.Store(false)
		if time.Sleep(time.Minute); !hasTarget.Load() || others.Load() != 4 {
			t.Errorf("once the target is back, the chore has it: %v, and the others have had %d rounds, want 4", hasTarget.Load(), others.Load())
		}
	})
}
