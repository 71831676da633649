package realdb

import (
	"fmt"
	"strings"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

// In a handover one row has a seat for a single version, whose step is passing, and another row then keeps it.
const (
	handovers = 20
	passing   = "passing"
)

var seats = fmt.Sprintf("CREATE TABLE acct (id int PRIMARY KEY, seat int, step text); INSERT INTO acct SELECT generate_series(1, %d)", 2*handovers)

func migrateSeats(t *testing.T) *migration {
	return migrate(t, setup{file: "mapping: {acct: {every_version: true}}\naccept_lost: [acct.large_values]", schema: seats})
}

func TestUniqueIndexThatCameAfterTheStartCostsMongoDBNoVersion(t *testing.T) {
	m := migrateSeats(t)
	m.followed(func() { m.sql("CREATE UNIQUE INDEX ON acct (seat)") })
	m.awaitUniqueIndex("acct")
	stream, err := m.admin.Collection("acct").Watch(t.Context(), bson.A{})
	m.ok(err)
	defer stream.Close(t.Context())
	// Each row of a pair hands a seat to the other, so a version is refused whichever lane goes first.
	var writes strings.Builder
	for id := 1; id <= handovers; id++ {
		fmt.Fprintf(&writes, `UPDATE acct SET seat = id, step = '%s' WHERE id IN (%d, %d);
			UPDATE acct SET seat = NULL, step = NULL WHERE id IN (%[2]d, %[3]d);
			UPDATE acct SET seat = %[2]d + %[3]d - id WHERE id IN (%[2]d, %[3]d);`, passing, id, id+handovers)
	}
	m.sql(writes.String())
	m.cutover()
	m.insert("acct", bson.M{"_id": 0, "step": "the end"})
	seen := 0
	for stream.Next(t.Context()) && !strings.Contains(stream.Current.String(), "the end") {
		seen += min(1, strings.Count(stream.Current.String(), passing))
	}
	if m.ok(stream.Err()); seen != 2*handovers {
		t.Errorf("MongoDB had %d of %d versions", seen, 2*handovers)
	}
}

// handOverOnTheWayBack holds all lanes but one, until that has run ahead and meanwhile has returned. It fails if PostgreSQL misses a version.
func (m *migration) handOverOnTheWayBack(meanwhile func()) error {
	m.handOverWithLanesApart(meanwhile)
	return m.awaitHandovers()
}

func (m *migration) handOverWithLanesApart(meanwhile func()) {
	m.asAdmin("CREATE PUBLICATION versions FOR TABLE acct", "SELECT pg_create_logical_replication_slot('versions', 'pgoutput')")
	m.killWorkers() // so that no lane has a batch under way
	holder := m.pg.Connect(m.T, pgtest.Admin)
	m.did(holder.Exec(m.Context(), "BEGIN; SELECT FROM _tidemark.cursors WHERE lane > 0 FOR UPDATE"))
	for id := 1; id <= handovers; id++ {
		m.set("acct", id, bson.M{"seat": id, "step": passing})
		m.set("acct", id, bson.M{"seat": nil, "step": "left"})
		m.set("acct", id+handovers, bson.M{"seat": id})
	}
	var written struct {
		At bson.Timestamp `bson:"operationTime"`
	}
	m.ok(m.admin.RunCommand(m.Context(), bson.M{"ping": 1}).Decode(&written))
	m.startWorkers()
	m.awaitTrue(fmt.Sprintf("(SELECT commit_number >= %d FROM _tidemark.cursors WHERE lane = 0)", int64(written.At.T)<<32|int64(written.At.I)))
	meanwhile()
	m.did(holder.Exec(m.Context(), "ROLLBACK"))
}

// awaitHandovers returns an error if PostgreSQL has then missed a version.
func (m *migration) awaitHandovers() error {
	m.awaitTrue(fmt.Sprintf("(SELECT count(seat) FROM acct WHERE id > %d) = %[1]d", handovers))
	m.awaitLanesOnSource()
	seen := m.text(`SELECT count(*) FROM pg_logical_slot_peek_binary_changes('versions', NULL, NULL, 'proto_version', '1', 'publication_names', 'versions')
		WHERE position('` + passing + `' IN data) > 0`)
	if seen != fmt.Sprintf("(%d)", handovers) {
		return fmt.Errorf("PostgreSQL had %s of %d versions", seen, handovers)
	}
	return nil
}

func TestUniqueIndexThatCameAfterTheStartCostsPostgresNoVersion(t *testing.T) {
	for name, where := range map[string]string{"plain": "", "partial": "WHERE seat > 0"} {
		t.Run(name, func(t *testing.T) {
			m := migrateSeats(t)
			m.followed(func() { m.sql("CREATE UNIQUE INDEX ON acct (seat) " + where) })
			m.awaitSchema()
			m.cutover()
			m.ok(m.handOverOnTheWayBack(func() {}))
		})
	}
}

func TestUniqueIndexThatIsMadeWhileLanesAreApartCostsPostgresNoVersion(t *testing.T) {
	m := migrateSeats(t)
	m.cutover()
	m.ok(m.handOverOnTheWayBack(func() { m.asAdmin("CREATE UNIQUE INDEX ON acct (seat)") }))
}
