package realdb

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

// foreignWrites returns what a command lists, each as "side op key values".
func (m *migration) foreignWrites(command string) (found []string) {
	m.Helper()
	var report struct {
		Writes []plan.ForeignWrite `json:"foreign_writes"`
	}
	m.cli.JSON(&report, command)
	for _, w := range report.Writes {
		found = append(found, fmt.Sprintf("%s %s %s %s", w.Side, w.Op, w.Key, w.Values))
	}
	return found
}

func (m *migration) wantForeign(command string, count int, some ...string) {
	m.Helper()
	found := m.foreignWrites(command)
	for _, want := range some {
		if !slices.ContainsFunc(found, func(text string) bool { return strings.Contains(text, want) }) {
			m.Errorf("%s lists no foreign write with %s", command, want)
		}
	}
	if len(found) != count || m.Failed() {
		m.Fatalf("want %d foreign writes, and %s lists %d: %.2000q", count, command, len(found), found)
	}
}

func TestForeignWritesOutliveWhatOverwritesThem(t *testing.T) {
	m := migrate(t, setup{schema: acct, mongo: mongotest.Options{Shards: 2}})
	accounts := m.admin.Collection("acct")
	// The application's last writes before a switch are not foreign.
	stop := m.repeat(func(ctx context.Context, _ int) error {
		_ = m.pg.Exec(ctx, pgtest.App, `UPDATE acct SET bal = bal + 1 WHERE id > 900`) // The fence ends them.
		return nil
	})
	m.did(accounts.UpdateByID(t.Context(), int64(1), bson.M{"$set": bson.M{"bal": int64(77)}}))
	m.did(accounts.InsertOne(t.Context(), bson.M{"_id": int64(5000), "memo": "fits no row"}))
	m.cli.Must("repair")
	m.wantForeign("dismiss", 2, `"bal":77`, `"memo":"fits no row"`)
	m.cutover()
	stop()
	m.wantForeign("verify", 0)

	m.asAdmin(`UPDATE acct SET bal = bal + 500 WHERE id BETWEEN 101 AND 200`)
	m.did(m.app.Collection("acct").UpdateMany(t.Context(), bson.M{"_id": bson.M{"$gt": 100, "$lte": 200}}, bson.M{"$set": bson.M{"bal": int64(1), "note": "y"}}))
	clitest.Eventually(t, "replay to overwrite the credits", func() bool { return len(m.mismatches()) == 0 })
	m.cli.Refused("100 foreign writes", "finish")
	if history := m.cli.Must("history"); !strings.Contains(history, "foreign write") {
		t.Errorf("the history has no foreign write:\n%s", history)
	}
	m.wantForeign("dismiss", 100, `source put [150] {"id":150,"bal":500,"note":"x"}`)
	m.wantForeign("verify", 0)

	// No worker reads the log meanwhile, and recopy would start past it.
	m.cli.Must("pause")
	m.asAdmin(`INSERT INTO acct SELECT 6000, 6, string_agg(md5(g::text), '') FROM generate_series(1, 100000) g`)
	m.cli.Must("recopy")
	m.cli.Must("resume")
	m.cli.Ready()
	m.wantForeign("dismiss", 1, `put [6000]`, `14ee22eaba297944c96afdbe5b16c65b"}`)

	m.cli.Must("pause")
	m.asAdmin(`INSERT INTO acct VALUES (7000, 7, 'only here')`)
	m.cli.Refused("1 foreign write", "finish")
	m.cli.Must("resume")
	m.cli.Refused("extra      acct  [7000]", "verify")
	m.wantForeign("dismiss", 1, `"only here"`)

	// A dismissal covers what it printed, and no later drift.
	m.forceInsert("acct", bson.M{"_id": int64(8000), "memo": "fits no row"})
	m.cli.Refused("2 mismatched keys", "verify")
	m.cli.Refused("drift: 2 mismatched keys", "finish")
	m.cli.Must("dismiss")
	m.cli.Refused("drift: 2 mismatched keys", "rollback")
	m.cli.Must("finish")
}
