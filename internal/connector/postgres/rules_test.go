package postgres_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

const family = `
	CREATE TABLE parent (id int PRIMARY KEY, code text UNIQUE, n int, UNIQUE (id, n));
	INSERT INTO parent VALUES (1, 'a', 1), (2, 'b', 2), (3, 'c', 3);`

// vetted seals the side, and wants the foreign keys to hold or to be broken with these words.
func (f *fixture) vetted(words string) {
	f.Helper()
	f.move(side.Sealed)
	f.vetSays(words)
	f.moveOn(side.Standby)
}

func (f *fixture) vetSays(words string) {
	f.Helper()
	err := f.side.Vet(f.ctx)
	f.require(err == nil && words == "" || words != "" && strings.Contains(fmt.Sprint(err), words), "got error %v, want %q", err, words)
}

func TestBrokenForeignKeysAreNamedUntilMended(t *testing.T) {
	type rows = [][]any // a table, and a row, or a key alone for a delete
	const child = "CREATE TABLE child (id int PRIMARY KEY, p int8 REFERENCES parent ON DELETE CASCADE); INSERT INTO child VALUES (7, 1);"
	const parted = `CREATE TABLE child (id int PRIMARY KEY, p int) PARTITION BY RANGE (id);
		CREATE TABLE low PARTITION OF child FOR VALUES FROM (0) TO (10); CREATE TABLE high PARTITION OF child DEFAULT;`
	for name, c := range map[string]struct {
		schema              string
		fine, breaks, mends rows
	}{
		"new child":      {child, rows{{"child", 8, nil}, {"child", 9, 2}}, rows{{"child", 7, 4}}, rows{{"parent", 4, "d", 4}}},
		"wider child":    {child, nil, rows{{"child", 7, 1 << 40}}, rows{{"child", 7}}},
		"deleted parent": {child, rows{{"parent", 1, "z", 9}, {"parent", 2}}, rows{{"parent", 1}}, rows{{"child", 7, 3}}},
		"changed value": {"CREATE TABLE child (id int PRIMARY KEY, p varchar(9) REFERENCES parent (code)); INSERT INTO child VALUES (7, 'a')",
			rows{{"parent", 1, "b", 1}, {"parent", 2, "a", 2}}, rows{{"parent", 2, nil, 2}}, rows{{"parent", 3, "a", 3}}},
		"to itself": {"CREATE TABLE child (id int PRIMARY KEY, p int REFERENCES child DEFERRABLE)",
			rows{{"child", 7, 8}, {"child", 8, 7}}, rows{{"child", 8}}, rows{{"child", 7}}},
		"match full": {"CREATE TABLE child (id int PRIMARY KEY, p int, n int, FOREIGN KEY (n, p) REFERENCES parent (n, id) MATCH FULL)",
			rows{{"child", 7, nil, nil}, {"child", 8, 1, 1}}, rows{{"child", 7, 1, nil}}, rows{{"child", 7, 1, 1}}},
		"match simple": {"CREATE TABLE child (id int PRIMARY KEY, p int, n int, FOREIGN KEY (p, n) REFERENCES parent (id, n))",
			rows{{"child", 7, 99, nil}}, rows{{"child", 7, 1, 2}}, rows{{"parent", 1, "a", 2}}},
		"not valid": {"CREATE TABLE child (id int PRIMARY KEY, p int, n int); INSERT INTO child VALUES (6, 98); ALTER TABLE child ADD FOREIGN KEY (p) REFERENCES parent NOT VALID",
			rows{{"child", 6, 98, 1}}, rows{{"child", 7, 99, 1}}, rows{{"child", 7}}},
		"generated": {"CREATE TABLE child (id int PRIMARY KEY, n int, p int GENERATED ALWAYS AS (n / 10) STORED REFERENCES parent)",
			rows{{"child", 7, 10, 99}}, rows{{"child", 7, 990, 1}}, rows{{"child", 7, 20, nil}}},
		"partitioned": {parted + "ALTER TABLE child ADD FOREIGN KEY (p) REFERENCES parent", rows{{"child", 7, 1}}, rows{{"parent", 1}}, rows{{"child", 7}}},
		"one partition": {parted + "ALTER TABLE low ADD FOREIGN KEY (p) REFERENCES parent",
			rows{{"child", 70, 99}}, rows{{"child", 7, 99}}, rows{{"child", 7}}},
		"child outside": {"CREATE TABLE child (p int REFERENCES parent); INSERT INTO parent VALUES (7); INSERT INTO child VALUES (7)",
			rows{{"parent", 1}}, rows{{"parent", 7}}, rows{{"parent", 7, nil, nil}}},
		"enum and padding": {`CREATE TYPE e AS ENUM ('x', 'y'); CREATE TABLE kind (e e, c char(3), PRIMARY KEY (e, c)); INSERT INTO kind VALUES ('x', 'a');
			CREATE TABLE child (id int PRIMARY KEY, e e, c text, FOREIGN KEY (e, c) REFERENCES kind)`,
			rows{{"child", 7, "x", "a "}}, rows{{"child", 7, "y", "a"}}, rows{{"kind", "y", "a  "}}},
	} {
		t.Run(name, func(t *testing.T) {
			f := parallel(t, family+c.schema)
			f.cutOver()
			for i, step := range []rows{c.fine, c.breaks, c.mends} {
				var changes []side.Change
				for _, r := range step {
					if changes = append(changes, f.put(r[0].(string), r[1:]...)); len(r) == 2 {
						changes[len(changes)-1] = f.remove(r[0].(string), r[1])
					}
				}
				f.ok(f.apply(changes...))
				_ = f.side.Vet(f.ctx) // it must forget nothing that matters
				f.vetted([]string{"", `_fkey" at [7] `, ""}[i])
			}
			f.ok(f.side.Rehearse(f.ctx))
			if name != "one partition" {
				f.want("SELECT count(*) FROM _tidemark.doubts", "0")
			}
		})
	}
}

