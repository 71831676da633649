package spool

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/replay"
	"github.com/tidemark/tidemark/internal/core/side"
)

// Drained is what a Drain has left on the source.
type Drained struct {
	Cut side.Stamp
	// Refused has the rows up to the cut that the source could not take.
	Refused []side.Rejection
}

// Drain closes the spool under an attempt, which fixes the cut, and applies exactly the changes stamped up to it. Afterwards no feed
// has anything to apply, so the caller may seal the source. It may be called again, and at any time by any process.
//
// A refused row is accused before a cursor passes it, and no cursor passes a change that is left out.
// If the attempt is aborted, which reopens the spool, replay therefore brings them all.
func (s Spool) Drain(ctx context.Context, attempt uint64, accuse plan.Accuser) (done Drained, err error) {
	if err := s.Source.As.Spooler.CloseSpool(ctx, attempt); err != nil {
		return done, fmt.Errorf("close the spool: %w", err)
	}
	err = retry.Until(ctx, func() (bool, error) { // A feed may have a few batches left.
		done, err = s.drainClosed(ctx, accuse)
		return !errors.Is(err, side.ErrCursorMoved) && !errors.Is(err, side.ErrBlocked), err
	})
	return done, err
}

func (s Spool) drainClosed(ctx context.Context, accuse plan.Accuser) (done Drained, _ error) {
	v, err := s.view(ctx)
	if err != nil {
		return done, err
	}
	if done.Cut, err = s.cut(v, true); err != nil || done.Cut == 0 {
		return done, err
	}
	drains := make([]*drain, s.streams())
	for stream := range drains {
		drains[stream] = &drain{Spool: s, stream: stream, cut: done.Cut, cursors: v.cursors, accuse: accuse}
		if err := drains[stream].run(ctx, v.Heads[stream]); err != nil {
			return done, err
		}
	}
	// A row may have collided with one that a later stream has since changed.
	for _, d := range drains {
		if len(d.owed) > 0 {
			if err := d.commit(ctx, nil, side.Position{}); err != nil {
				return done, err
			}
		}
		done.Refused = slices.Concat(done.Refused, d.refused, d.unfit)
	}
	return done, nil
}

// drain applies one stream, in batches that move all its lanes at once.
type drain struct {
	Spool
	stream  int
	cut     side.Stamp
	cursors side.Cursors
	accuse  plan.Accuser
	// held says that a change above the cut has come, before which the cursors stay.
	held bool
	// owed has the writes that the source has refused, which go into each further batch.
	owed           []side.Change
	refused, unfit []side.Rejection
}

func (d *drain) run(ctx context.Context, head side.SpoolHead) error {
	n, err := noteOf(head)
	if err != nil {
		return err
	}
	_, err = d.Read(ctx, d.stream, func(changes []side.Change) error {
		var through side.Position
		if free := upTo(changes, d.cut); !d.held {
			if d.held = free < len(changes); free > 0 {
				through = side.Earlier(changes[free-1].Position, n.Through)
			}
		}
		due, err := d.due(ctx, changes)
		if err != nil || len(due) == 0 {
			return err
		}
		return d.commit(ctx, due, through)
	})
	return err
}

func (d *drain) lane(index int) side.Lane { return side.Lane{Stream: d.stream, Index: index} }

// due returns those of some changes that are up to the cut, and that a feed would have yet to apply.
func (d *drain) due(ctx context.Context, changes []side.Change) (due []side.Change, _ error) {
	var skipped []side.Change
	for _, c := range changes {
		switch {
		case c.Order > d.cut || len(c.Table.Columns) == 0:
		case d.State.Skips(side.Target, d.stream, &c):
			skipped = append(skipped, c)
		case c.Key == nil:
			return nil, plan.TableFault(&c, true, d.stream)
		case d.cursors.Of(d.Source, d.stream, c.Table, c.Key).Position.Before(c.Position):
			due = append(due, c)
		}
	}
	if len(skipped) == 0 || d.Source.As.Noter == nil {
		return due, nil
	}
	return due, replay.HandOver(ctx, plan.Direction{Standby: d.Source}, d.State, d.stream, skipped)
}

// commit applies some changes, and takes each lane to a position unless it is further on.
func (d *drain) commit(ctx context.Context, changes []side.Change, through side.Position) error {
	writes, unfit := replay.Fold(slices.Concat(d.owed, changes))
	if err := d.accuse.Rejections(ctx, unfit); err != nil {
		return err
	}
	var owed []side.Change
	var refused []side.Rejection
	for {
		err := d.apply(ctx, writes, changes, through)
		if half := len(changes) / 2; errors.Is(err, side.ErrTooLarge) && half > 0 {
			if err := d.commit(ctx, changes[:half], side.Earlier(through, changes[half-1].Position)); err != nil {
				return err
			}
			return d.commit(ctx, changes[half:], through)
		}
		rejected, ok := errors.AsType[*side.RejectedError](err)
		if !ok {
			d.owed, d.refused = owed, refused
			d.noteUnfit(changes)
			return err
		}
		named, before := rejected.Names(), len(writes)
		writes = slices.DeleteFunc(writes, func(c side.Change) bool {
			if named(c.Table, c.Key) {
				owed = append(owed, c)
			}
			return named(c.Table, c.Key)
		})
		if refused = append(refused, rejected.Rows...); len(writes) == before {
			return err
		}
		if err := d.accuse.Rejections(ctx, rejected.Rows); err != nil {
			return err
		}
	}
}

// noteUnfit keeps the keys that hold something which no row can, until they are deleted or given a whole row.
func (d *drain) noteUnfit(changes []side.Change) {
	for _, c := range changes {
		if len(d.unfit) > 0 && !c.Row.Partial() {
			d.unfit = slices.DeleteFunc(d.unfit, func(r side.Rejection) bool { return side.IDOf(r.Table, r.Key) == side.IDOf(c.Table, c.Key) })
		}
		if c.Kind == side.Unfit {
			d.unfit = append(d.unfit, side.Rejection{Table: c.Table, Key: c.Key, Reason: c.Problem})
		}
	}
}

// apply commits one batch. It fails with side.ErrCursorMoved only if a lane has got further, since an idle one counts batches where it stands.
func (d *drain) apply(ctx context.Context, writes, passed []side.Change, through side.Position) error {
	for {
		moves := make([]side.Move, d.Source.Layout().Lanes)
		for i := range moves {
			from := d.cursors[d.lane(i)]
			moves[i] = side.Move{Lane: d.lane(i), From: from, To: from}
			moves[i].To.Position, moves[i].To.Batches = side.Later(from.Position, through), from.Batches+1
		}
		err := d.Source.Apply(ctx, side.Batch{Lane: moves[0].Lane, From: moves[0].From, To: moves[0].To, With: moves[1:], Changes: writes, Passed: passed, Together: true})
		for i := 0; i < len(moves) && err == nil; i++ {
			d.cursors[moves[i].Lane] = moves[i].To
		}
		if !errors.Is(err, side.ErrCursorMoved) {
			return err
		}
		stored, err := d.Source.Cursors(ctx, 0)
		if err != nil {
			return err
		}
		for _, move := range moves {
			if d.cursors[move.Lane] = stored[move.Lane]; stored[move.Lane].Position != move.From.Position {
				return side.ErrCursorMoved
			}
		}
	}
}
