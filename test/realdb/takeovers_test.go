package realdb

import (
	"strings"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/role/local"
	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
)

const takenOver = `
	CREATE EXTENSION citext;
	CREATE SEQUENCE s;
	CREATE TYPE state AS ENUM ('new');
	CREATE DOMAIN positive AS int CONSTRAINT above_zero CHECK (VALUE > 0);
	CREATE FUNCTION nothing() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN RETURN NEW; END$$;
	CREATE FUNCTION mixed() RETURNS int8 LANGUAGE sql RETURN nextval('s') * 7919 % 10007;
	CREATE TABLE plain (id serial PRIMARY KEY, state state, mail citext, mails citext[], span interval, host inet, kind "char",
		ref text DEFAULT 'INV-' || nextval('s'), at timestamptz DEFAULT now());
	CREATE TRIGGER disabled BEFORE INSERT ON plain FOR EACH ROW EXECUTE FUNCTION nothing();
	ALTER TABLE plain DISABLE TRIGGER disabled;
	CREATE TABLE line (id int PRIMARY KEY, plain int CONSTRAINT parent REFERENCES plain ON DELETE CASCADE, qty positive CONSTRAINT few CHECK (qty < 9),
		twice int GENERATED ALWAYS AS (qty * 2) STORED, price money, nights daterange[], net cidr, hidden money,
		token text DEFAULT md5(nextval('s')::text), code int8 DEFAULT mixed()) PARTITION BY HASH (id);
	CREATE TABLE line_0 PARTITION OF line FOR VALUES WITH (MODULUS 1, REMAINDER 0);
	CREATE TRIGGER touch BEFORE UPDATE ON line FOR EACH ROW EXECUTE FUNCTION nothing();`

func TestWhatTheApplicationTakesOverIsRefusedUntilAccepted(t *testing.T) {
	const mapping = "mapping: {line: {columns: {hidden: {exclude: true}}}}\n"
	m := prepare(t, setup{schema: takenOver, file: mapping})
	const want = "line.parent, line.above_zero, line.few, line.touch, line.twice, line.net, line.nights, line.price, line.code, line.token"
	m.cli.Refused("accept_lost: ["+want+"]", "start", "-f", m.file())
	for name := range strings.SplitSeq(want, ", ") {
		m.cli.Refused("("+name+")", "check", "-f", m.fileWith(mapping+"accept_lost: ["+strings.Replace(want+", ", name+", ", "", 1)+"]"))
	}
	m.cli.Must("start", "-f", m.fileWith(mapping+"accept_lost: ["+want+"]"))
	m.cli.Ready()

	m.sql("ALTER TABLE plain ADD CONSTRAINT small CHECK (id < 99); ALTER TABLE plain ENABLE TRIGGER disabled")
	m.cli.Refused("tidemark waive plain.small", "cutover")
	m.cli.Must("waive", "plain.small")
	m.cli.Refused("tidemark waive plain.disabled", "cutover")
	m.cli.Must("waive", "every trigger")
	m.cutover()

	m.sql("ALTER TABLE plain ADD CONSTRAINT large CHECK (id > 0)")
	m.cli.Refused("tidemark waive plain.large", "finish")
	m.rollback()
	m.wantNoCopyAgain()
}

func TestSequenceThatNoColumnOwnsIsRefusedUntilOneDoes(t *testing.T) {
	m := prepare(t, setup{file: "accept_lost: [every trigger]", schema: `
		CREATE SEQUENCE pay_seq; CREATE TABLE pay (id int8 PRIMARY KEY);
		CREATE SEQUENCE event_seq; CREATE SEQUENCE "Note"; CREATE SEQUENCE tickets; CREATE DOMAIN ticket AS int8 DEFAULT nextval('tickets');
		CREATE TABLE event (id int8 PRIMARY KEY) PARTITION BY HASH (id); CREATE TABLE event_0 PARTITION OF event FOR VALUES WITH (MODULUS 1, REMAINDER 0);
		CREATE TABLE note (id int8 PRIMARY KEY, ticket ticket);
		CREATE FUNCTION number_event() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN NEW.id := nextval('event_seq'); RETURN NEW; END$$;
		CREATE FUNCTION number_note() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN NEW.id := nextval('"Note"'); RETURN NEW; END$$;
		CREATE TRIGGER number BEFORE INSERT ON event_0 FOR EACH ROW EXECUTE FUNCTION number_event();
		CREATE TRIGGER number BEFORE INSERT ON note FOR EACH ROW EXECUTE FUNCTION number_note()`})
	m.cli.Refused("2 unowned sequences (event_seq, pay_seq)", "start", "-f", m.file())
	m.sql("ALTER SEQUENCE pay_seq OWNED BY pay.id; ALTER SEQUENCE event_seq OWNED BY event.id")
	m.cli.Must("start", "-f", m.file())
	m.cutover()
	for _, table := range []string{"pay", "event", "note"} {
		m.insert(table, bson.M{"_id": 5})
	}
	m.rollback()
	m.wantRows(`SELECT nextval('pay_seq') AS a, nextval('event_seq') AS b, nextval('"Note"') AS c`, "(6,6,6)")
}

func TestMigrationOfTheLastReleaseNamesNoTakeover(t *testing.T) {
	m := prepare(t, setup{schema: takenOver})
	m.restartAs(clitest.EarlierPrograms(t)[0], (*local.Node).Wipe)
	m.cli.Must("start", "-f", m.file())
	m.cli.Ready()
	m.restartAs(clitest.Binary)
	m.awaitSchema()
	m.cutover()
	m.finishOnceFollowed()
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
