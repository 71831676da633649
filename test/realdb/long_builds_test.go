package realdb

import (
	"fmt"
	"slices"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"

	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
)

// migrateForBuilds returns a migration that is ready, and whose index builds can be held.
func migrateForBuilds(t *testing.T, shards int) *migration {
	m := migrate(t, setup{
		busy:   shards > 0, // A held build spins on a core of each shard.
		mongo:  mongotest.Options{Shards: shards, Args: []string{"--setParameter", "enableTestCommands=1"}},
		schema: "CREATE TABLE docs (id int PRIMARY KEY, n int); CREATE TABLE pay (id int PRIMARY KEY); INSERT INTO docs SELECT g, g FROM generate_series(1, 100) g",
	})
	m.cli.Ready()
	return m
}

func (m *migration) holdBuilds(mode string) {
	m.Helper()
	for _, set := range m.mongo.Sets {
		m.did(set.Members[0].Run(m.Context(), bson.D{{Key: "configureFailPoint", Value: "hangAfterStartingIndexBuild"}, {Key: "mode", Value: mode}}))
	}
}

// buildCalls returns the commands that wait for an index of docs.
func (m *migration) buildCalls() (calls []struct {
	Seconds int `bson:"secs_running"`
}) {
	m.Helper()
	found, err := m.mongo.Admin.Database("admin").Aggregate(m.Context(), bson.A{
		bson.M{"$currentOp": bson.M{"allUsers": true}}, bson.M{"$match": bson.M{"command.createIndexes": "docs", "lsid": bson.M{"$exists": true}}},
	})
	m.ok(err)
	m.ok(found.All(m.Context(), &calls))
	return calls
}

func (m *migration) awaitBuild() {
	m.Helper()
	clitest.Eventually(m, "the build to begin", func() bool { return slices.Contains(m.indexKeys("docs"), "n") && len(m.buildCalls()) > 0 })
}

func TestIndexBuildOutlastsTheLeadersLimitForOneLook(t *testing.T) {
	m := migrateForBuilds(t, 0)
	m.holdBuilds("alwaysOn")
	m.sql("CREATE INDEX ON docs (n)")
	m.awaitBuild()
	clitest.Eventually(t, "the build to last 33 s", func() bool {
		calls := m.buildCalls()
		if len(calls) != 1 {
			t.Fatalf("%d calls wait for the build, want the first alone", len(calls))
		}
		return calls[0].Seconds >= 33
	})
	m.holdBuilds("off")
	m.cutover()
}

func TestColumnsAreFollowedAndRollbackAndAbortWorkDuringAnIndexBuild(t *testing.T) {
	t.Parallel()
	for _, shards := range []int{0, 2} {
		t.Run(fmt.Sprint(shards, "shards"), func(t *testing.T) {
			m := migrateForBuilds(t, shards)
			m.cutover()
			m.holdBuilds("alwaysOn")
			m.sql("CREATE INDEX ON docs (n)")
			m.awaitBuild()
			m.sql("ALTER TABLE docs ADD title text; ALTER TABLE pay ADD fee int NOT NULL DEFAULT 0")
			m.awaitInserts("the new column", "docs", bson.M{"_id": 101, "title": "new"})
			m.awaitInserts("the other table's new column", "pay", bson.M{"_id": 1, "fee": 2})
			m.awaitTrue("count(*) = 1 FROM pay WHERE fee = 2")
			m.awaitBuild()
			m.rollback()
			m.wantRows("SELECT title FROM docs WHERE id = 101", "(new)")
			m.awaitBuild()
			m.cli.Must("abort")
			m.holdBuilds("off")
		})
	}
}

// ownersBuild starts a held build that is not Tidemark's, and returns the function that lets it succeed.
func (m *migration) ownersBuild() (finish func()) {
	m.holdBuilds("alwaysOn")
	built := make(chan error, 1)
	go func() {
		_, err := m.admin.Collection("docs").Indexes().CreateOne(m.Context(), mongo.IndexModel{Keys: bson.M{"n": 1}})
		built <- err
	}()
	m.awaitBuild()
	return func() {
		m.Helper()
		m.holdBuilds("off")
		m.ok(<-built)
	}
}

func TestStandbyFollowsColumnsDuringAnIndexBuild(t *testing.T) {
	m := migrateForBuilds(t, 0)
	m.awaitSchema() // whose dry run puts the validators on
	finish := m.ownersBuild()
	m.sql("ALTER TABLE docs ADD title text; ALTER TABLE pay ADD fee int NOT NULL DEFAULT 0; INSERT INTO docs VALUES (101, 1, 'new')")
	clitest.Eventually(t, "replay to go on", func() bool {
		return m.admin.Collection("docs").FindOne(t.Context(), bson.M{"title": "new"}).Err() == nil
	})
	finish()
	m.awaitSchema()
	m.cutover()
	m.insert("docs", bson.M{"_id": 102, "title": "live"})
}

func TestLiveTargetFollowsColumnsDuringItsOwnersIndexBuild(t *testing.T) {
	m := migrateForBuilds(t, 0)
	m.cutover()
	finish := m.ownersBuild()
	m.sql("ALTER TABLE docs ADD title text; ALTER TABLE pay ADD fee int")
	m.awaitInserts("the other table's column", "pay", bson.M{"_id": 1, "fee": 2})
	m.awaitTrue("fee = 2 FROM pay")
	finish()
	m.awaitInserts("the new column", "docs", bson.M{"_id": 101, "title": "new"})
}

// The collMod is late on its way to the shard, so the build that was called off for it has begun again.
func TestBuildThatWasCalledOffWaitsForTheCollModBehindARouter(t *testing.T) {
	m := migrateForBuilds(t, 1)
	m.cutover()
	m.holdBuilds("alwaysOn")
	m.sql("CREATE INDEX ON docs (n)")
	m.awaitBuild()
	m.failCommands("alwaysOn", bson.M{"failCommands": bson.A{"_shardsvrCollMod"}, "failInternalCommands": true, "blockConnection": true, "blockTimeMS": 3000})
	m.sql("ALTER TABLE docs ADD title text")
	m.awaitInserts("the new column", "docs", bson.M{"_id": 101, "title": "new"})
	off, err := m.mongo.Sets[0].Members[0].Run(t.Context(), bson.D{{Key: "configureFailPoint", Value: "failCommand"}, {Key: "mode", Value: "off"}})
	m.ok(err)
	if sent := off.Lookup("count").AsInt64(); sent != 1 {
		t.Errorf("the collMod was sent %d times, so the first did not get through", sent)
	}
	m.awaitBuild()
	m.holdBuilds("off")
}
