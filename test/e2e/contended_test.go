package e2e

import (
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"testing"

	"github.com/tidemark/tidemark/internal/api"
	"github.com/tidemark/tidemark/internal/bench"
	"github.com/tidemark/tidemark/internal/node"
	"github.com/tidemark/tidemark/internal/testbed/clitest"
)

var (
	sourceCores = flag.String("source-cores", "", "the cores of the source, as taskset takes them")
	appCores    = flag.String("app-cores", "", "the cores of the load generator and the gateways")
	otherCores  = flag.String("other-cores", "", "the cores of the workers, the target and the control node")
	otherDisk   = flag.String("other-disk", "", "keep the target and the control node in this directory, off the source's disk")
)

// newContendedRig returns a rig that is laid out as separate machines would be, as far as the flags say.
func newContendedRig(b *testing.B) *ledgerRig {
	r := newLedgerRigIn(b, spreadOverDisks(b), "--gateways", "2")
	for _, n := range r.Nodes {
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
	return r
}

func pin(b *testing.B, pid int, cores string) {
	if cores != "" {
		must(exec.Command("taskset", "-a", "-p", "-c", cores, strconv.Itoa(pid)).Output())(b)
	}
}

// status starts no process, which would disturb the load generator.
func (r *ledgerRig) status() api.Status {
	return must(api.GetStatus.Do(r.b.Context(), r.control, api.Nothing{}))(r.b)
}

// spreadOverDisks returns a directory for a cluster in which only the source writes to the usual disk.
func spreadOverDisks(b *testing.B) string {
	dir := b.TempDir()
	if *otherDisk == "" {
		return dir
	}
	for _, name := range []string{string(node.Control) + "-0", string(node.Target) + "-0", string(node.Target) + "-1"} {
		elsewhere := must(os.MkdirTemp(*otherDisk, "tidemark"))(b)
		b.Cleanup(func() { _ = os.RemoveAll(elsewhere) })
		check(b, os.Symlink(elsewhere, filepath.Join(dir, name)))
	}
	return dir
}

// sourceSeconds is the CPU time that the source has used.
func (r *ledgerRig) sourceSeconds() float64 {
	seconds, _ := usage(r.Cluster)
	return seconds[node.SourcePrimary] + seconds[node.SourceStorage]
}

// usage returns each role's CPU time, and the peak memory of its largest process.
func usage(c *clitest.Cluster) (cpuSeconds map[node.Role]float64, peakBytes map[node.Role]int64) {
	return bench.NewUsage(&bench.Cluster{Local: c.Cluster}).Read()
}
