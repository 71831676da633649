package realdb

import (
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

// The standby's cursors go back too, so only the control nodes know how far replay had come.
func TestBothSidesRestoredHalts(t *testing.T) {
	m := migrate(t, setup{schema: acct + "CREATE SCHEMA other; CREATE TABLE other.work (x text);", file: "tables: [acct]"})
	putBackTarget := m.keepMongo(m.mongo.Sets[0])
	putBackSource := m.keepPostgres()
	m.sql("UPDATE acct SET bal = 7 WHERE id = 1")
	m.awaitDocuments(1, "acct", bson.M{"bal": 7})
	m.cli.Must("verify") // the leader has the checkpoints
	m.killWorkers()
	putBackTarget()
	putBackSource()
	m.sql("INSERT INTO other.work SELECT repeat('x', 500) FROM generate_series(1, 50000)")
	m.startWorkers()
	m.awaitBlocker(liveLoss)
	m.recopyAsItIs()
	m.cutover()
}

func TestLiveSourceThatIsRestoredToBeforeAnEarlierWaveHasThatClosedAgain(t *testing.T) {
	m := migrate(t, setup{schema: acct + "CREATE TABLE fee (id int PRIMARY KEY);", file: "tables: [acct]"})
	putBack := m.keepPostgres()
	m.cutover()
	m.cli.Must("finish")
	m.fileLines = "tables: [fee]"
	m.start()
	m.cli.Ready()
	putBack()
	m.awaitBlocker(liveLoss)
	clitest.Eventually(t, "the first wave's table to be closed", func() bool {
		return m.pg.Exec(t.Context(), pgtest.App, "SELECT FROM acct") != nil
	})
	m.sql("INSERT INTO fee VALUES (1)")
	m.recopyAsItIs() // once is enough
	m.cutover()
}
