package realdb

import (
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/role/node"
	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
)

// earlyTable has few bytes to copy, in files that dead values have made large, and statistics that have it staged.
const earlyTable = `
	CREATE TABLE early (id bigint PRIMARY KEY, bal bigint UNIQUE, note text) WITH (autovacuum_enabled = off, toast.autovacuum_enabled = off);
	ALTER TABLE early ALTER note SET STORAGE EXTERNAL;
	INSERT INTO early SELECT g, g, repeat('z', 1400000) FROM generate_series(1, 100) g;
	UPDATE early SET note = 'short';`

func TestLoadedTableIsIndexedAndSweptWhileAnotherLoads(t *testing.T) {
	m := prepare(t, setup{file: "max_rate: 100kB\n", schema: earlyTable + stagedTable("slow")})
	m.asAdmin("UPDATE pg_class SET reltuples = 1e8, relpages = 10 WHERE oid = 'early'::regclass")
	stop := m.keepWriting("UPDATE early SET bal = 1000 + # WHERE id = 1 + # % 50")
	m.start()
	var status api.Status
	clitest.Eventually(t, "a sweep", func() bool { status = m.cli.Status(); return status.Sweep.Rows >= 100 })
	indexes, err := m.admin.Collection("early").Indexes().ListSpecifications(t.Context())
	if m.ok(err); status.Phase != api.Copying || status.Ready || len(indexes) < 2 {
		t.Fatalf("in the phase %s the table that is swept has the indexes %v", status.Phase, indexes)
	}

	for _, n := range m.cli.Role(node.Control) {
		m.ok(n.Kill())
		m.ok(n.Start())
	}
	m.sql("DELETE FROM early WHERE id = 60; UPDATE slow SET bal = id WHERE id % 100 = 0")
	clitest.Eventually(t, "a leader", func() bool { _, code := m.cli.Run("throttle", "--max-rate", "0"); return code == 0 })
	m.settle()
	stop()
	m.wantNoCopyAgain()
	m.wantDocuments(99, "early", bson.M{})
	m.prove()
}
