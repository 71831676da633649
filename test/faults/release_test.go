package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
)

// releases are the commits of the latest two releases.
var releases = []string{"cdd95ac", "45c2524"}

// earlierPrograms returns the builds that $TIDEMARK_EARLIER lists, as $PATH
// does, or else builds the releases from the repository's history.
func earlierPrograms(t *testing.T) (binaries []string) {
	if listed := filepath.SplitList(os.Getenv("TIDEMARK_EARLIER")); len(listed) > 0 {
		return listed
	}
	for _, release := range releases {
		if exec.CommandContext(t.Context(), "git", "cat-file", "-e", release+"^{commit}").Run() != nil {
			t.Skipf("TIDEMARK_EARLIER names no earlier program, and this copy has no commit %s", release)
		}
		const script = `[ -e "$1" ] || { git -C ../.. archive "$0" | tar -x -C "$2" && go build -C "$2" -trimpath -o "$1" ./cmd/tidemark; }`
		binary := filepath.Join(filepath.Dir(clitest.Binary), release)
		if output, err := exec.CommandContext(t.Context(), "sh", "-c", script, release, binary, t.TempDir()).CombinedOutput(); err != nil {
			t.Fatalf("build %s: %v\n%s", release, err, output)
		}
		binaries = append(binaries, binary)
	}
	return binaries
}

func TestMigrationThatAnEarlierProgramBeganGoesOnToTheEnd(t *testing.T) {
	stores := map[string][]string{
		"built-in": {"-built-in"}, "replica set": {"-shards", "0", "-members", "1"}, "sharded": {"-shards", "2", "-members", "1"},
	}
	for _, binary := range earlierPrograms(t) {
		for store, flags := range stores {
			for moment, flag := range map[string]string{"mid-copy": "-after-cutover=false", "after a cutover": "-after-cutover"} {
				t.Run(filepath.Base(binary)+"/"+store+"/"+moment, func(t *testing.T) {
					t.Parallel()
					if h := runDrill(t, append([]string{"upgrade", "-earlier", binary, flag, "-keys", "3000", "-rate", "50"}, flags...)...); h.Committed() != 3 {
						t.Errorf("%d switches committed", h.Committed())
					}
				})
			}
		}
	}
}
