package realdb

import (
	"path/filepath"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

func TestOwnersRestoreOfTheLiveSourceIsNoticed(t *testing.T) {
	m := migrate(t, setup{schema: acct})
	dump := filepath.Join(t.TempDir(), "dump")
	m.runTool("pg_dump", "--format", "custom", "--file", dump, m.pg.URL(pgtest.App))
	m.sql("INSERT INTO acct VALUES (2000, 7)")
	m.awaitDocuments(1, "acct", bson.M{"_id": 2000})
	m.runTool("pg_restore", "--clean", "--if-exists", "--single-transaction", "-n", "public", "--no-publications", "--dbname", m.pg.URL(pgtest.App), dump)
	m.awaitHalt("acct")
	m.wantDocuments(1, "acct", bson.M{"_id": 2000})
}
