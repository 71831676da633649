package mongo

import (
	"context"
	"errors"
	"testing"

	"github.com/tidemark/tidemark/internal/connector/mongo/call"
	"github.com/tidemark/tidemark/internal/connector/mongo/changestream"
	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/core/mapping"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
)

func TestLogNeverPassesTheWritesOfANewShard(t *testing.T) {
	t.Parallel()
	c := mongotest.New(t, mongotest.Options{Shards: 1, CacheGiB: 0.25})
	f := newFixture(t, c).live()
	accounts := f.admin.Collection("accounts")
	f.okay(accounts.InsertOne(f.ctx, accountDocument(1)))
	after := f.head()
	log, err := f.side.OpenLog(f.ctx, side.LogRequest{After: after})
	f.ok(err)
	defer log.Close()

	f.ok(c.AddShard(f.ctx))
	f.moveChunk(1)
	f.okay(accounts.UpdateByID(f.ctx, 1, store.Doc("$inc", store.Doc("balance", 1))))
	routed, err := f.side.Routers.Shards(f.ctx)
	f.require(err == nil && len(routed) == 2, "the routers know the shards %q (%v)", routed, err)
	for head := f.head(); ; {
		batch, err := log.Next(f.ctx)
		if err != nil {
			break
		}
		after = batch.Through
		f.require(after.Before(head), "the log reached %v without reading the new shard", after)
	}
	f.wantLoggedOver(account(1, 0, "x"), f.changesSince(after), account(1, 1, "x"))

	_, err = f.side.OpenLog(f.ctx, side.LogRequest{After: side.EndOf(after.Commit - changestream.CommitOf(3600, 0))})
	f.require(errors.Is(err, side.ErrHistoryLost), "a log from long before the shards changed gave %v", err)
}

// Each document moves once, so that no later insert can hide a delete that was logged last.
func TestLogKeepsADocumentThatItsShardKeyMoves(t *testing.T) {
	t.Parallel()
	const total = 200
	table := accounts()
	table.Columns[1].NotNull = true
	f := newFixture(t, mongotest.New(t, mongotest.Options{Shards: 2, CacheGiB: 0.25})).remap(table, mapping.TableRule{ShardKey: []string{"balance"}}).live()
	accounts, start := f.admin.Collection("accounts"), f.head()
	f.ok(call.InParallel(f.ctx, manyAccounts(total, 0), func(ctx context.Context, row record.Row) error {
		id, _ := row.Next()
		_, err := accounts.InsertOne(ctx, store.Doc("_id", id.Int(), "balance", id.Int(), "note", "x"))
		if err == nil {
			_, err = accounts.UpdateOne(ctx, store.Doc("_id", id.Int(), "balance", id.Int()), store.Doc("$inc", store.Doc("balance", total)))
		}
		return err
	}))
	f.okay(accounts.DeleteOne(f.ctx, store.Doc("_id", 0, "balance", total)))
	rows := map[string]record.Row{}
	for _, change := range f.changesSince(start) {
		rows[string(change.Key)] = record.Merge(rows[string(change.Key)], change.Row)
	}
	for id := range int64(total) {
		want := f.put(account(id, id+total, "x"))
		if id == 0 {
			want.Row = nil
		}
		f.require(record.Matches(want.Row, rows[string(want.Key)]), "the log leaves account %d as %q", id, rows[string(want.Key)])
	}
}
