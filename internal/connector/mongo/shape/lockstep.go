package shape

import (
	"context"
	"slices"

	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/core/side"
)

// inLockstepIfNeeded runs a build of unique indexes. Until they exist, nothing
// stops one lane from storing a value that another has yet to free. So after a
// duplicate it has the table's lanes commit only together, and builds again.
func (s *Shaper) inLockstepIfNeeded(ctx context.Context, c *store.Collection, build func() error) error {
	err := build()
	if store.HasCode(err, store.CodeDuplicateKey) {
		if err := s.editLockstep(ctx, "$addToSet", c); err != nil {
			return err
		}
		if err := s.awaitLockstep(ctx); err != nil {
			return err
		}
		err = build()
	}
	if err != nil || len(c.Table.Indexes) == 0 {
		return err
	}
	v, err := s.View(ctx)
	if err != nil || !slices.Contains(v.Lockstep, c.Table.Name) {
		return err
	}
	return s.editLockstep(ctx, "$pull", c)
}

// awaitLockstep waits until every lane has come as far as the furthest had. The tables in lockstep then hold
// the rows of one position. Only a standby's lanes move, and any other side's have all that they will get.
func (s *Shaper) awaitLockstep(ctx context.Context) error {
	var goal side.Positions
	return retry.Pace{First: retry.Quick.Longest, Longest: store.BuildPoll}.Until(ctx, func() (bool, error) {
		v, err := s.ViewOf(ctx, store.Scope{})
		if err != nil || v.Step != side.Standby {
			return true, err
		}
		cursors, err := s.Cursors(ctx, 0)
		if err != nil {
			return true, err
		}
		furthest := side.Positions{}
		for lane, cursor := range cursors {
			furthest[lane.Stream] = side.Later(furthest[lane.Stream], cursor.Position)
		}
		if goal == nil || !furthest.Reach(goal) { // the lanes have been set back
			goal = furthest
		}
		for lane, cursor := range cursors {
			if cursor.Position.Before(goal[lane.Stream]) {
				return false, nil
			}
		}
		return true, nil
	})
}

func (s *Shaper) editLockstep(ctx context.Context, operator string, c *store.Collection) error {
	if _, err := s.Control.UpdateByID(ctx, s.WipingID(), store.Doc(operator, store.Doc("lockstep", c.Table.Name))); err != nil {
		return err
	}
	return s.Barrier(ctx, store.AbandonedAfter)
}

// OutOfStep refuses a lone lane's change to a table in lockstep, as if it had collided.
func OutOfStep(v *store.View, batch side.Batch) error {
	if len(v.Lockstep) == 0 || batch.Together {
		return nil
	}
	for _, change := range batch.Changes {
		if change.Table.HasUniqueIndex() && slices.Contains(v.Lockstep, change.Table.Name) {
			return &side.RejectedError{Rows: []side.Rejection{{Table: change.Table, Key: change.Key, Reason: "its unique indexes are being built", Collides: true}}}
		}
	}
	return nil
}
