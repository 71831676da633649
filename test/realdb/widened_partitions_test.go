package realdb

import (
	"errors"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
	"github.com/tidemark/tidemark/internal/tool/testbed/knownbug"
)

func TestPartitionThatIsDroppedBesideAWideningLeavesTheTarget(t *testing.T) {
	m := migrate(t, setup{schema: ddlSchema})
	m.cli.Ready()
	m.sql("DROP TABLE pay_a; ALTER TABLE pay ALTER n TYPE bigint")
	var verdict error
	clitest.Eventually(t, "the partition's documents to go, or to be reported", func() bool {
		if m.cli.Status().Drift == 10 {
			verdict = errors.New("10 documents of the dropped partition are left")
		}
		return verdict != nil || m.count("pay", bson.M{"_id": bson.M{"$lt": 10}}) == 0
	})
	knownbug.Expect(t, "a widening hides a dropped or truncated partition, whose rows then wait for repair", "10 documents", verdict)
	m.cli.Must("repair")
	m.awaitDocuments(10, "pay", bson.M{})
}
