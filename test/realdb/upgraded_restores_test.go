package realdb

import (
	"strings"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/role/local"
	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

func prepareAsLastRelease(t *testing.T, schema string) *migration {
	m := prepare(t, setup{schema: schema})
	m.restartAs(clitest.Release(t, "v0.3.0"), (*local.Node).Wipe)
	return m
}

const oneAmount = "CREATE TABLE acct (id bigint PRIMARY KEY, b int, amount int); INSERT INTO acct VALUES (1, 7, 150)"

func TestRestoreToBeforeAConversionThatTheLastReleaseFollowedIsRefused(t *testing.T) {
	m := prepareAsLastRelease(t, oneAmount)
	m.start()
	m.cli.Ready()
	putBack := m.keepMongo(m.mongo.Sets[0])
	m.sql("ALTER TABLE acct ALTER amount TYPE bigint USING amount * 100")
	m.awaitDocuments(1, "acct", bson.M{"amount": 15000})
	m.cutover()
	m.restartAs(clitest.Binary)
	m.restoreLiveTarget(putBack)
	m.cli.Refused("an earlier release", "recopy", "--accept-loss", "target")
	m.mend(bson.M{}, bson.M{"$mul": bson.M{"amount": 100}})
	m.cli.Must("recopy", "--accept-loss", "target", "--as-stored")
	m.rollback()
	m.wantRows("TABLE acct", "(1,7,15000)")
}

func TestRestoreToAfterTheChangesThatTheLastReleaseFollowedIsTaken(t *testing.T) {
	m := prepareAsLastRelease(t, oneAmount)
	m.start()
	m.cli.Ready()
	m.sql("ALTER TABLE acct ALTER amount TYPE bigint USING amount * 100")
	m.awaitDocuments(1, "acct", bson.M{"amount": 15000})
	m.restartAs(clitest.Binary)
	m.cutover()
	m.restoreLiveTarget(m.keepMongo(m.mongo.Sets[0]))
	m.recopyAsItIs()
	m.rollback()
	m.wantRows("TABLE acct", "(1,7,15000)")
}

func TestRestoredSourceHasTheWavesOfTheLastReleaseClosedAgain(t *testing.T) {
	t.Parallel()
	for _, backup := range []string{"before the waves", "within the first wave", "within an aborted try"} {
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
			m.cli.Must("finish")
			if backup == "within an aborted try" {
				m.cli.Must("start", "-f", m.waveFile("acct", appUsers))
				keep(backup)
				m.cli.Must("abort")
			}
			m.cli.Must("start", "-f", m.waveFile("acct", appUsers))
			m.cutover()
			m.set("acct", 1, bson.M{"bal": 500})
			m.restartAs(clitest.Binary)
			clitest.Eventually(t, "the plan to be completed", func() bool { return strings.Contains(m.cli.Must("history"), "read the earlier migrations") })
			putBack()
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
