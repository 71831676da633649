package realdb

import (
	"strings"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
	"github.com/tidemark/tidemark/internal/tool/testbed/knownbug"
)

func TestDomainsCheckThatIsNotValidStopsNoPayment(t *testing.T) {
	m := migrate(t, setup{schema: `CREATE DOMAIN code AS varchar(5); CREATE DOMAIN rate AS numeric(4,2);
		CREATE TABLE acct (id int PRIMARY KEY, bal int, branch code, fee rate, card int UNIQUE); INSERT INTO acct VALUES (1, 0, '', -0.5), (2, 0, 'old', 0);
		ALTER DOMAIN code ADD CONSTRAINT filled CHECK (VALUE <> '') NOT VALID; ALTER DOMAIN rate ADD CONSTRAINT owed CHECK (VALUE >= 0) NOT VALID`})
	set := func(id int, field string, to any) (any, error) {
		return m.app.Collection("acct").UpdateByID(t.Context(), id, bson.M{"$set": bson.M{field: to}})
	}
	m.cutover()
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
	m.wantRows("SELECT id, bal, card FROM acct ORDER BY id", "(1,2,7) (2,1,)")

	m.cutover()
	m.finishOnceFollowed()
	m.did(m.incrementField(1, "bal", 1))
	m.did(m.incrementField(2, "bal", 1))
	m.wantInvalid("fresh")(set(1, "branch", "old"))
}

func TestStatusNamesTheOldRowsThatRefuseACutover(t *testing.T) {
	m := migrate(t, setup{schema: `CREATE DOMAIN code AS text; CREATE TABLE acct (id int PRIMARY KEY, bal int, branch code);
		INSERT INTO acct SELECT generate_series(0, 50000), 0, ''; ALTER DOMAIN code ADD CONSTRAINT filled CHECK (VALUE <> '') NOT VALID`})
	m.awaitBlocker("over 50000 old rows")
	m.cli.Refused("old rows", "cutover")
	m.sql("UPDATE acct SET branch = 'new' WHERE id = 0")
	m.cutover()
	m.wantInvalid("filled")(m.app.Collection("acct").UpdateByID(t.Context(), 0, bson.M{"$set": bson.M{"branch": ""}}))
	m.did(m.incrementField(50000, "bal", 1))

	m.followed(func() { m.asAdmin("ALTER DOMAIN code ADD CONSTRAINT fresh CHECK (VALUE <> 'new') NOT VALID") })
	clitest.Eventually(t, "status to name the rows", func() bool { return strings.Contains(m.cli.Must("status"), "over 50000 old rows") })
	_, verdict := m.incrementField(0, "bal", 1)
	knownbug.Expect(t, "a domain's check that comes after the cutover freezes the old rows if they are very many", "failed validation", verdict)
}
