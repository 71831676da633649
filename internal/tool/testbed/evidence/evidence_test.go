package evidence

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// ended is a test whose outcome and cleanup are in this test's hands.
type ended struct {
	testing.TB
	failed  bool
	cleanup func()
	output  string
}

func (e *ended) Failed() bool                    { return e.failed }
func (e *ended) Cleanup(f func())                { e.cleanup = f }
func (e *ended) Logf(format string, args ...any) { e.output += fmt.Sprintf(format, args...) }

func TestOnlyAFailureKeepsTheLogsAndItNamesTheirFolder(t *testing.T) {
	root, dir, text := t.TempDir(), t.TempDir(), strings.Repeat("a line\n", 10000)
	t.Setenv(RootVariable, root)
	for _, name := range []string{"node.log", "data"} {
		if err := os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	test := &ended{TB: t}
	Keep(test, "nodes", dir, "*.log")
	test.cleanup()
	if kept, _ := os.ReadDir(root); len(kept) > 0 {
		t.Fatalf("a test that passed left %v", kept)
	}
	test.failed = true
	test.cleanup()
	kept, _ := filepath.Glob(filepath.Join(strings.TrimPrefix(test.output, "the whole logs are in "), "*", "*"))
	if len(kept) != 1 {
		t.Fatalf("the test said %q, and that has %v", test.output, kept)
	}
	if got, err := os.ReadFile(kept[0]); err != nil || string(got) != text {
		t.Errorf("%d of %d bytes were kept: %v", len(got), len(text), err)
	}
}
