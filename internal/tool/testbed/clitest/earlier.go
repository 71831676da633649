package clitest

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"github.com/tidemark/tidemark/internal/tool/testbed/prereq"
)

// building keeps parallel tests from making one program at once.
var building sync.Mutex

// releases are the commits of the latest two releases.
var releases = []string{"cdd95ac", "45c2524"}

// EarlierPrograms returns the builds that $TIDEMARK_EARLIER lists, as $PATH
// does, or else builds the releases from the repository's history, newest first.
func EarlierPrograms(t testing.TB) (binaries []string) {
	if listed := filepath.SplitList(os.Getenv("TIDEMARK_EARLIER")); len(listed) > 0 {
		return listed
	}
	building.Lock()
	defer building.Unlock()
	for _, release := range releases {
		if exec.CommandContext(t.Context(), "git", "cat-file", "-e", release+"^{commit}").Run() != nil {
			if shallow, _ := exec.CommandContext(t.Context(), "git", "rev-parse", "--is-shallow-repository").Output(); string(shallow) == "true\n" {
				t.Skipf("a shallow clone has no commit %s to build", release)
			}
			prereq.Missing(t, "TIDEMARK_EARLIER names no earlier program, and this copy has no commit %s", release)
		}
		const script = `[ -e "$1" ] || { git -C ../.. archive "$0" | tar -x -C "$2" && go build -C "$2" -trimpath -o "$1" ./cmd/tidemark; }`
		binary := filepath.Join(filepath.Dir(Binary), release)
		if output, err := exec.CommandContext(t.Context(), "sh", "-c", script, release, binary, t.TempDir()).CombinedOutput(); err != nil {
			t.Fatalf("build %s: %v\n%s", release, err, output)
		}
		binaries = append(binaries, binary)
	}
	return binaries
}

// RunAs kills every node, and has it start next as another program.
func (c *Cluster) RunAs(binary string) {
	c.t.Helper()
	for _, n := range c.Nodes {
		if err := n.Kill(); err != nil {
			c.t.Fatal(err)
		}
		n.Argv[0] = binary
		// Earlier programs lack the flag, and this one also finds the token in the environment.
		if i := slices.Index(n.Argv, "--token-file"); i >= 0 {
			n.Argv = slices.Delete(n.Argv, i, i+2)
		}
	}
}
