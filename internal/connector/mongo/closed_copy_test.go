package mongo

import (
	"errors"
	"testing"

	"go.mongodb.org/mongo-driver/v2/mongo"

	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/knownbug"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
)

// served is the verdict on a call that a closed side should have refused.
func served(err error) error {
	if err == nil {
		return errors.New("the call was served")
	}
	return store.Ignoring(err, store.CodeUnauthorized)
}

func TestNewUserCannotUseAClosedCopyBehindTheWriteBlock(t *testing.T) {
	t.Parallel()
	f := soleFixture(t, mongotest.Options{}).copying().copied()
	f.ok(f.apply(f.put(account(1, 0, "x"))))
	f.ok(retry.Until(f.ctx, func() (bool, error) { f.keep(); return f.blockIsOn(), nil }))
	accounts := f.addUser(f.database.Name, "newcomer", "readWrite")[0].Collection("accounts")
	knownbug.Expect(t, "a new MongoDB user reads the closed copy", "was served", served(accounts.FindOne(f.ctx, store.Doc("_id", 1)).Err()))
	_, err := accounts.DeleteOne(f.ctx, store.Doc("_id", 2))
	knownbug.Expect(t, "its delete of a row that replay has yet to bring is acknowledged", "was served", served(err))
}

func TestUserWhomTheFenceCannotSeeCannotReadAClosedCopy(t *testing.T) {
	t.Parallel()
	f := soleFixture(t, mongotest.Options{Shards: 1}).live()
	shard := f.cluster.Sets[0].Members[0]
	f.okay(shard.Run(f.ctx, store.Doc("createUser", "local", "pwd", "local", "roles", []any{f.readWrite(), "directShardOperations"})))
	local, idle := f.connect("mongodb://local:local@"+shard.Addr+"/?directConnection=true"), f.entrances()[0]
	f.okay(idle.Collection("accounts").InsertOne(f.ctx, accountDocument(1)))
	f.moveFence(side.Frozen, side.Closed, side.Standby)
	read := func(db *mongo.Database) error {
		return served(db.Collection("accounts").FindOne(f.ctx, store.Doc("_id", 1)).Err())
	}
	knownbug.Expect(t, "a user who is defined on a shard reads the closed copy", "was served", read(local))

	f.ok(f.cluster.HoldCaches(f.ctx))
	f.ok(f.side.Routers.Refresh(f.ctx)) // The routers forget the application's rights, as they do by themselves.
	f.cluster.Config.Members[0].Kill()
	verdict := read(idle)
	const codeNoHost = 133
	if store.HasCode(verdict, codeNoHost) { // It has passed the check of rights, and then found no config server to name the shard.
		verdict = served(nil)
	}
	knownbug.Expect(t, "without config servers an idle connection reads the closed copy", "was served", verdict)
}
