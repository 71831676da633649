package realdb

import (
	"strings"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"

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
	m.cli.Refused("an earlier migration moved a table of that name", "start", "-f", m.file())

	m.targetURL = strings.Replace(m.targetURL, "?", "?appName=second&", 1)
	m.sourceURL, m.fileLines = first, "tables: [acct]"
	m.start()
	m.cli.Ready()
	m.expectReply(`"visits":500`, getCustomer)
	m.cutover()
	m.expectReply(`"visits":500`, getCustomer)
}
