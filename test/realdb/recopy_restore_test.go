package realdb

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
	"github.com/tidemark/tidemark/internal/tool/testbed/knownbug"
)

func TestRestoreJustAfterARecopyHalts(t *testing.T) {
	m := migrate(t, setup{schema: acct})
	m.cutover()
	m.cli.Ready()
	putBack := m.keepMongo(m.mongo.Sets[0])
	m.set("acct", 1, bson.M{"bal": 7})
	m.awaitTrue("(SELECT bal = 7 FROM acct WHERE id = 1)")
	m.cli.Must("pause")
	m.cli.Must("recopy")
	clitest.Eventually(t, "the cursors to be set", func() bool {
		return slices.ContainsFunc(m.cli.Status().Blockers, func(text string) bool { return strings.Contains(text, "the sweep is not finished") })
	})
	putBack()
	m.cli.Must("resume")
	var verdict error
	clitest.Eventually(t, "a halt, or the sweep", func() bool {
		if m.text("SELECT bal FROM acct WHERE id = 1") != "(7)" {
			verdict = errors.New("the only copy was overwritten")
		}
		return verdict != nil || m.cli.Status().Phase == api.Halted
	})
	knownbug.Expect(t, "a restore between a recopy and replay's first batch goes unnoticed", "was overwritten", verdict)
}
