package replay

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// party is the lanes whose cursors one batch moves: one, but for a meeting's.
type party struct {
	lanes []*lane
	// together says that the part's other lanes wait at the batch's end.
	together bool
	// yields says that a batch which other lanes keep waiting is given up, and not tried again.
	yields bool
	// divisible says that the lane can send less, and so need not try the same batch for ever.
	divisible bool
	// behind says that the lane has more to send, and so should not wait for the batch to be confirmed.
	behind bool
	// repairs says that the batch follows the lane's follower's reads.
	repairs bool
	// notes are those that the batch settles.
	notes []side.Notes
	// widens is what the batch adds to its cursors' Wide.
	widens side.Wide
}

func (l *lane) alone() party { return party{lanes: []*lane{l}} }

// commitWithout commits writes, less those that the standby rejects, and returns those.
func (by party) commitWithout(ctx context.Context, writes []side.Change, through side.Position, note func([]side.Rejection) error) (refused []side.Rejection, _ error) {
	for {
		err := by.commit(ctx, writes, through)
		rejected, ok := errors.AsType[*side.RejectedError](err)
		if !ok {
			return refused, err
		}
		named := rejected.Names()
		if !slices.ContainsFunc(writes, func(c side.Change) bool { return named(c.Table, c.Key) }) {
			return nil, fmt.Errorf("the rejection names no row of the batch: %w", err)
		}
		if err := note(rejected.Rows); err != nil {
			return nil, err
		}
		writes, refused = without(writes, named), append(refused, rejected.Rows...)
	}
}

// without returns writes less those to the named keys. Where a row was deleted and its successor is refused, the
// deletion stays if the table has excluded columns: a later write of the key would otherwise keep their values.
func without(writes []side.Change, named func(*record.Table, record.Key) bool) (rest []side.Change) {
	deleted := map[side.RowID]bool{}
	for _, c := range writes {
		switch {
		case !named(c.Table, c.Key):
			rest = append(rest, c)
		case c.Kind == side.Delete:
			deleted[side.IDOf(c.Table, c.Key)] = true
		case (c.Anew || deleted[side.IDOf(c.Table, c.Key)]) && c.Table.Excludes():
			rest = append(rest, side.Change{Kind: side.Delete, Table: c.Table, Key: c.Key, Position: c.Position})
		}
	}
	return rest
}

// commit moves the lanes' cursors in one batch.
func (by party) commit(ctx context.Context, writes []side.Change, through side.Position) error {
	lanes := by.lanes
	first, moves := lanes[0], make([]side.Move, len(lanes))
	generation := first.feed.Orders.generation()
	for i, l := range lanes {
		moves[i] = side.Move{Lane: l.id, From: l.cursor, To: side.Cursor{Generation: generation, Position: through, Batches: l.cursor.Batches + 1, Wide: l.cursor.Wide + by.widens}}
		moves[i].To.Seen = max(l.cursor.Seen, l.ahead, l.feed.seen.Load())
		if l.feed.Direction.Live.As.Bookmarker != nil {
			moves[i].To.Batches |= side.Bookmarked
		}
	}
	batch := side.Batch{Lane: first.id, From: moves[0].From, To: moves[0].To, Changes: writes, With: moves[1:], Together: by.together, Passed: first.passing, Notes: by.notes, Divisible: by.divisible}
	for _, l := range lanes[1:] {
		batch.Passed = append(slices.Clip(batch.Passed), l.passing...)
	}
	started := time.Now()
	if err := by.store(ctx, batch); err != nil {
		return err
	}
	for i, l := range lanes {
		l.cursor, l.committed = moves[i].To, started
	}
	return nil
}

// store sends a batch until the standby has it.
func (by party) store(ctx context.Context, batch side.Batch) error {
	first, moves := by.lanes[0], batch.Moves()
	mayRunAhead, confirmed, unknown, outlast := first.forgetConfirmed() < mostUnconfirmed && by.behind, true, false, first.feed.Outlast
	if by.divisible {
		outlast = nil
	}
	err := outlast.Do(ctx, func(try context.Context) error {
		try, cancel := context.WithTimeout(try, applyTimeout)
		defer cancel()
		err := retry.Until(try, func() (done bool, err error) {
			if mayRunAhead && !unknown {
				confirmed, err = first.runAhead(ctx, batch)
			} else {
				err = first.feed.Direction.Standby.Apply(try, batch)
			}
			done = !MayPass(err) || by.yields && errors.Is(err, side.ErrBlocked)
			unknown = unknown || !done
			return done, err
		})
		if err != nil && side.Classify(err) == side.Passing && len(batch.Changes) > 0 {
			return fmt.Errorf("write to %s: %w", tablesOf(batch.Changes), err)
		}
		return err
	})
	if errors.Is(err, side.ErrCursorMoved) {
		err = by.landed(ctx, moves, unknown)
	} else if by.divisible && MayPass(err) && !errors.Is(err, side.ErrBlocked) && ctx.Err() == nil {
		err = first.withdraw(ctx, moves, err)
	}
	if errors.Is(err, ErrRedone) && !by.repairs && len(by.notes) == 0 {
		return by.store(ctx, batch)
	}
	for i := 0; i < len(moves) && err == nil && confirmed; i++ {
		by.lanes[i].feed.confirm(by.lanes[i].number, moves[i].To)
	}
	return err
}

// tablesOf names the first few tables that have changes.
func tablesOf(changes []side.Change) string {
	const most = 3
	var names []string
	for _, c := range changes {
		if name := fmt.Sprintf("table %q", c.Table.Name); !slices.Contains(names, name) {
			if len(names) == most {
				return strings.Join(names, ", ") + " and others"
			}
			names = append(names, name)
		}
	}
	return strings.Join(names, ", ")
}

// landed fails unless the cursors have moved because of an earlier try, whose answer was lost.
// If they have gone back, by batches that were never confirmed, it sends those again and fails with ErrRedone.
func (by party) landed(ctx context.Context, moves []side.Move, triedBefore bool) error {
	for i, l := range by.lanes {
		// A failover may also take back a cursor that the lane has only found stored. Nothing rests on that one.
		stored, err := l.stored(ctx, l.feed.Cursors()[l.number])
		switch {
		case err != nil:
			return err
		case triedBefore && stored == moves[i].To:
		case len(by.lanes) == 1:
			return l.redo(ctx, stored)
		default:
			return ErrContested
		}
	}
	return nil
}
