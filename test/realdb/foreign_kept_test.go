package realdb

import (
	"encoding/json"
	"slices"
	"strings"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

func TestForeignWriteThatWasNotDismissedOutlastsTheNextStart(t *testing.T) {
	m := migrate(t, setup{schema: acct})
	m.did(m.admin.Collection("acct").UpdateByID(t.Context(), int64(1), bson.M{"$set": bson.M{"bal": int64(77)}}))
	m.wantForeign("verify", 1)
	m.awaitMismatches("acct [1]") // so that the abort keeps the row too
	m.cli.Must("abort")
	m.start()
	m.cli.Ready()
	m.wantForeign("verify", 0)
	if got := m.kept(); !slices.Equal(got, []string{`target acct {"id":1,"bal":77,"note":"x"}`, `target acct {"bal":77}`}) {
		t.Errorf("kept %q", got)
	}
}

func TestForeignWriteThatWasOverwrittenFailsVerify(t *testing.T) {
	m := migrate(t, setup{schema: acct})
	m.did(m.admin.Collection("acct").UpdateByID(t.Context(), int64(1), bson.M{"$set": bson.M{"bal": int64(77)}}))
	m.cli.Must("repair")
	m.wantForeign("verify", 1)
	if output, code := m.cli.Run("verify"); code != 3 {
		t.Errorf("verify exits %d over a foreign write, want 3:\n%s", code, output)
	}
	m.cli.Refused("1 foreign write on record", "cutover")
	m.cli.Must("dismiss")
	m.cli.Must("verify")
	m.cutover()

	// A rollback goes ahead, and the write then blocks the next cutover.
	m.ok(m.pg.Exec(t.Context(), pgtest.Admin, "UPDATE acct SET bal = 78 WHERE id = 2"))
	m.cli.Must("repair")
	m.wantForeign("verify", 1)
	m.rollback()
	m.cli.Refused("1 foreign write on record", "cutover")
}

// loseSourceLogOf has a source that stands by lose its log before some work is read, and waits until that is on record.
func (m *migration) loseSourceLogOf(work func()) {
	m.Helper()
	m.cli.Ready()
	m.killWorkers()
	work()
	clitest.Eventually(m, "the slot to go", func() bool {
		return m.pg.Exec(m.Context(), pgtest.Admin, "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots") == nil
	})
	m.startWorkers()
	clitest.Eventually(m, "the gap", func() bool { return len(m.foreignWrites("verify")) > 0 })
}

func TestLostLogOfAStandbyBlocksFinishUntilItIsDismissed(t *testing.T) {
	m := migrate(t, setup{schema: acct})
	m.cutover()
	m.loseSourceLogOf(func() {
		m.asAdmin("UPDATE acct SET bal = bal + 1 WHERE id = 1; UPDATE acct SET bal = bal - 1 WHERE id = 1")
	})
	m.wantForeign("verify", 1, "source gap")
	m.cli.Must("verify")
	m.cli.Refused("lost a part of its log", "finish")
	m.cli.Must("dismiss")
	m.cli.Must("finish")
}

func TestLargeForeignWriteIsKeptWhole(t *testing.T) {
	m := migrate(t, setup{schema: "CREATE TABLE doc (id int PRIMARY KEY, body text); INSERT INTO doc VALUES (1, 'short')"})
	// Each of these characters takes six bytes as JSON.
	body := strings.Repeat("\x01\x02\x03\x04é", 1<<20)
	m.did(m.admin.Collection("doc").UpdateByID(t.Context(), 1, bson.M{"$set": bson.M{"body": body}}))
	m.awaitMismatches("doc [1]")
	m.cli.Must("repair")
	for command, list := range map[string]string{"verify": "foreign_writes", "kept": "kept"} {
		var report map[string]json.RawMessage
		var pieces []struct {
			plan.Piece
			Values string
		}
		m.cli.JSON(&report, command)
		m.ok(json.Unmarshal(report[list], &pieces))
		var text []byte
		for i, piece := range pieces {
			if text = append(text, piece.Values...); piece.Piece != (plan.Piece{Part: i + 1, Parts: len(pieces)}) {
				t.Errorf("%s has %v in place %d of %d", command, piece.Piece, i+1, len(pieces))
			}
		}
		var row struct{ Body string }
		if m.ok(json.Unmarshal(text, &row)); row.Body != body {
			t.Errorf("%s has %d of the %d bytes", command, len(row.Body), len(body))
		}
	}
	if writes := m.cli.Status().ForeignWrites; writes != 1 {
		t.Errorf("status counts %d foreign writes", writes)
	}
}
