package rowstore

import (
	"context"
	"errors"
	"fmt"

	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/engine/rowstore/rowpb"
	"github.com/tidemark/tidemark/internal/engine/rowstore/wire"
)

// Check lists what stands in the way of migrating Config.Tables.
func (s *Store) Check(ctx context.Context) (problems []side.Problem, err error) {
	if problems := side.CheckOneStore(ctx, s.topology.Primaries, s.identifyAt); problems != nil {
		return problems, nil
	}
	status, c, err := s.current(ctx, s.primary.SharedStatus)
	if err != nil {
		return nil, err
	}
	if other := status.Migration; other != "" && other != s.config.Migration {
		problems = append(problems, side.Problem{Text: fmt.Sprintf("the row store is in migration %s", other), Fix: "finish or abort that migration"})
	}
	for _, t := range s.config.Tables {
		switch stored := c.byName[t.Name]; {
		case stored == nil:
			problems = append(problems, absent(t.Name))
		case !stored.Fits(t):
			problems = append(problems, side.Problem{Table: t.Name, Text: "the table has other columns in the row store", Fix: "start the migration again"})
		case c.guard.Retired(stored.ID):
			problems = append(problems, side.Problem{Table: t.Name, Text: "an earlier migration has moved the table away", Fix: "take it out of the migration file"})
		}
	}
	if err := s.Ping(ctx); err != nil {
		problems = append(problems, side.Problem{Text: "a storage group does not answer: " + err.Error(), Fix: "start a node of that group"})
	}
	return problems, ctx.Err()
}

// Prepare records the migration.
func (s *Store) Prepare(ctx context.Context) error {
	step, err := s.config.FirstStep(ctx)
	if err != nil {
		return err
	}
	ids, err := s.migrated(ctx)
	if err == nil {
		_, err = s.command(ctx, &rowpb.CommandRequest{Command: &rowpb.CommandRequest_Prepare{Prepare: &rowpb.Cover{Tables: ids, Closed: step == side.Closed}}})
	}
	return err
}

// Reshape brings new tables under the fence. A table's columns never change.
func (s *Store) Reshape(ctx context.Context) error {
	ids, err := s.migrated(ctx)
	if err == nil {
		_, err = s.command(ctx, &rowpb.CommandRequest{Command: &rowpb.CommandRequest_Reshape{Reshape: &rowpb.Cover{Tables: ids}}})
	}
	return err
}

// Rehearse has the primary take a command of the migration, reads the end of
// the log, and reaches every storage group.
func (s *Store) Rehearse(ctx context.Context) error {
	if err := s.SetCursors(ctx, 0, nil); err != nil {
		return err
	}
	head, err := s.Head(ctx, 0)
	if err != nil {
		return err
	}
	follower, stop, err := s.follow(ctx, side.LogRequest{After: head})
	if err != nil {
		return err
	}
	defer stop()
	_, err = follower.Next(ctx)
	return errors.Join(err, s.Ping(ctx))
}

// Retire ends the migration.
func (s *Store) Retire(ctx context.Context, live bool) error {
	_, err := s.command(ctx, &rowpb.CommandRequest{Command: &rowpb.CommandRequest_Retire{Retire: &rowpb.Retire{Live: live}}})
	return err
}

// RetainedBytes returns the size of the log after the last release.
func (s *Store) RetainedBytes(ctx context.Context) (int64, error) {
	status, err := s.migrationStatus(ctx, 0, true)
	if errors.Is(err, side.ErrNotPrepared) {
		return 0, nil
	}
	return int64(status.GetRetainedBytes()), err
}

func (s *Store) migrationStatus(ctx context.Context, shard int, detailed bool) (*rowpb.StatusReply, error) {
	if err := checkShard(shard); err != nil {
		return nil, err
	}
	status, err := wire.Ask(ctx, s.primary, rowpb.PrimaryClient.Status, &rowpb.StatusRequest{Detailed: detailed})
	if err == nil && (status.Migration == "" || status.Migration != s.config.Migration) {
		return nil, side.ErrNotPrepared
	}
	return status, err
}

// Fence returns the fence.
func (s *Store) Fence(ctx context.Context, shard int) (side.Fence, error) {
	status, err := s.migrationStatus(ctx, shard, false)
	if errors.Is(err, side.ErrNotPrepared) && len(s.config.Tables) > 0 {
		return s.retiredFence(ctx)
	}
	return wire.ToFence(status.GetFence()), err
}

// retiredFence fails with side.ErrNotPrepared unless all of Config.Tables are closed for good.
func (s *Store) retiredFence(ctx context.Context) (side.Fence, error) {
	_, c, err := s.current(ctx, s.primary.SharedStatus)
	if err != nil {
		return side.Fence{}, err
	}
	for _, t := range s.config.Tables {
		if stored := c.byName[t.Name]; stored == nil || !c.guard.Retired(stored.ID) {
			return side.Fence{}, side.ErrNotPrepared
		}
	}
	return c.guard.RetiredFence(), nil
}

// MoveFence logs a fence record. The primary orders it with every write, so
// none is under way when it returns.
func (s *Store) MoveFence(ctx context.Context, shard int, to side.Fence) (side.Position, error) {
	if err := checkShard(shard); err != nil {
		return side.Position{}, err
	}
	index, err := s.command(ctx, &rowpb.CommandRequest{Command: &rowpb.CommandRequest_MoveFence{MoveFence: wire.FromFence(to)}})
	if err != nil {
		return side.Position{}, err
	}
	return side.EndOf(index), nil
}

// Risks implements side.Lifecycle. The store enforces its fence on everyone, so it has none.
func (*Store) Risks(context.Context) ([]side.Problem, error) { return nil, nil }
