package realdb

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

var (
	mixedFirst = flag.Uint64("mixed-first", 1, "the first seed of the mixed run")
	mixedSeeds = flag.Uint64("mixed-seeds", 2, "how many seeds the mixed run has")
)

// mixedRun is a migration under writes, whose deploys, faults and commands a seed picks. It does not fix their timing.
type mixedRun struct {
	*books
	dice    *rand.Rand
	live    string
	standby *pgtest.Server
	// leavers has the tables that may still leave.
	leavers []string
}

type mixedStep struct {
	name string
	do   func()
}

func TestDeploysFaultsAndSwitchesInAnyOrderLoseNothing(t *testing.T) {
	t.Parallel()
	for seed := *mixedFirst; seed < *mixedFirst+*mixedSeeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			r := beginMixedRun(t, seed)
			const rounds = 4
			failoverIn := r.dice.IntN(rounds)
			for round := range rounds {
				steps := r.steps()
				r.dice.Shuffle(len(steps), func(i, j int) { steps[i], steps[j] = steps[j], steps[i] })
				if steps = steps[:5]; round == failoverIn {
					steps = slices.Insert(steps, r.dice.IntN(len(steps)+1), mixedStep{"fail over", r.failOver})
				}
				for _, step := range steps {
					t.Logf("with the %s live: %s", r.live, step.name)
					if step.do(); r.dice.IntN(3) == 0 {
						r.awaitWrites()
					}
				}
				r.switchSides()
			}
			r.wantOn(r.awaitSchema, "source", "target")
			t.Logf("%d writes were acknowledged", r.acknowledged.Load())
		})
	}
}

func TestBooksOfTheMixedRunShowEachKindOfFault(t *testing.T) {
	b := &books{entries: []*entry{{table: "t", id: 1, amounts: []int{5}}, {table: "t", id: 2, amounts: []int{noRow, 6}}}, added: []addedColumn{{table: "t", name: "c", value: 7}}}
	sound := map[string]int{"n": 5, "c": 7}
	for name, rows := range map[string]stored{
		"":        {1: sound},
		"unknown": {1: sound, 2: {"n": 6}},
	} {
		if found := b.faults("t", rows); len(found) > 0 {
			t.Errorf("%s: %q", name, found)
		}
	}
	for name, rows := range map[string]stored{
		"lost": {}, "stale": {1: {"n": 4, "c": 7}}, "not filled": {1: {"n": 5}}, "made up": {1: sound, 3: sound}, "neither outcome": {1: sound, 2: sound},
	} {
		if found := b.faults("t", rows); len(found) != 1 {
			t.Errorf("%s: %q", name, found)
		}
	}
}

func beginMixedRun(t *testing.T, seed uint64) *mixedRun {
	const columns = " (id bigint PRIMARY KEY, n int NOT NULL)"
	m := prepare(t, setup{busy: true, schema: "CREATE TABLE acct" + columns + "; CREATE TABLE jobs" + columns + "; CREATE TABLE notes" + columns +
		"; CREATE TABLE pay" + columns + " PARTITION BY RANGE (id)"})
	r := &mixedRun{
		books: &books{migration: m, ranges: map[string][]int{"acct": {0}, "jobs": {0}, "notes": {0}}, left: map[string]bool{}},
		dice:  rand.New(rand.NewPCG(seed, 0)), live: "source", leavers: []string{"jobs", "notes"},
	}
	r.addPartition()
	r.standby = m.pg.NewStandby(t, "standby", "hot_standby_feedback = on", "sync_replication_slots = on", "cluster_name = standby", "wal_receiver_status_interval = 1s")
	m.asAdmin("ALTER SYSTEM SET synchronized_standby_slots = standby", "ALTER SYSTEM SET synchronous_standby_names = standby", "SELECT pg_reload_conf()")
	m.sourceURL = bothHosts(pgtest.Migrator, m.pg, r.standby)
	r.primaryURL.Store(new(m.pg.URL(pgtest.App)))
	r.keep(r.throughGateway)
	m.start()
	m.cli.Ready()
	// Until a checkpoint has stored the standby's feedback, a crash of the primary forgets it, and a vacuum can then spoil the standby's copy of the slot.
	m.awaitTrue("bool_or(catalog_xmin IS NOT NULL) FROM pg_replication_slots WHERE slot_type = 'physical'")
	m.asAdmin("CHECKPOINT")
	r.keep(r.plainDrivers())
	return r
}

func (r *mixedRun) steps() []mixedStep {
	return []mixedStep{
		{"add a column", r.addColumn},
		{"add a column", r.addColumn},
		{"widen or drop a column", r.changeColumn},
		{"add a partition", r.addPartition},
		{"add a partition", r.addPartition},
		{"fail a deploy", r.failDeploy},
		{"maintain a table", r.maintain},
		{"leave", r.leave},
		{"crash PostgreSQL", r.crashSource},
		{"crash MongoDB", r.crashTarget},
		{"crash a node", r.crashNode},
	}
}

func (r *mixedRun) oneOf(choices ...string) string {
	choice := choices[r.dice.IntN(len(choices))]
	r.Log(choice)
	return choice
}

func (r *mixedRun) table() string { return r.oneOf("acct", "pay") }

