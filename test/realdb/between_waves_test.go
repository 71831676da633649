package realdb

import (
	"fmt"
	"strings"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

// restoreAfterAWave puts a side back to before the cutover of a wave that has finished.
func restoreAfterAWave(t *testing.T, keep func(*migration) (putBack func())) *migration {
	m := prepare(t, setup{schema: twoWaves})
	m.cli.Must("start", "-f", m.waveFile("customers", appUsers))
	m.cli.Ready()
	putBack := keep(m)
	m.cutover()
	m.cli.Must("finish")
	m.cli.Refused("no shard is known to have lost data", "accept-loss")
	putBack()
	return m
}

func TestSourceThatIsRestoredBetweenWavesIsClosedAgain(t *testing.T) {
	m := restoreAfterAWave(t, (*migration).keepPostgres)
	clitest.Eventually(t, "the note", func() bool { return strings.Contains(fmt.Sprint(m.cli.Status().History), "closed the source again") })
	m.wantRows(fmt.Sprintf("SELECT has_table_privilege('%s', 'customers', 'INSERT'), has_table_privilege('%[1]s', 'acct', 'INSERT')", pgtest.App), "(f,t)")
	m.wantRows("SELECT count(*) FROM pg_replication_slots", "(0)")
	m.moveWave("acct", appUsers)
	m.expectReply(fromTarget, creditAccount, countVisit)
}

func TestTargetThatIsRestoredBetweenWavesServesOnceItsLossIsAccepted(t *testing.T) {
	m := restoreAfterAWave(t, func(m *migration) func() { return m.keepMongo(m.mongo.Sets[0]) })
	clitest.Eventually(t, "the way on", func() bool {
		output, code := m.cli.Run("check", "-f", m.waveFile("acct", appUsers))
		return code != 0 && strings.Contains(output, "`tidemark accept-loss`")
	})
	m.cli.Must("accept-loss")
	m.awaitReply(fromTarget, getCustomer)
	m.set("customers", 1, bson.M{"visits": 3})
	m.moveWave("acct", appUsers)
	m.expectReply(fromTarget, creditAccount, countVisit)
}
