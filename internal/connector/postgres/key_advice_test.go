package postgres_test

import (
	"strings"
	"testing"
)

func TestAdviceOnKeysRunsAndIsTheLightestThatWorks(t *testing.T) {
	const partitions = " PARTITION BY LIST (zone); CREATE TABLE p PARTITION OF t DEFAULT PARTITION BY HASH (n); CREATE TABLE q PARTITION OF p FOR VALUES WITH (MODULUS 1, REMAINDER 0)"
	for about, c := range map[string]struct {
		ddl, fix string
		rewrites bool
	}{
		"a unique column":          {"(n int NOT NULL UNIQUE, zone int NOT NULL, UNIQUE (zone, n))", "REPLICA IDENTITY USING INDEX \"t_n_key\"", false},
		"a unique column and FULL": {"(n int NOT NULL UNIQUE, zone int); ALTER TABLE t REPLICA IDENTITY FULL", "ADD PRIMARY KEY (\"n\")", false},
		"a nullable unique column": {"(n int, zone int, u int UNIQUE)", "ADD COLUMN id", true},
		"a partial unique index":   {"(n int NOT NULL, zone int); CREATE UNIQUE INDEX ON t (n) WHERE zone > 1", "ADD COLUMN id", true},
		"an id that repeats":       {"(n int, zone int, id int NOT NULL DEFAULT 1)", "ADD COLUMN row_id", true},
		"a serial column":          {"(n int, zone int, number serial)", "ADD PRIMARY KEY (\"number\")", false},
		"partitions":               {"(n int, zone int)" + partitions, "ADD PRIMARY KEY (\"id\", \"n\", \"zone\")", true},
		"partitions and a serial":  {"(n int, zone int, id bigserial)" + partitions, "ADD PRIMARY KEY (\"id\", \"n\", \"zone\")", false},
		"partitions with keys":     {"(n int NOT NULL, zone int) PARTITION BY LIST (zone); CREATE TABLE q PARTITION OF t (PRIMARY KEY (n)) DEFAULT", "ADD PRIMARY KEY (\"n\", \"zone\")", false},
		"one partition with a key": {"(n int NOT NULL, zone int) PARTITION BY LIST (zone); CREATE TABLE q PARTITION OF t DEFAULT; CREATE TABLE r PARTITION OF t (PRIMARY KEY (n)) FOR VALUES IN (2)",
			"ADD PRIMARY KEY (\"id\", \"zone\")", true},
		"partitions and an index": {"(n int NOT NULL, zone int NOT NULL, UNIQUE (zone, n))" + partitions, "ADD PRIMARY KEY (\"zone\", \"n\")", false},
	} {
		t.Run(about, func(t *testing.T) {
			const files = "SELECT string_agg(relfilenode::text, ' ' ORDER BY oid) FROM pg_class WHERE relname IN ('t', 'q')"
			f := parallel(t, acct+"CREATE TABLE t "+c.ddl+"; INSERT INTO t (n, zone) VALUES (1, 1), (2, 1)")
			_, problems, err := f.side.Describe(f.ctx, nil)
			f.ok(err)
			fix, before := f.problem(problems, "no primary key").Fix, f.text(files)
			f.require(strings.Contains(fix, c.fix), "the fix is %s", fix)
			f.exec(fix)
			f.require((f.text(files) != before) == c.rewrites, "whether %s rewrites the table", fix)
			f.replan()
			f.ok(f.side.Reshape(f.ctx))
			f.exec("INSERT INTO t (n, zone) VALUES (3, 1); DELETE FROM t WHERE n = 1")
			f.require(len(f.scan("t")) == 2, "the table does not have two rows")
		})
	}
}

func TestAdviceOnKeysAddsNoColumnThatSomethingElseWouldStumbleOver(t *testing.T) {
	f := parallel(t, acct+`CREATE TYPE pair AS (a int, b int); CREATE TABLE typed OF pair; CREATE TABLE published (n int); CREATE TABLE template_public_ev (n int)`)
	// Any extension can stand in for pg_partman, which keeps a table that is none of its members.
	f.admin(`CREATE PUBLICATION feed FOR TABLE published; CREATE EXTENSION citext; UPDATE pg_extension SET extname = 'pg_partman' WHERE extname = 'citext'`)
	_, problems, err := f.side.Describe(f.ctx, nil)
	f.ok(err)
	want := map[string]string{"typed": "give it a primary key of its own columns", "published": `give the subscribers of the publication "feed"`, "template_public_ev": "name it under exclude_tables"}
	f.require(len(problems) == len(want), "got %+v", problems)
	for _, p := range problems {
		f.require(strings.HasPrefix(p.Fix, want[p.Table]), "the fix for %s is %s", p.Table, p.Fix)
		if _, statement, ok := strings.Cut(p.Fix, "and then run: "); ok {
			f.exec(statement)
		}
	}
}
