package realdb

import (
	"testing"
	"time"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
)

func TestClosedCopyIsBehindAView(t *testing.T) {
	t.Parallel()
	for name, topology := range map[string]mongotest.Options{"replica set": {}, "sharded": sharded} {
		t.Run(name, func(t *testing.T) {
			m := migrate(t, setup{schema: acct, mongo: topology})
			screened := func() bool {
				views, err := m.admin.ListCollectionNames(t.Context(), bson.M{"type": "view", "name": "acct"})
				return err == nil && len(views) == 1
			}
			for balance := range 2 {
				clitest.Eventually(t, "the view", screened)
				if _, err := m.admin.Collection("acct").DeleteOne(t.Context(), bson.M{"_id": -1}); err == nil {
					t.Fatal("a delete that changes nothing was acknowledged")
				}
				m.sql("UPDATE acct SET bal = bal + 1")
				m.awaitDocuments(1000, "acct", bson.M{"bal": balance + 1})
				m.cli.Ready()
				began := time.Now()
				m.cli.Must("cutover")
				t.Log("the cutover took", time.Since(began))
				m.set("acct", 1, bson.M{"note": "live"})
				m.rollback()
				m.wantRows("SELECT note FROM acct WHERE id = 1", "(live)")
			}
			clitest.Eventually(t, "the view", screened)
			m.prove()
			m.cli.Must("abort")
			if left := m.countInCopies(bson.M{}); left > 0 {
				t.Errorf("%d documents are left", left)
			}
		})
	}
}
