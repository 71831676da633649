package realdb

import (
	"net/url"
	"strings"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

const getCustomer = `{"op": "get", "table": "customers", "key": [1]}`

func TestEarlierWaveIsKnownByItsStoreAndKeepsItsNames(t *testing.T) {
	m := migrate(t, setup{schema: twoWaves, file: "tables: [customers]"})
	m.cutover()
	m.cli.Must("finish")
	m.set("customers", 1, bson.M{"visits": 500})

	first := m.sourceURL
	m.ok(m.pg.CreateDatabase(t.Context(), "other"))
	m.psql(pgtest.App, "other", twoWaves)
	m.sourceURL, m.fileLines = m.pg.DatabaseURL(pgtest.Migrator, "other"), "mapping: {customers: {collection: others}}"
	m.cli.RefusedAnyway("an earlier migration moved a table of that name", "start", "-f", m.file())

	m.targetURL = strings.Replace(m.targetURL, "?", "?appName=second&", 1)
	m.sourceURL, m.fileLines = first, "tables: [acct]"
	m.start()
	m.cli.Ready()
	m.expectReply(`"visits":500`, getCustomer)
	m.cutover()
	m.expectReply(`"visits":500`, getCustomer)
}

func TestEmptyCollectionOfAnEarlierWaveIsNotTakenOver(t *testing.T) {
	m := prepare(t, setup{schema: twoWaves + "; DELETE FROM customers"})
	m.moveWave("customers", appUsers)
	m.fileLines = "tables: [acct]\nmapping: {acct: {collection: customers}}"
	m.cli.RefusedAnyway(`moved table "customers" to the collection`, "start", "-f", m.file())

	m.asAdmin("SELECT _tidemark.restore_privileges(); DROP SCHEMA _tidemark CASCADE")
	first := m.sourceURL
	m.ok(m.pg.CreateDatabase(t.Context(), "other"))
	m.psql(pgtest.App, "other", twoWaves)
	m.sourceURL = m.pg.DatabaseURL(pgtest.Migrator, "other")
	m.cli.RefusedAnyway("moved a table of that name", "start", "-f", m.waveFile("customers", appUsers))

	m.sourceURL = withOption(first)
	m.cli.Must("start", "-f", m.waveFile("customers", appUsers)) // the reopened table itself
}

// withOption returns another spelling of a PostgreSQL URL.
func withOption(first string) string {
	if strings.Contains(first, "?") {
		return first + "&connect_timeout=30"
	}
	return first + "?connect_timeout=30"
}

func TestAbortedMigrationsSourceIsKnownByItsDatabase(t *testing.T) {
	const warning = "the source is not the database"
	m := migrate(t, setup{schema: twoWaves})
	m.cli.Must("abort")
	first := m.sourceURL
	m.ok(m.pg.CreateDatabase(t.Context(), "other"))
	m.psql(pgtest.App, "other", twoWaves)
	m.sourceURL = m.pg.DatabaseURL(pgtest.Migrator, "other")
	if output := m.cli.Must("check", "-f", m.waveFile("customers", appUsers)); !strings.Contains(output, warning) {
		t.Errorf("another database was taken for the source: %s", output)
	}

	m.asAdmin("CREATE USER successor PASSWORD 'secret' SUPERUSER")
	m.sourceURL = withOption(first)
	m.cli.Must("start", "-f", m.waveFile("customers", appUsers))
	m.cutover()
	m.awaitReply(fromTarget, getCustomer)
	m.expectReply(fromSource, creditAccount)
	m.cli.Must("finish")

	// The earlier URL no longer answers.
	m.asAdmin("CREATE TABLE third (id int PRIMARY KEY)", "ALTER USER "+pgtest.Migrator+" NOLOGIN")
	respelled, err := url.Parse(first)
	m.ok(err)
	respelled.User = url.UserPassword("successor", "secret")
	m.sourceURL = respelled.String()
	m.cli.Must("start", "-f", m.waveFile("third", appUsers))
	m.awaitReply(`"code":"forbidden"`, gatewayOp("get", "third", 1, ""))
	m.expectReply(`"bal":2`, creditAccount)
}

// A copy of MongoDB's files has its collections' UUIDs, as this one has.
func TestCopyOfAnEarlierWavesStoreIsNotTakenForIt(t *testing.T) {
	t.Parallel()
	for name, topology := range map[string]mongotest.Options{"replica set": {}, "sharded": {Shards: 1}} {
		t.Run(name, func(t *testing.T) {
			m := migrate(t, setup{schema: twoWaves, file: "tables: [customers]", mongo: topology})
			m.cutover()
			m.cli.Must("finish")
			moved, err := m.admin.ListCollectionSpecifications(t.Context(), bson.M{"name": "customers"})
			m.ok(err)
			other := mongotest.New(t, mongotest.Options{})
			copied := other.Database(t)
			m.ok(other.Admin.Database("admin").RunCommand(t.Context(), bson.M{"applyOps": bson.A{
				bson.M{"op": "c", "ns": copied.Name + ".$cmd", "ui": moved[0].UUID, "o": bson.M{"create": "customers"}},
			}}).Err())

			const warning = "the target is not the store"
			m.targetURL, m.fileLines = strings.Replace(m.targetURL, "?", "?appName=second&", 1), "tables: [acct]"
			if said := m.cli.Must("check", "-f", m.file()); strings.Contains(said, warning) {
				t.Errorf("the same store was taken for another: %s", said)
			}
			m.targetURL = copied.MigratorURL
			if said := m.cli.Must("check", "-f", m.file()); !strings.Contains(said, warning) {
				t.Errorf("a copy was taken for the store: %s", said)
			}
			m.start()
			m.awaitReply(fromSource, getAccount)
			m.expectReply(`"visits":0`, getCustomer) // The copy has no such row.
		})
	}
}
