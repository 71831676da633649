package realdb

import (
	"errors"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/role/local"
	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
	"github.com/tidemark/tidemark/internal/tool/testbed/knownbug"
)

// dumpMongo returns what `mongorestore --drop` does with a dump of some collections. That brings back no roles.
func (m *migration) dumpMongo(collections ...string) (restore func()) {
	dump := make([][]bson.Raw, len(collections))
	for i, name := range collections {
		found, err := m.admin.Collection(name).Find(m.Context(), bson.M{})
		m.ok(err)
		m.ok(found.All(m.Context(), &dump[i]))
	}
	return func() {
		for i, name := range collections {
			m.ok(m.admin.Collection(name).Drop(m.Context()))
			m.did(m.admin.Collection(name).InsertMany(m.Context(), dump[i]))
		}
	}
}

func TestDumpFromBeforeTheCutoverIsNotServedAfterFinish(t *testing.T) {
	t.Parallel()
	for name, later := range inLaterWave {
		t.Run(name, func(t *testing.T) {
			m := startFeeAndGross(t)
			restore := m.dumpMongo("_tidemark", "acct")
			wayOn := m.restoreAfterFinish(func() {
				m.onControlNodes((*local.Node).Kill)
				restore()
				var verdict error
				if m.app.Collection("acct").FindOne(t.Context(), bson.M{}).Err() == nil {
					verdict = errors.New("the dump was served")
				}
				knownbug.Expect(t, "a dump of the standby is served until a leader has reached it", "was served", verdict)
				m.onControlNodes((*local.Node).Start)
				clitest.Eventually(t, "a leader", func() bool { _, code := m.cli.Run("status"); return code == 0 })
			}, later)
			m.awaitTargetReads(false)
			m.wantTargetClosed(m.app)
			if _, err := m.app.Collection("customers").CountDocuments(t.Context(), bson.M{}); later && err == nil {
				t.Error("the later wave's copy was opened")
			}
			m.cli.Must(wayOn)
			m.awaitTargetReads(true)
			m.awaitReply(`"fee":3`, getAccount)
			m.set("acct", 1, bson.M{"fee": 4})
		})
	}
}
