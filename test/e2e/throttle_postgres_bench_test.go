package e2e

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/latency"
	"github.com/tidemark/tidemark/internal/testbed/clitest"
	"github.com/tidemark/tidemark/internal/testbed/mongotest"
	"github.com/tidemark/tidemark/internal/testbed/pgtest"
)

var pgbenchRate = flag.Int("pgbench-rate", 4000, "transactions a second in BenchmarkPostgresLatency, five reads to a write")

// pgbenchFor runs open-loop traffic straight to PostgreSQL, and returns the latencies of its reads and writes.
func pgbenchFor(b *testing.B, pg *pgtest.Server, seconds int) (reads, writes latency.Counts) {
	prefix := filepath.Join(b.TempDir(), "log")
	must(pg.Command(b.Context(), "pgbench", "-n", "-M", "prepared", "-b", "select-only@5", "-b", "simple-update@1", "-c", "24", "-j", "4",
		"-R", strconv.Itoa(*pgbenchRate), "-T", strconv.Itoa(seconds), "-l", "--log-prefix", prefix, pg.URL(pgtest.App)).Output())(b)
	var scripts [2]latency.Histogram
	for _, log := range must(filepath.Glob(prefix + "*"))(b) {
		for line := range strings.Lines(string(must(os.ReadFile(log))(b))) {
			// A client's first transactions fill its caches.
			const warmUp = 200
			var client, number, micros, script int
			if must(fmt.Sscan(line, &client, &number, &micros, &script))(b); number > warmUp {
				scripts[script].Record(time.Duration(micros) * time.Microsecond)
			}
		}
	}
	return scripts[0].Drain(), scripts[1].Drain()
}

// BenchmarkPostgresLatency prints pgbench's read and write p99, in ms, beside a
// copy to MongoDB. The traffic passes no gateway, so the throttle has only its probes.
func BenchmarkPostgresLatency(b *testing.B) {
	// A process inherits the cores that this one has when it starts.
	pin(b, os.Getpid(), *sourceCores)
	pg := pgtest.New(b, "fsync = on", "shared_buffers = 2GB")
	pin(b, os.Getpid(), *otherCores)
	target := mongotest.New(b, mongotest.Options{}).Database(b)
	cluster := clitest.Up(b, "--source-nodes", "0", "--target-shards", "0", "--workers", "4")
	pin(b, os.Getpid(), *appCores)
	must(pg.Command(b.Context(), "pgbench", "-i", "-q", "-s", strconv.Itoa(*pgbenchScale), pg.URL(pgtest.App)).Output())(b)
	pg.MustExec(b, pgtest.App, "ALTER TABLE pgbench_history ADD id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY")
	stage := func(name string, seconds int) {
		before := cluster.Status()
		reads, writes := pgbenchFor(b, pg, seconds)
		after := cluster.Status()
		fmt.Printf("%-14s %d s p99 %5.2f/%5.2f rows/s %.0f+%.0f\n", name, seconds, p99Milliseconds(reads), p99Milliseconds(writes),
			float64(after.Copy.Rows-before.Copy.Rows)/float64(seconds), float64(after.Sweep.Rows-before.Sweep.Rows)/float64(seconds))
	}
	stage("warm-up", 10)
	stage("no migration", 15)
	cluster.Start(fmt.Sprintf("name: pgbench\nmax_rate: 1\nsource: {url: %q, app_users: [%s]}\ntarget: {url: %q, app_users: [%s]}\n",
		pg.URL(pgtest.Migrator), pgtest.App, target.MigratorURL, mongotest.AppUser))
	for range *rounds {
		stage("replay alone", 10)
		cluster.Must("throttle", "--max-rate", "0")
		stage("throttled", 20)
		cluster.Must("throttle", "--max-slowdown", "off")
		stage("not throttled", 5)
		cluster.Must("throttle", "--max-rate", "1", "--max-slowdown", "10%")
	}
}
