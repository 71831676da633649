package mongo

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"
	"go.mongodb.org/mongo-driver/v2/mongo/options"
	"go.mongodb.org/mongo-driver/v2/mongo/writeconcern"

	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/connector/mongo/access"
	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/core/switchover"
	"github.com/tidemark/tidemark/internal/tool/testbed/knownbug"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
)

// stallReplication keeps a majority from storing anything, as after an election, until it is told to resume.
func (f *fixture) stallReplication(set *mongotest.ReplicaSet) (resume func()) {
	turn := func(mode string) {
		for _, member := range set.Members {
			f.okay(member.Run(f.ctx, store.Doc("configureFailPoint", "stopReplProducer", "mode", mode)))
		}
	}
	turn("alwaysOn")
	return func() { turn("off") }
}

// carryOut starts to open the side as a control node does after a decision.
func (f *fixture) carryOut(decision plan.Decision) <-chan error {
	opened, state := make(chan error, 1), &plan.State{Attempt: f.attempt, Switch: &plan.Switch{Decision: decision}}
	go func() { opened <- switchover.OpenLive(f.ctx, side.Of(f.side), state) }()
	return opened
}

// writeOpenings lists the roles that this attempt has made to let the application write.
func (f *fixture) writeOpenings() []string {
	return slices.DeleteFunc(f.fenceRoles(), func(name string) bool {
		return !strings.Contains(name, fmt.Sprintf("%s.%d.%d.", f.config.Migration, f.attempt, access.Write))
	})
}

// awaitWrites returns once the application may change a document that is there. It asks for no majority.
func (f *fixture) awaitWrites(db *mongo.Database) error {
	waiting, cancel := context.WithTimeout(f.ctx, time.Minute)
	defer cancel()
	accounts := db.Collection("accounts", options.Collection().SetWriteConcern(writeconcern.W1()))
	return retry.Quick.Until(waiting, func() (bool, error) {
		result, err := accounts.UpdateByID(waiting, 1, store.Doc("$inc", store.Doc("balance", 1)))
		return err == nil && result.ModifiedCount == 1, err
	})
}

// A majority comes up to 8 s after an election.
func TestOpeningOfAReplicaSetWaitsForNoMajority(t *testing.T) {
	t.Parallel()
	f := soleFixture(t, mongotest.Options{Members: 3, FailPoints: true}).copying().copied()
	f.ok(f.apply(f.put(account(1, 0, "x"))))
	db := f.entrances()[0]
	open := func(when string, decision plan.Decision) {
		resume := f.stallReplication(f.cluster.Sets[0])
		opened := f.carryOut(decision)
		err := f.awaitWrites(db)
		f.require(err == nil, "%s, the application waited for a majority: %v", when, err)
		f.require(len(opened) == 0, "%s, the opening was reported while a failover could undo it", when)
		resume()
		f.ok(<-opened)
	}
	f.moveFence(side.Sealed)
	open("in a cutover", plan.Commit)
	f.moveFence(side.Frozen)
	open("in a rollback that was given up", plan.Abort)
	withAudit(f).accepting("shared_database")
	f.ok(f.side.ReadyToFreeze(f.ctx))
	f.moveFence(side.Frozen)
	open("without the write block", plan.Abort)
	f.wantAccess("opened", f.entrances(), access.Write)
}

// A proxy may lead to a deposed primary.
func TestOpeningThroughAProxyWaitsForAMajorityOnlyBeforeItsGrant(t *testing.T) {
	t.Parallel()
	c := mongotest.New(t, mongotest.Options{Members: 3, CacheGiB: 0.25, FailPoints: true})
	f := withAudit(newFixture(t, c))
	f.side.Hello.Direct = true
	entrances := f.copying().copied().entrances()
	open := func(when string, decision plan.Decision) {
		resume := f.stallReplication(c.Sets[0])
		opened := f.carryOut(decision)
		waiting, cancel := context.WithTimeout(f.ctx, time.Minute)
		defer cancel()
		err := retry.Until(waiting, func() (bool, error) { return len(f.writeOpenings()) > 0, nil })
		f.require(err == nil, "%s, the opening waited for a majority before it made its role", when)
		_, err = entrances[0].Collection("accounts").DeleteOne(waiting, store.Doc("_id", -1))
		f.require(store.HasCode(err, store.CodeUnauthorized), "%s, before a majority had the fence, a write gave %v", when, err)
		resume()
		f.ok(<-opened)
		f.wantAccess(when, entrances, access.Write)
	}
	f.moveFence(side.Sealed)
	open("in a cutover", plan.Commit)
	f.moveFence(side.Frozen)
	open("in a rollback that was given up", plan.Abort)
}

func TestRollbackThatIsGivenUpReopensInFewRoundTrips(t *testing.T) {
	t.Parallel()
	const roundTrip, mostTrips = 700 * time.Millisecond, 9 // The grant follows five replies. The rest is for a busy machine.
	f := soleFixture(t, mongotest.Options{})
	link := f.linkTo(f.cluster.Sets[0].Members[0])
	f.config.URL += "?directConnection=true&minPoolSize=8"
	f.side = f.open()
	db := f.live().entrances()[0]
	f.okay(db.Collection("accounts").InsertOne(f.ctx, accountDocument(1)))
	trips := time.Duration(mostTrips + 1)
	for try := 0; try < 5 && trips > mostTrips; try++ { // A busy machine can only add to the count.
		f.moveFence(side.Frozen)
		link.delay.Store(int64(roundTrip))
		began, opened := time.Now(), f.carryOut(plan.Abort)
		f.ok(f.awaitWrites(db))
		trips = time.Since(began) / roundTrip
		link.delay.Store(0)
		f.ok(<-opened)
	}
	f.require(trips <= mostTrips, "the application waited for %d round trips", trips)
}

