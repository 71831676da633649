package mongo

import (
	"errors"
	"slices"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
)

func TestLookoutFindsWhomAFreezeMissed(t *testing.T) {
	runAll(t, map[string]func(*testing.T, *mongotest.Cluster){
		"ByItsWrite":    lookoutFindsAWrite,
		"OrByItsRole":   lookoutFindsANewcomer,
		"AndNobodyElse": lookoutPassesOrdinaryWork,
	})
}

// watchedFreeze runs some work before a freeze, and returns what gives the lookout's report on it.
func (f *fixture) watchedFreeze(before func()) (report func() error) {
	f.Helper()
	lookout, err := f.side.PostLookout(f.ctx)
	f.ok(err)
	f.Cleanup(lookout.Close)
	before()
	frozen := f.moveFence(side.Frozen)
	return func() error { return lookout.Report(f.ctx, frozen) }
}

func (f *fixture) pay() {
	f.Helper()
	f.ok(f.execute(f.op(record.Put, 1, account(1, 0, "x"))).Err)
}

func lookoutFindsAWrite(t *testing.T, c *mongotest.Cluster) {
	f := newFixture(t, c)
	f.config.GatewayFence = true
	f.side = f.open()
	report := f.live().watchedFreeze(func() { f.pay() })
	f.okay(f.entrances()[0].Collection("accounts").DeleteOne(f.ctx, store.Doc("_id", 1)))
	f.wantText(report(), `collection "accounts" was written after the freeze`)
}

func lookoutFindsANewcomer(t *testing.T, c *mongotest.Cluster) {
	f := newFixture(t, c).live()
	f.watchedFreeze(func() {})
	f.addUser(f.database.Name, "newcomer", "readWrite")
	// The report gives the listing less time than a busy machine may need.
	f.wantText(f.side.Keeping(f.ctx, f.side.RefuseNewcomers), "newcomer@")
}

func lookoutPassesOrdinaryWork(t *testing.T, c *mongotest.Cluster) {
	f := withAudit(newFixture(t, c)).live()
	f.addUser(f.database.Name, "lent", "readWrite")
	f.keep()
	report := f.watchedFreeze(func() {
		f.addUser(f.database.Name, "early", "readWrite")
		f.pay()
	})
	f.addUser(f.database.Name, "reader", "read")
	f.okay(f.entrances()[0].Collection("audit").InsertOne(f.ctx, store.Doc()))
	f.moveFence(side.Closed)
	f.ok(errors.Join(report(), f.side.Keeping(f.ctx, f.side.RefuseNewcomers)))
}

func TestLookoutGoesOnWithoutTheConfigServers(t *testing.T) {
	t.Parallel()
	c := mongotest.New(t, mongotest.Options{Shards: 1, CacheGiB: 0.25})
	f := newFixture(t, c).live()
	f.ok(c.HoldCaches(f.ctx))
	report := f.watchedFreeze(func() { f.pay() })
	f.ok(c.Config.Members[0].Pause())
	f.ok(report())
}

func TestRollbackWaitsForAConfigSecondaryThatIsBehind(t *testing.T) {
	t.Parallel()
	c := mongotest.New(t, mongotest.Options{Shards: 1, ConfigMembers: 3, CacheGiB: 0.25})
	f := newFixture(t, c).live()
	ready := func() error { return f.side.ReadyToFreeze(f.ctx) }
	f.ok(persist(f.ctx, ready))
	behind := f.onlyConfigSecondary()
	for _, wayOn := range []func(){func() { f.okay(behind.Run(f.ctx, store.Doc("fsyncUnlock", 1))) }, behind.Kill} {
		f.okay(behind.Run(f.ctx, store.Doc("fsync", 1, "lock", true)))
		// The routers take a moment to hear which members there are.
		var refusal error
		f.ok(retry.Until(f.ctx, func() (bool, error) { refusal = ready(); return refusal != nil, nil }))
		f.wantText(refusal, "a config server is behind")
		wayOn()
		f.ok(persist(f.ctx, ready))
	}
}

// A collMod would wait for that member, and could not be called off.
func TestCutoverAfterARollbackGoesAheadBesideAConfigSecondaryThatIsBehind(t *testing.T) {
	t.Parallel()
	for name, blocked := range map[string]bool{"BehindTheBlock": true, "WithoutIt": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, mongotest.New(t, mongotest.Options{Shards: 1, ConfigMembers: 3, CacheGiB: 0.25}))
			if blocked {
				f.granted()
			}
			f.ok(f.copying().copied().side.ReadyToSeal(f.ctx))
			f.moveFence(side.Sealed, side.Live)
			f.rolledBack().bypassing()
			f.require(f.blockIsOn() == blocked, "the block is not as the test needs it")
			behind := f.onlyConfigSecondary()
			// A router that has a collection's chunks to look up waits for that member by itself.
			for _, router := range f.cluster.Routers {
				db := f.connect(f.database.URLThrough(mongotest.Migrator, router))
				names, err := db.ListCollectionNames(f.ctx, store.Doc())
				f.ok(err)
				for _, name := range names {
					f.okay(db.Collection(name).CountDocuments(f.ctx, store.Doc()))
				}
			}
			f.okay(behind.Run(f.ctx, store.Doc("fsync", 1, "lock", true)))
			f.ok(retry.Until(f.ctx, func() (bool, error) { return f.side.RefuseStaleConfig(f.ctx) != nil, nil }))
			f.ok(f.side.ReadyToSeal(f.ctx))
			f.moveFence(side.Sealed, side.Live)
			f.require(!f.blockIsOn(), "the side is live and blocked")
		})
	}
}

// onlyConfigSecondary hides one of the two, and returns the other. The routers pick by round trips, which a busy machine makes uneven.
func (f *fixture) onlyConfigSecondary() *mongotest.Process {
	primary, err := f.cluster.Config.Primary(f.ctx)
	f.ok(err)
	secondaries := slices.DeleteFunc(slices.Clone(f.cluster.Config.Members), func(p *mongotest.Process) bool { return p == primary })
	f.hide(primary, secondaries[1])
	return secondaries[0]
}

// hide keeps a member's vote, and has nobody read from it.
func (f *fixture) hide(primary, member *mongotest.Process) {
	f.Helper()
	reply, err := primary.Run(f.ctx, store.Doc("replSetGetConfig", 1))
	f.ok(err)
	var stored struct {
		Config struct {
			Version int64
			Members []bson.M
			Rest    bson.M `bson:",inline"`
		}
	}
	f.ok(bson.Unmarshal(reply, &stored))
	stored.Config.Version++
	for _, m := range stored.Config.Members {
		if m["host"] == member.Addr {
			m["hidden"], m["priority"] = true, 0
		}
	}
	f.okay(primary.Run(f.ctx, store.Doc("replSetReconfig", stored.Config)))
}
