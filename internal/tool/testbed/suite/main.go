// Command suite runs the module's tests within the machine's budget of cores, and sums the run up.
// Without --all it leaves out those in test/large.txt.
//
// All packages start at once. In one that has rigs, each test waits for its own cores. Any other package waits for
// its cores as a whole, is bound to them, and runs under the race detector.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"os"
	"os/exec"
	"os/signal"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/tool/testbed/budget"
	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
)

const (
	module = "github.com/tidemark/tidemark/"
	// diskVariable names a temporary directory on a disk, when $TMPDIR is in memory.
	diskVariable = "TIDEMARK_TEST_DISK"
)

// job is one run of go test.
type job struct {
	pkg   string
	flags []string
	// cores is 0 if the tests wait for their own.
	cores int
	// skip matches the tests that are left out.
	skip string
}

func (j job) String() string { return strings.Join(append([]string{j.pkg}, j.flags...), " ") }

// raced is the job of a package that has no rigs.
func raced(pkg string, cores int) job { return job{pkg: pkg, flags: []string{"-race"}, cores: cores} }

// bubbleCores is for a package that uses testing/synctest under the race detector. In Go 1.26 all the timers of a
// bubble share one context of the detector, which crashes if two threads use that at once. It finds races with one too.
const bubbleCores = 1

// exceptions has the longest first.
var exceptions = []job{
	// The simulation computes all the time, and ten times as long under the race detector.
	{pkg: "test/sim", cores: 8},
	{pkg: "test/sim", flags: []string{"-race", "-short", "-seeds=10", "-skip=TestReplay"}, cores: bubbleCores},
	// These start clusters of their own test program.
	{pkg: "cmd/tidemark", flags: []string{"-parallel=6"}, cores: 6},
	{pkg: "internal/tool/bench", cores: 4},
	// These start the built-in stores' servers, which miss their elections' deadlines under the race detector.
	{pkg: "internal/connector/docstore", cores: 3},
	{pkg: "internal/connector/rowstore", cores: 3},
	{pkg: "internal/role/gateway", cores: 2},
	{pkg: "internal/tool/ledger", cores: 2},
	// These import the budget, and have no rig.
	raced("internal/tool/testbed/suite", 1),
	raced("internal/tool/testbed/budget", bubbleCores),
}

func main() {
	all := flag.Bool("all", false, "also run the tests in "+largeFile)
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	err := run(ctx, *all)
	if stop(); err != nil {
		fmt.Fprintln(os.Stderr, "suite:", err)
		os.Exit(1)
	}
}

func run(ctx context.Context, all bool) error {
	began := time.Now()
	large, err := readLarge(os.DirFS("."))
	if err != nil {
		return err
	}
	jobs, err := prepare(ctx)
	if err != nil {
		return err
	}
	fmt.Printf("built in %.0f s; %d jobs share %d cores\n", time.Since(began).Seconds(), len(jobs), budget.Machine().Cores())
	results := make([]*result, len(jobs))
	var running sync.WaitGroup
	load := watchLoad()
	for i, j := range jobs {
		if !all {
			j.skip = large.pattern(j.pkg)
		}
		cores, release := budget.Cores(nil), func() {}
		if j.cores > 0 {
			if cores, release, err = budget.Machine().Take(ctx, float64(j.cores)); err != nil {
				return err
			}
		}
		running.Go(func() {
			defer release()
			results[i] = j.run(ctx, cores)
			results[i].ended = time.Since(began)
			fmt.Print(results[i].report())
		})
	}
	running.Wait()
	fmt.Printf("\n%s\n", load())
	passed := summarize(os.Stdout, results, time.Since(began), budget.Machine().Cores())
	if !all {
		fmt.Printf("\n%d tests were left out, which %s lists. --all runs them too.\n", large.count(), largeFile)
	}
	switch {
	case !passed:
		return errors.New("some tests failed")
	case all:
		return large.checkRan(results)
	}
	return nil
}

