package read

import (
	"cmp"
	"context"
	"fmt"
	"github.com/tidemark/tidemark/internal/base/knob"

	"github.com/tidemark/tidemark/internal/connector/mongo/changelog"
	"github.com/tidemark/tidemark/internal/connector/mongo/documents"
	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/core/side"
)

// OpenLog opens the change stream of Config.Tables.
func (s *Reader) OpenLog(ctx context.Context, request side.LogRequest) (side.Log, error) {
	defer knob.Span("mongo/read.OpenLog")()
	d, replays := s.LogDatabase(), request.Farthest != nil
	if d.Unbroken = s.requireWhole; replays {
		d.Unbroken = s.RequireLastMoves
	}
	// The log is opened first, so that the shards work on its first replies during the check.
	log, failure := d.Open(ctx, request)
	err := d.Unbroken(ctx, request.After)
	if failure != nil {
		return nil, cmp.Or(err, failure)
	}
	if err == nil && replays {
		err = s.EnrollReadShards(ctx, log.(*changelog.Log).ByShard())
	}
	if err != nil {
		log.Close()
		return nil, err
	}
	return log, nil
}

// LogDatabase describes the database to package changelog.
func (s *Reader) LogDatabase() *changelog.Database {
	tables := make(map[string]*documents.Collection, len(s.Tables))
	for name, c := range s.Tables {
		tables[name] = c.Collection
	}
	d := &changelog.Database{
		DB: s.DB, Sharded: s.Sharded(), Tables: tables, Control: s.Control.Name(), FenceID: store.StateID, SettledID: s.ID("settled", ""),
		OwnSessions: s.Sessions.IDsUpTo(store.ForMigration), SkippedFor: &s.skippedFor, AwaitCommits: s.keeper.AwaitCommits,
		Now: s.Clock.Now, Advance: s.AdvanceOplogs, AtCommit: s.AtCommit, Lookup: s.Lookup, Excuse: s.excuse, UnplannedKeys: s.shaper.UnplannedKeys,
		AdvanceShards: func(ctx context.Context) error { _, err := s.Note(ctx); return err },
	}
	if len(s.Routers) > 0 {
		d.RoutedShards = s.Routers.Shards
	}
	return d
}

// NoteHorizon implements side.Keeper.
func (s *Reader) NoteHorizon(ctx context.Context) error {
	if !s.Sharded() {
		return nil
	}
	return s.LogDatabase().NoteSettlement(ctx)
}

// excuse accepts what is missing of a commit from before the seal. After it, that is lost history.
func (s *Reader) excuse(ctx context.Context, commit uint64, missing string) error {
	v, err := s.View(ctx)
	if err == nil && v.ExactFrom != 0 && commit > uint64(v.ExactFrom) {
		return fmt.Errorf("%w: %s", side.ErrHistoryLost, missing)
	}
	return err
}

// SkippedFor implements side.Skipper.
func (s *Reader) SkippedFor() (p side.Position, skips bool) {
	return side.EndOf(s.skippedFor.Load()), s.Sharded()
}

// DropLog does nothing: the oplog's size decides what is kept.
func (s *Reader) DropLog(context.Context, int) error { return nil }

// PostLookout implements side.Readier. A stream needs the config servers to open, and not to go on.
func (s *Reader) PostLookout(ctx context.Context) (side.Lookout, error) {
	defer knob.Span("mongo/read.PostLookout")()
	tail, err := s.LogDatabase().OpenTail(ctx)
	if err != nil {
		return nil, err
	}
	return s.keeper.Lookout(tail), nil
}
