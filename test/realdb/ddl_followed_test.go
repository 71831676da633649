package realdb

import (
	"fmt"
	"strings"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
)

func (m *migration) wantNoCopyAgain() {
	m.Helper()
	for _, event := range m.cli.Status().History {
		if strings.Contains(event.Text, "again") || strings.Contains(event.Text, "halted") && !strings.HasPrefix(event.Text, "refused to switch") {
			m.Fatalf("the history has: %s", event.Text)
		}
	}
}

// followed makes a change of schema, and waits for the history to tell of it.
func (m *migration) followed(change func()) {
	m.Helper()
	count := func() int { return strings.Count(fmt.Sprint(m.cli.Status().History), `table "acct"`) }
	before := count()
	change()
	clitest.Eventually(m, "the change to be noticed", func() bool { return count() > before })
	m.wantNoCopyAgain()
}

func TestNewEnumValuesNeedNoCopy(t *testing.T) {
	m := migrate(t, setup{schema: ddlSchema})
	m.followed(func() { m.asAdmin(`ALTER TYPE mood ADD VALUE 'a,"(1,' BEFORE 'sad'; ALTER TYPE mood ADD VALUE 'glad'`) })
	m.sql("UPDATE acct SET feels = 'glad' WHERE id = 1")
	// A value that is added, used and renamed between two looks at the catalog passes for one that was added.
	m.followed(func() {
		m.sql("BEGIN; ALTER TYPE mood ADD VALUE 'typo'; COMMIT; UPDATE acct SET feels = 'typo' WHERE id = 2; ALTER TYPE mood RENAME VALUE 'typo' TO 'calm'")
	})
	m.followed(func() { m.sql("ALTER TABLE acct ADD felt mood; UPDATE acct SET felt = feels WHERE id < 3") })
	m.cutover()
	m.wantDocuments(2, "acct", bson.M{"felt": bson.M{"$in": bson.A{"glad", "calm"}}})
	m.wantDocuments(2, "acct", bson.M{"feels": bson.M{"$in": bson.A{"glad", "calm"}}})

	m.followed(func() { m.asAdmin("ALTER TYPE mood ADD VALUE 'late'") })
	m.set("acct", 3, bson.M{"feels": "late"})
	m.awaitTrue("feels = 'late' FROM acct WHERE id = 3")
	m.proveByTheWayBack()
}

func TestDroppedTableLeavesNoDocuments(t *testing.T) {
	m := migrate(t, setup{schema: ddlSchema})
	for _, awaitHalt := range []bool{true, false} {
		if m.sql("DROP TABLE pay"); awaitHalt {
			m.awaitHalt("pay")
			m.wantDocuments(20, "pay", bson.M{}) // the drop may have been a mistake
		}
		m.cli.Must("recopy", "pay")
		m.wantDocuments(0, "pay", bson.M{})
		m.sql("CREATE TABLE pay (id int PRIMARY KEY); INSERT INTO pay VALUES (77)")
		m.awaitDocuments(1, "pay", bson.M{"_id": 77})
		m.cli.Ready()
	}
	m.prove()
}