func TestRehearsalNamesAnOrphanOnceEveryLaneHasPassedIt(t *testing.T) {
	f := parallel(t, family+"CREATE TABLE child (id int PRIMARY KEY, p int)")
	f.cutOver()
	f.ok(f.apply(f.put("child", 6, 1)))
	f.admin("ALTER TABLE child ADD CONSTRAINT late FOREIGN KEY (p) REFERENCES parent")
	f.ok(f.apply(f.put("child", 7, 9)))
	f.admin("UPDATE _tidemark.doubts SET noted = noted - interval '1 h'")
	f.ok(f.side.Rehearse(f.ctx))
	f.ok(f.side.SetCursors(f.ctx, 0, side.Cursors{{}: {Generation: 9, Position: side.EndOf(0)}}))
	err := f.side.Rehearse(f.ctx)
	f.require(strings.Contains(fmt.Sprint(err), `table child breaks the foreign key "late" at [7]`), "got error %v", err)
	f.admin("ALTER TABLE child DROP CONSTRAINT late")
	f.ok(f.side.Rehearse(f.ctx))
}

// pg_upgrade gives a constraint a new number too, and checks no row either.
func TestOrphanIsNamedThoughItsForeignKeyHasANewNumber(t *testing.T) {
	f := parallel(t, family+"CREATE TABLE child (id int PRIMARY KEY, p int CONSTRAINT fk REFERENCES parent)")
	f.cutOver()
	f.ok(f.apply(f.put("child", 7, 9)))
	f.admin("ALTER TABLE child DROP CONSTRAINT fk, ADD CONSTRAINT fk FOREIGN KEY (p) REFERENCES parent NOT VALID")
	f.vetted(`"fk" at [7]`)
	f.admin("ALTER TABLE child DROP CONSTRAINT fk, ADD CONSTRAINT fk FOREIGN KEY (id) REFERENCES parent NOT VALID")
	f.vetted("")
}

func TestOrphanIsNamedThoughAnotherForeignKeyHasTakenItsNumber(t *testing.T) {
	f := parallel(t, family+"CREATE TABLE child (id int PRIMARY KEY, p int CONSTRAINT fk REFERENCES parent); CREATE TABLE other (id int PRIMARY KEY REFERENCES parent)")
	f.cutOver()
	f.ok(f.apply(f.put("child", 7, 9)))
	f.admin("UPDATE _tidemark.doubts SET foreign_key = (SELECT oid FROM pg_constraint WHERE conname = 'other_id_fkey')") // as pg_upgrade may leave it
	f.vetted(`"fk" at [7]`)
}

