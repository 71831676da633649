package realdb

import (
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
)

func TestHistoryHasNoKeyOfAForeignWrite(t *testing.T) {
	const card = "4111111111111111"
	m := migrate(t, setup{schema: "CREATE TABLE card (pan text PRIMARY KEY)", up: []string{"--control-nodes", "1"}})
	m.cutover()
	m.asAdmin("INSERT INTO card VALUES ('" + card + "')")
	clitest.Eventually(m, "the foreign write in the history", func() bool { return strings.Contains(m.cli.Must("history"), "foreign write") })
	if history := m.cli.Must("history"); strings.Contains(history, card) {
		t.Fatalf("the history has the key:\n%s", history)
	}
}
