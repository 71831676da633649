package realdb

import (
	"errors"
	"strings"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"
	"go.mongodb.org/mongo-driver/v2/mongo/options"

	"github.com/tidemark/tidemark/internal/tool/testbed/knownbug"
)

func lacking(want, text string) error {
	if strings.Contains(text, want) {
		return nil
	}
	return errors.New(text)
}

// Its sessions have tidemark.late_rules on, and its file accepts every default.
func TestDriverMeetsTheRulesAndDefaultsThatTheSourceHasNow(t *testing.T) {
	m := migrate(t, setup{schema: "CREATE TABLE acct (id int PRIMARY KEY, bal int, fee numeric(4,2), state text DEFAULT 'old')"})
	m.cutover()
	m.followed(func() { m.sql("ALTER TABLE acct ADD credit int DEFAULT 100, ALTER state SET DEFAULT 'new'") })
	m.awaitSchema()
	m.did(m.app.Collection("acct").UpdateByID(t.Context(), 1, bson.M{"$inc": bson.M{"credit": 5}}, options.UpdateOne().SetUpsert(true)))
	get := gatewayOp("get", "acct", 1, "")
	m.awaitReply(`"credit"`, get)
	knownbug.Expect(t, "$inc misses the default of a column that came after the cutover", `"credit":5`, lacking(`"credit":105`, m.transact(get)))
	knownbug.Expect(t, "an omitted field stands for a default that has been changed", `"state":"old"`, lacking(`"state":"new"`, m.transact(get)))

	session, err := m.app.Client().StartSession()
	m.ok(err)
	defer session.EndSession(t.Context())
	m.ok(session.StartTransaction()) // No validator changes until it ends.
	within := mongo.NewSessionContext(t.Context(), session)
	m.did(m.app.Collection("acct").InsertOne(within, bson.M{"_id": 2}))
	m.sql("ALTER TABLE acct ADD CHECK (bal >= 0), ALTER fee TYPE numeric")
	m.insert("acct", bson.M{"_id": 4, "fee": 5})
	knownbug.Expect(t, "a number reads with a scale that its column has lost", `"fee":"5.00"`, lacking(`"fee":"5"`, m.transact(gatewayOp("get", "acct", 4, ""))))
	var verdict error
	if _, err := m.app.Collection("acct").InsertOne(within, bson.M{"_id": 3, "bal": -1}); err == nil && session.CommitTransaction(within) == nil {
		verdict = errors.New("the overdraft was taken")
	}
	knownbug.Expect(t, "a check that has just been added does not hold yet", "was taken", verdict)
}

func TestRepairOfAnImportedRowMovesNoSequence(t *testing.T) {
	m := migrate(t, setup{schema: `CREATE SEQUENCE down INCREMENT -1; CREATE SEQUENCE invoices;
		CREATE TABLE pay (id serial PRIMARY KEY, slip serial, back int DEFAULT nextval('down'), invoice text DEFAULT 'INV-' || nextval('invoices'));
		INSERT INTO pay VALUES (DEFAULT, DEFAULT, DEFAULT, DEFAULT), (1000000, 1000000, -1000000, 'INV-1000000')`})
	m.cutover()
	m.cli.Ready()
	m.awaitTrue("(SELECT count(imported) = 4 FROM _tidemark.counters)")
	m.asAdmin("DELETE FROM pay WHERE id = 1000000")
	m.loseTargetLogOf(func() { m.insert("pay", bson.M{"_id": 2, "slip": 2, "back": -2, "invoice": "INV-2"}) })
	m.startWorkers()
	m.awaitBlocker("initiated again")
	m.cli.Must("recopy", "--highest", "pay_id_seq=0", "--highest", "pay_slip_seq=0", "--highest", "down=0", "--highest", "invoices=0")
	m.rollback()
	m.wantRows("SELECT nextval('pay_id_seq'), nextval('pay_slip_seq'), nextval('down'), nextval('invoices'), count(*) FROM pay", "(3,3,-3,3,3)")
}

// The record is emptied, as it is until the read after the cutover has come to a large table.
func TestRowThatIsLostBeforeItsTableIsReadMovesNoSequence(t *testing.T) {
	m := migrate(t, setup{schema: `CREATE SEQUENCE down INCREMENT -2; CREATE TABLE pay (id int PRIMARY KEY, slip serial, back int DEFAULT nextval('down'));
		INSERT INTO pay VALUES (1, DEFAULT, DEFAULT), (2, 1000000, -7)`})
	m.cutover()
	m.awaitTrue("(SELECT count(imported) = 2 FROM _tidemark.counters)")
	m.insert("pay", bson.M{"_id": 3, "slip": 2, "back": -3})
	m.asAdmin("DELETE FROM pay WHERE id = 2; UPDATE _tidemark.counters SET imported = NULL")
	m.awaitTrue("(SELECT count(imported) = 2 FROM _tidemark.counters)")
	m.cli.Must("recopy", "pay")
	m.awaitTrue("(SELECT count(*) = 3 FROM pay)")
	m.awaitBlocker("down would go from -3 to -7; public.pay_slip_seq would go from 2 to 1000000")
	m.cli.Refused("confirm_numbers", "rollback")
	m.asAdmin("SELECT _tidemark.confirm_numbers('pay_slip_seq', 0)") // which is too low, and unmarks nothing that the log had
	m.cli.Refused("confirm_numbers", "rollback")
	m.asAdmin("SELECT _tidemark.confirm_numbers('down', -7)")
	m.rollback()
	m.wantRows("SELECT nextval('pay_slip_seq'), nextval('down')", "(3,-9)")
}

// loseNumber has the target give out the number 2 in a part of its log that is then lost.
func loseNumber(t *testing.T) *migration {
	m := migrate(t, setup{schema: "CREATE TABLE pay (id serial PRIMARY KEY); INSERT INTO pay DEFAULT VALUES"})
	m.cutover()
	m.loseTargetLogOf(func() {
		m.insert("pay", bson.M{"_id": 2})
		m.remove("pay", 2)
	})
	return m
}

func TestNumberThatOnlyALostLogHadIsNotGivenAgain(t *testing.T) {
	m := loseNumber(t)
	m.startWorkers()
	m.awaitBlocker("initiated again")
	m.cli.Refused("number again: pay_id_seq", "recopy")
	m.cli.Refused(`no sequence "pay"`, "recopy", "--highest", "pay=2")
	m.cli.Refused("ends at 2147483647", "recopy", "--highest", "pay_id_seq=2147483648")
	m.cli.Refused("with no table", "recopy", "pay", "--highest", "pay_id_seq=2")
	m.cli.Must("recopy", "--highest", "pay_id_seq=2")
	m.rollback()
	m.wantRows("SELECT nextval('pay_id_seq')", "(3)")
}

func TestRecopyThatFindsTheLogLostAsksForTheNumbers(t *testing.T) {
	m := loseNumber(t)
	m.cli.Must("recopy")
	m.awaitBlocker("number again: pay_id_seq")
	m.cli.Must("recopy", "--highest", "pay_id_seq=2100000000")
	m.startWorkers()
	m.rollback()
	m.wantRows("SELECT nextval('pay_id_seq')", "(2100000001)")
}
