package realdb

import (
	"fmt"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"
)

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
