package pgtest_test

import (
	"testing"

	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

func TestRowsSurviveACrashAndAPromotion(t *testing.T) {
	primary := pgtest.New(t)
	primary.MustExec(t, pgtest.App, "CREATE TABLE t (n int); INSERT INTO t VALUES (7)")
	primary.Kill()
	if primary.Exec(t.Context(), pgtest.App, "SELECT") == nil {
		t.Fatal("a killed server answered")
	}
	if err := primary.Start(t.Context()); err != nil {
		t.Fatal(err)
	}
	standby := primary.NewStandby(t, "standby")
	primary.Stop()
	if err := standby.Promote(t.Context()); err != nil {
		t.Fatal(err)
	}
	var n int
	err := standby.Connect(t, pgtest.Migrator).QueryRow(t.Context(), "UPDATE t SET n = n + 1 RETURNING n").Scan(&n)
	if err != nil || n != 8 {
		t.Fatalf("got %d, %v; want 8", n, err)
	}
}

func TestCopiesOfTheTemplateAreDifferentSystems(t *testing.T) {
	seen := map[int64]bool{}
	for range 3 {
		var identifier int64
		err := pgtest.New(t).Connect(t, pgtest.Admin).QueryRow(t.Context(), "SELECT system_identifier FROM pg_control_system()").Scan(&identifier)
		if err != nil || seen[identifier] {
			t.Fatalf("the identifier %d is not new: %v", identifier, err)
		}
		seen[identifier] = true
	}
}
