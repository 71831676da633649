package realdb

import (
	"errors"
	"strings"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
	"github.com/tidemark/tidemark/internal/tool/testbed/knownbug"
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
	var verdict error
	clitest.Eventually(t, "the partition's documents to go, or to be reported", func() bool {
		if m.cli.Status().Drift == 10 {
			verdict = errors.New("10 documents of the truncated partition are left")
		}
		return verdict != nil || m.count("pay", bson.M{"_id": bson.M{"$lt": 10}}) == 0
	})
	knownbug.Expect(t, "a widening hides a truncated partition, whose rows then wait for repair", "10 documents", verdict)
	m.cli.Must("repair")
	m.awaitDocuments(10, "pay", bson.M{})
}
