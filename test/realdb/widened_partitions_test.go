package realdb

import (
	"strings"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
)

func TestPartitionThatIsDroppedBesideAWideningLeavesTheTarget(t *testing.T) {
	m := migrate(t, setup{schema: ddlSchema + " ALTER TABLE pay ADD later int"})
	m.cli.Ready()
	m.sql("DROP TABLE pay_a; ALTER TABLE pay ALTER n TYPE bigint")
	m.awaitDocuments(0, "pay", bson.M{"_id": bson.M{"$lt": 10}})
	m.awaitDocuments(10, "pay", bson.M{})
	m.cli.Ready()

	// The partition that was lost then does not count against a later widening.
	m.sql("ALTER TABLE pay ALTER later TYPE bigint")
	clitest.Eventually(t, "the widening to be followed with no copy", func() bool {
		return strings.Contains(m.cli.Must("history"), "followed a change to the columns")
	})
}

func TestPartitionThatIsTruncatedBesideAWideningLeavesTheTarget(t *testing.T) {
	m := migrate(t, setup{schema: ddlSchema})
	m.cli.Ready()
	m.sql("TRUNCATE pay_a; ALTER TABLE pay ALTER n TYPE bigint")
	m.awaitDocuments(0, "pay", bson.M{"_id": bson.M{"$lt": 10}})
	m.awaitDocuments(10, "pay", bson.M{})
	m.cli.Ready()
}

func TestVacuumFullOfAPartitionHaltsNothing(t *testing.T) {
	m := migrate(t, setup{schema: ddlSchema})
	m.cutover()
	m.sql("VACUUM FULL pay_a")
	m.wantSettled()
	m.rollback()
}
