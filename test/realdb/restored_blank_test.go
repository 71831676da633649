package realdb

import (
	"strings"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo/options"
)

// An older mongorestore makes plain inserts, as this does.
func TestTableWithClaimsIsRestoredByPlainInsertsAsTheManualSays(t *testing.T) {
	m := prepare(t, setup{file: "mapping: {acct: {claims: true}}", schema: "CREATE TABLE acct (id int PRIMARY KEY, mail text UNIQUE, n int); INSERT INTO acct VALUES (1, 'a', 0)"})
	if text := m.cli.Must("check", "-f", m.file()); !strings.Contains(text, "mongorestore") {
		t.Errorf("check says:\n%s", text)
	}
	m.start()
	m.cutover()
	accounts, dump := m.admin.Collection("acct"), m.find("acct", bson.M{})[0]
	m.remove("acct", 1)
	m.wantInvalid("_tidemark_blank")(accounts.InsertOne(t.Context(), dump))
	m.did(accounts.InsertOne(t.Context(), dump, options.InsertOne().SetBypassDocumentValidation(true)))
	m.did(accounts.UpdateMany(t.Context(), bson.M{}, bson.A{bson.M{"$replaceWith": bson.M{"$setField": bson.M{"input": "$$ROOT", "field": "_tidemark_blank.ts", "value": bson.Timestamp{}}}}}))
	m.set("acct", 1, bson.M{"n": 1})
	m.awaitTrue("EXISTS (SELECT FROM acct WHERE n = 1)")
}
