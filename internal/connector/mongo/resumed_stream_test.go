package mongo

import (
	"errors"
	"testing"

	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
)

func TestStreamThatTheDriverResumesDoesNotPassOverANewOplog(t *testing.T) {
	t.Parallel()
	f := newFixture(t, mongotest.New(t, mongotest.Options{CacheGiB: 0.25})).copying().copied()
	log, err := f.side.OpenLog(f.ctx, side.LogRequest{After: f.head()})
	f.ok(err)
	defer log.Close()
	f.ok(f.cluster.Sets[0].Reinitiate(f.ctx))
	for err == nil {
		_, _ = f.admin.Collection("accounts").InsertOne(f.ctx, accountDocument(1)) // The first to succeed is enough.
		var batch side.LogBatch
		batch, err = log.Next(f.ctx)
		f.require(len(batch.Changes) == 0, "the log has gone on in the new oplog")
	}
	t.Log("the driver resumed the stream:", errors.Is(err, side.ErrHistoryLost))
}
