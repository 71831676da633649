package realdb

import (
	"slices"
	"testing"
)

func TestIndexThatChangedSinceAnAbortIsBuiltAnew(t *testing.T) {
	m := migrate(t, setup{schema: "CREATE TABLE pay (id int PRIMARY KEY, acct int, n int); CREATE INDEX lookup ON pay (acct); INSERT INTO pay VALUES (1, 1, 1)"})
	m.cli.Ready()
	m.cli.Must("abort")
	m.sql("DROP INDEX lookup; CREATE INDEX lookup ON pay (acct, n)")
	m.start()
	m.cutover()
	if keys := slices.Sorted(slices.Values(m.indexKeys("pay"))); !slices.Equal(keys, []string{"_id", "acct n"}) {
		t.Fatalf("the indexes are %q, want the new one", keys)
	}
}
