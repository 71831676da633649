package e2e

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

const (
	// idleSettling lets the repeated sweep begin and overdraw its cap, and what a switch has set off come to rest.
	idleSettling = 35 * time.Second
	// idleWindow is a multiple of the longest period at which Tidemark calls a side.
	idleWindow = 15 * time.Second
)

// BenchmarkIdle reports the calls a second that a migration with no traffic makes on PostgreSQL and on
// MongoDB's busiest shard, by their own counters. It takes off what they count before the start, and a cap
// holds the scrub. It then times the replay of one write. With -v it lists the calls.
func BenchmarkIdle(b *testing.B) {
	for _, shards := range []int{0, 2} {
		for _, tables := range []int{10, 300} {
			b.Run(fmt.Sprintf("shards=%d/tables=%d", shards, tables), func(b *testing.B) { measureIdle(b, shards, tables) })
		}
	}
}

func measureIdle(b *testing.B, shards, tables int) {
	pg, mongo := pgtest.New(b, "shared_preload_libraries = pg_stat_statements"), mongotest.New(b, mongotest.Options{Shards: shards})
	pg.MustExec(b, pgtest.Admin, "CREATE SCHEMA counters; CREATE EXTENSION pg_stat_statements SCHEMA counters")
	for i := range tables {
		pg.MustExec(b, pgtest.App, fmt.Sprintf(`CREATE TABLE t%[1]d (id bigint PRIMARY KEY, amount bigint NOT NULL CHECK (amount >= 0));
			CREATE INDEX ON t%[1]d (amount); INSERT INTO t%[1]d SELECT g, g FROM generate_series(1, 10) g`, i))
	}
	admin, target := pg.Connect(b, pgtest.Admin), mongo.Database(b)
	documents := mongo.Admin.Database(target.Name).Collection("t0")
	counters := []func() calls{func() calls { return statementsOf(b, admin) }}
	for _, set := range mongo.Sets {
		counters = append(counters, func() calls { return commandsOf(b, set.Members[0]) })
	}
	cluster := clitest.Up(b, "--source-nodes", "0", "--target-shards", "0")
	unused := callRates(counters)
	report := func(phase string) {
		time.Sleep(idleSettling)
		var totals []float64
		for i, rates := range callRates(counters) {
			for name, rate := range unused[i] {
				rates[name] -= rate
			}
			totals = append(totals, rates.total())
			b.Logf("%s, server %d: %.1f calls a second\n%s", phase, i, rates.total(), rates)
		}
		b.ReportMetric(totals[0], phase+"-postgres-calls/s")
		b.ReportMetric(slices.Max(totals[1:]), phase+"-shard-calls/s")
	}
	cluster.Start(fmt.Sprintf("name: idle\nsource: {url: %q, app_users: [%s]}\ntarget: {url: %q, app_users: [%s]}\n",
		pg.URL(pgtest.Migrator), pgtest.App, target.MigratorURL, mongotest.AppUser))
	reportCapped := func(phase string, write func(), arrived func() bool) {
		cluster.Ready()
		cluster.Must("throttle", "--max-rate", "1")
		report(phase)
		write()
		written := time.Now()
		if !retry.Within(time.Minute, arrived) {
			b.Fatal("the first write after the lull has not been replayed")
		}
		b.ReportMetric(time.Since(written).Seconds(), phase+"-first-write-s")
		cluster.Must("throttle", "--max-rate", "0")
	}
	reportCapped("ready", func() { pg.MustExec(b, pgtest.App, "DELETE FROM t0 WHERE id = 1") },
		func() bool { return must(documents.CountDocuments(b.Context(), bson.D{}))(b) == 9 })
	switchOver(b, cluster, "cutover")
	reportCapped("switched", func() { must(documents.DeleteMany(b.Context(), bson.D{{Key: "amount", Value: 2}}))(b) }, func() (gone bool) {
		check(b, admin.QueryRow(b.Context(), "SELECT count(*) = 8 FROM t0").Scan(&gone))
		return gone
	})
	cluster.Must("finish")
	report("finished")
}

// calls has a count or a rate for each statement or command.
type calls map[string]float64

func (c calls) total() (sum float64) {
	for _, n := range c {
		sum += n
	}
	return sum
}

func (c calls) String() string {
	var text strings.Builder
	for _, name := range slices.SortedFunc(maps.Keys(c), func(a, b string) int { return cmp.Compare(c[b], c[a]) }) {
		if c[name] >= 0.1 {
			fmt.Fprintf(&text, "%6.1f  %.160s\n", c[name], strings.Join(strings.Fields(name), " "))
		}
	}
	return text.String()
}

// callRates reads each counter at both ends of a window.
func callRates(counters []func() calls) (rates []calls) {
	var before []calls
	for _, read := range counters {
		before = append(before, read())
	}
	time.Sleep(idleWindow)
	for i, read := range counters {
		rate := read()
		for name := range rate {
			rate[name] = (rate[name] - before[i][name]) / idleWindow.Seconds()
		}
		rates = append(rates, rate)
	}
	return rates
}

// statementsOf counts BEGIN and COMMIT too.
func statementsOf(b *testing.B, conn *pgx.Conn) calls {
	rows := must(conn.Query(b.Context(), "SELECT query, calls FROM counters.pg_stat_statements WHERE userid = $1::regrole", pgtest.Migrator))(b)
	counted, query, count := calls{}, "", 0.0
	must(pgx.ForEachRow(rows, []any{&query, &count}, func() error { counted[query] += count; return nil }))(b)
	return counted
}

func commandsOf(b *testing.B, server *mongotest.Process) calls {
	status, counted := must(server.Run(b.Context(), bson.D{{Key: "serverStatus", Value: 1}}))(b), calls{}
	for _, command := range must(status.Lookup("metrics", "commands").Document().Elements())(b) {
		if counts, ok := command.Value().DocumentOK(); ok {
			total, _ := counts.Lookup("total").AsInt64OK()
			counted[command.Key()] = float64(total)
		}
	}
	return counted
}
