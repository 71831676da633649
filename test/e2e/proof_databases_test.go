package e2e

import (
	"fmt"
	"strings"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo/options"

	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/budget"
	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

// startDatabases starts a migration from PostgreSQL to MongoDB, with more of the file.
func startDatabases(t testing.TB, more string, flags ...string) (*proofRig, *pgtest.Server) {
	inParallel(t)
	budget.Admit(t, 4) // It is a whole cluster with two databases, and some tests offer it more than it can serve.
	pg, documents := pgtest.New(t), mongotest.New(t, mongotest.Options{})
	target := documents.Database(t)
	pg.MustExec(t, pgtest.App, fmt.Sprintf(
		"CREATE TABLE accounts (id bigint PRIMARY KEY, balance bigint); INSERT INTO accounts SELECT g, g FROM generate_series(1, %d) g", proofAccounts))
	pg.MustExec(t, pgtest.App, fmt.Sprintf("INSERT INTO accounts SELECT g, g FROM generate_series(%d, %d) g", firstFiller, firstFiller+*proofFiller-1))
	r := newProofRig(t, append(flags, "--source-nodes", "0", "--target-shards", "0")...)
	r.sourceURL = pg.URL(pgtest.Migrator)
	accounts := documents.Admin.Database(target.Name).Collection("accounts")
	r.write = func(role side.Role, id int, balance *int) {
		switch filter := (bson.M{"_id": int64(id)}); {
		case role == side.Source && balance == nil:
			pg.MustExec(t, pgtest.Admin, fmt.Sprintf("SET session_replication_role = replica; DELETE FROM accounts WHERE id = %d", id))
		case role == side.Source:
			pg.MustExec(t, pgtest.Admin, fmt.Sprintf(
				"SET session_replication_role = replica; INSERT INTO accounts VALUES (%d, %d) ON CONFLICT (id) DO UPDATE SET balance = excluded.balance", id, *balance))
		case balance == nil:
			must(accounts.DeleteOne(t.Context(), filter))(t)
		default:
			must(accounts.ReplaceOne(t.Context(), filter, bson.M{"balance": int64(*balance)}, options.Replace().SetUpsert(true)))(t)
		}
	}
	r.start(fmt.Sprintf("name: proof\nsource: {url: %q, app_users: [%s]}\ntarget: {url: %q, app_users: [%s]}\n%s",
		r.sourceURL, pgtest.App, target.MigratorURL, mongotest.AppUser, more))
	return r, pg
}

func TestTheRepeatedSweepFindsWhatNoLogShows(t *testing.T) {
	t.Parallel()
	for _, live := range []side.Role{side.Source, side.Target} {
		t.Run(string(live), func(t *testing.T) {
			r, _ := startDatabases(t, "")
			verb := "cutover"
			if r.Ready(); live == side.Target {
				switchOver(t, r.Cluster, verb)
				verb = "rollback"
			}
			r.keepHot()
			lost := r.lose(2, 2)
			r.Must("verify")
			r.awaitDrift(lost)
			clitest.Eventually(t, "the sweep's period", func() bool {
				scrub := r.Status().Scrub[0]
				return scrub.Method == api.RepeatedSweep && scrub.PeriodSeconds > 0
			})
			r.Must("repair")
			switchOver(t, r.Cluster, verb)
		})
	}
}

func TestPostgresIsProbedAndItsLogIsCapped(t *testing.T) {
	r, pg := startDatabases(t, "max_retained_log: 100MB\n")
	r.Ready()
	app := pg.Connect(t, pgtest.App)
	clitest.Eventually(t, "probes in place of the application's latency", func() bool {
		must(app.Exec(t.Context(), "UPDATE accounts SET balance = balance + 1"))(t)
		production := r.Status().Production
		return production.Probed && production.Reads.P99Seconds > 0
	})
	light := func() bool { return strings.Contains(r.Status().Throttle.Reason, "lightly loaded") }
	clitest.Eventually(t, "no brake on a source with a few writes", light)
	reading := pg.Connect(t, pgtest.App)
	must(reading.Exec(t.Context(), "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM accounts"))(t)
	must(app.Exec(t.Context(), "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM accounts"))(t)
	clitest.Eventually(t, "a source that is busy with reads alone", func() bool { return !light() })
	must(reading.Exec(t.Context(), "COMMIT"))(t)
	must(app.Exec(t.Context(), "COMMIT"))(t)
	r.outgrowTheLog(func() {
		pg.MustExec(t, pgtest.Admin, "SELECT pg_logical_emit_message(false, 'filler', repeat('x', 4000000))")
		pg.MustExec(t, pgtest.App, "UPDATE accounts SET balance = balance + 1")
	})
}
