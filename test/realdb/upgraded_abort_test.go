package realdb

import (
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/role/local"
	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
)

func TestCopyThatAnEarlierReleaseAbortedIsClosedAtTheUpgrade(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		release string
		wave    bool
	}{"after the abort": {"v0.4.0", false}, "in a live wave": {"v0.4.0", true}, "in a live wave that has opened it": {"v0.3.0", true}} {
		t.Run(name, func(t *testing.T) {
			m := prepare(t, setup{schema: twoWaves})
			m.restartAs(clitest.Release(t, c.release), (*local.Node).Wipe)
			m.cli.Must("start", "-f", m.waveFile("acct", appUsers))
			m.cli.Ready()
			if m.cli.Must("abort"); c.wave {
				m.cli.Must("start", "-f", m.waveFile("customers", appUsers))
				m.cutover()
			}
			m.restartAs(clitest.Binary)
			clitest.Eventually(t, "the copy to be shelved", func() bool { return refusedAsAborted(m.app.Collection("acct").FindOne(t.Context(), bson.M{}).Err()) })
			m.wantAbortedCopyClosed(m.app)
			if shelved := m.countInCopies(bson.M{}); shelved != 1000 {
				t.Errorf("the shelved copy has %d documents, want 1000", shelved)
			}
			m.awaitInserts("a collection that an insert makes", "today", bson.M{"_id": 1})
			if m.ok(m.admin.Collection("today").Drop(t.Context())); c.wave {
				m.set("customers", 1, bson.M{"visits": 3})
				m.rollback()
				m.wantRows("SELECT visits FROM customers WHERE id = 1", "(3)")
				m.cutover()
				m.wantAbortedCopyClosed(m.app)
				m.cli.Must("finish")
			}
			m.moveWave("acct", appUsers)
			m.wantDocuments(1000, "acct", bson.M{})
		})
	}
}
