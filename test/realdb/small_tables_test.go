package realdb

import (
	"fmt"
	"strings"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/core/placement"
	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
)

// withSmallTables returns a migration of so many tables that their collections are left to the copy.
func withSmallTables(t *testing.T) *migration {
	var schema strings.Builder
	for n := range placement.ManyTables {
		fmt.Fprintf(&schema, "CREATE TABLE t%d (id bigint PRIMARY KEY, n bigint); INSERT INTO t%[1]d SELECT g, 0 FROM generate_series(1, 50) g;", n)
	}
	m := prepare(t, setup{schema: schema.String(), mongo: mongotest.Options{Shards: 2}})
	m.ok(m.target.GrantZones(t.Context()))
	return m
}

// The leader dies at any moment after the first rows, when the last batch may still be held.
func TestSmallTablesAreMadeDuringTheCopyThroughAChangeOfLeader(t *testing.T) {
	m := withSmallTables(t)
	m.start()
	stop := m.keepWriting(fmt.Sprintf(`DO $$ BEGIN EXECUTE format(
		'UPDATE t%%1$s SET n = n + 1 WHERE id = 1; DELETE FROM t%%1$s WHERE id = 2 + # / %[1]d; INSERT INTO t%%1$s VALUES (-#, #)', # %% %[1]d); END $$`, placement.ManyTables))
	clitest.Eventually(m, "the copy to begin", func() bool { return m.cli.Status().Copy.Rows > 0 })
	old := leader(m)[0]
	m.ok(old.Kill())
	m.ok(old.Start())
	clitest.Eventually(m, "the sweep", func() bool { return m.cli.Status().Sweep.Rows > 0 })
	stop()
	m.cutover()
	m.wantNoneSetAside()
	for n := range placement.ManyTables {
		var count, sum int64
		name := fmt.Sprint("t", n)
		for _, document := range m.find(name, bson.M{}) {
			count, sum = count+1, sum+document.Lookup("n").AsInt64()
		}
		m.wantRows("SELECT count(*), sum(n) FROM "+name, fmt.Sprintf("(%d,%d)", count, sum))
	}
	sharded, err := m.mongo.Admin.Database("config").Collection("collections").CountDocuments(t.Context(), bson.M{"_id": bson.M{"$regex": `\.t\d+$`}, "key._id": "hashed"})
	if m.ok(err); sharded != placement.ManyTables {
		t.Errorf("%d collections are sharded", sharded)
	}
}