// The server makes a widened column's foreign key again, and checks no row. Nor does it when a table takes over its partition's.
func TestOrphanIsNamedThoughItsForeignKeyIsRenamedAndMadeAgain(t *testing.T) {
	const widen = "; ALTER TABLE child ALTER p TYPE varchar(20)"
	for name, c := range map[string]struct{ ddl, want string }{
		"column":          {"ALTER TABLE child RENAME p TO q; ALTER TABLE child ALTER q TYPE varchar(20)", `"fk" at [7]`},
		"parent's column": {"ALTER TABLE parent RENAME code TO label" + widen, `"fk" at [7]`},
		"constraint":      {"ALTER TABLE low RENAME CONSTRAINT fk TO renamed" + widen, `"renamed" at [7]`},
		"taken over":      {"ALTER TABLE child ADD CONSTRAINT whole FOREIGN KEY (p) REFERENCES parent (code)", `"whole" at [7]`},
		"dropped":         {"ALTER TABLE low DROP CONSTRAINT fk" + widen, ""},
		"other type": {`ALTER TABLE low DROP CONSTRAINT fk; ALTER TABLE high DROP CONSTRAINT sibling;
			ALTER TABLE parent ALTER code TYPE int USING id; ALTER TABLE child ALTER p TYPE int USING 1;
			ALTER TABLE low ADD CONSTRAINT fk FOREIGN KEY (p) REFERENCES parent (code)`, ""},
	} {
		t.Run(name, func(t *testing.T) {
			f := parallel(t, family+`CREATE TABLE child (id int PRIMARY KEY, p varchar(9)) PARTITION BY RANGE (id);
				CREATE TABLE high PARTITION OF child (CONSTRAINT sibling FOREIGN KEY (p) REFERENCES parent (code)) DEFAULT;
				CREATE TABLE low PARTITION OF child (CONSTRAINT fk FOREIGN KEY (p) REFERENCES parent (code)) FOR VALUES FROM (0) TO (10)`)
			f.cutOver()
			f.ok(f.apply(f.put("child", 7, "nobody")))
			f.move(side.Sealed)
			f.admin(c.ddl)
			if f.vetSays(c.want); c.want == "" {
				return
			}
			f.admin("SET session_replication_role = replica; INSERT INTO parent VALUES (9, 'nobody'); RESET session_replication_role")
			f.vetSays("")
		})
	}
}

func TestOrphanThatAnEarlierVersionNotedOutlivesItsForeignKeysNumber(t *testing.T) {
	f := parallel(t, family+"CREATE TABLE child (id int PRIMARY KEY, p varchar(9) CONSTRAINT fk REFERENCES parent (code))")
	f.cutOver()
	f.ok(f.apply(f.put("child", 7, "nobody")))
	f.admin("UPDATE _tidemark.doubts SET signature = NULL, anchor = NULL")
	f.vetted(`"fk" at [7]`)
	f.admin("ALTER TABLE child ALTER p TYPE varchar(20)")
	f.vetted(`"fk" at [7]`)
}

// The child's batch sees the parent and notes nothing. The parent's is vetted before the child is visible.
func TestParentRemovedBesideANewChildIsNotForgotten(t *testing.T) {
	f := parallel(t, family+"CREATE TABLE child (id int PRIMARY KEY, p int REFERENCES parent)")
	f.cutOver()
	f.ok(f.side.SetCursors(f.ctx, 0, side.Cursors{{Index: 1}: {Generation: 1}}))
	lane := f.session(pgtest.Migrator).do(`BEGIN; SET session_replication_role = replica;
		SELECT _tidemark.advance('m1', 0, 1, '{1,0,0,0}', '{1,0,0,1}'); INSERT INTO child VALUES (7, 1)`)
	f.ok(f.apply(f.remove("parent", 1)))
	vetted := make(chan error, 1)
	go func() { vetted <- f.side.Vet(f.ctx) }()
	for len(vetted) == 0 && f.text("SELECT count(*) FROM pg_stat_activity WHERE datname = current_database() AND wait_event_type = 'Lock'") == "0" {
		continue
	}
	committed := lane.try("COMMIT") == nil // unless the machine is so slow that it counts as stalled
	f.ok(<-vetted)
	f.vetted(map[bool]string{true: "at [7]"}[committed])
}

