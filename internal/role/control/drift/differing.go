package drift

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/replay"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/core/verify"
	"github.com/tidemark/tidemark/internal/role/control/duty"
	"github.com/tidemark/tidemark/internal/role/control/schedule"
)

const (
	// comparedBytes is the most of a table that one step compares.
	comparedBytes = 4 << 20
	// replayWait is how long replay is given to show that a difference is only a write in flight.
	replayWait = 5 * time.Second
	// rereadWait is how long the lanes are given to take any of a staged table's notes.
	rereadWait = 15 * time.Second
)

// Pace admits a step that reads about pieceBytes, and returns how many it has read.
type Pace func(ctx context.Context, maxBytes int, step func(pieceBytes int) int64) error

// comparison is one table's search for rows to keep.
type comparison struct {
	*keeping
	table    *record.Table
	scrutiny plan.Scrutiny
	// tracker is nil once replay has been too slow to wait for.
	tracker *replay.Tracker
	last    lastCopies
}

// Bookmark is how far a comparison has got, for one that is tried again. The zero value is the beginning.
type Bookmark struct{ place atomic.Pointer[place] }

type place struct {
	rest side.Range
	done bool
}

// KeepDiffering reads a table on both sides, and keeps each row of the standby that the live side lacks or, by the scrutiny, has otherwise.
// It then fails if one that would be deleted has excluded columns, which cannot be kept.
func (k *Keeper) KeepDiffering(ctx context.Context, now schedule.Situation, t *record.Table, scrutiny plan.Scrutiny, pace Pace, mark *Bookmark) error {
	keep, err := k.beginKeeping(ctx, now, true)
	if err == nil {
		err = k.land(ctx, now, t)
	}
	if err == nil {
		err = awaitRereads(ctx, now, t)
	}
	if err != nil {
		return err
	}
	at := cmp.Or(mark.place.Load(), &place{})
	c := &comparison{keeping: keep, table: t, scrutiny: scrutiny, tracker: replay.NewTracker(now.Direction)}
	for !at.done && err == nil {
		var chunk side.Chunk
		var failure error
		err = pace(ctx, comparedBytes, func(pieceBytes int) (read int64) {
			if chunk, read, failure = c.step(ctx, at.rest, pieceBytes); failure == nil {
				failure = keep.store(ctx)
			}
			if failure == nil {
				at = &place{chunk.Rest, chunk.Last}
			}
			if c.last.count == 0 { // the next try has to find those again
				mark.place.Store(at)
			}
			return read
		})
		err = cmp.Or(err, failure)
	}
	return cmp.Or(err, keep.announce(ctx), c.last.refusal(t))
}

// awaitRereads waits while the lanes bring a staged table's rows up to date. Those that they leave are kept, which takes room but loses nothing.
func awaitRereads(ctx context.Context, now schedule.Situation, t *record.Table) error {
	stager := now.Direction.Standby.As.Arranger
	if stager == nil || now.Sides.Placement.Staged[t.Name] == 0 || !now.State.Working() || now.State.Tables[t.Name].Halt != nil {
		return nil
	}
	least, fell := int64(math.MaxInt64), time.Now()
	return retry.Fixed(duty.Tick).Until(ctx, func() (bool, error) {
		due, err := stager.NotesDue(ctx, t)
		if due < least {
			least, fell = due, time.Now()
		}
		return due == 0 || time.Since(fell) > rereadWait, err
	})
}

func (c *comparison) step(ctx context.Context, r side.Range, maxBytes int) (chunk side.Chunk, read int64, err error) {
	var liveBytes atomic.Int64
	var doubted []side.Entry
	sweeper := verify.Sweeper{Table: c.table, Checker: verify.Checker{Direction: c.now.Direction, Bytes: &liveBytes}}
	sweeper.Accuse = func(_ context.Context, suspects []plan.Suspect) error {
		accused := map[string]bool{}
		for _, suspect := range suspects {
			accused[string(suspect.Key)] = true
		}
		doubted = slices.DeleteFunc(slices.Clone(chunk.Entries), func(e side.Entry) bool { return !accused[string(e.Key)] })
		return nil
	}
	compare := sweeper.StandbyRows
	if c.scrutiny == plan.KeyScrutiny {
		compare = sweeper.StandbyKeys
	}
	err = duty.Outlast(ctx, func() (err error) {
		ctx, cancel := context.WithTimeout(ctx, duty.LookTimeout)
		defer cancel()
		if chunk, err = c.now.Direction.Standby.Scan(ctx, side.ScanRequest{Table: c.table, Range: r, MaxBytes: maxBytes, Sample: true}); err == nil {
			_, err = compare(ctx, chunk)
		}
		return err
	})
	for _, entry := range chunk.Entries {
		read += int64(len(entry.Row))
	}
	if err == nil {
		doubted, err = c.withoutTrueStubs(ctx, doubted)
	}
	if err == nil && len(doubted) > 0 {
		err = c.keepStill(ctx, doubted)
	}
	return chunk, read + liveBytes.Load(), err
}

// withoutTrueStubs leaves out the partial rows of an unfinished copy whose every value the live side has too.
func (c *comparison) withoutTrueStubs(ctx context.Context, rows []side.Entry) (rest []side.Entry, _ error) {
	var stubs []side.Entry
	request := side.LookupRequest{Table: c.table}
	for _, row := range rows {
		if row.Stub == nil {
			rest = append(rest, row)
		} else {
			stubs, request.Keys = append(stubs, row), append(request.Keys, row.Key)
		}
	}
	if len(stubs) == 0 {
		return rest, nil
	}
	live, err := lookUp(ctx, c.now.Direction.Live, request)
	for i, whole := range live {
		if !record.Matches(*stubs[i].Stub, whole.Row) {
			rest = append(rest, stubs[i])
		}
	}
	return rest, err
}

// keepStill keeps those of some rows that replay has left as they were, once it has caught up.
func (c *comparison) keepStill(ctx context.Context, rows []side.Entry) error {
	if c.tracker != nil {
		waitCtx, cancel := context.WithTimeout(ctx, replayWait)
		defer cancel()
		if err := c.tracker.AwaitPresent(waitCtx); errors.Is(waitCtx.Err(), context.DeadlineExceeded) {
			c.tracker = nil
		} else if err != nil {
			return err
		}
	}
	request := side.LookupRequest{Table: c.table}
	for _, row := range rows {
		request.Keys = append(request.Keys, row.Key)
	}
	stored, err := lookUp(ctx, c.now.Direction.Standby, request)
	if err != nil {
		return err
	}
	var still []side.Entry
	for i, row := range rows {
		if stored[i].Exists() && bytes.Equal(stored[i].Row, row.Row) {
			still = append(still, row)
		}
	}
	if err := c.findLastCopies(ctx, still); err != nil {
		return err
	}
	_, err = c.add(ctx, c.table, still)
	return err
}
