package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
	"go.mongodb.org/mongo-driver/v2/bson"
)

func init() {
	figures["steady"] = figure{data: dataset{tables: 900, rows: 20_000, rowBytes: narrowBytes}, leastRows: trafficRows, runs: func(r *rig) []run {
		return r.eachTidemark(withStores(steadily))
	}}
}

// steadily copies at rest, and then takes the steps in STEPS: a switch, a rate, or the knobs for one measurement.
func steadily(ctx context.Context, t *trial, m *tidemark, source rowStore, target documentStore) error {
	if _, err := t.app.Exec(ctx, bumpEachFunction); err != nil {
		return err
	}
	stores := []store{spreadRows{rowStore: source}, spreadDocuments{target}}
	load := t.startLoad(ctx, stores[0])
	time.Sleep(2 * time.Second)
	load.stop()
	began := time.Now()
	if err := m.follow(ctx); err != nil {
		return err
	}
	if err := m.ready(ctx); err != nil {
		return err
	}
	fmt.Printf("@%s ready %.0fs\n", m.label(), time.Since(began).Seconds())
	if path := os.Getenv("RIGINFO"); path != "" {
		_ = os.WriteFile(path, fmt.Appendf(nil, "DIR=%s\nMONGO='%s'\nPG='%s'\nMPIDS='%s'\nTPIDS='%s'\nPGPID=%d\n", m.dir, t.targetURL, t.sourceURL, strings.Trim(fmt.Sprint(t.mongoPIDs), "[]"), strings.Trim(fmt.Sprint(m.pids()), "[]"), t.postgresPIDs[0]), 0o600)
	}
	load = t.startLoad(ctx, stores[0])
	defer func() { load.stop() }()
	for i, step := range strings.Fields(os.Getenv("STEPS")) {
		if rate, err := strconv.Atoi(step); err == nil {
			load.stop()
			t.writesPerSecond = rate
			load = t.startLoad(ctx, stores[0])
			continue
		}
		if step == "cutover" && stores[0] != store(spreadRows{rowStore: source}) || step == "rollback" && stores[0] == store(spreadRows{rowStore: source}) {
			continue
		}
		if step == "rollback!" {
			began := time.Now()
			output, err := m.run(ctx, "rollback")
			fmt.Printf("@rollback at once: %.80q took %.1f %.400v\n", output, time.Since(began).Seconds(), err)
			if err == nil {
				load.stop()
				stores[0], stores[1] = stores[1], stores[0]
				load = t.startLoad(ctx, stores[0])
			}
			continue
		}
		if step == "cutover" || step == "rollback" {
			began := time.Now()
			limited, cancel := context.WithTimeout(ctx, 45*time.Second)
			err := m.readyTelling(limited)
			fmt.Printf("@ready %.1f\n", time.Since(began).Seconds())
			var pause time.Duration
			if err == nil {
				pause, err = m.flip(limited, step)
			}
			if cancel(); err != nil {
				fmt.Printf("@%s failed: %.400s\n", step, err.Error())
				continue
			}
			fmt.Printf("@%s pause %.2f took %.1f\n", step, pause.Seconds(), time.Since(began).Seconds())
			load.stop()
			stores[0], stores[1] = stores[1], stores[0]
			if back, err := strconv.Atoi(os.Getenv("BACK")); err == nil {
				t.writesPerSecond = back
			}
			load = t.startLoad(ctx, stores[0])
			continue
		}
		if path := os.Getenv("KNOBS"); path != "" {
			_ = os.WriteFile(path, []byte(step), 0o600)
		}
		if err := retry.Sleep(ctx, map[bool]time.Duration{false: 3 * time.Second}[strings.HasPrefix(step, "probe")]); err != nil {
			return err
		}
		elapsed, before := t.stopwatch(step, m.label(), m.pids), load.written.Load()
		shards, routers := cpuOfAll(t.mongoPIDs[:4]), cpuOfAll(t.mongoPIDs[5:])
		threads := threadTimes(t.mongoPIDs[:4])
		lags := &lag{}
		if strings.HasPrefix(step, "slow") {
			slowLog(ctx, -1)
			time.Sleep(t.duration)
			slowLog(ctx, 100)
		} else if strings.HasPrefix(step, "probe") {
			var err error
			if lags, err = t.probe(ctx, stores[0], stores[1], t.data.rows+int64(i)*100_000); err != nil {
				return err
			}
		} else {
			time.Sleep(t.duration)
		}
		var storing float64
		for name, seconds := range threadTimes(t.mongoPIDs[:4]) {
			if name == "eviction-ser" || name == "Checkpointer" {
				storing += seconds - threads[name]
			}
		}
		r := elapsed(load.written.Load() - before)
		each := 1e6 / float64(r.Rows)
		fmt.Printf("@%s %.1fk T%.0f P%.0f M%.0f=%.0f+%.0f+%.0f", step, r.RowsPerSecond/1000, r.CPUSeconds.Own*each, r.CPUSeconds.Postgres*each, r.CPUSeconds.Mongo*each, (cpuOfAll(t.mongoPIDs[:4])-shards-storing)*each, storing*each, (cpuOfAll(t.mongoPIDs[5:])-routers)*each)
		if lags.Probes > 0 {
			fmt.Printf(" lag %.2f %.2f", lags.P50Seconds, lags.P99Seconds)
		}
		fmt.Println()
	}
	load.stop()
	if dir := os.Getenv("KEEP"); dir != "" {
		for i, p := range trialCluster.Processes() {
			_ = os.WriteFile(fmt.Sprint(dir, "/mongo", i, ".log"), []byte(p.Log()), 0o600)
		}
		_ = exec.Command("sh", "-c", `cd "$0" && find . -name '*.log' -size -20M -exec cp --parents {} "$1" \;`, m.dir, dir).Run()
	}
	time.Sleep(time.Second)
	fmt.Println("@compared:", m.ready(ctx), m.pause(ctx, true), t.check(ctx))
	_ = m.down(ctx)
	trialCluster.Stop()
	_ = trialPostgres.Close()
	os.Exit(0)
	return nil
}

var (
	trialCluster  *mongotest.Cluster
	trialPostgres *pgtest.Server
)

func slowLog(ctx context.Context, ms int) {
	for _, p := range trialCluster.Processes() {
		if _, err := p.Run(ctx, bson.D{{Key: "profile", Value: 0}, {Key: "slowms", Value: ms}}); err != nil {
			fmt.Println(err)
		}
	}
}

func threadTimes(pids []int) map[string]float64 {
	times := map[string]float64{}
	for _, pid := range pids {
		tasks, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*", pid))
		for _, task := range tasks {
			name, _ := os.ReadFile(task + "/comm")
			stat, _ := os.ReadFile(task + "/schedstat")
			var ns float64
			_, _ = fmt.Sscan(string(stat), &ns)
			times[strings.TrimRight(string(name), "0123456789-\n ")] += ns / 1e9
		}
	}
	return times
}

func (m *tidemark) readyTelling(ctx context.Context) error {
	began, last := time.Now(), ""
	m.observe = func(s status) {
		if now := strings.Join(s.Blockers, "; "); now != last && os.Getenv("THREADS") != "" {
			last = now
			fmt.Printf("  %.1f %.200s\n", time.Since(began).Seconds(), now)
		}
	}
	defer func() { m.observe = nil }()
	return m.ready(ctx)
}
