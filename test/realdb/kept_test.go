package realdb

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
)

func (m *migration) kept(flags ...string) (rows []string) {
	m.Helper()
	var listed struct{ Kept []api.KeptRow }
	m.cli.JSON(&listed, append([]string{"kept"}, flags...)...)
	for _, row := range listed.Kept {
		rows = append(rows, fmt.Sprintf("%s %s %s", row.Side, row.Table, row.Values))
	}
	return rows
}

func (m *migration) awaitDrift(keys int64) {
	m.Helper()
	clitest.Eventually(m, fmt.Sprintf("%d mismatched keys", keys), func() bool { return m.cli.Status().Drift == keys })
}

// unlogged changes the source in a way that replay passes over, since it takes the transaction for its own.
func (m *migration) unlogged(statements string) {
	m.Helper()
	m.asAdmin(`BEGIN; INSERT INTO _tidemark.cursors VALUES (99, 99, 0, 0, 0, 0); DELETE FROM _tidemark.cursors WHERE stream = 99; ` + statements + `; COMMIT`)
}

func TestRepairKeepsWhatItDeletesOrOverwrites(t *testing.T) {
	m := migrate(t, setup{schema: acct + `INSERT INTO acct SELECT 2000, 5, string_agg(md5(g::text), '') FROM generate_series(1, 100000) g;`})
	large := m.find("acct", bson.M{"_id": 2000})[0].Lookup("note").StringValue()
	m.unlogged("DELETE FROM acct WHERE id IN (1, 2000); UPDATE acct SET bal = -1 WHERE id = 2")
	m.cli.Refused("3 mismatched keys", "verify", "--full")
	if output := m.cli.Must("repair"); !strings.Contains(output, "Kept 3 rows") {
		t.Errorf("repair does not say what it kept: %s", output)
	}
	m.wantDocuments(0, "acct", bson.M{"_id": 1})
	want := []string{`target acct {"id":1,"bal":0,"note":"x"}`, `target acct {"id":2,"bal":0,"note":"x"}`, `target acct {"id":2000,"bal":5,"note":"` + large + `"}`}

	m.cutover()
	m.unlogged("INSERT INTO acct VALUES (3000, 7, 'only here')")
	m.cli.Refused("1 mismatched key", "verify", "--full")
	m.cli.Must("repair")
	m.cli.Must("finish")
	want = append(want, `source acct {"id":3000,"bal":7,"note":"only here"}`)
	if got := m.kept("--discard"); !slices.Equal(got, want) {
		t.Errorf("kept %.60q, not %.60q", got, want)
	}
	if got := m.kept(); got != nil {
		t.Errorf("after the discard there are %.60q", got)
	}
}

func TestRepairDeletesNoExcludedValueUnasked(t *testing.T) {
	m := migrate(t, setup{schema: acct, file: "mapping: {acct: {columns: {note: {exclude: true}}}}"})
	m.cutover()
	m.unlogged("INSERT INTO acct VALUES (3000, 7, 'only here')")
	m.cli.Refused("1 mismatched key", "verify", "--full")
	m.cli.Refused("excluded columns", "repair")
	m.insert("acct", bson.M{"_id": int64(3000), "bal": int64(7)})
	m.cli.Must("repair")
	m.rollback()
	m.wantRows("SELECT bal, note FROM acct WHERE id = 3000", `(7,"only here")`)
}

func TestDismissalDoesNotCoverAKeyThatDriftsAgain(t *testing.T) {
	m := migrate(t, setup{schema: acct + "ALTER TABLE acct ADD CHECK (bal / 1 < 10);"})
	m.cutover()
	m.set("acct", 1, bson.M{"bal": 11})
	m.awaitDrift(1)
	m.cli.Must("dismiss")
	m.set("acct", 1, bson.M{"bal": 5})
	m.awaitDrift(0)
	m.set("acct", 1, bson.M{"bal": 11})
	m.awaitDrift(1)
	m.cli.Refused("drift: 1 mismatched key", "finish")
	m.cli.Must("dismiss")
	m.cli.Must("finish")
}
