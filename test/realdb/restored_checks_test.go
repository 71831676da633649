package realdb

import (
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"
)

func TestClosedSourceThatIsRestoredToOtherChecksLeavesTheTargetItsOwn(t *testing.T) {
	m := migrate(t, setup{schema: acct + "ALTER TABLE acct ADD CONSTRAINT cap CHECK (bal <= 1000), ADD CONSTRAINT numbered CHECK (id < 5000), ADD CHECK (note <> '')"})
	m.cutover()
	putBack := m.keepPostgres()
	deploy := func() {
		m.asAdmin("ALTER TABLE acct DROP CONSTRAINT cap, ADD CONSTRAINT covered CHECK (bal >= 0), DROP CONSTRAINT numbered, ADD CONSTRAINT numbered CHECK (id < 9000)")
	}
	m.followed(deploy)
	m.settle()
	m.set("acct", 1, bson.M{"bal": 5000})
	m.awaitTrue("(SELECT bal = 5000 FROM acct WHERE id = 1)")
	putBack()
	m.awaitBlocker("the source has lost data")
	for _, words := range []string{`lacks check "covered"`, `lacks check "numbered"`, `has the check "cap"`} {
		m.cli.Refused(words, "recopy")
	}
	deploy()
	m.cli.Must("recopy")
	if m.awaitSchema(); m.overdraws(2) {
		t.Error("a driver overdraws after the recopy")
	}
	m.rollback()
	m.wantRows("SELECT bal FROM acct WHERE id = 1", "(5000)")
}
