package realdb

import (
	"errors"
	"maps"
	"strings"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"
	"go.mongodb.org/mongo-driver/v2/mongo/options"

	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
)

const codeValidationFailed = 121

// wantInvalid takes the result of a write that the validator has to refuse, with these words.
func (m *migration) wantInvalid(words string) func(any, error) {
	return func(_ any, err error) {
		m.Helper()
		if failure, failed := errors.AsType[mongo.ServerError](err); !failed || !failure.HasErrorCode(codeValidationFailed) || !strings.Contains(err.Error(), words) {
			m.Errorf("got the error %.2000v, want the validator's with %q", err, words)
		}
	}
}

// forceInsert and forceSet write past the validator, as only an administrator can.
func (m *migration) forceInsert(collection string, documents ...bson.M) {
	m.Helper()
	m.did(m.admin.Collection(collection).InsertMany(m.Context(), documents, options.InsertMany().SetBypassDocumentValidation(true)))
}

func (m *migration) forceSet(collection string, id any, fields bson.M) {
	m.Helper()
	m.did(m.admin.Collection(collection).UpdateByID(m.Context(), id, bson.M{"$set": fields}, options.UpdateOne().SetBypassDocumentValidation(true)))
}

func TestTheTargetRefusesWhatNoRowCanHoldUntilFinish(t *testing.T) {
	m := migrate(t, setup{mongo: mongotest.Options{Shards: 2}, schema: `
		CREATE TABLE fee (id int PRIMARY KEY, amount numeric(12,2) NOT NULL, code varchar(3), at timestamptz); INSERT INTO fee VALUES (1, 1)`})
	m.ok(m.admin.RunCommand(t.Context(), bson.D{{Key: "collMod", Value: "fee"}, {Key: "validationAction", Value: "warn"}}).Err())
	m.cutover()
	refuses := func(changes bson.M) bool {
		document := bson.M{"_id": 2, "amount": 0.25}
		maps.Copy(document, changes)
		_, err := m.app.Collection("fee").InsertOne(t.Context(), document)
		failure, failed := errors.AsType[mongo.ServerError](err)
		return failed && failure.HasErrorCode(codeValidationFailed)
	}
	for _, unfit := range []bson.M{
		{"_id": bson.NewObjectID()}, {"_id": int64(1) << 40}, {"__v": 0}, {"amount": 19.99}, {"amount": nil}, {"amount": 1e10}, {"code": "long"}, {"at": "today"},
	} {
		if !refuses(unfit) {
			t.Errorf("the target took %v", unfit)
		}
	}
	m.wantInvalid("the column amount is numeric(12,2) NOT NULL")(m.app.Collection("fee").InsertOne(t.Context(), bson.M{"_id": 2, "amount": 1e10}))
	m.sql(`ALTER TABLE fee ADD note text`)
	clitest.Eventually(t, "the new column to be taken", func() bool { return !refuses(bson.M{"note": "new"}) })
	m.rollback()
	m.wantRows("SELECT amount, note FROM fee WHERE id = 2", "(0.25,new)")
	m.cutover()
	m.cli.Must("finish")
	if refuses(bson.M{"_id": bson.NewObjectID(), "__v": 0}) {
		t.Error("the validator outlived the migration")
	}
}

func TestDocumentsThatAreSetAsideStayWholeAndLetARollbackGoAhead(t *testing.T) {
	m := migrate(t, setup{mongo: mongotest.Options{Shards: 2}, schema: acctWithLostCheck})
	m.cutover()
	stray := bson.NewObjectID()
	m.forceInsert("acct", bson.M{"_id": stray, "bal": 1})
	m.set("acct", 1, bson.M{"bal": -5})
	m.set("acct", 1, bson.M{"note": "kept"})
	m.set("acct", 2, bson.M{"bal": 2})
	m.cli.Refused("2 mismatched keys", "verify")
	m.cli.Refused("does not refuse the key [2]", "set-aside", "acct", "[1]", "[2]")
	m.cli.Must("set-aside", "acct", "[1]", `{"_id": {"$oid": "`+stray.Hex()+`"}}`)
	m.rollback()
	m.wantRows("SELECT count(*), sum(bal) FROM acct", "(1000,2)")
	m.cli.Must("verify", "--full")
	m.cli.Must("abort")
	m.wantDocuments(1, "_tidemark_set_aside", bson.M{"collection": "acct", "document._id": stray, "document.bal": 1})
	m.wantDocuments(1, "_tidemark_set_aside", bson.M{"document.bal": -5, "document.note": "kept"})
	if history := m.cli.Must("history"); !strings.Contains(history, stray.Hex()) {
		t.Errorf("the history does not name the document:\n%s", history)
	}
}
