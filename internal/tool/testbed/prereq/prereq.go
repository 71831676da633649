// Package prereq ends a test whose machine lacks something that it needs. The test is skipped, unless
// TIDEMARK_TEST_COMPLETE is set, as .ci/run does: a run that is meant to be complete fails instead.
package prereq

import (
	"fmt"
	"os"
	"os/exec"
	"testing"
)

const complete = "TIDEMARK_TEST_COMPLETE"

// Missing ends the test, and says what it lacks.
func Missing(t testing.TB, format string, args ...any) {
	t.Helper()
	if lack := fmt.Sprintf(format, args...); os.Getenv(complete) != "" {
		t.Fatalf("%s, and %s allows no skip", lack, complete)
	} else {
		t.Skip(lack)
	}
}

// Programs ends the test unless all of these are on PATH.
func Programs(t testing.TB, names ...string) {
	t.Helper()
	for _, name := range names {
		if _, err := exec.LookPath(name); err != nil {
			Missing(t, "%s is not on PATH", name)
		}
	}
}

// Postgres15 returns the directory of the oldest supported PostgreSQL's programs.
func Postgres15(t testing.TB) string {
	t.Helper()
	dir := os.Getenv("TIDEMARK_TEST_POSTGRES_15")
	if dir == "" {
		Missing(t, "TIDEMARK_TEST_POSTGRES_15 does not name a directory of PostgreSQL 15's programs")
	}
	return dir
}
