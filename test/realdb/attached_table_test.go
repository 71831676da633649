package realdb

import (
	"fmt"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

func TestTableThatIsAttachedAfterItJoinedGoesWithItsParent(t *testing.T) {
	m := migrate(t, setup{schema: `CREATE TABLE pay (id bigint PRIMARY KEY, n int) PARTITION BY RANGE (id);
		CREATE TABLE pay_0 PARTITION OF pay FOR VALUES FROM (0) TO (100); INSERT INTO pay VALUES (1, 0)`})
	joinAndAttach := func(n int, load string, meanwhile func()) {
		t.Helper()
		m.sql(fmt.Sprintf("CREATE TABLE pay_%d (LIKE pay INCLUDING ALL); %s", n, load))
		m.awaitHistory(fmt.Sprintf(`"pay_%d"`, n))
		m.settle()
		meanwhile()
		m.sql(fmt.Sprintf("ALTER TABLE pay ATTACH PARTITION pay_%d FOR VALUES FROM (%d) TO (%d)", n, 100*n, 100*n+100))
		m.awaitHistory(fmt.Sprintf(`left out table "pay_%d"`, n))
		m.settle()
	}
	joinAndAttach(1, "", func() {})
	joinAndAttach(2, "INSERT INTO pay_2 VALUES (201, 0), (202, 0)", func() {
		m.unlogged("DELETE FROM pay_2 WHERE id = 202")
		m.cli.Refused("1 mismatched key", "verify", "--full")
	})
	m.wantKeptInAnyOrder(`target pay_2 {"id":202,"n":0}`)
	m.wantDocuments(2, "pay", bson.M{})
	m.wantDocuments(0, "pay_2", bson.M{})
	m.cutover()

	m.sql("CREATE TABLE pay_3 (LIKE pay INCLUDING ALL)")
	m.awaitHistory(`"pay_3"`)
	m.settle()
	const guard = "SELECT max(oid) FROM pg_trigger WHERE tgrelid = 'pay_3'::regclass AND tgname = 'tidemark_fence'"
	before := m.text(guard)
	m.sql("ALTER TABLE pay ATTACH PARTITION pay_3 FOR VALUES FROM (300) TO (400)")
	m.awaitTrue("released FROM _tidemark.tables WHERE root = 'pay_3'::regclass")
	if m.text(guard) != before || m.pg.Exec(t.Context(), pgtest.App, "UPDATE pay_3 SET n = 1") == nil {
		t.Error("the fence was lifted from a partition of a closed table")
	}
	for _, name := range []string{"pay_0", "pay_3", "public.pay", "%22public%22.%22pay_1%22"} {
		m.awaitRouteOf(name, "target")
	}
	m.awaitRouteOf("other.pay", "source")
	m.insert("pay", bson.M{"_id": 301, "n": 0})
	m.rollback()
	m.awaitRouteOf("pay_3", "source")
	m.sql("UPDATE pay_3 SET n = 1; UPDATE pay_2 SET n = 1")
	m.awaitDocuments(2, "pay", bson.M{"n": 1})
}
