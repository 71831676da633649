package realdb

import (
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
)

// The comparison that comes before a recopy keeps each table's lost row once it has read that table.
func TestRecopysComparisonObeysTheBrakeAndThePause(t *testing.T) {
	m := migrate(t, setup{schema: `CREATE TABLE cover (id int PRIMARY KEY); INSERT INTO cover VALUES (1);
		CREATE TABLE doc (id int PRIMARY KEY, body text); INSERT INTO doc SELECT g, repeat('x', 1000) FROM generate_series(1, 20000) g`})
	staysUnread := func(why string) {
		t.Helper()
		for range 10 {
			if time.Sleep(500 * time.Millisecond); len(m.kept()) > 1 {
				t.Fatalf("the table was read to its end %s", why)
			}
		}
	}
	m.cutover() // no audit of the keys comes first
	m.cli.Must("throttle", "--max-rate", "100kB")
	m.cli.Must("pause")
	m.unlogged("INSERT INTO cover VALUES (2); INSERT INTO doc VALUES (20001)")
	m.cli.Must("recopy", "cover", "doc")
	m.cli.Must("resume")
	clitest.Eventually(t, "the first table to be compared", func() bool { return len(m.kept()) > 0 })
	staysUnread("past the brake")
	m.cli.Must("pause")
	m.unthrottle()
	staysUnread("in a pause")
	m.cli.Must("resume")
	m.cli.Ready()
	if kept := m.kept(); len(kept) != 2 {
		t.Errorf("kept %.60q", kept)
	}
}
