package e2e

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/api"
	"github.com/tidemark/tidemark/internal/ledger"
	"github.com/tidemark/tidemark/internal/node"
	"github.com/tidemark/tidemark/internal/spec"
	"github.com/tidemark/tidemark/internal/testbed/clitest"
)

var (
	peakWrites  = flag.Int("peak-writes", 10_000, "writes a second at the peak, each with five reads")
	sourceCores = flag.Int("source-cores", 0, "give the source this many cores of its own, with taskset")
	otherDisk   = flag.String("other-disk", "", "keep the target and the control node in this directory, off the source's disk")
)

// spreadOverDisks returns a directory for a cluster in which only the source writes to the usual disk.
func spreadOverDisks(b *testing.B) string {
	dir := b.TempDir()
	if *otherDisk == "" {
		return dir
	}
	for _, name := range []string{string(node.Control) + "-0", string(node.Target) + "-0", string(node.Target) + "-1"} {
		elsewhere := must(os.MkdirTemp(*otherDisk, "tidemark"))(b)
		b.Cleanup(func() { _ = os.RemoveAll(elsewhere) })
		must(0, os.Symlink(elsewhere, filepath.Join(dir, name)))(b)
	}
	return dir
}

// pin gives the source its own cores. The application and the migration get half of the rest each.
func (r *ledgerRig) pin(cores int) {
	to := func(pid, first, end int) {
		must(exec.Command("taskset", "-a", "-p", "-c", fmt.Sprintf("%d-%d", first, end-1), strconv.Itoa(pid)).Output())(r.b)
	}
	middle := (cores + runtime.NumCPU()) / 2
	for _, n := range r.Nodes {
		switch n.Role {
		case node.SourcePrimary, node.SourceStorage:
			to(n.PID, 0, cores)
		case node.Gateway:
			to(n.PID, cores, middle)
		default:
			to(n.PID, middle, runtime.NumCPU())
		}
	}
	to(os.Getpid(), cores, middle)
}

// sourceSeconds is the CPU time that the source has used.
func (r *ledgerRig) sourceSeconds() (seconds float64) {
	const user, system, ticksPerSecond = 13, 14, 100
	for _, n := range append(r.Role(node.SourcePrimary), r.Role(node.SourceStorage)...) {
		fields := strings.Fields(string(must(os.ReadFile(fmt.Sprintf("/proc/%d/stat", n.PID)))(r.b)))
		seconds += float64(must(strconv.Atoi(fields[user]))(r.b)+must(strconv.Atoi(fields[system]))(r.b)) / ticksPerSecond
	}
	return seconds
}

// stage prints what a load and the migration do in some seconds.
func (r *ledgerRig) stage(name string, load *ledger.Load, seconds time.Duration) {
	before, cpu := r.Status(), r.sourceSeconds()
	load.Window()
	time.Sleep(seconds * time.Second)
	w, cpu, after := load.Window(), r.sourceSeconds()-cpu, r.Status()
	fmt.Printf("%-18s p99 read %6.2f, write %6.2f ms; source %.1f cores; %4.0f MB/s, to %3.0f%%; budget %3.0f\n",
		name, w.Reads.P99Seconds*1e3, w.Writes.P99Seconds*1e3, cpu/w.Seconds,
		float64(after.Copy.Bytes+after.Sweep.Bytes-before.Copy.Bytes-before.Sweep.Bytes)/1e6/w.Seconds,
		100*(after.Copy.Fraction+after.Sweep.Fraction), after.Throttle.BytesPerSecond/1e6)
}

// BenchmarkThrottle prints production's latency, open loop, through one copy and
// its sweep. The scrub runs beside both. A stage counts only if its job did not
// end in it: the copy ends at 100%, and the sweep at 200%.
func BenchmarkThrottle(b *testing.B) {
	r := newLedgerRigIn(b, spreadOverDisks(b), "--gateways", "2")
	if *sourceCores > 0 {
		r.pin(*sourceCores)
	}
	peak, calm := r.traffic(0, *peakWrites*4/5), r.traffic(1, *peakWrites/5)
	time.Sleep(8 * time.Second)
	r.stage("no migration", peak, 12)
	r.start(func(file *spec.File) { file.MaxBytesPerSecond = 1 })
	time.Sleep(3 * time.Second)
	r.stage("replay alone", peak, 12)
	r.Must("throttle", "--max-rate", "0")
	r.stage("copy, first 4 s", peak, 4)
	r.stage("copy", peak, 20)

	must(0, peak.Stop(b.Context()))(b)
	r.stage("traffic falls", calm, 8)
	r.stage("a fifth of traffic", calm, 8)
	r.Must("throttle", "--max-rate", "1")
	r.stage("a fifth, no copy", calm, 5)
	peak.Start(b.Context())
	time.Sleep(2 * time.Second)

	r.Must("throttle", "--max-rate", "0", "--max-slowdown", "off")
	r.stage("copy, unthrottled", peak, 3)
	clitest.Eventually(b, "the sweep", func() bool { return r.Status().Phase != api.Copying })
	r.stage("sweep, unthrottled", peak, 2)
	r.Must("throttle", "--max-rate", "1", "--max-slowdown", "10%")
	time.Sleep(4 * time.Second)
	r.stage("replay alone again", peak, 8)
	r.Must("throttle", "--max-rate", "0")
	r.stage("sweep", peak, 16)
	must(0, peak.Stop(b.Context()))(b)
	must(0, calm.Stop(b.Context()))(b)
	r.stage("traffic stops", calm, 7)
	r.stage("no traffic", calm, 2)
}