// The application needs only the shards' majorities. That of the config servers comes up to 8 s after their election.
func TestOpeningNeedsNoMajorityOfTheConfigServers(t *testing.T) {
	t.Parallel()
	c := mongotest.New(t, mongotest.Options{Shards: 1, ConfigMembers: 3, CacheGiB: 0.25, FailPoints: true})
	f := withAudit(newFixture(t, c)).live()
	entrances := f.entrances()
	f.wantAccess("live", entrances, access.Write)
	f.moveFence(side.Frozen)
	resume := f.stallReplication(c.Config)
	opened := f.carryOut(plan.Abort)
	waiting, cancel := context.WithTimeout(f.ctx, time.Minute)
	defer cancel()
	for _, db := range entrances {
		err := retry.Until(waiting, func() (bool, error) {
			_, err := db.Collection("accounts").DeleteOne(waiting, store.Doc("_id", -1))
			return err == nil, err
		})
		f.require(err == nil, "the application waited for a majority of the config servers: %v", err)
	}
	resume()
	f.ok(<-opened)
	f.moveFence(side.Frozen)
	f.wantAccess("frozen again", entrances, access.None)
}

// A freeze needs the config servers until it has dropped every opening.
func TestCallersThatOpenAtOnceLeaveOneRole(t *testing.T) {
	t.Parallel()
	c := mongotest.New(t, mongotest.Options{CacheGiB: 0.25})
	f := withAudit(newFixture(t, c)).live()
	entrances := f.entrances()
	// These are what callers leave who have all listed the roles before any has made one.
	for _, random := range []string{"2222222222222", "ZZZZZZZZZZZZZ"} {
		name := fmt.Sprintf("tidemark_fence.%s.%d.%d.%s", f.config.Migration, f.attempt, access.Write, random)
		f.run(f.admin, "createRole", name, "privileges", bson.A{}, "roles", bson.A{"readWrite"})
		f.run(f.admin, "grantRolesToRole", "tidemark_fence.for.readWrite", "roles", bson.A{name})
	}
	f.keep()
	f.require(len(f.writeOpenings()) == 1, "the openings are %q", f.writeOpenings())
	f.wantAccess("opened", entrances, access.Write)
}

func TestRouterThatMissedTheOpeningIsToldByTheNextLeader(t *testing.T) {
	t.Parallel()
	c := mongotest.New(t, mongotest.Options{Shards: 1, CacheGiB: 0.25})
	f := withAudit(newFixture(t, c)).copying().copied()
	f.ok(c.HoldCaches(f.ctx))
	entrances := f.entrances()
	f.moveFence(side.Sealed)
	f.wantAccess("sealed", entrances, access.None)
	// The leader's commands go through the first router. It never reaches the second.
	leader := *f
	leader.config.URL = f.database.URLThrough(mongotest.Migrator, c.Routers[0])
	leader.side = leader.open()
	leader.side.Routers = append(leader.side.Routers, f.open().Routers[1])
	leader.side.Routers[1:].Close(f.ctx)
	leader.moveFence(side.Live)
	f.wantAccess("missed", entrances[1:], access.None)
	f.ok(retry.Until(f.ctx, func() (bool, error) {
		f.keep()
		v, err := f.side.View(f.ctx)
		return err == nil && len(v.Untold) == 0, err
	}))
	f.wantAccess("told", entrances, access.Write)
}

func TestOpeningEndsInTimeWithoutTheConfigServers(t *testing.T) {
	t.Parallel()
	c := mongotest.New(t, mongotest.Options{Shards: 1, CacheGiB: 0.25})
	knownbug.Expect(t, "a switch waits for the config servers' failover", "still closed", newFixture(t, c).opensInTimeWithout(c.Config.Members[0]))
}

func TestOpeningEndsInTimeWithoutThePrimary(t *testing.T) {
	t.Parallel()
	c := mongotest.New(t, mongotest.Options{CacheGiB: 0.25})
	knownbug.Expect(t, "a decided switch waits for MongoDB to have a primary again", "still closed", newFixture(t, c).opensInTimeWithout(c.Sets[0].Members[0]))
}

// opensInTimeWithout is the verdict on a cutover that loses a process as it is decided.
func (f *fixture) opensInTimeWithout(lost *mongotest.Process) error {
	f.copying().copied().moveFence(side.Sealed)
	f.ok(lost.Pause())
	promised, cancel := context.WithTimeout(f.ctx, 5*time.Second)
	defer cancel()
	_, verdict := f.side.MoveFence(promised, 0, side.Fence{Attempt: f.attempt, Step: side.Live})
	if verdict != nil {
		verdict = fmt.Errorf("the side is still closed: %w", verdict)
	}
	return verdict
}

func TestRoutersHearOfAnOpeningThatIsMadeAgain(t *testing.T) {
	t.Parallel()
	c := mongotest.New(t, mongotest.Options{Shards: 1, CacheGiB: 0.25})
	f := withAudit(newFixture(t, c)).live()
	f.keep()
	f.ok(c.HoldCaches(f.ctx))
	entrances := f.entrances()
	for _, name := range f.writeOpenings() { // as a failover of the config servers may
		f.run(f.admin, "dropRole", name)
	}
	f.side.Routers.Reopen(f.ctx)
	f.wantAccess("undone", entrances, access.None)
	// The leader's commands go through the first router, which so hears of them by itself.
	routers := f.open().Routers
	f.config.URL = f.database.URLThrough(mongotest.Migrator, c.Routers[0])
	leader := f.open()
	leader.Routers = append(leader.Routers, routers[1])
	f.ok(leader.KeepFence(f.ctx))
	f.wantAccess("made again", entrances, access.Write)
}
