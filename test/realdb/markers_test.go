package realdb

import (
	"fmt"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
)

var marked = bson.M{"_tidemark": bson.M{"$exists": true}}

// passThrough inserts 2,000 rows, waits until they have been replayed, and deletes them.
func (m *migration) passThrough(table string) {
	m.Helper()
	m.sql(fmt.Sprintf("INSERT INTO %s SELECT -g, 'sent' FROM generate_series(1, 2000) g", table))
	m.awaitDocuments(2000, table, bson.M{"body": "sent"})
	m.sql(fmt.Sprintf("DELETE FROM %s WHERE body = 'sent'", table))
	m.awaitDocuments(0, table, bson.M{"body": "sent"})
}

func TestRowsDeletedFromACopiedTableLeaveNoDocumentsWhileAnotherIsCopied(t *testing.T) {
	m := prepare(t, setup{file: "max_rate: 100kB\n", schema: stagedTable("pay") + `
		CREATE TABLE outbox (id bigint PRIMARY KEY, body text);
		INSERT INTO outbox VALUES (0, 'kept');`})
	m.startStaged("pay")
	m.awaitDocuments(1, "outbox", bson.M{"body": "kept"})
	m.cli.Must("throttle", "--hold", "1h")
	m.passThrough("outbox")
	m.awaitDocuments(1, "outbox", bson.M{})
	m.passThrough("outbox")
	m.wantDocuments(1, "outbox", bson.M{})
	m.awaitCopying()
}

// The rounds go on under the hold. That stops a worker before its scan, so markersLastTwoRounds has the refusal of an old chunk.
func TestMarkersGoWhileTheirTableIsCopied(t *testing.T) {
	m := prepare(t, setup{file: "max_rate: 100kB\n", schema: `
		CREATE TABLE ledger (id bigint PRIMARY KEY, body text);
		ALTER TABLE ledger ALTER body SET STORAGE EXTERNAL;
		INSERT INTO ledger SELECT g, repeat(g || 'z', 1000) FROM generate_series(1, 3000) g;`})
	m.start()
	m.awaitCopying()
	m.cli.Must("throttle", "--hold", "1h")
	m.sql("DELETE FROM ledger WHERE id % 2 = 0")
	m.passThrough("ledger")
	clitest.Eventually(t, "markers", func() bool { return m.count("ledger", marked) > 0 })
	m.awaitDocuments(0, "ledger", marked)
	m.awaitCopying()
	m.cli.Must("throttle", "--hold", "0")
	m.unthrottle()
	m.settle()
	m.wantDocuments(1500, "ledger", bson.M{})
	if found := m.mismatches(); len(found) > 0 {
		t.Errorf("the sweep found %q", found)
	}
}
