package main

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/role/node"
	"github.com/tidemark/tidemark/internal/tool/testbed/budget"
	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
	"github.com/tidemark/tidemark/internal/tool/testbed/evidence"
	"github.com/tidemark/tidemark/internal/tool/testbed/knownbug"
	"github.com/tidemark/tidemark/test/faults/history"
)

// drillVariable has the tests' program run as the command, so that no drill holds its cores while that is built.
const drillVariable = "TIDEMARK_TEST_DRILL"

func TestMain(m *testing.M) {
	if os.Getenv(drillVariable) != "" {
		main()
		return
	}
	clitest.Main(m)
}

// runDrill runs this program on the tests' build of Tidemark, and returns the record of a run that passed.
func runDrill(t *testing.T, cores float64, args ...string) *history.History {
	t.Helper()
	h, _ := runDrillBut(t, cores, nil, args...)
	return h
}

// runDrillBut leaves some checks for the caller to judge, and returns what those found.
func runDrillBut(t *testing.T, cores float64, left []string, args ...string) (h *history.History, verdict error) {
	t.Helper()
	needNamespaces(t)
	budget.Admit(t, cores)
	dir, err := os.MkdirTemp("", "tidemark-faults")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = os.RemoveAll(dir) }) // The nodes' disks are too large to keep.
	evidence.Keep(t, "drill", dir, "*.log", "*/*log", "*/record.jsonl", "*/*/node.log")
	drill := exec.CommandContext(t.Context(), os.Args[0], slices.Concat(args, []string{"-dir", dir, "-binary", clitest.Binary})...)
	drill.Env = append(os.Environ(), drillVariable+"=1")
	output, err := drill.CombinedOutput()
	seed := "1"
	if at := slices.Index(args, "-seed"); at >= 0 {
		seed = args[at+1]
	}
	h, unread := history.Read(recordIn(filepath.Join(dir, "seed-"+seed)))
	if unread == nil {
		found := h.Check()
		for _, check := range left {
			for _, violation := range found[check] {
				verdict = errors.Join(verdict, errors.New(violation))
			}
			delete(found, check)
		}
		if verdict != nil && len(found) == 0 {
			err = nil
		}
	}
	if err := errors.Join(err, unread); err != nil {
		log, _ := os.ReadFile(filepath.Join(dir, "seed-1.log"))
		t.Fatalf("%v\n%s\n%s", err, log, output)
	}
	t.Logf("%s", output)
	return h, verdict
}

// Two migrations: the first loses every node during its copy and is aborted
// behind a paused node's back, and the second loses a whole shard.
func TestShortRun(t *testing.T) {
	t.Parallel()
	h := runDrill(t, 6, "run", "-duration", "0s", "-switches", "5", "-sleep", "30s", "-keys", "10000")
	var kinds []string
	for _, f := range h.Faults {
		kinds = append(kinds, f.Kind)
	}
	for _, kind := range []string{"kill all", "lose a shard", "long pause"} {
		if !slices.Contains(kinds, kind) {
			t.Errorf("no fault was %q", kind)
		}
	}
	if h.Committed() < 2 || len(h.Resumes) == 0 {
		t.Errorf("%d switches committed, and %d copies were resumed", h.Committed(), len(h.Resumes))
	}
}

// shortRun returns the arguments of one migration on PostgreSQL and MongoDB.
func shortRun(more ...string) []string {
	return append([]string{"databases", "-duration", "0s", "-migrations", "1", "-keys", "3000", "-rate", "30"}, more...)
}

func wantFault(t *testing.T, h *history.History, kind string, role node.Role, phase string) {
	t.Helper()
	if !slices.ContainsFunc(h.Faults, func(f history.Fault) bool {
		return f.Kind == kind && f.Role == string(role) && strings.HasPrefix(f.Phase, phase)
	}) {
		t.Errorf("no fault was %s %s (%s)", kind, role, phase)
	}
}

// everyServerRun is a short run in which any process can be lost.
func everyServerRun(more ...string) []string {
	return append(shortRun("-switches", "6", "-etcd", "-standby", "-first-rollbacks", "pause (primary|config server)"), more...)
}

func wantEveryServerRun(t *testing.T, h *history.History) {
	t.Helper()
	wantFault(t, h, "pause", primary, "rollback")
	wantFault(t, h, "pause", config, "rollback")
	if h.Committed() < 1 || len(h.Faults) < 9 || len(h.Payments) == 0 || len(h.Planted) == 0 {
		t.Errorf("%d switches committed, with %d faults, %d payments and %d plantings", h.Committed(), len(h.Faults), len(h.Payments), len(h.Planted))
	}
}

// bothKnownWaits has the causes of the two known issues that a drill with frozen members of MongoDB can meet.
var bothKnownWaits = []string{history.GatewayPrepared, history.Rights}

// runDrillBeyond runs a drill that may meet known issues. Every answer must be right.
// The limits on waiting may be missed only by as long as one of those causes was seen, and the verdict has those misses.
func runDrillBeyond(t *testing.T, cores float64, known []string, args ...string) (h *history.History, verdict error) {
	t.Helper()
	h, verdict = runDrillBut(t, cores, []string{"write pause", "application's wait"}, args...)
	if found := h.CheckBeyond(known...); len(found) > 0 {
		t.Errorf("%q does not explain %q", known, found)
	}
	return h, verdict
}

// The one step that is known to need the config servers' primary has the next two tests.
func TestShortRunOnPostgresAndShardedMongoDB(t *testing.T) {
	t.Parallel()
	h, _ := runDrillBeyond(t, 10, []string{history.GatewayPrepared}, everyServerRun("-spare-roles")...)
	wantEveryServerRun(t, h)
}

// This run meets the next test's bug only by chance, and so cannot expect it.
func TestShortRunThatLosesTheConfigPrimaryAtAnyMoment(t *testing.T) {
	t.Parallel()
	h, _ := runDrillBeyond(t, 10, bothKnownWaits, everyServerRun()...)
	wantEveryServerRun(t, h)
}

// The primary is frozen within a cutover's change of roles, and at any moment of a rollback.
func TestSwitchThatLosesTheConfigPrimaryKeepsPaymentsGoing(t *testing.T) {
	t.Parallel()
	h, verdict := runDrillBeyond(t, 8, bothKnownWaits,
		shortRun("-shards", "1", "-switches", "1", "-only", "kill gateway", "-first-rollbacks", "pause config server", "-scene", "config-in-opening")...)
	wantFault(t, h, "pause", config, "cutover")
	wantFault(t, h, "pause", config, "rollback")
	knownbug.Expect(t, "a switch waits for the config servers' failover", "longer than the databases were out, under pause config server (cutover decided)", verdict)
}

func TestShortRunWithALateCommitAndASchemaChange(t *testing.T) {
	t.Parallel()
	h := runDrill(t, 7, shortRun("-members", "1", "-switches", "1", "-only", "kill gateway", "-scene", "schema-change", "-scene", "late-commit")...)
	wantFault(t, h, "pause", node.Control, "schema change")
	wantFault(t, h, "late commit", primary, "rollback")
}

// With no twin, MongoDB has its write block, and excuses no wait.
func TestShortRunBehindTheWriteBlock(t *testing.T) {
	t.Parallel()
	h := runDrill(t, 6, shortRun("-sole", "-members", "1", "-switches", "6", "-only", "(kill|pause) (control|worker|gateway)")...)
	if h.Committed() < 2 || len(h.Faults) < 6 {
		t.Errorf("%d switches committed, with %d faults", h.Committed(), len(h.Faults))
	}
}
