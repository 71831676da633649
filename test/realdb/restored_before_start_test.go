package realdb

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
	"github.com/tidemark/tidemark/internal/tool/testbed/knownbug"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

func TestSourceThatIsRestoredToBeforeItsStartAndItsSchemaIsClosedAgain(t *testing.T) {
	m := prepare(t, setup{schema: acct, file: "mapping: {acct: {columns: {note: {exclude: true}}}}"})
	putBack := m.keepPostgres()
	const change = "ALTER TABLE acct ADD iban text; CREATE TABLE fee (id int PRIMARY KEY)"
	m.sql(change)
	m.start()
	m.cutover()
	m.set("acct", 1, bson.M{"bal": 500, "iban": "DE1"})
	m.remove("acct", 2)
	m.insert("acct", bson.M{"_id": int64(2)})
	putBack()
	m.awaitSourceClosed()
	m.cli.Refused(`lacks column "iban"`, "recopy")
	m.sql(change)
	m.cli.Must("recopy")
	m.rollback()
	m.wantRows("SELECT * FROM acct WHERE id <= 2 ORDER BY id", "(1,500,x,DE1) (2,,,)")
}

func TestSourceThatIsRestoredToBeforeTheFirstWaveHasThatClosedAgain(t *testing.T) {
	t.Parallel()
	for _, live := range []string{"source", "target"} {
		t.Run(live, func(t *testing.T) {
			m := prepare(t, setup{schema: twoWaves})
			putBack := m.keepPostgres()
			m.sql("ALTER TABLE customers ADD since date")
			m.moveWave("customers", appUsers)
			m.cli.Must("start", "-f", m.waveFile("acct", appUsers))
			if m.cli.Ready(); live == "target" {
				m.cutover()
			}
			putBack()
			const closed = "NOT has_table_privilege('" + pgtest.App + "', 'customers', 'INSERT')"
			m.awaitTrue(closed)
			m.awaitBlocker("has lost data")
			if live == "source" {
				m.recopyAsItIs()
				m.cutover()
			} else {
				m.cli.Must("recopy")
			}
			m.rollback()
			m.sql("UPDATE acct SET bal = 1")
			m.wantRows("SELECT "+closed+", count(*) FROM pg_replication_slots WHERE NOT temporary", "(t,1)")
		})
	}
}

func TestStandbyFromBeforeAnAcceptedLossIsCopiedAgain(t *testing.T) {
	m := migrate(t, setup{schema: acct + "CREATE SCHEMA other; CREATE TABLE other.work (x text);", file: "tables: [acct]"})
	putBackSource := m.keepPostgres()
	m.sql("INSERT INTO other.work SELECT repeat('x', 500) FROM generate_series(1, 100000); UPDATE acct SET bal = 7 WHERE id = 1")
	m.awaitDocuments(1, "acct", bson.M{"bal": 7})
	putBackTarget := m.keepMongo(m.mongo.Sets[0])
	putBackSource()
	m.awaitBlocker(liveLoss)
	m.recopyAsItIs()
	m.cli.Ready()
	putBackTarget()
	clitest.Eventually(t, "another copy", func() bool { return strings.Contains(fmt.Sprint(m.cli.Status().History), "copying it again") })
	m.cutover()
	m.wantDocuments(1000, "acct", bson.M{"bal": 0})
}

func TestMovedTableThatIsRestoredWithoutItsKeyIsClosedAgain(t *testing.T) {
	m := prepare(t, setup{schema: acct + "CREATE TABLE note (id int)"})
	putBack := m.keepPostgres()
	m.sql("ALTER TABLE note ADD PRIMARY KEY (id)")
	m.moveWave("note", appUsers)
	m.cli.Must("start", "-f", m.waveFile("acct", appUsers))
	m.cutover()
	putBack()
	m.awaitSourceClosed() // the earlier waves come first
	var verdict error
	if m.pg.Exec(t.Context(), pgtest.App, "INSERT INTO note VALUES (1)") == nil {
		verdict = errors.New("the moved table took a write")
	}
	knownbug.Expect(t, "a moved table that a restore brings back unfit to migrate stays open", "took a write", verdict)
}
