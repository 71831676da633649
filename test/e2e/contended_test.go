package e2e

import (
	"context"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/api"
	"github.com/tidemark/tidemark/internal/bench"
	"github.com/tidemark/tidemark/internal/latency"
	"github.com/tidemark/tidemark/internal/node"
	"github.com/tidemark/tidemark/internal/spec"
	"github.com/tidemark/tidemark/internal/testbed/clitest"
)

var (
	sourceCores = flag.String("source-cores", "", "the cores of the source, as FIRST-LAST")
	appCores    = flag.String("app-cores", "", "the cores of the load generator and the gateways")
	otherCores  = flag.String("other-cores", "", "the cores of the workers, the target and the control node")
	otherDisk   = flag.String("other-disk", "", "keep all but the source in this directory, off the source's disk")
	peakWrites  = flag.Int("peak-writes", 10_000, "writes a second at the peak, each with five reads")
)

// scene is a source under traffic, laid out as separate machines would be as far as the flags say.
type scene struct {
	*clitest.Cluster
	b       *testing.B
	control api.Caller
	start   func(edit func(*spec.File))
	// traffic starts one of two shares of the traffic, open loop, with five reads to a write.
	traffic func(share, writesPerSecond int) production
	// readLog, if set, has a plain client read the source's log for a while.
	readLog func(during func())
	// largest is the table with the most rows.
	largest string
	// routed says that the application is served only while a migration runs.
	routed bool
}

type production interface {
	// Latencies returns those since the last call.
	Latencies() (reads, writes latency.Counts)
	Stop(context.Context) error
}

func eachScene(b *testing.B, run func(*scene)) {
	b.Run("built-in", func(b *testing.B) { run(newBuiltInScene(b)) })
	b.Run("gateway", func(b *testing.B) { run(newPostgresScene(b, true)) })
	b.Run("bypass", func(b *testing.B) { run(newPostgresScene(b, false)) })
}

func newBuiltInScene(b *testing.B) *scene {
	r := newLedgerRigIn(b, spreadOverDisks(b), "--gateways", "2")
	pinNodes(b, r.Cluster)
	return &scene{
		Cluster: r.Cluster, b: b, control: r.control, start: r.start, largest: r.data.Tables()[0].Name,
		traffic: func(share, writesPerSecond int) production { return r.traffic(share, writesPerSecond) },
	}
}

// pinNodes also moves this process to the application's cores.
func pinNodes(b *testing.B, c *clitest.Cluster) {
	for _, n := range c.Nodes {
		switch n.Role {
		case node.SourcePrimary, node.SourceStorage:
			pin(b, n.PID, *sourceCores)
		case node.Gateway:
			pin(b, n.PID, *appCores)
		default:
			pin(b, n.PID, *otherCores)
		}
	}
	pin(b, os.Getpid(), *appCores)
}

func pin(b *testing.B, pid int, cores string) {
	if cores != "" {
		must(exec.Command("taskset", "-a", "-p", "-c", cores, strconv.Itoa(pid)).Output())(b)
	}
}

// status, adjust and abort start no process, which would disturb the load generator.
func (s *scene) status() api.Status {
	return must(api.GetStatus.Do(s.b.Context(), s.control, api.Nothing{}))(s.b)
}

// adjust sets the slowdown, where 0 is off, and the cap, where 0 is none and 1 holds the work.
func (s *scene) adjust(percent int, bytesPerSecond int64) {
	must(api.Adjust.Do(s.b.Context(), s.control, api.Adjustment{MaxSlowdownPercent: &percent, MaxBytesPerSecond: &bytesPerSecond}))(s.b)
}

func (s *scene) abort() { must(api.Abort.Do(s.b.Context(), s.control, api.Nothing{}))(s.b) }

// recopy brings over these tables again, or all.
func (s *scene) recopy(tables ...string) {
	must(api.Recopy.Do(s.b.Context(), s.control, api.RecopyRequest{Tables: tables}))(s.b)
}

// spreadOverDisks returns a directory for a cluster in which only the source writes to the usual disk.
func spreadOverDisks(b *testing.B) string {
	dir := b.TempDir()
	for role, count := range map[node.Role]int{node.Control: 1, node.Target: 2, node.Gateway: 2, node.Worker: 4} {
		for i := range count {
			check(b, os.Symlink(otherDir(b), filepath.Join(dir, fmt.Sprint(role, "-", i))))
		}
	}
	return dir
}

// otherDir returns a directory off the source's disk, if the flags name another.
func otherDir(b *testing.B) string {
	dir := must(os.MkdirTemp(*otherDisk, "tidemark"))(b)
	b.Cleanup(func() { _ = os.RemoveAll(dir) })
	return dir
}

// sourceTime returns the time that the source's cores have been busy, and their whole time.
func sourceTime(b *testing.B) (busy, all float64) {
	first, last := 0, 1<<16
	_, _ = fmt.Sscanf(*sourceCores, "%d-%d", &first, &last) // With no flag, all cores count.
	for line := range strings.Lines(string(must(os.ReadFile("/proc/stat"))(b))) {
		var name string
		var user, nice, system, idle, disk, hard, soft float64
		_, _ = fmt.Sscan(line, &name, &user, &nice, &system, &idle, &disk, &hard, &soft) // Other lines have other fields.
		if core, err := strconv.Atoi(strings.TrimPrefix(name, "cpu")); err == nil && first <= core && core <= last {
			busy += user + nice + system + hard + soft
			all += user + nice + system + hard + soft + idle + disk
		}
	}
	return busy, all
}

// usage returns each role's CPU time, and the peak memory of its largest process.
func usage(c *clitest.Cluster) (cpuSeconds map[node.Role]float64, peakBytes map[node.Role]int64) {
	return bench.NewUsage(&bench.Cluster{Local: c.Cluster}).Read()
}
