package main

import (
	"context"
	"errors"
	"fmt"
)

const (
	narrowBytes = 300
	wideBytes   = 15_000
	// trafficRows is the least that gives each writer keys of its own.
	trafficRows = 1000
)

// figure is one measurement.
type figure struct {
	data      dataset
	leastRows int64
	// writes says that a run changes the source, so that each needs new data.
	writes bool
	// runs are the runs of one round, Tidemark's first.
	runs func(*rig) []run
}

var figures = map[string]figure{
	"narrow":   copyOf(dataset{tables: 1, rows: 8_000_000, rowBytes: narrowBytes}),
	"wide":     copyOf(dataset{tables: 1, rows: 200_000, rowBytes: wideBytes}),
	"megabyte": copyOf(dataset{tables: 1, rows: 2000, rowBytes: 1_000_000}),
	"tables":   copyOf(dataset{tables: 900, rows: 100, rowBytes: narrowBytes}),
	"sparse":   copyOf(dataset{tables: 1, rows: 2_000_000, rowBytes: narrowBytes, keys: sparseKeys}),
	"random":   copyOf(dataset{tables: 1, rows: 2_000_000, rowBytes: narrowBytes, keys: randomKeys}),

	"backlog":     trafficOn(1_000_000, func(r *rig) []run { return append(r.eachTool(draining(singleRows)), readBacklog) }),
	"transaction": trafficOn(5_000_000, func(*rig) []run { return []run{withTidemark(draining(oneTransaction))} }),
	"lag":         trafficOn(1_000_000, func(*rig) []run { return []run{withTidemark(lagBothWays)} }),
}

func copyOf(data dataset) figure {
	return figure{data: data, runs: func(r *rig) []run { return append(r.eachTool(copying), insertRaw) }}
}

func trafficOn(rows int64, runs func(*rig) []run) figure {
	return figure{data: dataset{tables: 1, rows: rows, rowBytes: narrowBytes}, leastRows: trafficRows, writes: true, runs: runs}
}

// scenario is what a tool is made to do.
type scenario func(context.Context, *trial, tool) ([]result, error)

func (r *rig) eachTool(s scenario) []run {
	runs := []run{withTidemark(s)}
	if r.dsync != "" {
		runs = append(runs, func(ctx context.Context, t *trial) ([]result, error) { return s.play(ctx, t, &dsync{trial: t}) })
	}
	return runs
}

func withTidemark(s scenario) run {
	return func(ctx context.Context, t *trial) ([]result, error) {
		m, err := startTidemark(ctx, t)
		if err != nil {
			return nil, err
		}
		return s.play(ctx, t, m)
	}
}

// play checks the target only once the tool has gone, so that it cannot go on working.
func (s scenario) play(ctx context.Context, t *trial, m tool) ([]result, error) {
	results, err := s(ctx, t, m)
	if err = errors.Join(err, m.close(ctx)); err == nil {
		err = t.check(ctx)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", m.label(), err)
	}
	return results, nil
}

// untilReady adds to a result the time that Tidemark takes to prove its work. The peer proves nothing.
func untilReady(ctx context.Context, m tool, elapsed func(int64) result, rows int64) ([]result, error) {
	res := elapsed(rows)
	if m, proves := m.(*tidemark); proves {
		if err := m.ready(ctx); err != nil {
			return nil, err
		}
		ready := elapsed(rows)
		res.ReadySeconds, res.ReadyCPUSeconds, res.WorkerPeakBytes = ready.Seconds, ready.CPUSeconds, ready.WorkerPeakBytes
	}
	return []result{res}, nil
}
