package e2e

import (
	"context"
	"flag"
	"fmt"
	"os"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark/tidemark/internal/base/latency"
	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/tool/bench"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

var (
	causes        = flag.String("causes", "none,spin,log,none,elsewhere,none,start,replay,copy,sweep,ready,guards", "the steps of BenchmarkCausesOfSlowdown")
	causeSeconds  = flag.Int("cause-seconds", 5, "the longest time of each")
	topStatements = flag.Int("top-statements", 0, "list so many of Tidemark's costliest statements after each")
)

// BenchmarkCausesOfSlowdown adds the parts of a migration to a busyPostgres one at a time, and prints what pgbench and the primary feel of each.
// The controls spin and elsewhere do not touch the primary, so what they cost is due to the machine.
func BenchmarkCausesOfSlowdown(b *testing.B) {
	r := newBusyPostgres(b, "shared_preload_libraries = pg_stat_statements", "pg_stat_statements.track_planning = "+strconv.FormatBool(*topStatements > 0),
		"pg_stat_statements.track = none")
	// Only Tidemark's statements are tracked, in a database that it does not migrate.
	admin := must(pgtest.Dial(b.Context(), strings.Replace(r.pg.URL(pgtest.Admin), "/"+pgtest.Database, "/postgres", 1)))(b)
	must(admin.Exec(b.Context(), "CREATE EXTENSION pg_stat_statements; ALTER ROLE "+pgtest.Migrator+" SET pg_stat_statements.track = 'top'"))(b)
	var other *pgtest.Server
	if strings.Contains(*causes, "elsewhere") {
		other = pgtest.New(b)
		fillPgbench(b, other)
	}
	m := &primaryMeter{B: b, admin: admin, logs: bench.PgbenchLogs{Prefix: r.logs}}
	time.Sleep(2 * time.Second)
	fmt.Println("step, s | reads: p50, p99, pooled; writes: p99 (us) | % of the primary: busy, stolen | a call's us: run, queued | % of a core: senders, Tidemark | MB/s")
	for step := range strings.SplitSeq(*causes, ",") {
		for step == "sweep" && r.cluster.Status().Phase == api.Copying {
			time.Sleep(500 * time.Millisecond)
		}
		if step == "ready" {
			r.cluster.Ready()
		}
		ctx, cancel := context.WithTimeout(b.Context(), time.Duration(*causeSeconds)*time.Second)
		wait := func() { <-ctx.Done() }
		during := func(phase api.Phase) func() {
			return func() {
				read := func(s api.Status) int64 { return s.Copy.Bytes + s.Sweep.Bytes }
				first := r.cluster.Status()
				for now := first; ctx.Err() == nil && now.Phase == phase; m.bytes = read(now) - read(first) {
					time.Sleep(500 * time.Millisecond)
					now = r.cluster.Status()
				}
			}
		}
		switch kind, rate, _ := strings.Cut(step, "="); kind {
		case "none", "replay", "ready":
			m.measure(step, wait)
		case "spin": // The other cores compute.
			m.measure(step, func() { spin(ctx) })
		case "log": // A plain reader of the log.
			r.pg.MustExec(b, pgtest.Admin, "CREATE PUBLICATION plain FOR ALL TABLES")
			r.pg.MustExec(b, pgtest.Admin, "SELECT pg_create_logical_replication_slot('plain', 'pgoutput')")
			reader := r.pg.Command(ctx, "pg_recvlogical", "-d", r.pg.URL(pgtest.Admin), "-S", "plain", "--start", "-F", "0", "-f", os.DevNull, "-o", "proto_version=1", "-o", "publication_names=plain")
			check(b, reader.Start())
			m.measure(step, wait)
			_ = reader.Wait() // It says that it was killed.
			r.pg.MustExec(b, pgtest.Admin, "DROP PUBLICATION plain")
		case "elsewhere": // The copy of another server, with no throttle.
			r.cluster.Must("start", "-f", r.file(other.URL(pgtest.Migrator), ""))
			m.measure(step, during(api.Copying))
			r.cluster.Must("abort", "--accept-loss", "source")
		case "start": // The copy is held back, so what follows is replay alone.
			m.measure(step, func() { r.cluster.Must("start", "-f", r.file(r.source, "max_rate: 1B")) })
		case "copy": // With default settings, or as copy=28MB at that rate.
			if rate == "" {
				r.cluster.Must("throttle", "--max-rate", "0", "--max-slowdown", "10%")
			} else {
				r.cluster.Must("throttle", "--max-rate", rate, "--max-slowdown", "off")
			}
			m.measure(step, during(api.Copying))
		case "sweep":
			m.measure(step, during(api.Verifying))
		case "guards": // Tidemark is frozen, which leaves its triggers and checks. This must be the last step.
			for _, n := range r.cluster.Nodes {
				check(b, n.Pause())
			}
			m.measure(step, wait)
		default:
			b.Fatalf("there is no step %q", step)
		}
		cancel()
	}
}

func spin(ctx context.Context) {
	var all sync.WaitGroup
	for range runtime.GOMAXPROCS(0) - 2 {
		all.Go(func() {
			for memory := make([]byte, 8<<20); ctx.Err() == nil; {
				for i := range memory {
					memory[i] += byte(i)
				}
			}
		})
	}
	all.Wait()
}

// primaryMeter prints a line for each step.
type primaryMeter struct {
	*testing.B
	admin *pgx.Conn
	logs  bench.PgbenchLogs
	// bytes is what the step has copied or swept.
	bytes int64
}

// sessionTime is how long a session has run, and has waited for a core, in nanoseconds.
type sessionTime struct {
	kind        string
	ran, queued float64
}

func (m *primaryMeter) sessions() map[int]sessionTime {
	all := map[int]sessionTime{}
	var pid int
	var s sessionTime
	rows := must(m.admin.Query(m.Context(), `SELECT pid, CASE backend_type WHEN 'walsender' THEN 'sender' ELSE usename END FROM pg_stat_activity WHERE usename IS NOT NULL`))(m.B)
	must(pgx.ForEachRow(rows, []any{&pid, &s.kind}, func() error {
		text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/schedstat", pid)) // It may have ended.
		if _, err := fmt.Sscan(string(text), &s.ran, &s.queued); err == nil {
			all[pid] = s
		}
		return nil
	}))(m.B)
	return all
}

// ticks are those of the primary's cores.
func (m *primaryMeter) ticks() (all, idle, stolen float64) {
	var first, last int
	must(fmt.Sscanf(coresOf(primaryCores), "%d-%d", &first, &last))(m.B)
	for _, line := range strings.Split(string(must(os.ReadFile("/proc/stat"))(m.B)), "\n")[1+first : 2+last] {
		var t [8]float64
		for i, field := range strings.Fields(line)[1:9] {
			t[i] = must(strconv.ParseFloat(field, 64))(m.B)
			all += t[i]
		}
		idle, stolen = idle+t[3]+t[4], stolen+t[7]
	}
	return all, idle, stolen
}

// measure gives p99 as that of the middle second.
func (m *primaryMeter) measure(step string, run func()) {
	must(m.admin.Exec(m.Context(), "SELECT pg_stat_statements_reset()"))(m.B)
	_, _, err := m.logs.Latencies()
	check(m.B, err)
	began, before := time.Now(), m.sessions()
	all, idle, stolen := m.ticks()
	pooled, calls := latency.Counts{}, 0.0
	var readTails, writeTails []int64
	var watching sync.WaitGroup
	ended := make(chan struct{})
	watching.Go(func() {
		for last := false; !last; {
			select {
			case <-time.After(time.Second):
			case <-ended:
				last = true
			}
			reads, writes, _ := m.logs.Latencies() // It has just worked.
			latency.Merge(pooled, reads)
			if calls += float64(latency.Total(reads) + latency.Total(writes)); !last || readTails == nil {
				readTails = append(readTails, latency.Quantile(reads, 0.99).Microseconds())
				writeTails = append(writeTails, latency.Quantile(writes, 0.99).Microseconds())
			}
		}
	})
	m.bytes = 0
	run()
	close(ended)
	watching.Wait()
	seconds, ran, queued := time.Since(began).Seconds(), map[string]float64{}, 0.0
	for pid, s := range m.sessions() {
		if ran[s.kind] += s.ran - before[pid].ran; s.kind == pgtest.App {
			queued += s.queued - before[pid].queued
		}
	}
	allNow, idleNow, stolenNow := m.ticks()
	middle := func(tails []int64) int64 { return slices.Sorted(slices.Values(tails))[len(tails)/2] }
	fmt.Printf("%s %.0f | %d %d %d; %d | %.0f %.1f | %.0f %.0f | %.1f %.1f | %.0f\n", step, seconds,
		latency.Quantile(pooled, 0.5).Microseconds(), middle(readTails), latency.Quantile(pooled, 0.99).Microseconds(), middle(writeTails),
		100-100*(idleNow-idle)/(allNow-all), 100*(stolenNow-stolen)/(allNow-all), ran[pgtest.App]/calls/1e3, queued/calls/1e3,
		ran["sender"]/seconds/1e7, ran[pgtest.Migrator]/seconds/1e7, float64(m.bytes)/seconds/1e6)
	rows := must(m.admin.Query(m.Context(), `
		SELECT format('  %s ms in %s, at most %s: %s', round(total_exec_time + total_plan_time), calls, round(max_exec_time), left(regexp_replace(query, '\s+', ' ', 'g'), 90))
		FROM pg_stat_statements ORDER BY total_exec_time + total_plan_time DESC LIMIT $1`, *topStatements))(m.B)
	for _, line := range must(pgx.CollectRows(rows, pgx.RowTo[string]))(m.B) {
		fmt.Println(line)
	}
}