func TestCheckWantsToReadTheOtherEndOfAForeignKey(t *testing.T) {
	t.Parallel()
	f := unprepared(t, sharedDatabase(t), family)
	f.admin("CREATE SCHEMA other; CREATE TABLE other.child (p int REFERENCES parent)")
	problems, err := f.side.Check(f.ctx)
	f.ok(err)
	f.admin(f.problem(problems, "may not read all of other.child").Fix)
	f.prepare()
}

func TestSequenceInsideADefaultMovesPastReplayedValues(t *testing.T) {
	t.Parallel()
	cases := []struct {
		column  string
		written any
		next    string
	}{
		{"text DEFAULT 'INV-' || nextval('#')", "INV-41", "INV-42"},
		{"text DEFAULT 'INV-' || nextval('#')", "CRN-41", "INV-1"},
		{"varchar(9) DEFAULT 'é' || lpad(nextval('#')::text, 6, '0') || '/1'", "é001041/1", "é001042/1"},
		{"char(12) DEFAULT to_char(date '2031-01-01', 'YYYY') || to_char(nextval('#'), 'FM0000')", "20300041    ", "20310042"},
		{"text DEFAULT to_hex(nextval('#'))", "2f", "30"},
		{"int DEFAULT nextval('#') * 10 + 3", 413, "423"},
		{"int8 DEFAULT 5000000000 - nextval('#')", 4999999959, "4999999958"},
		{"numeric DEFAULT nextval('#'::text)::int", "41", "42"},
		{"numbered", 41, "42"},
		{"int", 41, "42"}, // its default comes later
		{"text DEFAULT (1000 + nextval('#'))::text", "1041", "1042"},
	}
	var schema strings.Builder
	schema.WriteString("CREATE SEQUENCE s8; CREATE DOMAIN numbered AS int DEFAULT nextval('s8');")
	for i, c := range cases {
		fmt.Fprintf(&schema, "CREATE SEQUENCE IF NOT EXISTS s%d; CREATE TABLE t%[1]d (id int PRIMARY KEY, v %s);", i, strings.ReplaceAll(c.column, "#", fmt.Sprint("s", i)))
	}
	f := prepared(t, sharedDatabase(t), schema.String())
	f.cutOver()
	f.ok(f.apply(f.put("t9", 1, 1)))
	f.admin("ALTER TABLE t9 ALTER v SET DEFAULT nextval('s9')")
	for i, c := range cases {
		f.ok(f.apply(f.put(fmt.Sprint("t", i), 1, c.written), f.put(fmt.Sprint("t", i), 3, nil)))
	}
	f.move(side.Sealed, side.Live)
	for i, c := range cases {
		f.exec(fmt.Sprintf("INSERT INTO t%d VALUES (2)", i))
		f.want(fmt.Sprintf("SELECT v FROM t%d WHERE id = 2", i), c.next)
	}
}

func TestSequenceWhoseNumberIsHiddenIsNamedAndLeftAlone(t *testing.T) {
	f := parallel(t, `CREATE SEQUENCE s; CREATE FUNCTION draw() RETURNS int8 LANGUAGE sql RETURN nextval('s');
		CREATE TABLE t (id int8 PRIMARY KEY DEFAULT (1::int8 << 50) + nextval('s') % 1024, digest text DEFAULT md5(nextval('s')::text),
			drawn int8 DEFAULT draw(), plain text DEFAULT 'n' || nextval('s'))`)
	f.wantRisks("t.digest", "t.id")
	f.cutOver()
	f.ok(f.apply(f.put("t", 1<<55, "77", nil, nil)))
	f.move(side.Sealed, side.Live)
	f.want("SELECT nextval('s')", "1")
}
