package alone

import (
	"context"
	"os"
	"slices"
	"testing"
	"time"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"
	"go.mongodb.org/mongo-driver/v2/mongo/options"
	"go.mongodb.org/mongo-driver/v2/mongo/readconcern"
	"go.mongodb.org/mongo-driver/v2/mongo/writeconcern"

	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
)

func must(t *testing.T) func(any, error) {
	return func(_ any, err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
}

func command(pairs ...any) (d bson.D) {
	for pair := range slices.Chunk(pairs, 2) {
		d = append(d, bson.E{Key: pair[0].(string), Value: pair[1]})
	}
	return d
}

func connect(t *testing.T, o *options.ClientOptions) *mongo.Client {
	client, err := mongo.Connect(o)
	must(t)(nil, err)
	t.Cleanup(func() { _ = client.Disconnect(context.Background()) })
	return client
}

func uniqueOn(field string) mongo.IndexModel {
	return mongo.IndexModel{Keys: bson.M{field: 1}, Options: options.Index().SetUnique(true)}
}

// holds reports whether a collection answers, and has so many documents like a filter.
func holds(ctx context.Context, c *mongo.Collection, want int64, filter bson.M) bool {
	n, err := c.CountDocuments(ctx, filter)
	return err == nil && n == want
}

// twoShards returns a collection in a database of each shard.
func twoShards(t *testing.T, members int) (*mongotest.Cluster, []*mongo.Collection) {
	c, ok := mongotest.New(t, mongotest.Options{Shards: 2, Members: members, CacheGiB: 0.25}), must(t)
	var parts []*mongo.Collection
	for _, set := range c.Sets {
		ok(c.Admin.Database("admin").RunCommand(t.Context(), command("enableSharding", "on_"+set.Name, "primaryShard", set.Name)).Raw())
		parts = append(parts, c.Admin.Database("on_"+set.Name).Collection("pay"))
		ok(parts[len(parts)-1].InsertOne(t.Context(), bson.M{"_id": 0, "fee": 5}))
	}
	return c, parts
}

func TestUniqueIndexTakesAValueTwiceAcrossAFailover(t *testing.T) {
	t.Parallel()
	c, parts := twoShards(t, 2)
	ctx, ok, away := t.Context(), must(t), parts[1]
	ok(away.Indexes().CreateOne(ctx, uniqueOn("reference")))
	session, err := c.Admin.StartSession()
	ok(nil, err)
	defer session.EndSession(ctx)
	ok(nil, session.StartTransaction(options.Transaction().SetReadConcern(readconcern.Snapshot())))
	inside := mongo.NewSessionContext(ctx, session)
	ok(parts[0].CountDocuments(inside, bson.M{}))

	ok(away.InsertOne(ctx, bson.M{"_id": 1, "reference": "once"}))
	ok(nil, c.Sets[1].StepDown(ctx))
	clitest.Eventually(t, "a new primary", func() bool {
		_, err := away.UpdateByID(ctx, 0, bson.M{"$inc": bson.M{"fee": 1}})
		return err == nil
	})
	ok(away.InsertOne(inside, bson.M{"_id": 2, "reference": "once"}))
	ok(nil, session.CommitTransaction(ctx))
	if !holds(ctx, away, 2, bson.M{"_id": bson.M{"$gt": 0}}) {
		t.Error("the collection does not have both payments")
	}
}

func TestShardThatIsRestoredAloneHasItsOldFields(t *testing.T) {
	t.Parallel()
	c, parts := twoShards(t, 1)
	ctx, ok, member, backup := t.Context(), must(t), c.Sets[1].Members[0], t.TempDir()
	member.Kill()
	ok(nil, os.CopyFS(backup, os.DirFS(member.DataDir())))
	ok(nil, member.Start(ctx))
	for _, part := range parts {
		clitest.Eventually(t, "the rename", func() bool {
			_, err := part.UpdateMany(ctx, bson.M{}, bson.M{"$rename": bson.M{"fee": "gross"}})
			return err == nil && holds(ctx, part, 1, bson.M{"gross": 5})
		})
	}
	member.Kill()
	ok(nil, os.RemoveAll(member.DataDir()))
	ok(nil, os.CopyFS(member.DataDir(), os.DirFS(backup)))
	ok(nil, member.Start(ctx))
	clitest.Eventually(t, "each shard to serve another field", func() bool {
		return holds(ctx, parts[0], 1, bson.M{"gross": 5}) && holds(ctx, parts[1], 1, bson.M{"fee": 5})
	})
}

func TestReplicaSetAlone(t *testing.T) {
	t.Parallel()
	c := mongotest.New(t, mongotest.Options{Members: 3, CacheGiB: 0.25, FailPoints: true})
	d, ctx := c.Database(t), t.Context()
	db := c.Admin.Database(d.Name)
	primary, err := c.Sets[0].Primary(ctx)
	must(t)(nil, err)

	t.Run("setting a date to the one that it has writes nothing", func(t *testing.T) {
		noon := time.Date(2027, time.January, 1, 12, 0, 0, 0, time.UTC)
		must(t)(db.Collection("seen").InsertOne(ctx, bson.M{"_id": 1, "at": noon}))
		if result, err := db.Collection("seen").UpdateByID(ctx, 1, bson.M{"$set": bson.M{"at": noon}}); err != nil || result.MatchedCount != 1 || result.ModifiedCount != 0 {
			t.Errorf("got %+v, %v", result, err)
		}
	})
	t.Run("a unique index takes duplicates until it is built", func(t *testing.T) {
		ok, pay, built := must(t), db.Collection("pay"), make(chan error, 1)
		ok(pay.InsertOne(ctx, bson.M{"reference": "once"}))
		entered, err := primary.Run(ctx, command("configureFailPoint", "hangAfterStartingIndexBuild", "mode", "alwaysOn"))
		ok(nil, err)
		go func() { _, err := pay.Indexes().CreateOne(ctx, uniqueOn("reference")); built <- err }()
		ok(primary.Run(ctx, command("waitForFailPoint", "hangAfterStartingIndexBuild", "timesEntered", entered.Lookup("count").AsInt64()+1, "maxTimeMS", 60_000)))
		ok(pay.InsertOne(ctx, bson.M{"reference": "once"}))
		ok(primary.Run(ctx, command("configureFailPoint", "hangAfterStartingIndexBuild", "mode", "off")))
		if err := <-built; !mongo.IsDuplicateKeyError(err) {
			t.Errorf("the build gave %v", err)
		}
	})
	t.Run("a secondary that is behind serves old values, to a user who has lost the right", func(t *testing.T) {
		ok, behind := must(t), c.Sets[0].Members[(slices.Index(c.Sets[0].Members, primary)+1)%3]
		accounts := connect(t, options.Client().ApplyURI(d.URLThrough(mongotest.AppUser, behind)).SetDirect(true)).Database(d.Name).Collection("accounts")
		ok(db.Collection("accounts").InsertOne(ctx, bson.M{"_id": 1, "balance": 5}))
		clitest.Eventually(t, "the secondary to have the account", func() bool { return holds(ctx, accounts, 1, bson.M{"balance": 5}) })
		ok(behind.Run(ctx, command("fsync", 1, "lock", true)))
		defer func() { ok(behind.Run(ctx, command("fsyncUnlock", 1))) }()
		// The third member may be following the one that is behind, so these wait for no majority.
		ok(db.Collection("accounts", options.Collection().SetWriteConcern(writeconcern.W1())).UpdateByID(ctx, 1, bson.M{"$set": bson.M{"balance": 0}}))
		ok(db.RunCommand(ctx, command("revokeRolesFromUser", mongotest.AppUser, "roles", bson.A{"readWrite"}, "writeConcern", bson.M{"w": 1})).Raw())
		if !holds(ctx, accounts, 1, bson.M{"balance": 5}) {
			t.Error("the old balance was not served")
		}
	})
}
