package mongo

import (
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"
	"go.mongodb.org/mongo-driver/v2/mongo/options"

	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/connector/mongo/replay"
	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/budget"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
)

// Someone's transaction holds the first document, so only a wipe that runs its transactions side by side gets further.
func TestWipeGoesOnPastATransactionThatWaits(t *testing.T) {
	onEachTopology(t, func(t *testing.T, c *mongotest.Cluster) {
		const rows = 3*store.LoadsInFlight*replay.WipeRows/2 + 7
		f := newFixture(t, c).copying()
		accounts, documents := f.admin.Collection("accounts"), []bson.D{store.Doc("_id", bson.MaxKey{})}
		for id := range int64(rows) {
			documents = append(documents, accountDocument(id))
		}
		f.okay(accounts.InsertMany(f.ctx, documents, options.InsertMany().SetOrdered(false)))
		holder, err := c.Admin.StartSession()
		f.ok(err)
		defer holder.EndSession(f.ctx)
		f.ok(holder.StartTransaction())
		f.okay(accounts.UpdateByID(mongo.NewSessionContext(f.ctx, holder), int64(0), store.Doc("$inc", store.Doc("touched", 1))))

		wiped := make(chan error, 1)
		go func() {
			wiped <- f.side.MoveGates(f.ctx, 0, f.config.Tables, side.Gate{Generation: 2, Step: side.GateWiped})
		}()
		f.ok(retry.Until(f.ctx, func() (bool, error) {
			left, err := accounts.CountDocuments(f.ctx, store.Doc("_id", store.Doc("$gte", 3*replay.WipeRows)))
			return err != nil || left == 0 || len(wiped) > 0, err
		}))
		f.require(len(wiped) == 0, "the wipe ended while a document was held")
		f.ok(holder.AbortTransaction(f.ctx))
		f.ok(<-wiped)
		left, err := accounts.CountDocuments(f.ctx, store.Doc())
		f.require(err == nil && left == 0, "%d documents are left (%v)", left, err)
	})
}

// Each run of these documents has more index entries than the cache can hold for one transaction.
func TestWipeHalvesRunsThatTheCacheRollsBack(t *testing.T) {
	t.Parallel()
	budget.Admit(t, 5) // Four runs and the server's eviction each keep a core busy.
	f := newFixture(t, mongotest.New(t, mongotest.Options{CacheGiB: 0.25})).copying()
	accounts := f.admin.Collection("accounts")
	var documents []bson.D
	for id := range int64(4 * replay.WipeRows) {
		words := make([]int64, 150)
		for i := range words {
			words[i] = 7*id + int64(i)
		}
		documents = append(documents, append(accountDocument(id), bson.E{Key: "words", Value: words}))
	}
	f.okay(accounts.InsertMany(f.ctx, documents))
	f.okay(accounts.Indexes().CreateMany(f.ctx, []mongo.IndexModel{{Keys: store.Doc("words", 1)}, {Keys: store.Doc("words", 1, "_id", 1)}}))

	f.ok(f.side.MoveGates(f.ctx, 0, f.config.Tables, side.Gate{Generation: 2, Step: side.GateWiped}))
	left, err := accounts.CountDocuments(f.ctx, store.Doc())
	f.require(err == nil && left == 0, "%d documents are left (%v)", left, err)
}

// Outside a transaction MongoDB gives that refusal a code of its own, and it hits reads too.
func TestWipeListsAgainWhenTheCacheRollsItsReadBack(t *testing.T) {
	t.Parallel()
	c := mongotest.New(t, mongotest.Options{CacheGiB: 0.25, FailPoints: true})
	f := newFixture(t, c).copying()
	accounts := f.admin.Collection("accounts")
	f.okay(accounts.InsertOne(f.ctx, accountDocument(1)))
	f.okay(c.Sets[0].Members[0].Run(f.ctx, store.Doc("configureFailPoint", "failCommand", "mode", store.Doc("times", 3),
		"data", store.Doc("failCommands", bson.A{"find"}, "namespace", f.admin.Name()+".accounts", "errorCode", 365))))

	f.ok(f.side.MoveGates(f.ctx, 0, f.config.Tables, side.Gate{Generation: 2, Step: side.GateWiped}))
	left, err := accounts.CountDocuments(f.ctx, store.Doc())
	f.require(err == nil && left == 0, "%d documents are left (%v)", left, err)
}
