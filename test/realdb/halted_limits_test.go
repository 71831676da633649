package realdb

import (
	"errors"
	"strings"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
	"github.com/tidemark/tidemark/internal/tool/testbed/knownbug"
)

func TestTableThatIsHaltedAsUnfitGivesOutNoKeyOfADeletedRow(t *testing.T) {
	m := migrate(t, setup{schema: "CREATE TABLE pay (id serial PRIMARY KEY); CREATE TABLE other (id int PRIMARY KEY)"})
	m.cutover()
	m.killWorkers()
	m.sql("ALTER TABLE pay REPLICA IDENTITY NOTHING")
	m.awaitHalt("pay")
	m.startWorkers()
	m.insert("pay", bson.M{"_id": 7})
	m.remove("pay", 7)
	m.insert("other", bson.M{"_id": 1})
	m.awaitTrue("EXISTS (SELECT FROM other)")
	m.awaitLanesOnSource() // no worker meets that deletion anew
	m.sql("ALTER TABLE pay REPLICA IDENTITY DEFAULT")
	m.cli.Must("recopy", "pay")
	m.awaitSchema()
	m.rollback()
	m.wantRows("SELECT nextval('pay_id_seq')", "(8)")
}

func TestVacuumFullOfAPartitionHaltsNothing(t *testing.T) {
	m := migrate(t, setup{schema: ddlSchema})
	m.cutover()
	m.sql("VACUUM FULL pay_a")
	var verdict error
	clitest.Eventually(t, "a halt, or a rollback to be possible", func() bool {
		output, code := m.cli.Run("rollback", "--dry-run")
		if strings.Contains(output, "halted") {
			verdict = errors.New(output)
		}
		return verdict != nil || code == 0
	})
	knownbug.Expect(t, "a vacuumed partition passes for a truncated one", `table "pay" is halted`, verdict)
}
