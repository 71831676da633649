package e2e

import (
	"bufio"
	"encoding/json"
	"errors"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/bench"
	"github.com/tidemark/tidemark/internal/tool/testbed/budget"
	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
)

// standalone returns a command that runs outside the checkout, and that must
// leave no file and no process behind.
func standalone(t *testing.T, line string) *exec.Cmd {
	budget.Admit(t, 4)
	dir := t.TempDir()
	command := exec.Command(clitest.Binary, strings.Fields(line)...)
	command.Dir, command.Env, command.Stderr = dir, append(os.Environ(), "TMPDIR="+dir), t.Output()
	t.Cleanup(func() {
		if left, err := os.ReadDir(dir); err != nil || len(left) > 0 {
			t.Errorf("left behind: %v, %v", left, err)
		}
		processes, _ := filepath.Glob("/proc/[0-9]*/cmdline")
		for _, path := range processes {
			if argv, _ := os.ReadFile(path); strings.Contains(string(argv), dir) {
				t.Errorf("still running: %q", argv)
			}
		}
	})
	return command
}

func runStandalone(t *testing.T, line string, report any) {
	t.Helper()
	output, err := standalone(t, line+" --json").Output()
	if err == nil {
		err = json.Unmarshal(output, report)
	}
	if err != nil {
		t.Fatalf("tidemark %s: %v\n%s", line, err, output)
	}
}

func wantChecked(t *testing.T, o bench.Outcome) {
	t.Helper()
	rows := o.Check.ScannedRows
	if !o.OK || o.Check.Violations > 0 || o.Check.Acknowledged == 0 || o.Check.Keys == 0 || rows["source"] == 0 || rows["source"] != rows["target"] {
		t.Fatalf("the check is not whole and clean: %+v", o)
	}
}

func TestDemo(t *testing.T) {
	var report bench.MigrateReport
	runStandalone(t, "demo", &report)
	wantChecked(t, report.Outcome)
	if s := report.Switches; len(s) != 2 || s[0].To != side.Target || s[1].To != side.Source || report.Check.CheckedReads == 0 {
		t.Fatalf("the demo did not cut over and roll back under reads: %+v", report)
	}
}

func TestInterruptedDemoCleansUp(t *testing.T) {
	command := standalone(t, "demo")
	stdout, err := command.StdoutPipe()
	if err == nil {
		err = command.Start()
	}
	if err != nil {
		t.Fatal(err)
	}
	lines, last := bufio.NewScanner(io.TeeReader(stdout, t.Output())), ""
	for lines.Scan() {
		if last = lines.Text(); strings.Contains(last, "Started the migration") {
			err = command.Process.Signal(os.Interrupt)
		}
	}
	if ended := command.Wait(); err != nil || command.ProcessState.ExitCode() != 1 || !strings.Contains(last, "stopped early") {
		t.Fatalf("the demo ended with %v after %q (signal: %v)", ended, last, err)
	}
}

func TestDemoIntoAClosedPipeCleansUp(t *testing.T) {
	command := standalone(t, "demo")
	stdout, err := command.StdoutPipe()
	if err == nil {
		err = errors.Join(command.Start(), stdout.Close())
	}
	if err != nil {
		t.Fatal(err)
	}
	if ended := command.Wait(); command.ProcessState.ExitCode() != 1 {
		t.Fatalf("the demo ended with %v", ended)
	}
}

func TestBenchMigrateWithAWorkerKilled(t *testing.T) {
	var report bench.MigrateReport
	runStandalone(t, "bench migrate --rows 100000 --tables 60 --writes 1000 --reads 2000 --hot-keys 1 --workers 3 --kill-workers 1"+
		" --max-rate 8MB --warmup 200ms --hold 500ms --switches 3 --drift --scan --timeout 5m", &report)
	wantChecked(t, report.Outcome)
	if k := report.Kill; k == nil || len(k.Workers) != 1 || k.AtFraction >= 1 || len(report.Switches) != 3 || report.Drift == nil {
		t.Fatalf("the run left out a step: %+v", report)
	}
}

func TestBenchBacklog(t *testing.T) {
	var report bench.BacklogReport
	runStandalone(t, "bench backlog --rows 10000 --tables 14 --width mixed --changes 5000 --scan --timeout 5m", &report)
	wantChecked(t, report.Outcome)
	if min(report.Forward.Changes, report.Reverse.Changes) < 5000 {
		t.Fatalf("a backlog was short: %+v", report)
	}
}

func TestLedgerOnARunningCluster(t *testing.T) {
	budget.Admit(t, 4)
	c := clitest.Up(t)
	share := func(command string) []string {
		return append(strings.Fields(command+" --rows 20000 --tables 8 --writes 500 --reads 1000 --shares 2 --scan --timeout 5m"),
			"--gateway-urls", strings.Join(c.Gateways, ","), "--source", c.Source, "--target", c.Target)
	}
	var load bench.LoadReport
	var migrate bench.MigrateReport
	c.JSON(&load, share("load --share 1 --duration 1s")...)
	if !load.OK || load.Check.Keys == 0 {
		t.Fatalf("load: %+v", load)
	}
	c.JSON(&migrate, share("bench migrate --share 0 --warmup 200ms --hold 200ms --switches 1")...)
	wantChecked(t, migrate.Outcome)
	// A second run starts from an empty record, to which the first run's writes are damage.
	c.Refused("violations", share("load --share 1 --duration 1s")...)
}
