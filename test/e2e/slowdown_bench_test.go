package e2e

import (
	"flag"
	"fmt"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

var (
	pgbenchRate   = flag.Int("pgbench-rate", 18_000, "calls a second in BenchmarkLonePostgres, five reads to a write")
	withStandby   = flag.Bool("with-standby", false, "give its PostgreSQL a standby, on four cores of its own")
	slowdownFlags = flag.String("slowdown-flags", "", "its flags for tidemark bench slowdown")
)

// BenchmarkLonePostgres runs `tidemark bench slowdown` from a PostgreSQL with no standby to a sharded and replicated MongoDB.
// It needs 32 cores. PostgreSQL has four and the disk to itself, and pgbench reaches it directly.
func BenchmarkLonePostgres(b *testing.B) {
	// A process inherits the cores that this one has when it starts.
	pin := func(cores string) {
		must(exec.Command("taskset", "--all-tasks", "--pid", "--cpu-list", cores, strconv.Itoa(os.Getpid())).Output())(b)
	}
	pin("0-3")
	// A vacuum or a checkpoint would fall on one stretch, and decide its p99.
	pg := pgtest.New(b, "fsync = on", "shared_preload_libraries = pg_stat_statements", "autovacuum = off", "checkpoint_timeout = 1h", "shared_buffers = 2GB", "max_wal_size = 16GB", "max_connections = 300")
	source := pg.URL(pgtest.Migrator)
	memory := must(os.MkdirTemp("/dev/shm", "tidemark"))(b)
	b.Cleanup(func() { _ = os.RemoveAll(memory) })
	check(b, os.Chmod(memory, 0o755)) // A standby runs as another user.
	b.Setenv("TMPDIR", memory)
	if pin("10-13"); *withStandby {
		source += "&tidemark_standbys=" + must(url.Parse(pg.NewStandby(b, "standby", "max_connections = 300", "shared_buffers = 2GB").URL(pgtest.Migrator)))(b).Host
	}
	pin("14-31")
	target := mongotest.New(b, mongotest.Options{Shards: 2, Members: 3, CacheGiB: 4}).Database(b)
	cluster := clitest.Up(b, "--source-nodes", "0", "--target-shards", "0", "--workers", "4")
	must(pg.Command(b.Context(), "pgbench", "-i", "-q", "-s", strconv.Itoa(*pgbenchScale), pg.URL(pgtest.App)).Output())(b)
	pg.MustExec(b, pgtest.App, "ALTER TABLE pgbench_history ADD id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY")
	pg.MustExec(b, pgtest.App, "ALTER TABLE pgbench_accounts ALTER filler TYPE char(290)")
	pg.MustExec(b, pgtest.App, "VACUUM (FREEZE, ANALYZE) pgbench_accounts")
	pg.MustExec(b, pgtest.Admin, "CHECKPOINT")
	defer func() {
		out, _ := pg.Command(b.Context(), "psql", "-qAt", "-c", "CREATE EXTENSION pg_stat_statements", "-c", `SELECT 'SQL', calls, total_exec_time::int, max_exec_time::int, left(regexp_replace(query, '\s+', ' ', 'g'), 42) FROM pg_stat_statements WHERE userid = '`+pgtest.Migrator+`'::regrole ORDER BY total_exec_time DESC LIMIT 5`, pg.URL(pgtest.Admin)).CombinedOutput()
		fmt.Println(string(out))
	}()

	pin("6-9")
	logs := filepath.Join(memory, "pgbench")
	pgbench := pg.Command(b.Context(), "pgbench", "-n", "-M", "prepared", "-b", "select-only@5", "-b", "simple-update@1", "-c", "64", "-j", "4",
		"-R", strconv.Itoa(*pgbenchRate), "-T", "36000", "--log", "--log-prefix", logs, pg.URL(pgtest.App))
	check(b, pgbench.Start())
	b.Cleanup(func() { _ = pgbench.Wait() }) // It says that it was killed.
	file := cluster.File(fmt.Sprintf("name: pgbench\nsource: {url: %q, app_users: [%s]}\ntarget: {url: %q, app_users: [%s]}\n",
		source, pgtest.App, target.MigratorURL, mongotest.AppUser))
	fmt.Println(cluster.Must(append([]string{"bench", "slowdown", "-f", file, "--pgbench-logs", logs}, strings.Fields(*slowdownFlags)...)...))
}
