package clitest

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"github.com/tidemark/tidemark/internal/tool/testbed/prereq"
)

// commits has each release that the tests of upgrades start from.
var commits = map[string]string{"v0.2.0": "45c2524", "v0.3.0": "cdd95ac", "v0.4.0": "bad6edf3", "v0.5.0": "37a22117", "v0.6.0": "e5ac6cd4", "v0.7.0": "e2f0a142"}

// building keeps parallel tests from making one program at once.
var building sync.Mutex

// EarlierPrograms returns the builds that $TIDEMARK_EARLIER lists, as $PATH does, or else every release, newest first.
func EarlierPrograms(t testing.TB) (binaries []string) {
	if listed := filepath.SplitList(os.Getenv("TIDEMARK_EARLIER")); len(listed) > 0 {
		return listed
	}
	for _, version := range slices.Backward(slices.Sorted(maps.Keys(commits))) {
		binaries = append(binaries, Release(t, version))
	}
	return binaries
}

// Release returns the program of a release, such as "v0.4.0", which is built from the repository's history.
func Release(t testing.TB, version string) string {
	t.Helper()
	if commit := commits[version]; exec.CommandContext(t.Context(), "git", "cat-file", "-e", commit+"^{commit}").Run() != nil {
		if shallow, _ := exec.CommandContext(t.Context(), "git", "rev-parse", "--is-shallow-repository").Output(); string(shallow) == "true\n" {
			t.Skipf("a shallow clone has no commit %s to build", commit)
		}
		prereq.Missing(t, "this copy has no commit %q to build %s from", commit, version)
	}
	binary, err := buildRelease(t.Context(), version)
	if err != nil {
		t.Fatal(err)
	}
	return binary
}

// BuildReleases builds every release ahead of the tests.
func BuildReleases(ctx context.Context) (err error) {
	for version := range commits {
		_, failure := buildRelease(ctx, version)
		err = errors.Join(err, failure)
	}
	return err
}

// buildRelease keeps the program in the user's cache, where it appears whole or not at all.
func buildRelease(ctx context.Context, version string) (binary string, err error) {
	const script = `[ -e "$1" ] && exit
		mkdir -p "${1%/*}"; tree=$(mktemp -d "$1.XXXXXX"); trap 'rm -rf "$tree"' EXIT
		git -C "$(git rev-parse --show-toplevel)" archive "$0" | tar -x -C "$tree"
		go build -C "$tree" -trimpath -buildvcs=false -o program ./cmd/tidemark
		mv "$tree/program" "$1"`
	cache, err := os.UserCacheDir()
	if err != nil {
		return "", err
	}
	building.Lock()
	defer building.Unlock()
	binary = filepath.Join(cache, "tidemark-releases", commits[version], version)
	if output, err := exec.CommandContext(ctx, "sh", "-ec", script, commits[version], binary).CombinedOutput(); err != nil {
		return "", fmt.Errorf("build %s: %w\n%s", version, err, output)
	}
	return binary, nil
}

// RunAs kills every node, and has it start next as another program.
func (c *Cluster) RunAs(binary string) {
	c.t.Helper()
	c.earlier = binary != Binary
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
