package realdb

import (
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/role/local"
	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
)

// This file is about what an earlier release left undone in a migration that it began.

func TestLateRuleInAMigrationOfManyLanesCostsPostgresNoVersion(t *testing.T) {
	t.Parallel()
	for _, wayOn := range []string{"drop", "waive"} {
		t.Run(wayOn, func(t *testing.T) {
			m := prepare(t, setup{file: "mapping: {acct: {every_version: true}}", schema: seats})
			m.restartAs(clitest.Release(t, "v0.4.0"), (*local.Node).Wipe)
			m.start()
			m.cutover()
			m.restartAs(clitest.Binary)
			m.awaitSchema()
			m.followed(func() { m.sql("CREATE UNIQUE INDEX late ON acct (seat)") })
			m.awaitSchema()
			m.handOverWithLanesApart(func() {})
			m.awaitBlocker("give up such versions with `tidemark waive acct.lanes`")
			if wayOn == "drop" {
				m.sql("DROP INDEX late")
			} else {
				m.cli.Must("waive", "acct.lanes")
			}
			m.cli.Must("resume")
			if missed := m.awaitHandovers(); (missed == nil) != (wayOn == "drop") {
				t.Errorf("the missed versions: %v", missed)
			}
			m.rollback()
		})
	}
}

func TestCopyIsClosedBesideAWaveThatTwoEarlierReleasesRan(t *testing.T) {
	m := prepareAsLastRelease(t, twoWaves)
	m.cli.Must("start", "-f", m.waveFile("acct", appUsers))
	m.cli.Ready()
	m.cli.Must("abort")
	m.cli.Must("start", "-f", m.waveFile("customers", appUsers))
	m.cutover()
	m.restartAs(clitest.Release(t, "v0.4.0"))
	m.awaitSchema()
	m.restartAs(clitest.Binary)
	clitest.Eventually(t, "the copy to be shelved", func() bool { return refusedAsAborted(m.app.Collection("acct").FindOne(t.Context(), bson.M{}).Err()) })
	m.set("customers", 1, bson.M{"visits": 3})
	m.rollback()
	m.wantRows("SELECT visits FROM customers WHERE id = 1", "(3)")
	m.cutover()
	m.wantAbortedCopyClosed(m.app)
}
