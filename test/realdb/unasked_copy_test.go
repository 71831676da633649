package realdb

import (
	"errors"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/tool/testbed/knownbug"
)

func TestCopyAfterARewriteKeepsARowThatTheLiveSideLostUnnoticed(t *testing.T) {
	m := migrate(t, setup{schema: acct})
	m.cli.Must("pause") // no sweep runs
	m.unlogged("DELETE FROM acct WHERE id = 1")
	m.sql("ALTER TABLE acct ADD token float8 DEFAULT random()")
	m.cli.Must("resume")
	m.awaitDocuments(999, "acct", bson.M{"token": bson.M{"$exists": true}})
	m.cli.Ready()
	m.wantDocuments(0, "acct", bson.M{"_id": 1})
	var verdict error
	if len(m.kept()) == 0 {
		verdict = errors.New("the row is on neither side, and was not kept")
	}
	knownbug.Expect(t, "a copy that nobody asked for keeps only the known drift", "was not kept", verdict)
}
