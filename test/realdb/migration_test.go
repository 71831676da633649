package realdb

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"

	"go.mongodb.org/mongo-driver/v2/mongo"
	"go.mongodb.org/mongo-driver/v2/mongo/options"

	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/tool/testbed/budget"
	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
	"github.com/tidemark/tidemark/internal/tool/testbed/prereq"
)

const acct = `
	CREATE TABLE acct (id bigint PRIMARY KEY, bal bigint, note text);
	INSERT INTO acct SELECT g, 0, 'x' FROM generate_series(1, 1000) g;`

const (
	// coresBesideMongoDB is what PostgreSQL and the nodes need in a switch, with one writer at most.
	coresBesideMongoDB = 2.25
	// coresForTraffic is what the example's transfers add.
	coresForTraffic = 2
	// coresAcrossShards is what one writer adds when its commits span shards.
	coresAcrossShards = 1
)

// setup is what a test needs beyond the usual.
type setup struct {
	// schema is run as the application's user, who then owns the tables.
	schema   string
	postgres pgtest.Options
	mongo    mongotest.Options
	// up has flags for `tidemark up`, and file has lines for the migration file.
	up   []string
	file string
	// busy says that several clients will write as fast as they can, or that the copy is heavy.
	busy bool
	// gated gives the application a gated role on MongoDB. It otherwise has readWrite, and every file accepts that risk.
	gated bool
}

// migration is two databases, a cluster, and the test that judges them.
type migration struct {
	*testing.T
	cli    *clitest.Cluster
	pg     *pgtest.Server
	mongo  *mongotest.Cluster
	target *mongotest.Database
	// app is the target as the application sees it, and admin is past the fence.
	app, admin           *mongo.Database
	sourceURL, targetURL string
	fileLines            string
	// leftOut has the tables that are not in the migration.
	leftOut []string
}

// prepare returns a migration that is yet to start, in a test that runs beside others.
func prepare(t *testing.T, s setup) *migration {
	t.Parallel()
	return prepareNow(t, s)
}

func prepareNow(t *testing.T, s setup) *migration {
	cores := coresBesideMongoDB + s.mongo.Cores()
	if s.busy {
		cores += coresForTraffic
	} else if s.mongo.Shards > 1 {
		cores += coresAcrossShards
	}
	budget.Admit(t, cores)
	awaitMongo := mongotest.Begin(t, s.mongo)
	m := &migration{T: t, fileLines: s.file, pg: pgtest.NewWith(t, s.postgres)}
	m.sql(s.schema)
	m.cli = clitest.Up(t, slices.Concat([]string{"--source-nodes", "0", "--target-shards", "0", "--workers", "2", "--gateways", "1"}, s.up)...)
	m.mongo = awaitMongo()
	if m.target = m.mongo.Database(t); s.gated {
		m.ok(m.target.GateAppUser(t.Context()))
	} else {
		m.cli.Accepts = []string{"ungated_roles"}
	}
	m.sourceURL, m.targetURL = m.pg.URL(pgtest.Migrator), m.target.MigratorURL
	m.app, m.admin = m.connect(m.target.AppURL), m.connect(m.target.AdminURL)
	return m
}

// migrate returns a migration that is ready for its cutover.
func migrate(t *testing.T, s setup) *migration {
	m := prepare(t, s)
	m.start()
	m.cli.Ready()
	return m
}

// onEachVersion runs a test on the PostgreSQL of PATH, and on 15 if its place is known.
func onEachVersion(t *testing.T, test func(*testing.T, pgtest.Options)) {
	t.Parallel()
	t.Run("newest", func(t *testing.T) { test(t, pgtest.Options{}) })
	t.Run("15", func(t *testing.T) {
		dir := prereq.Postgres15(t)
		test(t, pgtest.Options{BinDir: dir})
	})
}

