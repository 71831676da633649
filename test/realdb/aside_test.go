package realdb

import (
	"bytes"
	"strings"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo/options"
)

func TestDocumentOfTheLargestSizeIsSetAsideWhole(t *testing.T) {
	m := migrate(t, setup{schema: acctWithLostCheck})
	m.cutover()
	noted := func(length int) bson.Raw {
		document, err := bson.Marshal(bson.D{{Key: "_id", Value: int64(5000)}, {Key: "bal", Value: int64(-1)}, {Key: "note", Value: strings.Repeat("x", length)}})
		m.ok(err)
		return document
	}
	largest := noted(16<<20 - len(noted(0)))
	m.did(m.app.Collection("acct").InsertOne(t.Context(), largest))
	m.cli.Refused("1 mismatched key", "verify")
	m.cli.Must("set-aside", "acct", "[5000]")
	var kept []byte
	for part := range 2 {
		for _, record := range m.find("_tidemark_set_aside", bson.M{"collection": "acct", "part": part}) {
			_, data := record.Lookup("bytes").Binary()
			kept = append(kept, data...)
		}
	}
	if !bytes.Equal(kept, largest) {
		t.Errorf("%d of the document's %d bytes were kept", len(kept), len(largest))
	}
	m.rollback()
}

func TestKeyIsSetAsideHoweverItIsEscaped(t *testing.T) {
	m := migrate(t, setup{schema: "CREATE TABLE shops (name text PRIMARY KEY, n int)"})
	m.cutover()
	m.did(m.admin.Collection("shops").InsertOne(t.Context(), bson.M{"_id": `café "/"`, "n": "none"}, options.InsertOne().SetBypassDocumentValidation(true)))
	m.cli.Refused("1 mismatched key", "verify")
	m.cli.Refused("does not refuse", "set-aside", "shops", `["caf\u00e8 \"/\""]`)
	m.cli.Must("set-aside", "shops", `["caf\u00e9 \"\/\""]`)
	m.wantDocuments(0, "shops", bson.M{})
}
