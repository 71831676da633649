package realdb

import (
	"fmt"
	"strings"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/tool/testbed/knownbug"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

// It would be right to list the document, or to name the rule as one that was not checked.
func TestReviewPassesNoDocumentThatPostgresWouldRefuse(t *testing.T) {
	m := prepare(t, setup{file: "accept_lost: [users_mail]", schema: `
		CREATE TABLE users (id int PRIMARY KEY, mail text NOT NULL);
		CREATE UNIQUE INDEX users_mail ON users (lower(mail));
		INSERT INTO users VALUES (1, 'ann@example.com');`})
	m.ownScratch()
	m.cli.Must(m.rehearsal()...)
	m.wantDDLRefused(m.pg.Connect(t, pgtest.App), "users_mail", "INSERT INTO users VALUES (2, 'ANN@example.com')")
	m.did(m.app.Client().Database(scratchName).Collection("users").InsertOne(t.Context(), bson.M{"_id": 2, "mail": "ANN@example.com"}))
	var verdict error
	if said, code := m.cli.Run(m.rehearsal("--review")...); code == 0 && !strings.Contains(said, "users_mail") {
		verdict = fmt.Errorf("the review passes, and says: %s", said)
	}
	knownbug.Expect(t, "the review passes a document that breaks a rule which was given up", "All would come back", verdict)
}
