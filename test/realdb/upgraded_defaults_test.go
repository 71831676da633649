package realdb

import (
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/role/local"
	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

// restartAs has another program take the nodes' place, after steps of its own.
func (m *migration) restartAs(binary string, steps ...func(*local.Node) error) {
	m.Helper()
	if binary != clitest.Binary {
		m.asAdmin(pgtest.ForbidEventTriggers)
	} else {
		m.asAdmin(pgtest.AllowEventTriggers) // The changelog has this step.
	}
	m.cli.RunAs(binary)
	for _, step := range append(steps, (*local.Node).Start) {
		for _, n := range m.cli.Nodes {
			m.ok(step(n))
		}
	}
	clitest.Eventually(m, "the control nodes to answer", func() bool { _, code := m.cli.Run("status"); return code == 0 })
}

func TestUpgradeWritesOutTheDefaultsThatAnIncrementWouldMiss(t *testing.T) {
	t.Parallel()
	earlier := clitest.Release(t, "v0.3.0")
	for name, rolledBack := range map[string]bool{"while the target is live": false, "after a rollback": true} {
		t.Run(name, func(t *testing.T) {
			m := prepare(t, setup{schema: "CREATE TABLE acct (id int PRIMARY KEY, credit int NOT NULL DEFAULT 100, hits int DEFAULT 0)"})
			m.restartAs(earlier, (*local.Node).Wipe)
			m.start()
			m.cutover()
			m.insert("acct", bson.M{"_id": 1})
			m.awaitTrue("credit = 100 FROM acct")
			if rolledBack {
				m.rollback()
			}
			m.restartAs(clitest.Binary)
			m.awaitDocuments(1, "acct", bson.M{"credit": 100})
			if rolledBack {
				m.awaitSchema()
				m.cutover()
			}
			m.did(m.app.Collection("acct").UpdateByID(t.Context(), 1, bson.M{"$inc": bson.M{"credit": 1}}))
			m.awaitTrue("credit = 101 FROM acct")
			m.wantDocuments(0, "acct", bson.M{"hits": bson.M{"$exists": true}})
			m.cli.Must("verify", "--full")
			m.wantNoCopyAgain()
		})
	}
}
