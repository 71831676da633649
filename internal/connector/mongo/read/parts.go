package read

import (
	"context"

	"go.mongodb.org/mongo-driver/v2/mongo"

	"github.com/tidemark/tidemark/internal/connector/mongo/call"
	"github.com/tidemark/tidemark/internal/connector/mongo/changestream"
	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/core/placement"
	"github.com/tidemark/tidemark/internal/core/side"
)

// This file has the reads that need only one of MongoDB's shards, so that its lanes go on while another is down.

// PartCursors implements side.Arranger.
func (s *Reader) PartCursors(ctx context.Context, part int) (cursors side.Cursors, err error) {
	p := s.Config.Placement
	_, err = s.Transact(ctx, store.ForMigration, func(ctx context.Context, _ int) error {
		cursors, err = s.Guards.CursorsOn(ctx, placement.ShardOfLane(p, part*p.ShardLanes))
		return err
	})
	if err == nil && len(cursors) == 0 { // only the state can say why
		return s.Cursors(ctx, 0)
	}
	return cursors, err
}

// afterOwnCommits runs reads that see all those transactions. They are of no one snapshot.
func (s *Reader) afterOwnCommits(ctx context.Context, read func(context.Context) error) error {
	session, err := s.Client.StartSession()
	if err != nil {
		return err
	}
	defer session.EndSession(ctx)
	if err := session.AdvanceOperationTime(new(changestream.TimestampOf(s.LastCommit.Load()))); err != nil {
		return err
	}
	return call.Lasting(call.Limited(mongo.NewSessionContext(ctx, session), read))
}
