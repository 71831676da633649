package realdb

import (
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/role/local"
	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

// This file has the cases that only a migration of an earlier release meets.

func TestLateRuleInAMigrationOfManyLanesCostsPostgresNoVersion(t *testing.T) {
	m := prepare(t, setup{file: "mapping: {acct: {every_version: true}}", schema: seats})
	m.restartAs(clitest.Release(t, "v0.4.0"), (*local.Node).Wipe)
	m.start()
	m.cutover()
	m.restartAs(clitest.Binary)
	m.awaitSchema()
	m.followed(func() { m.sql("CREATE UNIQUE INDEX late ON acct (seat)") })
	m.awaitSchema()
	m.handOverWithLanesApart(func() {})
	m.awaitBlocker("drop that rule on the source")
	m.sql("DROP INDEX late")
	m.cli.Must("resume")
	m.ok(m.awaitHandovers())
	m.rollback()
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

func TestSourceThatIsRestoredJustBeforeTheUpgradeHasEarlierWavesClosedAgain(t *testing.T) {
	t.Parallel()
	for _, backup := range []string{"before the waves", "within the first wave", "after the first cutover"} {
		t.Run(backup, func(t *testing.T) {
			m := prepareAsLastRelease(t, twoWaves)
			var putBack func()
			keep := func(when string) {
				if when == backup {
					putBack = m.keepPostgres()
				}
			}
			keep("before the waves")
			m.cli.Must("start", "-f", m.waveFile("customers", appUsers))
			m.cli.Ready()
			keep("within the first wave")
			m.cutover()
			keep("after the first cutover")
			m.cli.Must("finish")
			m.cli.Must("start", "-f", m.waveFile("acct", appUsers))
			m.cutover()
			m.set("acct", 1, bson.M{"bal": 500})
			for _, n := range m.cli.Nodes {
				m.ok(n.Stop())
			}
			putBack()
			m.restartAs(clitest.Binary)
			m.awaitSourceClosed() // the earlier waves come first
			if m.pg.Exec(t.Context(), pgtest.App, "UPDATE customers SET visits = 1") == nil {
				t.Error("the moved table took a write")
			}
			m.awaitBlocker("the source has lost data")
			m.cli.Must("recopy")
			m.rollback()
			m.wantRows("SELECT bal FROM acct WHERE id = 1", "(500)")
		})
	}
}
