package realdb

import (
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"
)

// Each side is left as a backup from before an upgrade would be: in the migration, and with no bookmark.
func TestBackupFromBeforeTheFirstBookmarkHalts(t *testing.T) {
	m := migrate(t, setup{schema: acct})
	m.sql("UPDATE acct SET bal = 1 WHERE id = 1")
	m.awaitDocuments(1, "acct", bson.M{"bal": 1})
	m.killWorkers()
	m.asAdmin("DROP SEQUENCE _tidemark.bookmark; COMMENT ON SCHEMA _tidemark IS 'Tidemark state, format 3'")
	m.awaitBlocker("the source, " + liveLoss)
	m.startWorkers()
	m.recopyAsItIs()
	m.cutover()

	m.set("acct", 1, bson.M{"bal": 2})
	m.awaitTrue("(SELECT bal = 2 FROM acct WHERE id = 1)")
	m.killWorkers()
	m.did(m.admin.Collection("_tidemark").UpdateMany(m.Context(), bson.M{}, bson.M{"$unset": bson.M{"bookmark": 1, "moved": 1}}))
	m.awaitBlocker("the target, " + liveLoss)
}
