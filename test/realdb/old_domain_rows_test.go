package realdb

import (
	"strings"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/role/local"
	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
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
	m.did(m.app.Collection("acct").UpdateByID(t.Context(), 4, bson.M{"$set": bson.M{"card": 8, "branch": `"\`, "fee": nil}}))
	m.did(m.incrementField(1, "bal", 1))
	m.did(set(1, "card", 7)) // The way back writes this row whole.
	m.expectReply(`"bal":2`, gatewayOp("add", "acct", 1, `"bal": 1`))

	m.asAdmin("ALTER DOMAIN code ADD CONSTRAINT fresh CHECK (VALUE <> 'old') NOT VALID")
	m.cli.Barrier()
	m.did(m.incrementField(2, "bal", 1))
	m.did(set(4, "branch", "old"))
	m.cli.Barrier()
	m.cli.Refused("fresh", "verify")
	m.did(set(4, "branch", "new"))
	m.awaitSchema()
	m.rollback()
	m.wantRows("SELECT id, bal, card FROM acct ORDER BY id", "(1,2,7) (2,1,) (4,0,8)")

	m.cutover()
	m.finishOnceFollowed()
	m.did(m.incrementField(1, "bal", 1))
	m.did(m.incrementField(2, "bal", 1))
}

func TestOldRowsThatBreakACheckCanBeRestored(t *testing.T) {
	m := migrate(t, setup{schema: `CREATE TABLE acct (id int PRIMARY KEY, bal numeric(6,2) CHECK (bal >= 0), branch text); INSERT INTO acct VALUES (1, 0, ''), (2, 0, 'new');
		ALTER TABLE acct ADD CONSTRAINT filled CHECK (branch <> '') NOT VALID`})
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
	m.followed(func() {
		m.sql("ALTER TABLE acct ADD state text DEFAULT 'open', ADD CONSTRAINT fresh CHECK (branch <> 'new') NOT VALID")
	})
	restore("acct")
	m.finishOnceFollowed()
	restore("acct")
	m.wantInvalid("acct_bal_check")(m.incrementField(1, "bal", -1))
}

func TestOldRowThatBreaksAJSONDomainComesBack(t *testing.T) {
	m := migrate(t, setup{schema: `CREATE DOMAIN meta AS jsonb; CREATE TABLE acct (id bigint PRIMARY KEY, bal bigint, v meta); INSERT INTO acct VALUES (1, 0), (2, 0);
		ALTER DOMAIN meta ADD CONSTRAINT given CHECK (VALUE IS NOT NULL) NOT VALID`})
	m.cli.Ready()
	m.followed(func() { m.asAdmin("CREATE SCHEMA hidden; ALTER DOMAIN meta SET SCHEMA hidden") })
	m.cutover()
	m.awaitReply(fromTarget, gatewayOp("add", "acct", 1, `"bal": 1`))
	m.set("acct", 2, bson.M{"bal": 1, "v": bson.A{7}})
	m.rollback()
	m.wantRows("SELECT * FROM acct ORDER BY id", "(1,1,) (2,1,[7])")
}

func TestOldRowThatBreaksADomainsUnkeptCheckComesBack(t *testing.T) {
	m := migrate(t, setup{schema: `CREATE DOMAIN mail AS text; CREATE TABLE acct (id bigint PRIMARY KEY, bal bigint, v mail, cc mail[]);
		INSERT INTO acct VALUES (1, 0, 'Bob'), (2, 0, 'Eve');
		ALTER DOMAIN mail ADD CONSTRAINT small CHECK (VALUE = lower(VALUE)) NOT VALID`})
	m.cutover()
	m.awaitReply(fromTarget, gatewayOp("add", "acct", 1, `"bal": 1`))
	m.set("acct", 2, bson.M{"v": "eve", "cc": bson.A{"a b", nil}})
	m.rollback()
	m.wantRows("SELECT id, bal, v, cc[1] FROM acct ORDER BY id", `(1,1,Bob,) (2,0,eve,"a b")`)
}

func TestUpgradeLiftsTheChecksThatAreNotValidAndAsksAboutAPattern(t *testing.T) {
	m := prepare(t, setup{file: "accept_lost: [filled]", schema: `CREATE DOMAIN code AS varchar(5);
		CREATE TABLE acct (id int PRIMARY KEY, bal int CONSTRAINT covered CHECK (bal >= 0), branch code, mail text CONSTRAINT mailed CHECK (mail ~ '^.+@.+\..+$'));
		INSERT INTO acct VALUES (1, 0, ''), (2, 0, 'new'); ALTER DOMAIN code ADD CONSTRAINT filled CHECK (VALUE <> '') NOT VALID`})
	m.restartAs(clitest.Release(t, "v0.6.0"), (*local.Node).Wipe)
	m.cli.Must("start", "-f="+m.file()) // In this form the rig accepts nothing more.
	m.cutover()
	m.restartAs(clitest.Binary)
	clitest.Eventually(t, "the check to go", func() bool {
		m.did(m.incrementField(1, "bal", 1))
		specs, err := m.admin.ListCollectionSpecifications(t.Context(), bson.M{"name": "acct"})
		m.ok(err)
		return !strings.Contains(specs[0].Options.String(), "filled")
	})
	m.set("acct", 1, bson.M{"bal": 7})
	m.wantInvalid("covered")(m.incrementField(1, "bal", -8))
	m.wantInvalid("mailed")(m.app.Collection("acct").UpdateByID(t.Context(), 2, bson.M{"$set": bson.M{"mail": "a@b"}}))
	m.rollback()
	m.wantRows("SELECT id, bal FROM acct ORDER BY id", "(1,7) (2,0)")
	m.awaitBlocker("tidemark waive mailed")
	m.cli.Must("waive", "mailed")
	m.cutover()
	m.cli.Must("finish")
	m.did(m.incrementField(1, "bal", 1))
}
