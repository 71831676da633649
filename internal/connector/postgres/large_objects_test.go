package postgres_test

import "testing"

func TestFirstLargeObjectIsSeenAtOnce(t *testing.T) {
	t.Parallel()
	f := prepared(t, ownDatabase(t, "autovacuum = off"), "CREATE TABLE t (id int PRIMARY KEY, scan oid)")
	for want := range 2 {
		tables, _, err := f.side.Describe(f.ctx, []string{"t"})
		f.ok(err)
		f.require(len(tables[0].OtherRules) == want, "got the lost rules %+v, want %d", tables[0].OtherRules, want)
		f.exec("INSERT INTO t SELECT count(*), lo_from_bytea(0, 'x') FROM t")
	}
}
