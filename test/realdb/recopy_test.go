package realdb

import (
	"context"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/role/node"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

const recopyRows = 100_000

// Each transaction of such a wipe works for seconds on one shard while it is idle on another.
func TestRecopyOfManyIndexesKillsNoneOfItsOwnTransactions(t *testing.T) {
	var schema strings.Builder
	schema.WriteString("CREATE TABLE t (id bigint PRIMARY KEY);")
	for i := range 16 {
		fmt.Fprintf(&schema, "ALTER TABLE t ADD c%d text DEFAULT md5(random()::text); CREATE INDEX ON t (c%[1]d);", i)
	}
	m := migrate(t, setup{busy: true, mongo: sharded, schema: schema.String() + fmt.Sprintf("INSERT INTO t SELECT generate_series(1, %d)", recopyRows)})
	stop := m.repeat(func(ctx context.Context, n int) error {
		time.Sleep(5 * time.Millisecond)
		return m.pg.Exec(ctx, pgtest.App, fmt.Sprintf("UPDATE t SET c0 = 'new' WHERE id = %d", 1+n*97%recopyRows))
	})
	began := time.Now()
	m.cli.Must("recopy", "t")
	m.cli.Ready()
	t.Logf("ready again after %v", time.Since(began))
	stop()
	for _, n := range append(m.cli.Role(node.Control), m.cli.Role(node.Worker)...) {
		log, err := os.ReadFile(n.LogFile())
		m.ok(err)
		if killed := strings.Count(string(log), "interrupted"); killed > 0 {
			t.Errorf("%s was interrupted %d times", n.Name, killed)
		}
	}
	m.cli.Must("verify")
}
