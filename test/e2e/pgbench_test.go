package e2e

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"regexp"
	"strconv"
	"testing"
	"time"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"
	"go.mongodb.org/mongo-driver/v2/mongo/options"

	"github.com/tidemark/tidemark/internal/tool/testbed/budget"
	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

// The brake may hold a busy PostgreSQL to its floor, at which each unit of scale takes about 40 s to copy and prove.
var pgbenchScale = flag.Int("pgbench-scale", 1, "scale of the pgbench database")

// books are pgbench's four sums, which are equal when no transaction is lost
// or torn, and the number of its transactions.
type books struct{ accounts, tellers, branches, history, transactions int64 }

func (b books) balance() bool {
	return b.accounts == b.tellers && b.tellers == b.branches && b.branches == b.history
}

func TestPgbenchMigratesAndRollsBack(t *testing.T) {
	budget.Admit(t, 6)
	pg := pgtest.New(t)
	target := mongotest.New(t, mongotest.Options{}).Database(t)
	if output, err := pg.Command(t.Context(), "pgbench", "-i", "-q", "-s", strconv.Itoa(*pgbenchScale), pg.URL(pgtest.App)).CombinedOutput(); err != nil {
		t.Fatalf("pgbench -i: %v\n%s", err, output)
	}
	cluster := clitest.Up(t, "--source-nodes", "0", "--target-shards", "0", "--workers", "4")
	file := fmt.Sprintf("name: pgbench\nsource: {url: %q, app_users: [%s]}\ntarget: {url: %q, app_users: [%s]}\n",
		pg.URL(pgtest.Migrator), pgtest.App, target.MigratorURL, mongotest.AppUser)
	cluster.Refused("pgbench_history", "check", "-f", cluster.File(file))
	pg.MustExec(t, pgtest.App, "ALTER TABLE pgbench_history ADD id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY")

	// The fence ends pgbench, which then says how many transactions were acknowledged.
	const clients = 4
	var output bytes.Buffer
	pgbench := pg.Command(t.Context(), "pgbench", "-n", "-c", strconv.Itoa(clients), "-R", "2000", "-T", "600", pg.URL(pgtest.App))
	pgbench.Stdout, pgbench.Stderr = &output, &output
	if err := pgbench.Start(); err != nil {
		t.Fatal(err)
	}
	started := time.Now()
	cluster.Start(file)
	cluster.Ready()
	switchOver(t, cluster, "cutover")
	t.Logf("cut over after %v", time.Since(started))
	_ = pgbench.Wait()
	processed := regexp.MustCompile(`actually processed: (\d+)`).FindSubmatch(output.Bytes())
	if processed == nil {
		t.Fatalf("pgbench gave no count:\n%s", &output)
	}
	acknowledged, _ := strconv.ParseInt(string(processed[1]), 10, 64)

	app, err := mongo.Connect(options.Client().ApplyURI(target.AppURL))
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = app.Disconnect(context.Background()) }()
	documents := app.Database(target.Name)
	atCutover := documentBooks(t, documents)
	if !atCutover.balance() || acknowledged == 0 || atCutover.transactions < acknowledged || atCutover.transactions > acknowledged+clients {
		t.Fatalf("after %d acknowledged transactions the target has %+v", acknowledged, atCutover)
	}

	const deposits, amount = 200, 7
	for i := range int64(deposits) {
		deposit(t, documents, 1_000_000_000+i, int32(i+1), amount)
	}
	switchOver(t, cluster, "rollback")
	sum := atCutover.accounts + deposits*amount
	want := books{sum, sum, sum, sum, atCutover.transactions + deposits}
	if got := rowBooks(t, pg); got != want {
		t.Fatalf("after the rollback the source has %+v, want %+v", got, want)
	}

	if output, err := pg.Command(t.Context(), "pgbench", "-n", "-t", "100", pg.URL(pgtest.App)).CombinedOutput(); err != nil {
		t.Fatalf("pgbench after the rollback: %v\n%s", err, output)
	}
	want = rowBooks(t, pg)
	cluster.Must("verify", "--full")
	switchOver(t, cluster, "cutover")
	cluster.Must("finish")
	if got := documentBooks(t, documents); got != want || !got.balance() {
		t.Fatalf("after the second cutover the target has %+v, want %+v", got, want)
	}
}

// switchOver switches once the migration is ready.
func switchOver(t testing.TB, cluster *clitest.Cluster, verb string) {
	t.Helper()
	cluster.Ready()
	t.Log(cluster.Must(verb))
}

func rowBooks(t *testing.T, pg *pgtest.Server) (b books) {
	t.Helper()
	err := pg.Connect(t, pgtest.App).QueryRow(t.Context(), `
		SELECT (SELECT sum(abalance) FROM pgbench_accounts), (SELECT sum(tbalance) FROM pgbench_tellers),
		       (SELECT sum(bbalance) FROM pgbench_branches), sum(delta), count(*) FROM pgbench_history`,
	).Scan(&b.accounts, &b.tellers, &b.branches, &b.history, &b.transactions)
	if err != nil {
		t.Fatal(err)
	}
	return b
}

func documentBooks(t *testing.T, db *mongo.Database) books {
	t.Helper()
	sum := func(collection string, of any) int64 {
		var totals []struct{ Total int64 }
		cursor, err := db.Collection(collection).Aggregate(t.Context(), bson.A{bson.M{"$group": bson.M{"_id": nil, "total": bson.M{"$sum": of}}}})
		if err == nil {
			err = cursor.All(t.Context(), &totals)
		}
		if err != nil || len(totals) != 1 {
			t.Fatalf("sum %s: %v, %v", collection, totals, err)
		}
		return totals[0].Total
	}
	return books{
		sum("pgbench_accounts", "$abalance"), sum("pgbench_tellers", "$tbalance"), sum("pgbench_branches", "$bbalance"),
		sum("pgbench_history", "$delta"), sum("pgbench_history", 1),
	}
}

// deposit is pgbench's transaction as an application on MongoDB would make it.
func deposit(t *testing.T, db *mongo.Database, id int64, account, amount int32) {
	t.Helper()
	add := func(collection string, id int32, field string) {
		if _, err := db.Collection(collection).UpdateByID(t.Context(), id, bson.M{"$inc": bson.M{field: amount}}); err != nil {
			t.Fatal(err)
		}
	}
	add("pgbench_accounts", account, "abalance")
	add("pgbench_tellers", 1, "tbalance")
	add("pgbench_branches", 1, "bbalance")
	entry := bson.M{"_id": id, "tid": 1, "bid": 1, "aid": account, "delta": amount, "mtime": time.Now()}
	if _, err := db.Collection("pgbench_history").InsertOne(t.Context(), entry); err != nil {
		t.Fatal(err)
	}
}
