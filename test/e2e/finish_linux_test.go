package e2e

import (
	"fmt"
	"io"
	"os"
	"os/exec"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
)

// onTerminal runs a command on a new terminal, types a line, and returns what the terminal shows.
func onTerminal(t *testing.T, cluster *clitest.Cluster, typed string, args ...string) string {
	keyboard := must(os.OpenFile("/dev/ptmx", os.O_RDWR|unix.O_NOCTTY, 0))(t)
	defer keyboard.Close()
	check(t, unix.IoctlSetPointerInt(int(keyboard.Fd()), unix.TIOCSPTLCK, 0))
	number := must(unix.IoctlGetInt(int(keyboard.Fd()), unix.TIOCGPTN))(t)
	terminal := must(os.OpenFile(fmt.Sprint("/dev/pts/", number), os.O_RDWR|unix.O_NOCTTY, 0))(t)
	command := exec.CommandContext(t.Context(), clitest.Binary, append(args, "--control", strings.Join(cluster.Control, ","))...)
	command.Stdin, command.Stdout, command.Stderr = terminal, terminal, terminal
	check(t, command.Start(), terminal.Close())
	must(fmt.Fprintln(keyboard, typed))(t)
	shown, _ := io.ReadAll(keyboard) // It fails once the command has ended.
	_ = command.Wait()
	return string(shown)
}

func TestFinishEndsNothingInADryRunOrWithoutAYes(t *testing.T) {
	cluster := startAccounts(t)
	want := func(output, words string, phase api.Phase) {
		t.Helper()
		if now := cluster.Status().Phase; !strings.Contains(output, words) || now != phase {
			t.Fatalf("want %q and the phase %s, have %s after:\n%s", words, phase, now, output)
		}
	}
	cluster.Refused("source is live", "finish", "--dry-run")
	cluster.Must("cutover")
	cluster.Must("pause")
	cluster.Refused("paused", "finish", "--dry-run")
	cluster.Must("resume")
	want(cluster.Must("finish", "--dry-run"), "no rollback", api.Replicating)
	want(onTerminal(t, cluster, "", "finish"), "not finished", api.Replicating)
	want(onTerminal(t, cluster, "yes", "finish"), "Type yes to finish", api.Finished)
	want(onTerminal(t, cluster, "", "finish", "--yes"), "Finished.", api.Finished)
}