func (r *mixedRun) awaitWrites() {
	r.Helper()
	goal := r.acknowledged.Load() + 20
	clitest.Eventually(r, "writes to be acknowledged", func() bool { return r.acknowledged.Load() >= goal })
}

func (r *mixedRun) addColumn() {
	c := addedColumn{table: r.table(), name: fmt.Sprint("c", len(r.added)), value: len(r.added) + 1}
	r.mu.Lock()
	r.added = append(r.added, c)
	r.mu.Unlock()
	r.sql(fmt.Sprintf("ALTER TABLE %s ADD %s int DEFAULT %d", c.table, c.name, c.value))
}

func (r *mixedRun) changeColumn() {
	i := slices.IndexFunc(r.added, func(c addedColumn) bool { return !c.dropped })
	if i < 0 {
		r.sql("ALTER TABLE " + r.table() + " ALTER n TYPE bigint")
		return
	}
	c, change := &r.added[i], r.oneOf("DROP %s", "ALTER %s TYPE bigint")
	r.sql("ALTER TABLE " + c.table + " " + fmt.Sprintf(change, c.name))
	c.dropped = strings.HasPrefix(change, "DROP")
}

// addPartition loads the partition before it attaches it, if PostgreSQL is live.
func (r *mixedRun) addPartition() {
	first := len(r.ranges["pay"]) * partitionIDs
	name, bounds := fmt.Sprint("pay_", first/partitionIDs), fmt.Sprintf(" FOR VALUES FROM (%d) TO (%d)", first, first+partitionIDs)
	var loaded []*entry
	if r.oneOf("partition of", "attach", "attach") == "attach" {
		script := "CREATE TABLE " + name + " (LIKE pay INCLUDING ALL);"
		for r.live == "source" && len(loaded) < 20 {
			e := &entry{table: "pay", id: first + int(r.lastID.Add(1)), amounts: []int{1}, olderColumns: len(r.added)}
			loaded, script = append(loaded, e), script+fmt.Sprintf("INSERT INTO %s VALUES (%d, 1);", name, e.id)
		}
		r.sql(script + "ALTER TABLE pay ATTACH PARTITION " + name + bounds)
	} else {
		r.sql("CREATE TABLE " + name + " PARTITION OF pay" + bounds)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.ranges["pay"], r.entries = append(r.ranges["pay"], first), append(r.entries, loaded...)
	r.idle = append(r.idle, loaded[:len(loaded)/2]...) // the others never reach a log
}

func (r *mixedRun) failDeploy() {
	newest := fmt.Sprint("pay_", len(r.ranges["pay"])-1)
	r.sql("BEGIN; ALTER TABLE " + r.oneOf(newest+" ALTER n SET STATISTICS 500", "pay DETACH PARTITION "+newest, "pay ADD failed float8 DEFAULT random()",
		"acct DROP n", "acct ALTER n TYPE text", "acct RENAME TO accounts") + "; ROLLBACK")
}

func (r *mixedRun) maintain() {
	r.asAdmin(fmt.Sprintf(r.oneOf("VACUUM FULL %s", "VACUUM (FREEZE, ANALYZE) %s", "REINDEX TABLE %s", "CREATE INDEX ON %s (n)"), r.table()))
}

// leave holds the plain drivers off MongoDB only once it has returned.
func (r *mixedRun) leave() {
	if len(r.leavers) == 0 {
		return
	}
	table := r.leavers[0]
	r.awaitSchema()
	r.cli.Must("leave", table)
	r.mu.Lock()
	defer r.mu.Unlock()
	r.leavers, r.left[table] = r.leavers[1:], true
}

func (r *mixedRun) crashTarget() {
	r.killTarget()
	r.restartMongo(r.mongo.Sets[0])
}

func (r *mixedRun) crashNode() {
	node := r.cli.Nodes[r.dice.IntN(len(r.cli.Nodes))]
	r.Log(node.Name)
	r.ok(node.Kill())
	r.ok(node.Start())
	clitest.Eventually(r, "the control nodes to answer", func() bool { _, code := r.cli.Run("status"); return code == 0 })
}

// failOver promotes the standby. The old primary then comes back, and would acknowledge writes.
func (r *mixedRun) failOver() {
	old := r.pg
	r.pg = r.standby
	r.awaitTrue("count(*) = 1 FROM pg_replication_slots WHERE synced AND NOT temporary")
	old.Kill()
	r.ok(r.pg.Promote(r.Context()))
	r.primaryURL.Store(new(r.pg.URL(pgtest.App)))
	r.awaitWrites()
	r.ok(old.Start(r.Context()))
	old.MustExec(r, pgtest.Admin, "ALTER SYSTEM RESET ALL")
	old.MustExec(r, pgtest.Admin, "SELECT pg_reload_conf()")
	r.awaitBlocker(primaryInDoubt)
	r.awaitWrites()
	old.Stop()
}

func (r *mixedRun) switchSides() {
	r.Helper()
	verb, next := "cutover", "target"
	if r.live == next {
		verb, next = "rollback", "source"
	}
	if r.cli.Run(verb); string(r.cli.Status().Live) != next { // the first try races the leader's looks
		r.awaitSchema()
		r.cli.Must(verb)
	}
	r.live = next
	r.wantOn(func() {}, next)
	r.awaitWrites()
}
