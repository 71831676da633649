package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"github.com/tidemark/tidemark/test/faults/history"
)

// Two migrations: the first loses every node during its copy and is aborted
// behind a paused node's back, and the second loses a whole shard.
func TestShortRun(t *testing.T) {
	needNamespaces(t)
	dir, err := os.MkdirTemp("", "tidemark-faults")
	if err != nil {
		t.Fatal(err)
	}
	output, err := exec.CommandContext(t.Context(), "go", "run", ".", "run", "-dir", dir,
		"-duration", "0s", "-switches", "5", "-sleep", "30s", "-keys", "10000").CombinedOutput()
	if err != nil {
		log, _ := os.ReadFile(filepath.Join(dir, "seed-1.log"))
		t.Fatalf("%v\n%s\n%s", err, log, output)
	}
	t.Logf("%s", output)
	h, err := history.Read(recordIn(filepath.Join(dir, "seed-1")))
	if err != nil {
		t.Fatal(err)
	}
	var kinds []string
	for _, f := range h.Faults {
		kinds = append(kinds, f.Kind)
	}
	for _, kind := range []string{"kill all", "lose a shard", "long pause"} {
		if !slices.Contains(kinds, kind) {
			t.Errorf("no fault was %q", kind)
		}
	}
	if h.Committed() < 2 || len(h.Resumes) == 0 {
		t.Errorf("%d switches committed, and %d copies were resumed", h.Committed(), len(h.Resumes))
	}
	if err := os.RemoveAll(dir); err != nil {
		t.Error(err)
	}
}
