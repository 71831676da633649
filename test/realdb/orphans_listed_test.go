package realdb

import (
	"fmt"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
)

func TestEveryOrphanIsListedAndCanBeSetAside(t *testing.T) {
	m := migrate(t, setup{schema: acct + `
		CREATE TABLE txn (id int PRIMARY KEY, acct bigint REFERENCES acct);
		CREATE TABLE note (at timestamptz, tag bytea, acct bigint REFERENCES acct, PRIMARY KEY (at, tag));
		INSERT INTO txn VALUES (1, 1), (2, 2); INSERT INTO note VALUES ('2027-01-01', 'x', 1)`})
	m.cutover()
	m.remove("acct", 1)
	var lost []any
	for id := range 150 {
		lost = append(lost, bson.M{"_id": 9000 + id, "acct": int64(5000 + id)})
	}
	m.did(m.app.Collection("txn").InsertMany(t.Context(), lost))
	var report struct{ Orphans []api.Orphan }
	clitest.Eventually(t, "all the orphans", func() bool { return m.cli.JSON(&report, "verify") == 1 && len(report.Orphans) == 152 })
	m.cli.Refused("152 orphans", "verify")
	m.cli.Refused("tidemark verify", "rollback")
	m.cli.Refused("does not refuse", "set-aside", "txn", "[2]")

	keys := map[string][]string{}
	for _, orphan := range report.Orphans {
		keys[orphan.Table] = append(keys[orphan.Table], string(orphan.Key))
	}
	if got := fmt.Sprint(keys["note"]); got != `[["2027-01-01T00:00:00.000000Z","eA=="]]` {
		t.Errorf("the note's key is %s", got)
	}
	m.cli.Must("set-aside", "note", keys["note"][0])
	m.cli.Must(append([]string{"set-aside", "txn"}, keys["txn"][:100]...)...)
	m.cli.Must(append([]string{"set-aside", "txn"}, keys["txn"][100:]...)...)
	m.cli.Must("verify")
	m.rollback()
	m.wantRows("SELECT * FROM txn", "(2,2)")
	if kept, err := m.admin.Collection("_tidemark_set_aside").CountDocuments(t.Context(), bson.M{}); err != nil || kept != 152 {
		t.Errorf("%d documents were set aside: %v", kept, err)
	}
}
