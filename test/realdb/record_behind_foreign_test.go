package realdb

import (
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

// The source is slow to show its fence, so a worker reads the target's log before the leader knows that its record is behind.
func TestRecordThatIsBehindTakesNoWriteOfTheApplicationForForeign(t *testing.T) {
	m := migrate(t, setup{schema: acct})
	putBack := m.keepControlDisks()
	m.cutover()
	m.set("acct", 1, bson.M{"bal": 7})
	holder := m.pg.Connect(t, pgtest.Admin)
	m.did(holder.Exec(t.Context(), "BEGIN; LOCK _tidemark.migration"))
	putBack()
	m.awaitBlocker("by which the target is live")
	m.did(holder.Exec(t.Context(), "COMMIT"))
	if count := m.cli.Status().ForeignWrites; count != 0 {
		t.Errorf("%d foreign writes are on record", count)
	}
	m.cli.Must("finish")
}
