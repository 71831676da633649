package docs

import (
	"debug/elf"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/tool/testbed/budget"
	"github.com/tidemark/tidemark/internal/tool/testbed/prereq"
)

// admitBuild waits for the cores of a build that compiles every dependency, and returns the setting that keeps it to those.
func admitBuild(t *testing.T) (env string) {
	const cores = 4
	budget.Admit(t, cores)
	return fmt.Sprint("GOMAXPROCS=", cores)
}

func TestReleaseArchiveRunsTheDemoAnywhere(t *testing.T) {
	t.Parallel()
	prereq.Programs(t, "shasum")
	dir, name := t.TempDir(), "tidemark_v9.8.7_"+runtime.GOOS+"_"+runtime.GOARCH
	run(t, root, "scripts/release v9.8.7 "+runtime.GOOS+"/"+runtime.GOARCH, "DIST="+dir, admitBuild(t))
	run(t, dir, "shasum -a 256 -c SHA256SUMS; tar -xzf "+name+".tar.gz")
	dir = filepath.Join(dir, name)
	if !strings.Contains(read(t, dir, "LICENSE"), "Apache License") || !strings.Contains(run(t, dir, "./tidemark --version"), "v9.8.7") {
		t.Error("the archive lacks its licence or its version")
	}
	if runtime.GOOS == "linux" {
		binary, err := elf.Open(filepath.Join(dir, "tidemark"))
		must(t, err)
		defer binary.Close()
		if libraries, err := binary.ImportedLibraries(); err != nil || len(libraries) > 0 {
			t.Errorf("the binary is not static: %v, %v", libraries, err)
		}
	}
	run(t, dir, "env -i ./tidemark demo")
}

// The repository's address leads to a local clone of the last commit, and the
// other modules come from the local cache, so nothing is fetched.
func TestGoInstallFromTheGitRepository(t *testing.T) {
	t.Parallel()
	prereq.Programs(t, "git")
	if _, err := os.Stat(filepath.Join(root, ".git")); err != nil {
		prereq.Missing(t, "this is not a git checkout")
	}
	const module = "github.com/tidemark/tidemark"
	dir := t.TempDir()
	cache := strings.TrimSpace(run(t, root, "go env GOMODCACHE"))
	run(t, root, `git clone --quiet --no-tags . "$DIR/repository"; git -C "$DIR/repository" tag v0.98.7`, "DIR="+dir)
	install, _, _ := strings.Cut(blockWith(t, "deployment.md", "sh", "go install"), "\n")
	run(t, dir, install, admitBuild(t),
		"GOBIN="+dir, "GOMODCACHE="+filepath.Join(dir, "modules"), "GOFLAGS=-modcacherw -trimpath",
		"GOPRIVATE="+module, "GOPROXY=file://"+cache+"/cache/download", "GOSUMDB=off", "GIT_ALLOW_PROTOCOL=file",
		"GIT_CONFIG_COUNT=1", "GIT_CONFIG_KEY_0=url.file://"+dir+"/repository.insteadOf", "GIT_CONFIG_VALUE_0=https://"+module)
	if version := run(t, dir, "./tidemark --version"); !strings.Contains(version, "v0.98.7") {
		t.Errorf("the version is %q", version)
	}
}
