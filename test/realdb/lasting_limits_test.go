package realdb

import (
	"errors"
	"fmt"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/tool/testbed/knownbug"
)

func TestKeyHasOneSpellingAfterFinish(t *testing.T) {
	m := migrate(t, setup{schema: `
		CREATE TABLE line (bill int, n int, PRIMARY KEY (bill, n)); INSERT INTO line VALUES (1, 2);
		CREATE TABLE card (id uuid PRIMARY KEY, day date UNIQUE); INSERT INTO card VALUES ('00000000-0000-0000-0000-000000000000', '2027-01-07')`})
	m.cutover()
	m.cli.Must("finish")
	uuid := func(subtype, last byte) bson.Binary {
		return bson.Binary{Subtype: subtype, Data: append(make([]byte, 15), last)}
	}
	m.wantInvalid("order")(m.app.Collection("line").InsertOne(t.Context(), bson.M{"_id": bson.D{{Key: "n", Value: 2}, {Key: "bill", Value: 1}}}))
	m.wantInvalid("subtype 4")(m.app.Collection("card").InsertOne(t.Context(), bson.M{"_id": uuid(bson.TypeBinaryUUIDOld, 0)}))
	m.wantInvalid("midnight")(m.app.Collection("card").InsertOne(t.Context(), bson.M{"_id": uuid(bson.TypeBinaryUUID, 1), "day": noon}))
	m.insert("line", bson.M{"_id": bson.D{{Key: "bill", Value: 2}, {Key: "n", Value: 1}}, "unknown": true})
	m.insert("card", bson.M{"_id": uuid(bson.TypeBinaryUUID, 1), "unknown": true})
}

func TestDateThatIsSetToItsOwnMillisecondLosesItsMicroseconds(t *testing.T) {
	m := migrate(t, setup{schema: fmt.Sprintf("CREATE TABLE seen (id int PRIMARY KEY, at timestamptz); INSERT INTO seen VALUES (1, to_timestamp(%d) + '7 us')", noon.Unix())})
	m.cutover()
	result, err := m.app.Collection("seen").UpdateByID(t.Context(), 1, bson.M{"$set": bson.M{"at": noon}})
	if m.ok(err); result.MatchedCount != 1 || result.ModifiedCount != 0 {
		t.Fatalf("MongoDB was expected to find the document and write nothing, and gave %+v", result)
	}
	m.rollback()
	var verdict error
	if m.text("SELECT at = date_trunc('second', at) FROM seen") != "(t)" {
		verdict = errors.New("the row has its old microseconds")
	}
	knownbug.Expect(t, "a date that is set to its companion's millisecond keeps the old microseconds", "old microseconds", verdict)
}

// The source's rows are all that shows what a widening has done, so the sweep that follows it must get them reported and kept.
func TestConversionBesideAWideningIsReportedAndKept(t *testing.T) {
	m := migrate(t, setup{schema: "CREATE TABLE acct (id int PRIMARY KEY, amt int); INSERT INTO acct VALUES (1, 0), (2, 0), (3, 0), (4, 5)"})
	m.cutover()
	m.asAdmin("ALTER TABLE acct ADD late bool; ALTER TABLE acct ALTER late TYPE bool USING id = 3, ALTER amt TYPE bigint USING amt * 100")
	m.awaitMismatches("acct [3]", "acct [4]")
	m.cli.Refused("mismatched", "rollback")
	m.cli.Must("repair")
	if got := fmt.Sprint(m.kept()); got != `[source acct {"id":3,"amt":0,"late":true} source acct {"id":4,"amt":500,"late":false}]` {
		t.Errorf("repair kept %s", got)
	}
}

func TestRowsOfAPartitionAttachedAfterTheCutoverAreReportedAndKept(t *testing.T) {
	m := migrate(t, setup{schema: "CREATE TABLE acct (id int PRIMARY KEY) PARTITION BY RANGE (id); CREATE TABLE low PARTITION OF acct FOR VALUES FROM (0) TO (10)"})
	m.cutover()
	m.asAdmin("SET ROLE payments; CREATE TABLE high (LIKE acct); INSERT INTO high VALUES (11); RESET ROLE; ALTER TABLE acct ATTACH PARTITION high FOR VALUES FROM (10) TO (20)")
	m.awaitMismatches("acct [11]")
	m.cli.Refused("mismatched", "rollback")
	m.cli.Must("repair")
	if got := fmt.Sprint(m.kept()); got != `[source acct {"id":11}]` {
		t.Errorf("repair kept %s", got)
	}
}
