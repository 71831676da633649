package realdb

import (
	"fmt"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/tool/testbed/knownbug"
)

func TestIncrementCountsOnTheDefaultOfAColumnAddedAfterTheCutover(t *testing.T) {
	m := migrate(t, setup{schema: acct})
	m.cutover()
	m.sql("ALTER TABLE acct ADD credit int NOT NULL DEFAULT 100")
	m.awaitSchema()
	m.cli.Ready()
	var verdict error
	if _, err := m.app.Collection("acct").InsertOne(t.Context(), bson.M{"_id": -1, "bal": 0}); err == nil {
		m.did(m.app.Collection("acct").UpdateByID(t.Context(), -1, bson.M{"$inc": bson.M{"credit": 1}}))
		m.rollback()
		if credit := m.text("SELECT credit FROM acct WHERE id = -1"); credit != "(101)" {
			verdict = fmt.Errorf("adding 1 to a default of 100 gave %s", credit)
		}
	}
	knownbug.Expect(t, "an increment misses the default of a column that was added after the cutover", "gave (1)", verdict)
}
