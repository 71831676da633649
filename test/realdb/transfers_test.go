package realdb

import (
	"flag"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/role/local"
	"github.com/tidemark/tidemark/internal/role/node"
	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

var (
	switches    = flag.Int("switches", 2, "cutovers, each with a rollback, whose pauses are logged")
	otherTables = flag.Int("other-tables", 0, "idle tables beside the example's while the pauses are logged")
)

var (
	replicaSet = mongotest.Options{Members: 3}
	sharded    = mongotest.Options{Shards: 2}
)

func opposite(side string) string {
	return map[string]string{"source": "target", "target": "source"}[side]
}

func TestTransfersThroughSwitches(t *testing.T) {
	t.Parallel()
	for name, mongo := range map[string]mongotest.Options{"one member": {}, "three members": replicaSet, "sharded": sharded} {
		t.Run(name, func(t *testing.T) {
			m := prepare(t, setup{busy: true, mongo: mongo})
			for n := range *otherTables {
				m.sql(fmt.Sprintf("CREATE TABLE t%d (id bigint PRIMARY KEY, n bigint, s text); INSERT INTO t%[1]d VALUES (1, 1, 'x')", n))
			}
			b := m.openBank(m.pg.URL(pgtest.App))
			m.start()
			waits := map[string][]time.Duration{}
			for range *switches {
				for _, side := range []string{"target", "source"} {
					m.cli.Ready()
					waits[side] = append(waits[side], b.longestWait(func() { b.switchTo(side) }).Round(time.Millisecond))
				}
			}
			for side, all := range waits {
				t.Logf("the longest transfer at each %s: %v; median %v", verbs[side], all, slices.Sorted(slices.Values(all))[len(all)/2])
			}
			b.audit()
		})
	}
}

// fault harms something, and returns what heals it.
type fault func(*migration) (heal func())

func killing(pick func(*migration) []*local.Node) fault {
	return harming(pick, (*local.Node).Kill, (*local.Node).Start)
}

func pausing(pick func(*migration) []*local.Node) fault {
	return harming(pick, (*local.Node).Pause, (*local.Node).Resume)
}

func harming(pick func(*migration) []*local.Node, harm, heal func(*local.Node) error) fault {
	return func(m *migration) func() {
		nodes := pick(m)
		each := func(do func(*local.Node) error) {
			for _, n := range nodes {
				m.ok(do(n))
			}
		}
		each(harm)
		return func() { each(heal) }
	}
}

func workers(m *migration) []*local.Node    { return m.cli.Role(node.Worker) }
func oneGateway(m *migration) []*local.Node { return m.cli.Role(node.Gateway)[:1] }

// leader picks the control node that runs a switch.
func leader(m *migration) (latest []*local.Node) {
	highest := 0
	for _, n := range m.cli.Role(node.Control) {
		log, err := os.ReadFile(n.LogFile())
		m.ok(err)
		for _, match := range regexp.MustCompile(`msg=leading .*term=(\d+)`).FindAllSubmatch(log, -1) {
			if term, _ := strconv.Atoi(string(match[1])); term > highest {
				highest, latest = term, []*local.Node{n}
			}
		}
	}
	if latest == nil {
		m.Fatal("no control node has logged that it leads")
	}
	return latest
}

func crashingPostgres(m *migration) func() {
	m.pg.Kill()
	return func() { m.ok(m.pg.Start(m.Context())) }
}

func steppingDown(m *migration) func() {
	clitest.Eventually(m, "MongoDB's primary to step down", func() bool { return m.mongo.Sets[0].StepDown(m.Context()) == nil })
	return func() {}
}

func killingMongoPrimary(m *migration) func() {
	primary, err := m.mongo.Sets[0].Primary(m.Context())
	m.ok(err)
	primary.Kill()
	return func() { m.ok(primary.Start(m.Context())) }
}

// switchThrough starts a switch, strikes some time into it, and sees it through once the harm is healed.
func (b *bank) switchThrough(side string, into time.Duration, strike fault) {
	b.cli.Ready()
	current := b.route(-1)
	var output string
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		output, _ = b.cli.Run(verbs[side])
	}()
	b.route(current.Revision)
	time.Sleep(into)
	heal := strike(b.migration)
	time.Sleep(time.Second)
	heal()
	<-ended
	b.Logf("struck %v into the %s: %s", into, verbs[side], output)
	b.cli.Ready()
	if string(b.cli.Status().Live) != side {
		b.awaitTransfers(opposite(side))
		b.switchOver(verbs[side])
	}
	b.awaitTransfers(side)
}

var strikeTimes = flag.Int("strike-times", 1, "moments of a switch, 15 ms apart, at which each fault strikes")

func TestTransfersThroughFaults(t *testing.T) {
	t.Parallel()
	for name, faults := range map[string][]fault{
		"workers and gateways": {killing(workers), pausing(workers), killing(oneGateway), pausing(oneGateway)},
		"control node":         {killing(leader), pausing(leader)},
		"PostgreSQL":           {crashingPostgres, crashingPostgres},
		"MongoDB":              {steppingDown, killingMongoPrimary},
	} {
		t.Run(name, func(t *testing.T) {
			s := setup{busy: true, up: []string{"--control-nodes", "3", "--gateways", "2"}}
			if name == "MongoDB" {
				s.mongo = replicaSet
			}
			m := prepare(t, s)
			b := m.openBank(m.pg.URL(pgtest.App))
			m.start()
			stop := b.watchTotal()
			for moment := range *strikeTimes {
				for i, strike := range faults {
					for _, side := range []string{"target", "source"} {
						into := time.Duration(moment+i%2) * 15 * time.Millisecond
						t.Logf("the longest transfer took %v", b.longestWait(func() { b.switchThrough(side, into, strike) }))
					}
				}
			}
			stop()
			b.audit()
		})
	}
}
