package postgres_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/core/mapping"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

// layTraps gives some types operators that are always true, and has the server's own come last.
func (f *fixture) layTraps(types ...string) {
	f.Helper()
	var traps strings.Builder
	traps.WriteString("CREATE SCHEMA traps; GRANT USAGE ON SCHEMA traps TO PUBLIC;")
	for _, typ := range types {
		fmt.Fprintf(&traps, "CREATE FUNCTION traps.always(%[1]s, %[1]s) RETURNS bool LANGUAGE sql IMMUTABLE RETURN true;", typ)
		for _, operator := range []string{"=", "<>", "<", "<=", ">=", ">"} {
			fmt.Fprintf(&traps, "CREATE OPERATOR traps.%s (LEFTARG = %[2]s, RIGHTARG = %[2]s, FUNCTION = traps.always);", operator, typ)
		}
	}
	for _, user := range []string{pgtest.Migrator, pgtest.App} {
		fmt.Fprintf(&traps, "ALTER ROLE %s IN DATABASE %s SET search_path = traps, public, pg_catalog;", user, f.name)
	}
	f.admin(traps.String())
	f.side.Close()
	f.side = f.open()
}

func TestFamiliesIgnoreTheDatabasesOwnOperators(t *testing.T) {
	for typ, key := range map[string]string{"varchar": "g", "uuid": "md5(g::text)::uuid"} {
		t.Run(typ, func(t *testing.T) {
			t.Parallel()
			f := unprepared(t, sharedDatabase(t), fmt.Sprintf(`
				CREATE TABLE bill (k %[1]s PRIMARY KEY); INSERT INTO bill SELECT %[2]s FROM generate_series(1, 3) g;
				CREATE TABLE item (bill %[1]s REFERENCES bill, n int, PRIMARY KEY (bill, n)); INSERT INTO item SELECT k, 1 FROM bill`, typ, key))
			var problems []side.Problem
			f.config.Tables, problems = mapping.Apply(f.config.Tables, mapping.Rules{"item": {Embed: &mapping.EmbedRule{In: "bill"}}})
			f.require(len(problems) == 0, "%v", problems)
			f.layTraps(typ)
			f.wantNoRefusal()
			f.prepare()
			families := f.scan("bill")
			f.require(len(families) == 3 && f.audited("bill") == "", "the scan has %d families, or the audit fails", len(families))
			for _, family := range families {
				got := string(f.table("bill").AppendRowJSON(nil, family))
				f.require(strings.HasSuffix(got, `"item":[{"n":1}]}`), "got the family %s", got)
			}
			f.admin("SET session_replication_role = replica; DELETE FROM bill WHERE k = (SELECT k FROM bill LIMIT 1)")
			f.require(strings.Contains(f.audited("bill"), "have no parent"), "the audit passes an orphan")
		})
	}
}

func TestGetByARuleIgnoresTheDatabasesOwnOperators(t *testing.T) {
	f := parallel(t, `CREATE TYPE mood AS ENUM ('a', 'b', 'c');
		CREATE TABLE card (id int PRIMARY KEY, code varchar, token uuid, m mood, kind varchar, rank smallint);
		CREATE UNIQUE INDEX by_token ON card (token); CREATE UNIQUE INDEX by_mood ON card (m);
		CREATE UNIQUE INDEX by_code ON card (code) WHERE kind IN ('x', 'y', 'z') AND kind <> 'z' AND rank > 0;
		INSERT INTO card VALUES (1, 'p', gen_random_uuid(), 'a', 'w', 1), (2, 'p', gen_random_uuid(), NULL, 'z', 1), (3, 'p', gen_random_uuid(), NULL, 'x', 0), (4, 'q', gen_random_uuid(), NULL, 'x', 1), (5, 'p', gen_random_uuid(), 'b', 'y', 1)`)
	f.layTraps("varchar", "uuid", "mood", "smallint")
	card := f.table("card")
	var stored record.Row
	for _, r := range f.scan("card") {
		if r.At(0).Int() == 5 {
			stored = r
		}
	}
	for _, name := range []string{"by_code", "by_token", "by_mood"} {
		rule, err := card.LookupRule(name)
		f.ok(err)
		outcome := f.execute(record.Op{Kind: record.Get, Table: card, By: &record.Lookup{Rule: rule, Values: stored.Values(nil, len(card.Columns))}})
		f.ok(outcome.Err)
		f.require(string(outcome.Rows[0]) == string(stored), "%s found %s", name, card.AppendRowJSON(nil, outcome.Rows[0]))
		values := row(0, "none", string(make([]byte, 16)), "c", nil, nil).Values(nil, len(card.Columns))
		outcome = f.execute(record.Op{Kind: record.Get, Table: card, By: &record.Lookup{Rule: rule, Values: values}})
		f.require(outcome.Err == nil && outcome.Rows[0] == nil, "%s found a row for a value that none has, or gave %v", name, outcome.Err)
	}
}

func TestHashedScanIgnoresTheDatabasesOwnCasts(t *testing.T) {
	f := parallel(t, "CREATE TABLE doc (id int PRIMARY KEY, body varchar, scan bytea); INSERT INTO doc VALUES (1, repeat('x', 500), repeat('y', 500)::bytea)")
	read := func() side.Chunk {
		chunk, err := f.side.Scan(f.ctx, side.ScanRequest{Table: f.table("doc"), MaxBytes: 1 << 20, Hash: []uint32{1, 2}})
		f.ok(err)
		return chunk
	}
	before := read()
	f.admin("CREATE FUNCTION blank(int) RETURNS text LANGUAGE sql RETURN ''; CREATE CAST (int AS text) WITH FUNCTION blank(int)")
	after := read()
	f.require(before.Omitted > 0 && after.Omitted == before.Omitted && string(after.Entries[0].Row) == string(before.Entries[0].Row), "the cast has changed the hashes")
}
