package realdb

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

// A sharded cluster gives no post-images, and here no snapshot of when replay stopped either.
func TestRollbackAfterAnOutageThatOutlastsMongoDBsSnapshots(t *testing.T) {
	m := prepare(t, setup{busy: true, mongo: sharded})
	b := m.openBank(m.pg.URL(pgtest.App))
	m.start()
	b.switchTo("target")
	heal := killing(workers)(m)
	b.awaitTransfers("target")
	m.loseSnapshots()
	heal()

	b.switchTo("source")
	b.audit()
}

// loseSnapshots lets the snapshots of the collection accounts go, up to the present.
func (m *migration) loseSnapshots() {
	keepSnapshots := func(seconds int32) {
		for _, set := range m.mongo.Sets {
			_, err := set.Members[0].Run(m.Context(), bson.D{{Key: "setParameter", Value: 1}, {Key: "minSnapshotHistoryWindowInSeconds", Value: seconds}})
			m.ok(err)
		}
	}
	var stopped struct {
		At bson.Timestamp `bson:"operationTime"`
	}
	m.ok(m.admin.RunCommand(m.Context(), bson.M{"find": "accounts"}).Decode(&stopped))
	keepSnapshots(1)
	clitest.Eventually(m, "MongoDB to let go of the snapshot", func() bool {
		return m.admin.RunCommand(m.Context(), bson.D{
			{Key: "find", Value: "accounts"}, {Key: "readConcern", Value: bson.M{"level": "snapshot", "atClusterTime": stopped.At}},
		}).Err() != nil
	})
	keepSnapshots(300)
}

func TestPauseThatOutlastsMongoDBsSnapshotsCostsNoVersion(t *testing.T) {
	const rows, rounds = 20, 5
	m := migrate(t, setup{mongo: sharded, file: "mapping: {accounts: {every_version: true}}\naccept_lost: [accounts.late_versions]", schema: fmt.Sprintf(`
		CREATE TABLE accounts (id int PRIMARY KEY, n int, extra jsonb, at timestamptz); ALTER TABLE accounts REPLICA IDENTITY FULL;
		INSERT INTO accounts SELECT generate_series(1, %d), 0, '{"n": 0, "kept": true}', '2020-01-01 00:00:00.000123Z'`, rows)})
	m.cutover()
	m.asAdmin("SELECT pg_create_logical_replication_slot('versions', 'test_decoding')")
	var want []string
	for round := range 2 * rounds {
		if round%rounds == 0 {
			m.cli.Must("pause")
			m.awaitLooks(1)
		}
		at := time.Date(2021, 1, 1+round, 0, 0, 0, 0, time.UTC)
		m.did(m.app.Collection("accounts").UpdateMany(t.Context(), bson.M{}, bson.M{"$inc": bson.M{"extra.n": 1}, "$set": bson.M{"at": at}}))
		m.did(m.app.Collection("accounts").UpdateMany(t.Context(), bson.M{}, bson.M{"$inc": bson.M{"n": 1}}))
		for n := round; n <= round+1; n++ {
			want = append(want, fmt.Sprintf(`n[integer]:%d extra[jsonb]:'{"n": %d, "kept": true}' at[timestamp with time zone]:'%s+00'`, n, round+1, at.Format(time.DateTime)))
		}
		if round%rounds == rounds-1 {
			m.loseSnapshots()
			m.cli.Must("resume")
			m.settle()
		}
	}
	m.rollback()
	admin := m.pg.Connect(t, pgtest.Admin)
	m.did(admin.Exec(t.Context(), "SET TimeZone = UTC"))
	for id := 1; id <= rows; id++ {
		var got []string
		m.ok(admin.QueryRow(t.Context(), `SELECT array_agg(split_part(data, $1, 2)) FROM pg_logical_slot_peek_changes('versions', NULL, NULL)
			WHERE starts_with(data, 'table public.accounts:') AND strpos(data, $1) > 0`, fmt.Sprintf("new-tuple: id[integer]:%d ", id)).Scan(&got))
		if !slices.Equal(got, want) {
			t.Fatalf("row %d had the versions %q, want %q", id, got, want)
		}
	}
}
