package docs

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/tidemark/tidemark/internal/base/ports"
	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
	"github.com/tidemark/tidemark/internal/tool/testbed/evidence"
)

const root = "../.."

func TestMain(m *testing.M) { clitest.Main(m) }

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func read(t *testing.T, path ...string) string {
	t.Helper()
	text, err := os.ReadFile(filepath.Join(path...))
	must(t, err)
	return string(text)
}

var fenced = regexp.MustCompile("(?ms)^```(\\w+)\n(.*?)^```")

// blocks returns the texts of a page's code blocks in one language.
func blocks(t *testing.T, page, language string) (texts []string) {
	t.Helper()
	for _, block := range fenced.FindAllStringSubmatch(read(t, root, "docs", page), -1) {
		if block[1] == language {
			texts = append(texts, block[2])
		}
	}
	return texts
}

// blockWith returns the first of a page's code blocks that matches a pattern.
func blockWith(t *testing.T, page, language, pattern string) string {
	t.Helper()
	for _, text := range blocks(t, page, language) {
		if regexp.MustCompile(pattern).MatchString(text) {
			return text
		}
	}
	t.Fatalf("%s has no %s block with %q", page, language, pattern)
	return ""
}

// shell returns a command that runs a script in dir, with tidemark on its PATH.
func shell(dir, script string, env ...string) *exec.Cmd {
	command := exec.Command("bash", "-euo", "pipefail", "-c", script)
	path := "PATH=" + filepath.Dir(clitest.Binary) + ":" + os.Getenv("PATH")
	command.Dir, command.Env = dir, append(append(os.Environ(), path, "TIDEMARK_CONTROL=", "TIDEMARK_CREDENTIALS="), env...)
	return command
}

func run(t *testing.T, dir, script string, env ...string) string {
	t.Helper()
	output, err := shell(dir, script, env...).CombinedOutput()
	if err != nil {
		t.Fatalf("%s\nfailed: %v\n%s", script, err, output)
	}
	return string(output)
}

// background runs one command until the test ends.
func background(t *testing.T, dir, line string, env ...string) *exec.Cmd {
	t.Helper()
	log, err := os.CreateTemp(t.TempDir(), "log")
	must(t, err)
	evidence.Keep(t, "background", filepath.Dir(log.Name()), "*")
	command := shell(dir, "exec "+line, env...)
	command.Stdout, command.Stderr = log, log
	must(t, command.Start())
	t.Cleanup(func() {
		_ = command.Process.Kill()
		_ = command.Wait()
		if must(t, log.Close()); t.Failed() {
			t.Logf("%s\n%.3000s", line, read(t, log.Name()))
		}
	})
	return command
}

func freeAddress(t *testing.T) string {
	t.Helper()
	run, err := ports.Find(t.Context(), 1)
	must(t, err)
	t.Cleanup(run.Release)
	return ports.Address(run.Base)
}
