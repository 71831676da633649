package realdb

import (
	"fmt"
	"strings"
	"testing"
)

func TestLeaderHasActedOnEachChangeByTheBarrier(t *testing.T) {
	tables, schema := []string{"a", "b", "c"}, ""
	for _, table := range tables {
		schema += "CREATE TABLE " + table + " (id int PRIMARY KEY);"
	}
	m := prepare(t, setup{schema: schema})
	m.cli.Barrier()
	m.start()
	m.cli.Ready()
	// No log shows these, so only a look finds them.
	for _, table := range tables {
		m.sql("ALTER TABLE " + table + " DROP CONSTRAINT " + table + "_pkey")
		m.cli.Barrier()
		if blockers := fmt.Sprint(m.cli.Status().Blockers); !strings.Contains(blockers, `table "`+table+`" is halted`) {
			t.Fatalf("after a change to %s the blockers are %s", table, blockers)
		}
	}
	m.cli.Must("abort")
	m.cli.Barrier()
}
