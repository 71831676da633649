package main

import (
	"context"
	"errors"
	"fmt"
	"os"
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
	// runs are the runs of one round, Tidemark's first.
	runs func(*rig) []run
}

var smallPeak, largePeak = peakOn(20_000, 0, trafficRows), peakOn(724_000, 4000, 3*trafficRows)

var figures = map[string]figure{
	"families":      families(withStores(drainAndWriteSteadily)),
	"families-back": families(switching(drainBack)),

	"narrow":   copyOf(dataset{tables: 1, rows: 8_000_000, rowBytes: narrowBytes}),
	"wide":     copyOf(dataset{tables: 1, rows: 200_000, rowBytes: wideBytes}),
	"megabyte": copyOf(dataset{tables: 1, rows: 2000, rowBytes: 1_000_000}),
	"tables":   copyOf(dataset{tables: 900, rows: 100, rowBytes: narrowBytes}),
	"sparse":   copyOf(dataset{tables: 1, rows: 2_000_000, rowBytes: narrowBytes, keys: sparseKeys}),
	"random":   copyOf(dataset{tables: 1, rows: 2_000_000, rowBytes: narrowBytes, keys: randomKeys}),
	"uuid":     copyOf(dataset{tables: 1, rows: 8_000_000, rowBytes: narrowBytes, keys: uuidKeys}),
	"jsonb":    copyOf(dataset{tables: 1, rows: 200_000, rowBytes: wideBytes, jsonb: true}),
	"parts":    copyOf(dataset{tables: 1, rows: 8_000_000, rowBytes: narrowBytes, partitions: 64}),
	"busy":     trafficOn(8_000_000, func(r *rig) []run { return r.eachTidemark(copyingUnderWrites) }),

	"backlog": trafficOn(8_000_000, func(r *rig) []run {
		return r.withLimits(r.eachTool(draining(singleRows)), plainWrites, readBacklog)
	}),
	"transaction": trafficOn(5_000_000, func(r *rig) []run { return r.eachTidemark(draining(oneTransaction)) }),
	"lag":         trafficOn(1_000_000, func(r *rig) []run { return r.eachTidemark(switching(lagBothWays)) }),
	"regret":      trafficOn(1_000_000, func(r *rig) []run { return r.eachTidemark(switching(rollBackAtOnce)) }),
	"application": trafficOn(1_000_000, func(r *rig) []run { return r.eachTidemark(switching(aroundFinish)) }),
	"return":      trafficOn(2_000_000, func(r *rig) []run { return r.eachTidemark(switching(drainBack)) }),

	"peak":             smallPeak,
	"peak-large":       largePeak,
	"peak-mixed":       mixedOf(smallPeak),
	"peak-large-mixed": mixedOf(largePeak),

	"backlog-wide":  wideInserts(false, draining(singleRows)),
	"backlog-jsonb": wideInserts(true, draining(singleRows)),
	"return-wide":   wideInserts(false, switching(drainBack)),
	"return-jsonb":  wideInserts(true, switching(drainBack)),
}

func copyOf(data dataset) figure {
	return figure{data: data, runs: func(r *rig) []run { return r.withLimits(r.eachTool(copying), plainInserts(false), plainInserts(true)) }}
}

func trafficOn(rows int64, runs func(*rig) []run) figure {
	return figure{data: dataset{tables: 1, rows: rows, rowBytes: narrowBytes}, leastRows: trafficRows, runs: runs}
}

func peakOn(rows, smallRows, leastRows int64) figure {
	return figure{data: dataset{tables: 900, rows: rows, smallRows: smallRows, rowBytes: narrowBytes}, leastRows: leastRows, runs: func(r *rig) []run {
		return r.eachTidemark(withStores(throughThePeak))
	}}
}

func wideInserts(jsonb bool, s scenario) figure {
	return figure{data: dataset{tables: 1, rowBytes: wideBytes, jsonb: jsonb}, leastRows: trafficRows, runs: func(r *rig) []run { return r.eachTidemark(s) }}
}

// withLimits adds the runs that show what the servers can do, if they were asked for.
func (r *rig) withLimits(runs []run, limits ...run) []run {
	if r.limits {
		return append(runs, limits...)
	}
	return runs
}

// tool is a migration tool, for one run.
type tool interface {
	// copy starts a migration, and returns once the target has every row and index.
	copy(context.Context) error
	// follow is copy for a tool that must then go on to follow the log.
	follow(context.Context) error
	pause(ctx context.Context, paused bool) error
	// label says what the tool is, and pids are its processes.
	label() string
	pids() []int
	// close ends the tool and removes what it made in the source.
	close(context.Context) error
}

// scenario is what a tool is made to do.
type scenario func(context.Context, *trial, tool) error

func (r *rig) eachTool(s scenario) []run {
	runs := r.eachTidemark(s)
	if r.dsync != "" {
		runs = append(runs, func(ctx context.Context, t *trial) error { return s.play(ctx, t, &dsync{trial: t}) })
	}
	return runs
}

func (r *rig) eachTidemark(s scenario) (runs []run) {
	for _, program := range r.tidemarks {
		runs = append(runs, func(ctx context.Context, t *trial) error {
			m, err := startTidemark(ctx, t, program)
			if err != nil {
				return err
			}
			return s.play(ctx, t, m)
		})
	}
	return runs
}

// play checks the target only once the tool cannot go on working. Tidemark is paused for that, since an abort closes the copy.
func (s scenario) play(ctx context.Context, t *trial, m tool) error {
	err := s(ctx, t, m)
	_, aborts := m.(*tidemark)
	if err == nil && aborts && !t.finished {
		err = errors.Join(m.pause(ctx, true), t.check(ctx))
		if err == nil {
			fmt.Fprintln(os.Stderr, "every value is equal")
		}
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "cleaning up after:", err)
	}
	if err = errors.Join(err, m.close(ctx)); err == nil && !aborts {
		err = t.check(ctx)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", m.label(), err)
	}
	return nil
}

func copying(ctx context.Context, t *trial, m tool) error { return t.timeCopy(ctx, m, m.copy) }

func (t *trial) timeCopy(ctx context.Context, m tool, start func(context.Context) error) error {
	elapsed := t.stopwatch("copy", m.label(), m.pids)
	if err := start(ctx); err != nil {
		return err
	}
	return t.untilReady(ctx, m, elapsed, t.data.allRows())
}

// untilReady reports a result, with the time that Tidemark takes to prove its work. The peer proves nothing.
func (t *trial) untilReady(ctx context.Context, m tool, elapsed func(int64) result, rows int64) error {
	res := elapsed(rows)
	if m, proves := m.(*tidemark); proves {
		if err := m.ready(ctx); err != nil {
			return err
		}
		ready := elapsed(rows)
		res.ReadySeconds, res.ReadyCPUSeconds, res.PeakBytes, res.ReadBytes = ready.Seconds, ready.CPUSeconds, ready.PeakBytes, ready.ReadBytes
	}
	t.report(res)
	return nil
}
