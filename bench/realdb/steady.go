package main

import (
	"context"
	"fmt"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/tidemark/tidemark/internal/base/retry"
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
		if step == "cutover" || step == "rollback" {
			began := time.Now()
			limited, cancel := context.WithTimeout(ctx, 45*time.Second)
			err := m.ready(limited)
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
		if err := retry.Sleep(ctx, 2*time.Second); err != nil {
			return err
		}
		elapsed, before := t.stopwatch(step, m.label(), m.pids), load.written.Load()
		shards, routers := cpuOfAll(t.mongoPIDs[:4]), cpuOfAll(t.mongoPIDs[5:])
		lags, err := t.probe(ctx, stores[0], stores[1], t.data.rows+int64(i)*100_000)
		if err != nil {
			return err
		}
		r := elapsed(load.written.Load() - before)
		each := 1e6 / float64(r.Rows)
		fmt.Printf("@%s %.1fk T%.0f P%.0f M%.0f(%.0f+%.0f) lag %.2f %.2f\n", step, r.RowsPerSecond/1000, r.CPUSeconds.Own*each, r.CPUSeconds.Postgres*each, r.CPUSeconds.Mongo*each, (cpuOfAll(t.mongoPIDs[:4])-shards)*each, (cpuOfAll(t.mongoPIDs[5:])-routers)*each, lags.P50Seconds, lags.P99Seconds)
	}
	load.stop()
	time.Sleep(time.Second)
	fmt.Println("@compared:", m.ready(ctx), m.pause(ctx, true), t.check(ctx))
	_, _ = m.down(ctx), t.rig.close(ctx)
	os.Exit(0)
	return nil
}
