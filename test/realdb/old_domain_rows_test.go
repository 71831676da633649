package realdb

import (
	"errors"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
	"github.com/tidemark/tidemark/internal/tool/testbed/knownbug"
)

func TestDomainsCheckThatIsNotValidStopsNoPayment(t *testing.T) {
	m := migrate(t, setup{schema: `CREATE DOMAIN code AS varchar(5); CREATE DOMAIN rate AS numeric(4,2);
		CREATE TABLE acct (id int PRIMARY KEY, bal int, branch code, fee rate, card int UNIQUE); INSERT INTO acct VALUES (1, 0, '', -0.5), (2, 0, 'old', 0), (4, 0, '', 1);
		ALTER DOMAIN code ADD CONSTRAINT filled CHECK (VALUE <> '') NOT VALID; ALTER DOMAIN rate ADD CONSTRAINT owed CHECK (VALUE >= 0) NOT VALID`})
	set := func(id int, field string, to any) (any, error) {
		return m.app.Collection("acct").UpdateByID(t.Context(), id, bson.M{"$set": bson.M{field: to}})
	}
	m.cli.Ready()
	m.followed(func() { m.asAdmin("CREATE SCHEMA hidden; ALTER DOMAIN rate SET SCHEMA hidden") })
	m.cli.Ready()
	m.cli.Barrier()
	m.sql("UPDATE acct SET branch = 'new' WHERE id = 4")
	m.awaitDocuments(1, "acct", bson.M{"branch": "new"})
	m.cutover()
	m.wantInvalid("filled")(set(4, "branch", ""))
	m.did(m.app.Collection("acct").UpdateByID(t.Context(), 4, bson.M{"$set": bson.M{"card": 8, "branch": `"\`, "fee": nil}}))
	m.did(m.incrementField(1, "bal", 1))
	m.did(set(1, "card", 7)) // The way back writes this row whole.
	m.expectReply(`"bal":2`, gatewayOp("add", "acct", 1, `"bal": 1`))
	m.wantInvalid("filled")(set(2, "branch", ""))
	m.wantInvalid("owed")(set(1, "fee", -0.75))

	m.followed(func() { m.asAdmin("ALTER DOMAIN code ADD CONSTRAINT fresh CHECK (VALUE <> 'old') NOT VALID") })
	clitest.Eventually(t, "a payment to the old row", func() bool {
		_, err := m.incrementField(2, "bal", 1)
		return err == nil
	})
	m.expectReply(`"code":"invalid"`, gatewayOp("insert", "acct", 3, `"branch": "old"`))
	m.wantInvalid("fresh")(set(1, "branch", "old"))
	m.rollback()
	m.wantRows("SELECT id, bal, card FROM acct ORDER BY id", "(1,2,7) (2,1,) (4,0,8)")

	m.cutover()
	m.finishOnceFollowed()
	m.did(m.incrementField(1, "bal", 1))
	m.did(m.incrementField(2, "bal", 1))
	m.wantInvalid("fresh")(set(1, "branch", "old"))
}

func TestOldRowsThatBreakACheckCanBeRestored(t *testing.T) {
	m := migrate(t, setup{schema: `CREATE TABLE acct (id int PRIMARY KEY, bal numeric(6,2), branch text); INSERT INTO acct VALUES (1, 0, ''), (2, 0, 'new');
		CREATE TABLE many (id int PRIMARY KEY, branch text); INSERT INTO many SELECT generate_series(1, 50001), '';
		ALTER TABLE acct ADD CONSTRAINT filled CHECK (branch <> '') NOT VALID; ALTER TABLE many ADD CONSTRAINT named CHECK (branch <> '') NOT VALID`})
	// As mongorestore does, this makes the collection with its validator, and then inserts.
	restore := func(name string) {
		specs, err := m.admin.ListCollectionSpecifications(t.Context(), bson.M{"name": name})
		m.ok(err)
		cursor, err := m.admin.Collection(name).Find(t.Context(), bson.M{})
		m.ok(err)
		var documents []bson.Raw
		m.ok(cursor.All(t.Context(), &documents))
		into := m.admin.Client().Database("restored")
		m.ok(into.RunCommand(t.Context(), bson.D{{Key: "create", Value: name}, {Key: "validator", Value: specs[0].Options.Lookup("validator")}}).Err())
		m.did(into.Collection(name).InsertMany(t.Context(), documents))
		m.ok(into.Drop(t.Context()))
	}
	m.cutover()
	restore("acct")
	m.wantInvalid("filled")(m.app.Collection("acct").UpdateByID(t.Context(), 1, bson.M{"$set": bson.M{"bal": 0.5}}))
	m.followed(func() { m.sql("ALTER TABLE acct ADD state text DEFAULT 'open'") })
	m.finishOnceFollowed()
	restore("acct")
	restore("many")
	m.wantInvalid("filled")(m.app.Collection("acct").InsertOne(t.Context(), bson.M{"_id": 0, "branch": ""}))
	m.wantInvalid("named")(m.app.Collection("many").InsertOne(t.Context(), bson.M{"_id": 50002, "branch": ""}))
	var verdict error
	if _, err := m.app.Collection("many").InsertOne(t.Context(), bson.M{"_id": 0, "branch": ""}); err == nil {
		verdict = errors.New("the row was taken")
	}
	knownbug.Expect(t, "a check that very many old rows break does not hold among their keys", "was taken", verdict)
}

func TestOldRowThatBreaksAJSONDomainComesBack(t *testing.T) {
	m := migrate(t, setup{schema: `CREATE DOMAIN meta AS jsonb; CREATE TABLE acct (id bigint PRIMARY KEY, bal bigint, v meta); INSERT INTO acct VALUES (1, 0), (2, 0);
		ALTER DOMAIN meta ADD CONSTRAINT given CHECK (VALUE IS NOT NULL) NOT VALID`})
	m.cutover()
	m.awaitReply(fromTarget, gatewayOp("add", "acct", 1, `"bal": 1`))
	m.set("acct", 2, bson.M{"bal": 1, "v": bson.A{7}})
	m.rollback()
	m.wantRows("SELECT * FROM acct ORDER BY id", "(1,1,) (2,1,[7])")
}

func TestOldRowThatBreaksADomainsUnkeptCheckComesBack(t *testing.T) {
	m := migrate(t, setup{schema: `CREATE DOMAIN mail AS text; CREATE TABLE acct (id bigint PRIMARY KEY, bal bigint, v mail); INSERT INTO acct VALUES (1, 0, 'Bob');
		ALTER DOMAIN mail ADD CONSTRAINT small CHECK (VALUE = lower(VALUE)) NOT VALID`})
	m.cutover()
	m.awaitReply(fromTarget, gatewayOp("add", "acct", 1, `"bal": 1`))
	var verdict error
	if output, code := m.cli.Run("verify"); code != 0 {
		verdict = errors.New(output)
	}
	knownbug.Expect(t, "the way back sets an old row's value again, which its domain refuses", "small", verdict)
}
