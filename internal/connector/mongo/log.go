package mongo

import (
	"cmp"
	"context"
	"fmt"

	"github.com/tidemark/tidemark/internal/connector/mongo/changelog"
	"github.com/tidemark/tidemark/internal/connector/mongo/documents"
	"github.com/tidemark/tidemark/internal/core/side"
)

// OpenLog opens the change stream of Config.Tables.
func (s *Side) OpenLog(ctx context.Context, request side.LogRequest) (side.Log, error) {
	d, replays := s.logDatabase(), request.Farthest != nil
	if d.Unbroken = s.requireWhole; replays {
		d.Unbroken = s.requireLastMoves
	}
	// The log is opened first, so that the shards work on its first replies during the check.
	log, failure := d.Open(ctx, request)
	err := d.Unbroken(ctx, request.After)
	if failure != nil {
		return nil, cmp.Or(err, failure)
	}
	if err == nil && replays {
		err = s.enrollReadShards(ctx, log.(*changelog.Log).ByShard())
	}
	if err != nil {
		log.Close()
		return nil, err
	}
	return log, nil
}

func (s *Side) logDatabase() *changelog.Database {
	tables := make(map[string]*documents.Collection, len(s.tables))
	for name, c := range s.tables {
		tables[name] = c.Collection
	}
	d := &changelog.Database{
		DB: s.db, Sharded: s.sharded(), Tables: tables, Control: s.control.Name(), FenceID: stateID, SettledID: s.id("settled", ""),
		OwnSessions: s.sessions.IDsUpTo(forMigration), SkippedFor: &s.skippedFor, AwaitCommits: s.fence.awaitCommits,
		Now: s.clock.now, Advance: s.advanceOplogs, AtCommit: s.atCommit, Lookup: s.Lookup, Excuse: s.excuse, UnplannedKeys: s.unplannedKeys,
		AdvanceShards: func(ctx context.Context) error { _, err := s.note(ctx); return err },
	}
	if len(s.routers) > 0 {
		d.RoutedShards = s.routers.Shards
	}
	return d
}

// NoteHorizon implements side.Keeper.
func (s *Side) NoteHorizon(ctx context.Context) error {
	if !s.sharded() {
		return nil
	}
	return s.logDatabase().NoteSettlement(ctx)
}

// excuse accepts what is missing of a commit from before the seal. After it, that is lost history.
func (s *Side) excuse(ctx context.Context, commit uint64, missing string) error {
	v, err := s.view(ctx)
	if err == nil && v.ExactFrom != 0 && commit > uint64(v.ExactFrom) {
		return fmt.Errorf("%w: %s", side.ErrHistoryLost, missing)
	}
	return err
}

// SkippedFor implements side.Skipper.
func (s *Side) SkippedFor() (p side.Position, skips bool) {
	return side.EndOf(s.skippedFor.Load()), s.sharded()
}

// RenewLog takes every shard as it is, and takes in the tables that have joined since a backup.
// It turns post-images back on, in case they are what was lost.
func (s *Side) RenewLog(ctx context.Context, _ int) error {
	if err := s.guards.ForgetCalls(ctx); err != nil {
		return err
	}
	if _, err := s.wholeFrom(ctx); err != nil {
		return err
	}
	v, err := s.view(ctx)
	switch {
	case err != nil || v.in(s.config.Migration) != nil:
		return err
	case len(s.joining(&v.state)) > 0:
		return s.Reshape(ctx)
	case v.ExactFrom == 0:
		return nil
	}
	return s.setImages(ctx, true)
}

// DropLog does nothing: the oplog's size decides what is kept.
func (s *Side) DropLog(context.Context, int) error { return nil }
