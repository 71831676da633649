package postgres_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

// audited returns the first problem that the audit finds.
func (f *fixture) audited(table string) (problem string) {
	f.Helper()
	for request := (side.ScanRequest{Table: f.table(table), MaxBytes: 1 << 20}); ; {
		chunk, err := f.side.Audits()[0].Scan(f.ctx, request)
		f.ok(err)
		if len(chunk.Entries) > 0 {
			return chunk.Entries[0].Problem
		} else if request.Range = chunk.Rest; chunk.Last {
			return ""
		}
	}
}

// The planner may walk one index for a scan, and search another for a key.
func TestSecondIndexOnTheKeyHidesNoRowFromTheAudit(t *testing.T) {
	const rows = 20_000
	const plain, parts = "CREATE TABLE t (id int8 PRIMARY KEY, n int8)", `CREATE TABLE t (id int8, n int8, CONSTRAINT whole PRIMARY KEY (id, n)) PARTITION BY HASH (id);
		CREATE TABLE u PARTITION OF t FOR VALUES WITH (MODULUS 1, REMAINDER 0); ALTER INDEX u_pkey RENAME TO t_pkey`
	for _, c := range [][2]string{
		{plain, "t (id, n)"}, {plain, "t (id) INCLUDE (n)"}, {plain, "t (id DESC)"}, {plain, "t (id) WITH (fillfactor = 100)"}, {plain, "t USING hash (id)"},
		{parts, "u (id)"}, {parts, "u USING hash (id)"},
	} {
		for _, damaged := range []string{"t_pkey", "second"} {
			t.Run(c[1]+" "+damaged, func(t *testing.T) {
				f := parallel(t, fmt.Sprintf("%s; INSERT INTO t SELECT 2 * g, g FROM generate_series(1, %d) g ORDER BY hashint4(g); CREATE INDEX second ON %s", c[0], rows, c[1]))
				f.exec("VACUUM ANALYZE t")
				f.require(f.audited("t") == "", "a sound table failed its audit")
				ready := "UPDATE pg_index SET indisready = %t WHERE indexrelid = '" + damaged + "'::regclass"
				f.admin(fmt.Sprintf(ready, false))
				f.exec("INSERT INTO t VALUES (5001, 0)")
				f.admin(fmt.Sprintf(ready, true))
				scanned := len(f.scan("t"))
				f.require(scanned == rows+1 || f.audited("t") != "", "a scan gave %d of %d rows, and the audit passed", scanned, rows+1)
			})
		}
	}
}

func TestSoundTablesWithASecondIndexOnTheKeyPassTheAudit(t *testing.T) {
	onEachVersion(t, func(t *testing.T, d database) {
		var schema strings.Builder
		schema.WriteString("CREATE TYPE mood AS ENUM ('a', 'b'); CREATE DOMAIN feeling AS mood; CREATE TYPE pair AS (x int, y text);")
		keys := [][2]string{{"text", "g::text"}, {"int[]", "ARRAY[g, NULL]"}, {"feeling", "'a'"}, {"pair", "ROW(g, NULL)::pair"}, {"int4range", "int4range(0, g)"}, {"float8", "'NaN'"}}
		for i, key := range keys {
			fmt.Fprintf(&schema, `CREATE TABLE t%d (k %s, n int, PRIMARY KEY (k, n)) PARTITION BY HASH (n); CREATE INDEX ON t%[1]d (n);
				CREATE TABLE t%[1]d_a PARTITION OF t%[1]d FOR VALUES WITH (MODULUS 2, REMAINDER 0); CREATE TABLE t%[1]d_b PARTITION OF t%[1]d FOR VALUES WITH (MODULUS 2, REMAINDER 1);
				INSERT INTO t%[1]d SELECT %[3]s, g FROM generate_series(1, 5000) g;`, i, key[0], key[1])
		}
		f := prepared(t, d, schema.String())
		for i, key := range keys {
			problem := f.audited(fmt.Sprint("t", i))
			f.require(problem == "", "with a key of %s: %s", key[0], problem)
		}
	})
}

// A standby replays the new page under the audit's scan, which waits in its first comparison of two keys.
func TestRowsThatAreDestroyedUnderTheAuditAreNoDamagedIndex(t *testing.T) {
	t.Parallel()
	f := prepared(t, ownDatabase(t), "CREATE TABLE t (day date PRIMARY KEY); INSERT INTO t SELECT date '2020-01-01' + g FROM generate_series(1, 50) g")
	f.admin(`CREATE EXTENSION pg_surgery;
		CREATE FUNCTION public.held(a date, b date) RETURNS int LANGUAGE plpgsql AS 'BEGIN PERFORM pg_advisory_xact_lock_shared(1); RETURN date_cmp(a, b); END';
		UPDATE pg_amproc SET amproc = 'public.held'::regproc WHERE amproc = 'date_cmp'::regproc`)
	standby := f.on(f.server.NewStandby(t, "standby"))
	f.readingFrom(standby)
	holder := standby.session(pgtest.Admin)
	holder.do("SELECT pg_advisory_lock(1)")
	var chunk side.Chunk
	ended, request := make(chan error, 1), side.ScanRequest{Table: f.table("t"), MaxBytes: 1 << 20}
	go func() {
		var err error
		chunk, err = f.side.Audits()[0].Scan(f.ctx, request)
		ended <- err
	}()
	standby.awaitWaiters(1)
	f.admin("SELECT heap_force_kill('t', ARRAY['(0,20)', '(0,30)']::tid[]), pg_current_xact_id()")
	standby.awaitReplayOf(f)
	holder.do("SELECT pg_advisory_unlock(1)")
	f.ok(<-ended)
	f.require(len(chunk.Entries) == 0, "a sound index failed its audit: %v", chunk.Entries)
}
