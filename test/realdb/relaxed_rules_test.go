package realdb

import (
	"slices"
	"strings"
	"testing"
	"time"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
)

const relaxedSchema = `
	CREATE TABLE accounts (id int PRIMARY KEY, code text NOT NULL UNIQUE, tag int); INSERT INTO accounts VALUES (1, 'a', 1);
	CREATE TABLE users (id int PRIMARY KEY, login text NOT NULL UNIQUE, badge int UNIQUE, mail text NOT NULL UNIQUE, seat int UNIQUE);
	INSERT INTO users VALUES (1, 'a', 1, 'a', 1)`

// awaitInserts waits until a collection takes each document.
func (m *migration) awaitInserts(what, collection string, documents ...bson.M) {
	m.Helper()
	for _, document := range documents {
		clitest.Eventually(m, what, func() bool {
			_, err := m.app.Collection(collection).InsertOne(m.Context(), document)
			return err == nil
		})
	}
}

func TestRulesAreRelaxedWhileATableIsFilledIn(t *testing.T) {
	m := migrate(t, setup{mongo: mongotest.Options{Args: []string{"--setParameter", "enableTestCommands=1"}}, schema: relaxedSchema})
	m.cutover()
	// The filling of accounts gets no further than its first read.
	m.did(m.mongo.Sets[0].Members[0].Run(t.Context(), bson.D{{Key: "configureFailPoint", Value: "failCommand"}, {Key: "mode", Value: "alwaysOn"}, {Key: "data", Value: bson.M{
		"failCommands": bson.A{"find"}, "namespace": m.app.Name() + ".accounts", "blockConnection": true, "blockTimeMS": time.Hour.Milliseconds(),
	}}}))

	m.sql("ALTER TABLE accounts ADD status text NOT NULL DEFAULT 'open', ALTER code DROP NOT NULL; ALTER TABLE users DROP login")
	clitest.Eventually(t, "the drop to be followed", func() bool {
		return slices.ContainsFunc(m.cli.Status().History, func(e api.Event) bool { return strings.Contains(e.Text, `columns of table "users"`) })
	})
	m.insert("users", bson.M{"_id": 2, "mail": "b"}, bson.M{"_id": 3, "mail": "c"})
	m.awaitInserts("a second null in the table that is being filled in", "accounts", bson.M{"_id": 2}, bson.M{"_id": 3})
	m.wantDuplicate("accounts", bson.M{"_id": 4, "code": "a"})

	m.sql("ALTER TABLE users DROP CONSTRAINT users_badge_key")
	m.awaitInserts("the dropped rule to go", "users", bson.M{"_id": 4, "mail": "d", "badge": 1})

	m.sql("ALTER TABLE users ALTER mail DROP NOT NULL")
	m.awaitInserts("a second null", "users", bson.M{"_id": 5}, bson.M{"_id": 6})
	m.wantDuplicate("users", bson.M{"_id": 7, "mail": "a"})

	m.sql("ALTER TABLE users ADD hall int NOT NULL DEFAULT 1, ADD UNIQUE (seat, hall), DROP CONSTRAINT users_seat_key")
	m.awaitInserts("the wider rule", "users", bson.M{"_id": 7, "seat": 1, "hall": 2})
	m.wantDuplicate("users", bson.M{"_id": 8, "seat": 1, "hall": 1})

	if filled, err := m.admin.Collection("accounts").CountDocuments(t.Context(), bson.M{"status": "open"}); err != nil || filled > 0 {
		t.Fatalf("the filling was not held: %d documents have the column (%v)", filled, err)
	}
}

func TestRulesAreRelaxedWhileAnotherTablesBuildKeepsFailing(t *testing.T) {
	m := migrate(t, setup{schema: relaxedSchema})
	m.cutover()
	m.makeIndex("accounts", "by_tag", "other")
	m.makeIndex("accounts", "by_tag.v2", "another") // which is the name that the planned one then gets
	m.sql("CREATE INDEX by_tag ON accounts (tag); CREATE INDEX ON users (mail, seat); ALTER TABLE users DROP CONSTRAINT users_badge_key")
	m.awaitInserts("the dropped rule to go", "users", bson.M{"_id": 2, "login": "b", "mail": "b", "badge": 1})
	clitest.Eventually(t, "the next table's index", func() bool { return slices.Contains(m.indexKeys("users"), "mail seat") })
	clitest.Eventually(t, "the failure to show", func() bool { return strings.Contains(m.cli.Must("status"), "another index of that name") })
	m.ok(m.admin.Collection("accounts").Indexes().DropOne(t.Context(), "by_tag.v2"))
	clitest.Eventually(t, "the build to succeed", func() bool { return slices.Contains(m.indexKeys("accounts"), "tag") })
	m.rollback()
	m.wantRows("SELECT count(*) FROM users", "(2)")
}

// MongoDB spins on a core for each of the two builds that are held.
func TestRollbackEndsARuleThatAwaitedItsSuccessor(t *testing.T) {
	m := migrate(t, setup{busy: true, mongo: mongotest.Options{Args: []string{"--setParameter", "enableTestCommands=1"}}, schema: relaxedSchema})
	m.cutover()
	m.holdBuilds("alwaysOn")
	m.sql("CREATE INDEX ON accounts (tag); ALTER TABLE users ALTER mail DROP NOT NULL, DROP login")
	clitest.Eventually(t, "the build to begin", func() bool { return slices.Contains(m.indexKeys("accounts"), "tag") })
	m.rollback()
	m.sql("INSERT INTO users (id) VALUES (2), (3)")
	clitest.Eventually(t, "replay to store a second null", func() bool {
		n, err := m.admin.Collection("users").CountDocuments(t.Context(), bson.M{})
		return err == nil && n == 3
	})
	m.holdBuilds("off")
	m.awaitSchema()
	m.cutover()
	m.wantDuplicate("users", bson.M{"_id": 4, "mail": "a"})
}

func TestRuleThatLosesAColumnHoldsUntilItsSuccessorIsBuilt(t *testing.T) {
	m := migrate(t, setup{
		mongo:  mongotest.Options{Args: []string{"--setParameter", "enableTestCommands=1"}},
		schema: "CREATE TABLE users (id int PRIMARY KEY, tenant int NOT NULL, mail text NOT NULL, UNIQUE (tenant, mail)); INSERT INTO users VALUES (0, 0, 'old')",
	})
	m.cutover()
	m.holdBuilds("alwaysOn")
	m.sql("ALTER TABLE users DROP tenant, ADD UNIQUE (mail)")
	clitest.Eventually(t, "the build to begin", func() bool { return slices.Contains(m.indexKeys("users"), "mail unique") })
	m.insert("users", bson.M{"_id": 1, "mail": "a"})
	m.wantDuplicate("users", bson.M{"_id": 2, "mail": "a"})
	m.holdBuilds("off")
	m.awaitSchema()
	m.wantDuplicate("users", bson.M{"_id": 2, "mail": "a"})
	m.rollback()
}
