package realdb

import (
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo/options"
)

const oneAccount = "CREATE TABLE acct (id bigint PRIMARY KEY, a int); INSERT INTO acct VALUES (1, 7)"

// restoreLiveTarget puts a backup back that lacks a confirmed write.
func (m *migration) restoreLiveTarget(putBack func()) {
	m.Helper()
	m.set("acct", 1, bson.M{"b": 8})
	m.awaitTrue("(SELECT b = 8 FROM acct)")
	putBack()
	m.awaitBlocker(liveLoss)
}

func (m *migration) renameAndUseTheNameAgain() {
	m.Helper()
	m.sql("ALTER TABLE acct RENAME a TO b")
	m.awaitDocuments(1, "acct", bson.M{"b": 7})
	m.sql("ALTER TABLE acct ADD a int DEFAULT 1")
	m.awaitDocuments(1, "acct", bson.M{"b": 7, "a": 1})
	m.cli.Ready()
}

func TestRestoreToBeforeARenameIsEditedThoughTheTableWasCopiedSince(t *testing.T) {
	m := migrate(t, setup{schema: oneAccount})
	putBack := m.keepMongo(m.mongo.Sets[0])
	m.sql("ALTER TABLE acct RENAME a TO remark")
	m.awaitDocuments(1, "acct", bson.M{"remark": 7})
	m.sql("ALTER TABLE acct RENAME remark TO b; ALTER TABLE acct ADD u uuid DEFAULT gen_random_uuid()")
	m.awaitDocuments(1, "acct", bson.M{"b": 7, "u": bson.M{"$exists": true}})
	m.cutover()
	m.restoreLiveTarget(putBack)
	m.recopyAsItIs()
	m.awaitDocuments(1, "acct", bson.M{"b": 7})
	m.rollback()
	m.wantRows("SELECT b FROM acct", "(7)")
}

func TestRestoreToBeforeAFieldWentToAnotherColumnIsRefused(t *testing.T) {
	m := migrate(t, setup{schema: oneAccount})
	m.cutover()
	putBack := m.keepMongo(m.mongo.Sets[0])
	m.rollback()
	m.renameAndUseTheNameAgain()
	m.cutover()
	m.restoreLiveTarget(putBack)
	m.cli.Refused(`field "a" was renamed to "b"`, "recopy", "--accept-loss", "target")
	m.did(m.admin.Collection("acct").UpdateMany(t.Context(), bson.M{}, bson.M{"$rename": bson.M{"a": "b"}}, options.UpdateMany().SetBypassDocumentValidation(true)))
	m.cli.Must("recopy", "--accept-loss", "target", "--reuse-fields")
	m.rollback()
	m.wantRows("SELECT b, a IS DISTINCT FROM 7 FROM acct", "(7,t)")
}

func TestRestoreToAfterAFieldWentToAnotherColumnIsTaken(t *testing.T) {
	m := migrate(t, setup{schema: oneAccount})
	m.renameAndUseTheNameAgain()
	ofStandby := m.keepMongo(m.mongo.Sets[0])
	m.cutover()
	m.restoreLiveTarget(ofStandby)
	m.recopyAsItIs()
	m.cli.Ready()
	m.restoreLiveTarget(m.keepMongo(m.mongo.Sets[0]))
	m.recopyAsItIs()
	m.rollback()
	m.wantRows("SELECT b, a FROM acct", "(7,1)")
}
