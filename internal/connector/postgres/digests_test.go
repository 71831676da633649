package postgres_test

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/connector/postgres/catalog"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

func TestStandbysDigestIsThatOfItsRowAndOfNoOther(t *testing.T) {
	t.Parallel()
	schema := []string{userTypes, "CREATE DOMAIN label AS varchar(9)"}
	for typ, values := range extremes {
		table := fmt.Sprintf(`"%s"`, strings.ReplaceAll(typ, `"`, `'`)+" values")
		schema = append(schema, fmt.Sprintf(`
			CREATE TABLE %s (one %s, id serial PRIMARY KEY, memo text DEFAULT repeat('x', 9000), label label DEFAULT '', doc jsonb DEFAULT '{"é": 1.0, "zz": [], "b": "😀"}');
			INSERT INTO %[1]s (one, label) VALUES (NULL, NULL)`, table, typ))
		for v := range strings.SplitSeq(values, "|") {
			schema = append(schema, fmt.Sprintf("INSERT INTO %s (one) VALUES ($v$%s$v$::%s)", table, v, typ))
		}
	}
	f := prepared(t, ownDatabase(t), strings.Join(schema, ";"))
	digests := func(table *record.Table) (side.Chunk, error) {
		return f.side.Scan(f.ctx, side.ScanRequest{Table: table, MaxBytes: 1 << 20, Digests: true})
	}
	chunk, err := digests(f.table("text values"))
	f.require(err == nil && chunk.Digest == nil, "the primary was made to hash, or failed: %v", err)
	f.config.URL += fmt.Sprint("&tidemark_standbys=127.0.0.1:", f.server.NewStandby(t, "standby").Port)
	f.side = f.open()
	for _, table := range f.config.Tables {
		whole := f.scan(table.Name)
		chunk, err := digests(table)
		f.ok(err)
		f.require(chunk.Digest != nil && len(chunk.Entries) == len(whole) && chunk.Omitted > 8900*len(whole), "%s: %d rows, less %d bytes", table.Name, len(chunk.Entries), chunk.Omitted)
		for _, entry := range chunk.Entries {
			row := whole[string(entry.Key)]
			f.require(bytes.Equal(chunk.Digest(row), entry.Row), "%s: the digests of %.80q differ", table.Name, row)
			for _, other := range neighboursOf(row, len(table.Columns)) {
				f.require(!table.Matches(entry.Row, chunk.Digest(other)), "%s: %.80q passes for %.80q", table.Name, other, row)
			}
		}
	}
	f.admin(`ALTER TABLE "text values" ALTER memo DROP DEFAULT, ALTER memo TYPE bytea USING memo::bytea`)
	_, err = digests(f.table("text values"))
	f.fails(err, catalog.ErrChanged)
}

// The digests of the surplus rows have all arrived when the scan hangs up, so no read fails and shows that it has.
func TestScanThatHangsUpOnLargeRowsKeepsItsStandby(t *testing.T) {
	t.Parallel()
	f := prepared(t, ownDatabase(t), `
		CREATE TABLE notes (id int PRIMARY KEY, body text);
		INSERT INTO notes SELECT g, repeat('x', CASE WHEN g > 20 THEN 1000000 ELSE 200 END) FROM generate_series(1, 30) g`)
	f.config.URL += fmt.Sprint("&tidemark_standbys=127.0.0.1:", f.server.NewStandby(t, "standby").Port)
	f.side = f.open()
	chunk, err := f.side.Scan(f.ctx, side.ScanRequest{Table: f.table("notes"), MaxBytes: 1 << 20, Digests: true})
	f.ok(err)
	f.require(chunk.Digest != nil && !chunk.Last && len(chunk.Entries) == 22, "%d rows, from the standby: %v", len(chunk.Entries), chunk.Digest != nil)
}

// neighboursOf returns rows that differ from one in a single value.
func neighboursOf(row record.Row, columns int) (rows []record.Row) {
	values := row.Values(nil, columns)
	for i, v := range values {
		others := []record.Value{{}, {State: record.Unchanged}, record.ValueOf(nil), record.ValueOf(append(slices.Clone(v.Bytes), 0))}
		for _, at := range []int{0, len(v.Bytes) - 1} {
			if flipped := slices.Clone(v.Bytes); len(flipped) > 0 {
				flipped[at] ^= 1
				others = append(others, record.ValueOf(flipped))
			}
		}
		for _, other := range others {
			if other.State != v.State || !bytes.Equal(other.Bytes, v.Bytes) {
				rows = append(rows, record.NewRow(slices.Replace(slices.Clone(values), i, i+1, other)...))
			}
		}
	}
	return rows
}
