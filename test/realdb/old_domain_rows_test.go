package realdb

import (
	"strings"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
	"github.com/tidemark/tidemark/internal/tool/testbed/knownbug"
)

func TestDomainsCheckThatIsNotValidStopsNoPayment(t *testing.T) {
	m := migrate(t, setup{schema: `CREATE DOMAIN code AS text; CREATE TABLE acct (id int PRIMARY KEY, bal int, branch code); INSERT INTO acct VALUES (1, 0, '');
		ALTER DOMAIN code ADD CONSTRAINT filled CHECK (VALUE <> '') NOT VALID`})
	setBranch := func(to string) (any, error) {
		return m.app.Collection("acct").UpdateByID(t.Context(), 1, bson.M{"$set": bson.M{"branch": to}})
	}
	m.cli.Ready()
	m.cli.Refused(`breaks the check "filled"`, "cutover")
	m.sql("UPDATE acct SET branch = 'old'")
	m.awaitDocuments(1, "acct", bson.M{"branch": "old"})
	m.cutover()
	m.wantInvalid("filled")(setBranch(""))

	m.followed(func() { m.asAdmin("ALTER DOMAIN code ADD CONSTRAINT fresh CHECK (VALUE <> 'old') NOT VALID") })
	clitest.Eventually(t, "status to name the row", func() bool { return strings.Contains(m.cli.Must("status"), `breaks the check "fresh"`) })
	m.expectReply(`"code":"invalid"`, gatewayOp("insert", "acct", 2, `"branch": "old"`))
	_, verdict := m.incrementField(1, "bal", 1)
	knownbug.Expect(t, "a domain's check that comes after the cutover freezes the old rows that break it", "failed validation", verdict)
	m.did(setBranch("new"))
	m.finishOnceFollowed()
	m.wantInvalid("fresh")(setBranch("old"))
}
