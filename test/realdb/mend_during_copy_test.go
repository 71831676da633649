package realdb

import (
	"strings"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
)

// changeDuringACopy changes the copied table fee while another table holds up the end of the copy.
func changeDuringACopy(t *testing.T, file, change string) *migration {
	m := prepare(t, setup{file: file + "max_rate: 200kB\n", schema: wideAcct + `ALTER TABLE acct RENAME TO wide;
		CREATE TABLE fee (id int PRIMARY KEY, amount int); INSERT INTO fee SELECT g, 1 FROM generate_series(1, 50) g;`})
	m.start()
	m.awaitDocuments(50, "fee", bson.M{"amount": 1})
	m.sql(change)
	clitest.Eventually(t, "the change to be followed", func() bool {
		return strings.Contains(m.cli.Must("history"), `table "fee"`)
	})
	m.unthrottle()
	return m
}

func TestTableThatChangesWhileAnotherIsCopiedIsMended(t *testing.T) {
	m := changeDuringACopy(t, "", "ALTER TABLE fee ALTER amount TYPE bigint USING amount * 100")
	m.awaitDocuments(50, "fee", bson.M{"amount": 100})
	m.cutover()
	m.wantNoCopyAgain()
}

func TestColumnThatIsConvertedAndMadeUniqueDuringACopyHaltsNothing(t *testing.T) {
	m := changeDuringACopy(t, "", "ALTER TABLE fee ALTER amount TYPE bigint USING id * 100; CREATE UNIQUE INDEX ON fee (amount)")
	m.awaitDocuments(0, "fee", bson.M{"amount": 1})
	m.cutover()
	m.wantDuplicate("fee", bson.M{"_id": 51, "amount": 100})
}

func TestMoreRowsThanMayDifferAreConvertedDuringACopy(t *testing.T) {
	m := changeDuringACopy(t, "max_mismatches: 100\n", "INSERT INTO fee SELECT g, 1 FROM generate_series(51, 5000) g; ALTER TABLE fee ALTER amount TYPE bigint USING amount * 100")
	m.cutover()
	m.wantNoCopyAgain()
	m.wantDocuments(5000, "fee", bson.M{"amount": 100})
}
