package realdb

import (
	"regexp"
	"slices"
	"strings"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/role/local"
	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
)

const hiddenSequences = `
	CREATE SEQUENCE s;
	CREATE FUNCTION mixed() RETURNS int8 LANGUAGE sql RETURN nextval('s') * 7919 % 10007;
	CREATE FUNCTION plain() RETURNS int8 LANGUAGE sql RETURN nextval('s');
	CREATE TABLE line (id serial PRIMARY KEY, ref text DEFAULT 'INV-' || nextval('s'), n int8 DEFAULT plain(),
		token text DEFAULT md5(nextval('s')::text), code int8 DEFAULT mixed(), secret int8 DEFAULT mixed())`

func TestSequenceWhoseNumberIsHiddenIsRefusedUntilAccepted(t *testing.T) {
	const mapping = "mapping: {line: {columns: {secret: {exclude: true}}}}\n"
	m := prepare(t, setup{gated: true, schema: hiddenSequences, file: mapping})
	m.cli.Refused("accept_lost: [line.token, line.code, line.code.default, line.n.default, line.ref.default, line.token.default]", "start", "-f", m.file())
	m.fileLines = mapping + "accept_lost: [line.token]"
	m.cli.Refused("line.code hides", "start", "-f", m.file())
	m.fileLines = mapping + "accept_lost: [line.token, line.code]"
	m.start()
	m.cutover()
	m.rollback()
}

func TestMigrationOfTheLastReleaseGoesOnWithAHiddenSequence(t *testing.T) {
	m := prepare(t, setup{schema: hiddenSequences})
	m.restartAs(clitest.Release(t, "v0.3.0"), (*local.Node).Wipe)
	m.start()
	m.cli.Ready()
	m.restartAs(clitest.Binary)
	m.awaitBlocker("tidemark waive line.token")
	m.cli.Must("waive", "line.token", "line.code", "line.secret")
	m.awaitSchema()
	m.cutover()
	m.finishOnceFollowed()
}

func TestSequenceThatNoColumnOwnsGivesOutNoUsedValue(t *testing.T) {
	m := prepare(t, setup{schema: `
		CREATE SEQUENCE pay_seq; CREATE TABLE pay (id int8 PRIMARY KEY);
		CREATE SEQUENCE event_seq; CREATE SEQUENCE "Note"; CREATE SEQUENCE tickets; CREATE DOMAIN ticket AS int8 DEFAULT nextval('tickets');
		CREATE TABLE event (id int8 PRIMARY KEY) PARTITION BY HASH (id); CREATE TABLE event_0 PARTITION OF event FOR VALUES WITH (MODULUS 1, REMAINDER 0);
		CREATE TABLE note (id int8 PRIMARY KEY, ticket ticket);
		CREATE FUNCTION number_event() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN NEW.id := nextval('event_seq'); RETURN NEW; END$$;
		CREATE FUNCTION number_note() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN NEW.id := nextval('"Note"'); RETURN NEW; END$$;
		CREATE TRIGGER number BEFORE INSERT ON event_0 FOR EACH ROW EXECUTE FUNCTION number_event();
		CREATE TRIGGER number BEFORE INSERT ON note FOR EACH ROW EXECUTE FUNCTION number_note()`})
	m.cli.Refused("nothing ties the sequence pay_seq", "start", "-f", m.file())
	sequences := slices.DeleteFunc(m.takeovers(), func(listed string) bool { return !strings.HasPrefix(listed, "sequence") })
	if want := []string{"sequence: event.number.nextval", "sequence: event_seq", "sequence: pay_seq"}; !slices.Equal(sequences, want) {
		t.Errorf("check lists %q, want %q", sequences, want)
	}
	m.sql("ALTER SEQUENCE event_seq OWNED BY event.id; ALTER SEQUENCE pay_seq OWNED BY pay.id; CREATE SEQUENCE early")
	m.startFromInit()
	m.cli.Ready()
	m.sql("CREATE SEQUENCE late")
	m.cli.Refused("tidemark waive late", "cutover")
	m.cli.Must("waive", "late")
	m.cutover()
	for _, table := range []string{"pay", "event", "note"} {
		m.insert(table, bson.M{"_id": 1})
	}
	m.rollback()
	m.wantRows(`SELECT nextval('event_seq') AS a, nextval('"Note"') AS b, nextval('pay_seq') AS c`, "(2,2,2)")
}

func TestGatewayRefusesMoneyThatCannotComeBack(t *testing.T) {
	m := migrate(t, setup{schema: `CREATE DOMAIN amounts AS money[]; CREATE TABLE fee (price money PRIMARY KEY);
		CREATE TABLE pay (id int PRIMARY KEY, price money UNIQUE, prices money[], list amounts, lists amounts[])`})
	m.expectReply(`"price":"$1.50"`, gatewayOp("put", "pay", 1, `"price": "1.5"`))
	m.expectReply(`"price":"-$5.00"`, gatewayOp("put", "pay", 2, `"price": "(5)"`))
	prices := gatewayOp("put", "pay", 4, `"prices": [["1.5"], [null], ["$2.00"]]`)
	m.expectReply(`"prices":[["$1.50"],[null],["$2.00"]]`, prices)
	m.cutover()
	m.expectReply(`"code":"invalid"`, gatewayOp("put", "pay", 3, `"price": "1.5"`)) // the other row has it
	m.expectReply(`"code":"invalid"`, gatewayOp("put", "pay", 3, `"price": "five"`))
	m.expectReply(`"price":"$8.00"`, `{"op": "put", "table": "fee", "key": ["8"]}`)
	m.expectReply(`[{"row":null},{"row":null}]`, `{"op": "delete", "table": "fee", "key": ["8.00"]}`, `{"op": "get", "table": "fee", "key": ["$8.00"]}`)
	m.expectReply(`"price":"$2.50"`, gatewayOp("update", "pay", 1, `"price": "2.5"`))
	m.expectReply(`"prices":[["$1.50"],[null],["$2.00"]]`, prices)
	m.expectReply(`"code":"invalid"`, gatewayOp("put", "pay", 4, `"prices": ["$1.00", "five"]`))
	m.expectReply(`"code":"invalid"`, gatewayOp("put", "pay", 5, `"list": ["{1.5}"]`))
	m.expectReply(`"list":["$1.50"],"lists":["{$1.50,$2.00}"]`, gatewayOp("put", "pay", 5, `"list": ["1.5"], "lists": ["{$1.50,$2.00}"]`))
	m.rollback()
	m.cli.Must("verify", "--full")
}

