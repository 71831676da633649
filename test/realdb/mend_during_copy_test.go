package realdb

import (
	"errors"
	"strings"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
	"github.com/tidemark/tidemark/internal/tool/testbed/knownbug"
)

// changeDuringACopy changes the copied table fee while another table holds up the end of the copy.
func changeDuringACopy(t *testing.T, change string) *migration {
	m := prepare(t, setup{file: "max_rate: 200kB\n", schema: wideAcct + `ALTER TABLE acct RENAME TO wide;
		CREATE TABLE fee (id int PRIMARY KEY, amount int); INSERT INTO fee SELECT g, 1 FROM generate_series(1, 50) g;`})
	m.start()
	m.awaitDocuments(50, "fee", bson.M{"amount": 1})
	m.sql(change)
	clitest.Eventually(t, "the change to be followed", func() bool {
		return strings.Contains(m.cli.Must("history"), "followed")
	})
	m.unthrottle()
	return m
}

func TestTableThatChangesWhileAnotherIsCopiedIsMended(t *testing.T) {
	m := changeDuringACopy(t, "ALTER TABLE fee ALTER amount TYPE bigint USING amount * 100")
	m.awaitDocuments(50, "fee", bson.M{"amount": 100})
	m.cutover()
}

func TestColumnThatIsConvertedAndMadeUniqueDuringACopyHaltsNothing(t *testing.T) {
	m := changeDuringACopy(t, "ALTER TABLE fee ALTER amount TYPE bigint USING id * 100; CREATE UNIQUE INDEX ON fee (amount)")
	var halt error
	clitest.Eventually(t, "the mend or a halt", func() bool {
		if output, _ := m.cli.Run("status"); strings.Contains(output, "some rows break it") {
			halt = errors.New(output)
		}
		return halt != nil || m.count("fee", bson.M{"amount": 1}) == 0
	})
	knownbug.Expect(t, "a copy builds a unique index over documents that are yet to be mended", "some rows break it", halt)
}
