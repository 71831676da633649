package e2e

import (
	"flag"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/tool/testbed/budget"
	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

var (
	pgbenchRate   = flag.Int("pgbench-rate", 18_000, "calls a second in BenchmarkLonePostgres, five reads to a write")
	withStandby   = flag.Bool("with-standby", false, "give its PostgreSQL a standby")
	idleTables    = flag.Int("idle-tables", 0, "give it so many more tables, which nobody uses")
	coreLists     = flag.String("cores", "0-3/6-9/10-13/14-31", "the cores of its primary, pgbench, the standby and all else")
	slowdownFlags = flag.String("slowdown-flags", "", "its flags for tidemark bench slowdown")
)

// The parts of -cores.
const (
	primaryCores = iota
	pgbenchCores
	standbyCores
	otherCores
)

func coresOf(part int) string { return strings.Split(*coreLists, "/")[part] }

// busyPostgres is a PostgreSQL with cores and the disk to itself, which pgbench reaches directly, and all that it takes to migrate it.
type busyPostgres struct {
	pg                   *pgtest.Server
	cluster              *clitest.Cluster
	source, target, logs string
}

// newBusyPostgres needs 32 cores. The target is sharded and replicated.
func newBusyPostgres(b *testing.B, settings ...string) *busyPostgres {
	pin := func(part int) { check(b, budget.Confine(coresOf(part))) }
	pin(primaryCores)
	// A vacuum or a checkpoint would fall on one stretch, and decide its p99.
	pg := pgtest.New(b, append(settings, "fsync = on", "autovacuum = off", "checkpoint_timeout = 1h", "shared_buffers = 2GB", "max_wal_size = 16GB", "max_connections = 300")...)
	fillPgbench(b, pg)
	memory := must(os.MkdirTemp("/dev/shm", "tidemark"))(b)
	b.Cleanup(func() { _ = os.RemoveAll(memory) })
	check(b, os.Chmod(memory, 0o755)) // A standby runs as another user.
	b.Setenv("TMPDIR", memory)
	r := &busyPostgres{pg: pg, source: pg.URL(pgtest.Migrator), logs: filepath.Join(memory, "pgbench")}
	if pin(standbyCores); *withStandby {
		standby := pg.NewStandby(b, "standby", "max_connections = 300", "shared_buffers = 2GB", "hot_standby_feedback = on")
		r.source += "&tidemark_standbys=" + must(url.Parse(standby.URL(pgtest.Migrator)))(b).Host
	}
	pin(otherCores)
	r.target = mongotest.New(b, mongotest.Options{Shards: 2, Members: 3, CacheGiB: 4}).Database(b).MigratorURL
	r.cluster = clitest.Up(b, "--source-nodes", "0", "--target-shards", "0", "--workers", "4")

	pin(pgbenchCores)
	pgbench := pg.Command(b.Context(), "pgbench", "-n", "-M", "prepared", "-b", "select-only@5", "-b", "simple-update@1", "-c", "64", "-j", "4",
		"-R", strconv.Itoa(*pgbenchRate), "-T", "36000", "--log", "--log-prefix", r.logs, pg.URL(pgtest.App))
	check(b, pgbench.Start())
	b.Cleanup(func() { _ = pgbench.Wait() }) // It says that it was killed.
	pin(otherCores)
	return r
}

// fillPgbench makes pgbench's tables, with accounts of 300 B.
func fillPgbench(b *testing.B, pg *pgtest.Server) {
	pgbench := func(steps string) {
		must(pg.Command(b.Context(), "pgbench", "-i", "-q", "-I", steps, "-s", strconv.Itoa(*pgbenchScale), pg.URL(pgtest.App)).Output())(b)
	}
	pgbench("dt")
	pg.MustExec(b, pgtest.App, `ALTER TABLE pgbench_accounts ALTER filler TYPE char(284);
		ALTER TABLE pgbench_history ADD id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY`)
	pgbench("gvp")
	var tables strings.Builder
	for i := range *idleTables {
		fmt.Fprintf(&tables, "CREATE TABLE idle_%d (id bigint PRIMARY KEY, owner bigint NOT NULL, amount numeric(12, 2), note text, at timestamptz);", i)
	}
	pg.MustExec(b, pgtest.App, tables.String())
	pg.MustExec(b, pgtest.Admin, "CHECKPOINT")
}

func (r *busyPostgres) file(source, more string) string {
	return r.cluster.File(fmt.Sprintf("name: pgbench\nsource: {url: %q, app_users: [%s]}\ntarget: {url: %q, app_users: [%s]}\n%s",
		source, pgtest.App, r.target, mongotest.AppUser, more))
}

// BenchmarkLonePostgres runs `tidemark bench slowdown` on a busyPostgres.
func BenchmarkLonePostgres(b *testing.B) {
	r := newBusyPostgres(b)
	fmt.Println(r.cluster.Must(append([]string{"bench", "slowdown", "-f", r.file(r.source, ""), "--pgbench-logs", r.logs}, strings.Fields(*slowdownFlags)...)...))
}
