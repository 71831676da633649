package realdb

import (
	"context"
	"database/sql"
	"maps"
	"testing"
	"time"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/client/direct"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

const valuesSchema = `
	CREATE TABLE samples (
		client text, n int, side text, at timestamptz, local timestamp, day date, coarse timestamptz(0), times timestamptz[],
		amount numeric(12,2), ratio real, details jsonb, plain json, notes jsonb[], PRIMARY KEY (client, n, side));
	CREATE TABLE events (client text, at timestamptz, amount numeric(12,2), code char(4), side text, PRIMARY KEY (client, at, amount, code));
	CREATE TABLE instants (at timestamptz PRIMARY KEY, side text);
	ALTER TABLE samples ADD made timestamp(0) NOT NULL DEFAULT now();
	ALTER ROLE CURRENT_USER SET TimeZone = 'Asia/Tokyo'`

// writeValuesInGo inserts each sample under the live side's name. It makes an event and an instant once, and gives them that name.
func (m *migration) writeValuesInGo(db *direct.DB, side string) {
	fine := time.Date(2027, 1, 5, 1, 0, 0, 623_456_789, time.FixedZone("", 2*3600))
	run := func(o direct.Options, work func(context.Context, *direct.Tx) (any, error)) {
		m.did(db.Transaction(m.Context(), o, func(ctx context.Context, tx *direct.Tx) error { _, err := work(ctx, tx); return err }))
	}
	for n, sample := range []direct.Row{
		{"at": fine, "local": fine, "day": fine, "coarse": fine, "times": []time.Time{fine, fine.Truncate(time.Second)}},
		{"at": sql.NullTime{Time: fine, Valid: true}, "local": sql.NullTime{}},
		{"at": "1969-12-31T23:59:59.9995Z", "local": "2027-01-05 12:00:00", "day": "2027-01-05"},
		{"amount": 0.30000000000000004, "ratio": 0.1},
		{"amount": "-1.005"},
		{"amount": -1e-7},
		{"details": direct.Row{"a.b": 1, "$c": []any{direct.Row{"%2E": uint64(1<<64 - 1), "%20": 3}}}, "plain": direct.Row{"a": 1}, "notes": []direct.Row{{"a": 1}}},
	} {
		maps.Copy(sample, direct.Row{"client": "go", "n": n, "side": side})
		run(direct.Options{Tables: []string{"samples"}}, func(ctx context.Context, tx *direct.Tx) (any, error) { return tx.Insert(ctx, "samples", sample) })
	}
	update := func(table string, key direct.Row, side string) {
		run(direct.Options{Tables: []string{table}}, func(ctx context.Context, tx *direct.Tx) (any, error) {
			return tx.Update(ctx, table, key, direct.Row{"side": side})
		})
	}
	event := direct.Row{"client": "go", "at": fine, "amount": "1.005", "code": "ab"}
	for table, row := range map[string]direct.Row{"events": event, "instants": {"at": fine}} {
		run(direct.Options{Once: &direct.Once{Table: table, Row: row}}, func(context.Context, *direct.Tx) (any, error) { return false, nil })
		stored := maps.Clone(row)
		stored["amount"] = "1.01"
		update(table, stored, side)
	}
	update("events", event, "rounded")
}

// Neither the programs nor their sessions are in UTC.
func TestEachClientWritesTheSameRowAndFindsTheSameKeyOnEitherSide(t *testing.T) {
	needClients(t)
	m := migrate(t, setup{schema: valuesSchema})
	dir, postgres := m.installClients("values"), m.pg.URL(pgtest.App)
	db := m.goClient(postgres, m.target.AppURL)
	write := func(side string) {
		for language, command := range m.programs(dir, "values", func() []string { return []string{postgres, m.target.AppURL} }) {
			command.Env = append(command.Env, "TZ=America/New_York")
			if output, err := command.CombinedOutput(); err != nil {
				t.Errorf("%s on the %s: %v\n%s", language, side, err, output)
			}
		}
		m.writeValuesInGo(db, side)
	}
	write("source")
	m.cutover()
	write("target")
	m.wantDocuments(6, "samples", bson.M{"details.a%2Eb": 1, "details.%24c.%20": 3})
	m.rollback()

	m.wantRows(`SELECT client, n, row FROM (SELECT client, n, (to_jsonb(samples) - 'side' - 'made')::text AS row FROM samples) AS every GROUP BY 1, 2, 3 HAVING count(*) <> 2`, "")
	m.wantRows("SELECT count(*) FROM samples WHERE made > now() - interval '1 day'", "(42)")
	m.wantRows("SELECT client, side FROM events ORDER BY 1", "(go,target) (node,target) (python,target)")
	m.wantRows("SELECT side FROM instants", "(target) (target) (target)")
}