func (m *migration) connect(url string) *mongo.Database {
	client, err := mongo.Connect(options.Client().ApplyURI(url))
	m.ok(err)
	m.Cleanup(func() { _ = client.Disconnect(m.Context()) })
	return client.Database(m.target.Name)
}

func (m *migration) ok(err error) {
	m.Helper()
	if err != nil {
		m.Fatal(err)
	}
}

// did takes the result of a driver's call that has to succeed.
func (m *migration) did(_ any, err error) {
	m.Helper()
	m.ok(err)
}

func (m *migration) file() string {
	return m.cli.File(fmt.Sprintf("name: ledger\nsource: {url: %q, app_users: [%s]}\ntarget: {url: %q, app_users: [%s]}\n%s\n",
		m.sourceURL, pgtest.App, m.targetURL, mongotest.AppUser, m.fileLines))
}

func (m *migration) start() {
	m.Helper()
	m.cli.Must("start", "-f", m.file())
}

func (m *migration) cutover()  { m.Helper(); m.switchOver("cutover") }
func (m *migration) rollback() { m.Helper(); m.switchOver("rollback") }

// switchOver switches once the migration is ready. The dry run has the leader
// notice a change of schema made a moment ago, which may call for a copy first.
func (m *migration) switchOver(verb string) {
	m.Helper()
	m.cli.Run(verb, "--dry-run")
	m.settle()
	m.cli.Must(verb)
}

// settle waits until the leader has acted on all that has been done so far, and the migration is ready.
func (m *migration) settle() {
	m.Helper()
	if !m.cli.RunsEarlierProgram() {
		m.cli.Barrier()
	}
	m.cli.Ready()
}

// awaitLooks waits until the leader has looked so often at all that it watches.
func (m *migration) awaitLooks(count int) {
	m.Helper()
	for range count {
		m.cli.Barrier()
	}
}

// awaitBlocker waits until the status gives a reason not to switch that has these words.
func (m *migration) awaitBlocker(words string) {
	m.Helper()
	clitest.Eventually(m, fmt.Sprintf("a blocker with %q", words), func() bool {
		return strings.Contains(strings.Join(m.cli.Status().Blockers, "\n"), words)
	})
}

// awaitCopying waits until the copy has loaded some rows, and fails if it has ended.
func (m *migration) awaitCopying() {
	m.Helper()
	var status api.Status
	clitest.Eventually(m, "the copy to begin", func() bool {
		status = m.cli.Status()
		return status.Copy.Rows > 0
	})
	if status.Phase != api.Copying {
		m.Fatalf("the copy was meant to be slow, and the phase is %s", status.Phase)
	}
}

// unthrottle lets a copy that max_rate has kept slow run to its end.
func (m *migration) unthrottle() { m.Helper(); m.cli.Must("throttle", "--max-rate", "0") }

// mismatches returns what `verify` lists, each as "table key kind: detail".
func (m *migration) mismatches() (found []string) {
	m.Helper()
	var report struct{ Mismatches []api.Mismatch }
	m.cli.JSON(&report, "verify")
	for _, mismatch := range report.Mismatches {
		found = append(found, fmt.Sprintf("%s %s %s: %s", mismatch.Table, strings.Join(strings.Fields(string(mismatch.Key)), ""), mismatch.Kind, mismatch.Detail))
	}
	return found
}

// repeat calls do with 0, 1, 2 and so on until stop, which returns how many calls there were.
func (m *migration) repeat(do func(ctx context.Context, n int) error) (stop func() int) {
	stopping, cancel := context.WithCancel(m.Context())
	done, calls := make(chan struct{}), 0
	go func() {
		defer close(done)
		for ; stopping.Err() == nil; calls++ {
			if err := do(m.Context(), calls); err != nil && m.Context().Err() == nil {
				m.Errorf("in the background: %v", err)
				return
			}
		}
	}()
	stop = func() int {
		cancel()
		<-done
		return calls
	}
	m.Cleanup(func() { stop() })
	return stop
}
