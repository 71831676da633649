package realdb

import (
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"
)

func nestedAccounts(t *testing.T) *migration {
	return migrate(t, setup{
		schema: acct + "ALTER TABLE acct ADD at timestamptz, ADD zip int DEFAULT 1, ADD tag int DEFAULT 2; UPDATE acct SET at = '2020-01-01 00:00:00.000001Z'",
		file:   "mapping: {acct: {columns: {bal: {field: a.bal}, note: {field: a.note}, at: {field: a.at}, zip: {field: b.c.zip}, tag: {field: d.tag}}}}",
	})
}

func TestNestedColumnThatIsDroppedAndMadeAgainKeepsItsField(t *testing.T) {
	m := nestedAccounts(t)
	m.cutover()
	m.followed(func() { m.asAdmin("ALTER TABLE acct DROP note") })
	m.awaitSchema()
	m.asAdmin("ALTER TABLE acct ADD note text, DROP at, ADD at timestamptz")
	m.awaitHalt("acct")
	m.cli.Refused("--reuse-fields", "recopy", "acct")
	m.cli.Must("recopy", "acct", "--reuse-fields")
	m.cli.Ready()
	m.wantReply(creditAccount, `"bal":1`, `"note":"x"`)
	m.rollback()
	m.wantRows("SELECT bal, note, extract(microseconds FROM at) FROM acct WHERE id = 1", "(1,x,1)")
}

func TestNestedColumnsAreDroppedAsOthersAre(t *testing.T) {
	m := nestedAccounts(t)
	m.cutover()
	m.sql("ALTER TABLE acct DROP at, DROP zip")
	m.awaitSchema()
	m.set("acct", 1, bson.M{"a.bal": 7, "b.c.zip": 5}) // The running application has not heard of it.
	m.awaitReply(`"bal":8`, creditAccount)
	m.wantDocuments(1, "acct", bson.M{"a.bal": 8, "a.at__us": bson.M{"$exists": true}, "b.c.zip": 5})
	m.rollback()
	m.wantRows("SELECT bal, note FROM acct WHERE id = 1", "(8,x)")
	m.awaitDocuments(1, "acct", bson.M{"a.bal": 8, "a.at": absent, "a.at__us": absent, "b": absent})
	m.wantSettled()

	m.cutover()
	m.sql("ALTER TABLE acct DROP note, DROP tag, ADD d jsonb")
	m.awaitHalt("acct")
	m.cli.Refused("--field", "recopy", "acct")
	m.cli.Must("recopy", "acct", "--field", "acct.d=details")
	m.awaitSchema()
	m.finishOnceFollowed()
	m.wantDocuments(1, "acct", bson.M{"a.bal": 8, "a.note": absent, "d": absent})
}