// prepare lists the jobs in the order in which they start, and builds what they share while no test has a deadline running.
func prepare(ctx context.Context) (jobs []job, err error) {
	for _, args := range [][]string{{"build", "./..."}, {"build", "-race", "./..."}} {
		if _, err := goOutput(ctx, args...); err != nil {
			return nil, err
		}
	}
	if err := clitest.BuildReleases(ctx); err != nil {
		fmt.Println("the tests of upgrades will lack a program:", err)
	}
	listed, err := goOutput(ctx, "list", "-test", "-f", `{{.ImportPath}} {{join .Deps " "}}`, "./...")
	jobs = slices.Clone(exceptions)
	for line := range strings.Lines(listed) {
		words := strings.Fields(strings.ReplaceAll(line, module, ""))
		switch pkg, hasTests := strings.CutSuffix(words[0], ".test"); {
		case !hasTests, slices.ContainsFunc(exceptions, func(j job) bool { return j.pkg == pkg }):
		case slices.Contains(words, "internal/tool/testbed/budget"):
			jobs = slices.Insert(jobs, 0, job{pkg: pkg})
		case slices.Contains(words, "testing/synctest"):
			jobs = append(jobs, raced(pkg, bubbleCores))
		default:
			jobs = append(jobs, raced(pkg, 2))
		}
	}
	return jobs, err
}

// watchLoad notes every minute how the machine fares, where the system shows it. stop returns the notes.
func watchLoad() (stop func() string) {
	load, busy, stolen := "The load average, minute by minute:", "Cores busy:", "Cores that the host took:"
	ctx, cancel := context.WithCancel(context.Background())
	var watching sync.WaitGroup
	watching.Go(func() {
		for ctx.Err() == nil {
			endMinute := budget.WatchUse(nil)
			_ = retry.Sleep(ctx, time.Minute) // The last is cut short.
			use := endMinute()
			text, _ := os.ReadFile("/proc/loadavg")
			whole, _, _ := strings.Cut(string(text), ".")
			load, busy, stolen = load+" "+whole, fmt.Sprintf("%s %.0f", busy, use.Busy), fmt.Sprintf("%s %.0f", stolen, use.Stolen)
		}
	})
	return func() string {
		cancel()
		watching.Wait()
		return strings.Join([]string{load, busy, stolen}, "\n")
	}
}

func goOutput(ctx context.Context, args ...string) (string, error) {
	command := exec.CommandContext(ctx, "go", args...)
	command.Stderr = os.Stderr
	output, err := command.Output()
	if err != nil {
		return "", fmt.Errorf("go %s: %w", strings.Join(args, " "), err)
	}
	return string(output), nil
}

func (j job) run(ctx context.Context, cores budget.Cores) *result {
	// A package's time includes its tests' waits, which are longer with fewer cores.
	timeout := 2 * time.Hour * time.Duration(max(32/budget.Machine().Cores(), 1))
	command := exec.CommandContext(ctx, "go", "test", "-json", "-count=1", "-timeout", timeout.String(), "-skip", j.skip, "./"+j.pkg)
	command.Env = os.Environ()
	if j.cores > 0 {
		// Most parallel tests here wait for timers, so more may run than there are cores.
		command.Env = append(command.Env, fmt.Sprint("GOMAXPROCS=", j.cores))
		command.Args = append(command.Args, fmt.Sprint("-parallel=", 4*j.cores))
	}
	command.Args = append(command.Args, j.flags...)
	// The built-in stores' own tests and those of test/e2e run on a real disk.
	if disk := os.Getenv(diskVariable); disk != "" && (j.cores > 0 || j.pkg == "test/e2e") {
		command.Env = append(command.Env, "TMPDIR="+disk)
	}
	output, written := io.Pipe()
	command.Stdout, command.Stderr = written, written
	began, r := time.Now(), &result{job: j}
	var reading sync.WaitGroup
	reading.Go(func() { r.read(output, os.Stdout) })
	r.err = errors.Join(cores.Run(command), written.Close())
	reading.Wait()
	if r.took = time.Since(began); command.ProcessState != nil {
		r.computed = command.ProcessState.UserTime() + command.ProcessState.SystemTime()
	}
	return r
}
