package e2e

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/api"
	"github.com/tidemark/tidemark/internal/latency"
	"github.com/tidemark/tidemark/internal/spec"
	"github.com/tidemark/tidemark/internal/testbed/clitest"
	"github.com/tidemark/tidemark/internal/testbed/mongotest"
	"github.com/tidemark/tidemark/internal/testbed/pgtest"
	"github.com/tidemark/tidemark/internal/transport"
)

const accountsPerScale = 100_000

// newPostgresScene has pgbench's tables, and MongoDB as the target. Unless its
// traffic is routed through the gateways, the throttle has only its probes.
func newPostgresScene(b *testing.B, routed bool) *scene {
	// A process inherits the cores that this one has when it starts.
	pin(b, os.Getpid(), *sourceCores)
	// A vacuum or a checkpoint would fall on one stretch, and decide its p99.
	pg := pgtest.New(b, "fsync = on", "autovacuum = off", "checkpoint_timeout = 1h", "shared_buffers = 2GB", "max_wal_size = 16GB", "max_connections = 300")
	pin(b, os.Getpid(), *otherCores)
	usual := os.TempDir()
	b.Setenv("TMPDIR", cmp.Or(*otherDisk, usual))
	target := mongotest.New(b, mongotest.Options{CacheGiB: 4}).Database(b)
	b.Setenv("TMPDIR", usual)
	cluster := clitest.UpIn(b, spreadOverDisks(b), "--source-nodes", "0", "--target-shards", "0", "--workers", "4", "--gateways", "2")
	pinNodes(b, cluster)
	must(pg.Command(b.Context(), "pgbench", "-i", "-q", "-s", strconv.Itoa(*pgbenchScale), pg.URL(pgtest.App)).Output())(b)
	pg.MustExec(b, pgtest.App, "ALTER TABLE pgbench_history ADD id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY")
	pg.MustExec(b, pgtest.Admin, "CHECKPOINT")

	network := &transport.Network{}
	b.Cleanup(network.Close)
	s := &scene{Cluster: cluster, b: b, control: api.NewClient(network, cluster.Control), largest: "pgbench_accounts", routed: routed}
	s.start = func(edit func(*spec.File)) {
		file := must(spec.Parse(fmt.Appendf(nil, "name: pgbench\nsource: {url: %q, app_users: [%s]}\ntarget: {url: %q, app_users: [%s]}\n",
			pg.URL(pgtest.Migrator), pgtest.App, target.MigratorURL, mongotest.AppUser), os.LookupEnv))(b)
		edit(file)
		if report := must(api.Start.Do(b.Context(), s.control, *file))(b); !report.OK() {
			b.Fatal(report.Problems)
		}
	}
	s.traffic = func(_, writesPerSecond int) production {
		if routed {
			return startTeller(b, cluster, writesPerSecond)
		}
		return startPgbench(b, pg, writesPerSecond)
	}
	if !routed {
		s.readLog = func(during func()) { receiveLogical(b, pg, during) }
	}
	return s
}

// receiveLogical runs PostgreSQL's own reader, to show what any reader of the log costs.
func receiveLogical(b *testing.B, pg *pgtest.Server, during func()) {
	pg.MustExec(b, pgtest.Admin, "CREATE PUBLICATION plain FOR ALL TABLES")
	pg.MustExec(b, pgtest.Admin, "SELECT pg_create_logical_replication_slot('plain', 'pgoutput')")
	reader := pg.Command(b.Context(), "pg_recvlogical", "--dbname", pg.URL(pgtest.Admin), "--slot", "plain",
		"--start", "--no-loop", "--file", os.DevNull, "-F", "0", "-o", "proto_version=1", "-o", "publication_names=plain")
	check(b, reader.Start())
	time.Sleep(time.Second / 2)
	during()
	check(b, reader.Process.Signal(os.Interrupt), reader.Wait())
	pg.MustExec(b, pgtest.Admin, "SELECT pg_terminate_backend(active_pid, 5000) FROM pg_replication_slots WHERE slot_name = 'plain'")
	pg.MustExec(b, pgtest.Admin, "SELECT pg_drop_replication_slot('plain')")
	pg.MustExec(b, pgtest.Admin, "DROP PUBLICATION plain")
}

// pgbench sends traffic straight to PostgreSQL, and its logs have each transaction's latency.
type pgbench struct {
	b       *testing.B
	command *exec.Cmd
	prefix  string
	// read is how much of each log has been counted.
	read map[string]int64
}

func startPgbench(b *testing.B, pg *pgtest.Server, writesPerSecond int) *pgbench {
	p := &pgbench{b: b, prefix: filepath.Join(otherDir(b), "log"), read: map[string]int64{}}
	p.command = pg.Command(b.Context(), "pgbench", "-n", "-M", "prepared", "-b", "select-only@5", "-b", "simple-update@1", "-c", "64", "-j", "4",
		"-R", strconv.Itoa(6*writesPerSecond), "-T", "3600", "-l", "--log-prefix", p.prefix, pg.URL(pgtest.App))
	check(b, p.command.Start())
	return p
}

func (p *pgbench) Latencies() (reads, writes latency.Counts) {
	var scripts [2]latency.Histogram
	for _, name := range must(filepath.Glob(p.prefix + "*"))(p.b) {
		log := must(os.Open(name))(p.b)
		text := must(io.ReadAll(io.NewSectionReader(log, p.read[name], 1<<40)))(p.b)
		check(p.b, log.Close())
		text = text[:bytes.LastIndexByte(text, '\n')+1]
		p.read[name] += int64(len(text))
		for line := range bytes.Lines(text) {
			fields := bytes.Fields(line)
			micros, script := must(strconv.Atoi(string(fields[2])))(p.b), must(strconv.Atoi(string(fields[3])))(p.b)
			scripts[script].Record(time.Duration(micros) * time.Microsecond)
		}
	}
	return scripts[0].Drain(), scripts[1].Drain()
}

func (p *pgbench) Stop(context.Context) error {
	err := p.command.Process.Kill()
	_ = p.command.Wait() // It says that it was killed.
	return err
}

// teller reads and adds to pgbench's accounts through the gateways.
type teller struct {
	reads, writes latency.Histogram
	stop          context.CancelFunc
	sender        sync.WaitGroup
}

func startTeller(b *testing.B, c *clitest.Cluster, writesPerSecond int) *teller {
	app := must(client.Dial(b.Context(), client.Config{Gateways: c.Gateways}))(b)
	ctx, stop := context.WithCancel(b.Context())
	t := &teller{stop: stop}
	b.Cleanup(func() { t.sender.Wait(); app.Close() })
	t.sender.Go(func() {
		for due := time.Now(); ctx.Err() == nil; due = due.Add(time.Duration(rand.ExpFloat64() * float64(time.Second) / float64(6*writesPerSecond))) {
			time.Sleep(time.Until(due))
			account, sent := 1+rand.N(*pgbenchScale*accountsPerScale), due
			op, times := client.Get("pgbench_accounts", account), &t.reads
			if rand.N(6) == 0 {
				op, times = client.Add("pgbench_accounts", client.Values{"abalance": 1}, account), &t.writes
			}
			app.Submit([]client.Op{op}, func(_ client.Result, err error) {
				if times.Record(time.Since(sent)); err != nil && ctx.Err() == nil {
					b.Error(err)
					stop()
				}
			})
		}
	})
	return t
}

func (t *teller) Latencies() (reads, writes latency.Counts) { return t.reads.Drain(), t.writes.Drain() }

func (t *teller) Stop(context.Context) error {
	t.stop()
	return nil
}
