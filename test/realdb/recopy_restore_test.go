package realdb

import (
	"slices"
	"strings"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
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
	m.awaitBlocker("which is live, has lost data")
	m.wantRows("SELECT bal FROM acct WHERE id = 1", "(7)")
	m.cli.Must("recopy", "--accept-loss", "target")
	m.rollback()
	m.wantRows("SELECT bal FROM acct WHERE id = 1", "(0)")
}

func TestRestoreBetweenTwoRecopiesHasToBeAcceptedByName(t *testing.T) {
	m := migrate(t, setup{schema: acct})
	putBack := m.keepPostgres()
	m.sql("UPDATE acct SET bal = 7 WHERE id = 1")
	m.awaitDocuments(1, "acct", bson.M{"bal": 7})
	m.cli.Must("pause")
	m.cli.Must("recopy")
	putBack()
	m.cli.Refused("has lost data", "recopy")
	m.wantDocuments(1, "acct", bson.M{"bal": 7})
}
