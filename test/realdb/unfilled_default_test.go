package realdb

import (
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"
)

// addDefaultsAfterTheCutover accepts nothing, and has the running application insert a document once the columns are there.
func addDefaultsAfterTheCutover(t *testing.T) *migration {
	m := prepare(t, setup{schema: acct})
	m.startFromInit()
	m.cutover()
	m.sql(`ALTER TABLE acct ADD credit int NOT NULL DEFAULT 100, ADD tags text[] DEFAULT '{new}', ADD hits int DEFAULT 0, ADD state text DEFAULT 'open';
		ALTER TABLE acct ALTER tags DROP DEFAULT`)
	m.awaitSchema()
	m.awaitReply(`"credit":100`, getAccount)
	m.insert("acct", bson.M{"_id": -1, "bal": 0})
	return m
}

func (m *migration) incrementField(id int, field string, by int) (any, error) {
	return m.app.Collection("acct").UpdateByID(m.Context(), id, bson.M{"$inc": bson.M{field: by}})
}

func TestIncrementCountsOnTheDefaultOfAColumnAddedAfterTheCutover(t *testing.T) {
	const waiver = "tidemark waive acct.credit.default"
	m := addDefaultsAfterTheCutover(t)
	m.wantInvalid(waiver)(m.incrementField(-1, "credit", 1))
	m.wantInvalid(waiver)(m.incrementField(-1, "credit", 100))
	m.wantInvalid("tidemark waive acct.tags.default")(m.app.Collection("acct").UpdateByID(t.Context(), 1, bson.M{"$push": bson.M{"tags": "old"}}))
	m.did(m.incrementField(-1, "hits", 1))
	m.set("acct", -1, bson.M{"state": "shut", "tags": nil})

	m.expectReply(waiver, gatewayOp("add", "acct", 2, `"credit": 100`))
	m.expectReply(waiver, gatewayOp("update", "acct", 2, `"credit": 5`))
	m.expectReply(`"credit":100`, gatewayOp("add", "acct", 2, `"bal": 5`))
	m.expectReply(`"credit":100,"tags":null`, gatewayOp("put", "acct", 3, `"credit": 100`))
	m.wantInvalid(waiver)(m.incrementField(2, "credit", 1))
	m.set("acct", 3, bson.M{"bal": 1})
	m.cli.Refused(waiver, "finish")

	m.cli.Must("waive", "acct.credit.default", "acct.tags.default", "acct.hits.default", "acct.state.default", "acct.tags.values")
	m.awaitDocuments(1001, "acct", bson.M{"credit": 100})
	m.did(m.incrementField(-1, "credit", 1))
	m.awaitReply(`"credit":105`, gatewayOp("update", "acct", 2, `"credit": 105`))
	m.awaitTrue("sum(credit) = 100106 FROM acct")
	m.cli.Must("verify", "--full")
	m.finishOnceFollowed()
}

func TestWithheldDefaultHoldsUpNoRollback(t *testing.T) {
	m := addDefaultsAfterTheCutover(t)
	m.rollback()
	m.sql("UPDATE acct SET credit = 7 WHERE id = 1")
	m.awaitDocuments(1000, "acct", bson.M{"credit": 100})
	m.cli.Must("waive", "every default", "every unchecked column")
	m.awaitSchema()
	m.cutover()
	m.did(m.incrementField(-1, "credit", 1))
	m.did(m.incrementField(1, "credit", 1))
	m.awaitTrue("sum(credit) = 109 FROM acct WHERE id IN (-1, 1)")
	m.wantNoCopyAgain()
}
