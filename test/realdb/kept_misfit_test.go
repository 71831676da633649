package realdb

import (
	"strings"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo/options"
)

func TestRepairKeepsTheWholeOfADocumentThatFitsNoRow(t *testing.T) {
	m := migrate(t, setup{schema: acct})
	m.did(m.admin.Collection("acct").UpdateByID(t.Context(), 1, bson.M{"$set": bson.M{"memo": "only here"}}, options.UpdateOne().SetBypassDocumentValidation(true)))
	m.awaitDrift(1)
	m.cli.Must("repair")
	m.wantDocuments(0, "acct", bson.M{"memo": "only here"})
	if kept := m.kept(); len(kept) != 1 || !strings.Contains(kept[0], `"memo":"only here"`) || !strings.Contains(kept[0], `"note":"x"`) {
		t.Errorf("kept %q", kept)
	}
}