func TestNullInADomainThatTakesNoneIsRefusedOnBothSides(t *testing.T) {
	m := migrate(t, setup{schema: `CREATE DOMAIN given AS int NOT NULL; CREATE DOMAIN amount AS given;
		CREATE TABLE pay (id int PRIMARY KEY, amount amount);
		INSERT INTO pay VALUES (1, 1); INSERT INTO pay VALUES (2, (SELECT amount FROM pay WHERE false))`}) // which is how a null gets in
	m.expectReply(`"code":"invalid"`, gatewayOp("put", "pay", 3, ""))
	m.cutover()
	m.expectReply(`"code":"invalid"`, gatewayOp("put", "pay", 3, ""))
	m.expectReply(`"code":"invalid"`, gatewayOp("update", "pay", 1, `"amount": null`))
	m.wantInvalid("amount")(m.app.Collection("pay").InsertOne(t.Context(), bson.M{"_id": 3}))
	m.wantInvalid("amount")(m.app.Collection("pay").InsertOne(t.Context(), bson.M{"_id": 3, "amount": nil}))
	m.expectReply(`"amount":null`, gatewayOp("get", "pay", 2, ""))
	m.insert("pay", bson.M{"_id": 3, "amount": 3})
	m.rollback()
	m.cli.Must("verify", "--full")
}

func TestNullInAnArrayOfADomainThatTakesNoneIsRefusedOnBothSides(t *testing.T) {
	m := migrate(t, setup{schema: `CREATE DOMAIN given AS int NOT NULL; CREATE TABLE pay (id int PRIMARY KEY, parts given[], plain int[]);
		INSERT INTO pay VALUES (2, ARRAY[(SELECT 1::given WHERE false)])`}) // which is how a null gets in
	put := gatewayOp("put", "pay", 1, `"parts": [1, null]`)
	m.expectReply(`"code":"invalid"`, put)
	m.cutover()
	m.expectReply(`"code":"invalid"`, put)
	m.wantInvalid("parts")(m.app.Collection("pay").InsertOne(t.Context(), bson.M{"_id": 3, "parts": bson.A{bson.A{1, nil}}}))
	m.expectReply(`"parts":[null]`, gatewayOp("get", "pay", 2, ""))
	m.expectReply(`"parts":null,"plain":[1,null]`, gatewayOp("put", "pay", 1, `"plain": [1, null]`))
	m.insert("pay", bson.M{"_id": 3, "parts": bson.A{1, 2}})
	m.rollback()
	m.cli.Must("verify", "--full")
}

func TestRangeIsRewordedForTheGatewayOnBothSides(t *testing.T) {
	m := migrate(t, setup{schema: "CREATE TABLE stay (id int PRIMARY KEY, slot tstzrange, nights daterange)"})
	put := gatewayOp("put", "stay", 1, `"slot": "[2027-01-01T09:00:00Z,2027-01-01T10:00:00Z)", "nights": "[2027-01-01,2027-01-03]"`)
	rare := gatewayOp("put", "stay", 3, `"nights": "[Jan 1 2027,)"`)
	m.expectReply(`"side":"source"`, put, rare)
	m.expectReply(`"code":"invalid"`, gatewayOp("put", "stay", 2, `"nights": "[2027-01-03,2027-01-01)"`))
	m.cutover()
	m.expectReply(`"nights":"[2027-01-01,2027-01-04)"`, gatewayOp("get", "stay", 1, ""))
	m.expectReply(`"slot":"[\"2027-01-01 09:00:00+00\",\"2027-01-01 10:00:00+00\")","nights":"[2027-01-01,2027-01-04)"`, put)
	m.expectReply(`"nights":"[2027-01-01,)"`, rare)
}

func TestFixForAnExcludedDomainThatTakesNoNullEndsTheRefusal(t *testing.T) {
	m := prepare(t, setup{
		schema: "CREATE DOMAIN given AS text NOT NULL; CREATE TABLE pay (id int PRIMARY KEY, secret given)",
		file:   "mapping: {pay: {columns: {secret: {exclude: true}}}}",
	})
	refusal, _ := m.cli.Run("start", "-f", m.file())
	m.sql(regexp.MustCompile(`ALTER TABLE [^;]*`).FindString(refusal))
	m.wantRows("SELECT atttypid::regtype FROM pg_attribute WHERE attrelid = 'pay'::regclass AND attname = 'secret'", "(text)")
	m.start()
}
