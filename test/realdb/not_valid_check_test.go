package realdb

import (
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/tool/testbed/knownbug"
)

// It would be right to take the check, or to give NOT VALID as the reason for the refusal.
func TestCheckThatIsNotValidHasAWayInAfterACutover(t *testing.T) {
	m := prepare(t, setup{schema: acct})
	if said, code := m.cli.Run("start", "-f", m.file()); code != 0 { // Must would give up every check.
		t.Fatal(said)
	}
	m.cutover()
	m.settle()
	deploy := m.deployer()
	m.did(deploy.Exec(t.Context(), "ALTER TABLE acct ADD CONSTRAINT covered CHECK (bal >= 0)"))
	m.awaitSchema()
	const add = "ALTER TABLE acct ADD CONSTRAINT capped CHECK (bal < 1000) NOT VALID"
	_, verdict := deploy.Exec(t.Context(), add)
	if verdict != nil && strings.Contains(verdict.Error(), "VALID") {
		verdict = nil
	} else if verdict != nil { // The refusal advises this.
		said, _ := m.cli.Run("waive", "capped")
		t.Log(said)
		_, verdict = deploy.Exec(t.Context(), add)
	}
	knownbug.Expect(t, "a check that is NOT VALID is refused with advice that cannot be followed", "accept_lost does not name it", verdict)
}
