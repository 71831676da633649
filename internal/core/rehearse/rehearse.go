// Package rehearse fills a scratch database with a sample of the source, estimates the migration from how long that
// took, and reviews what the application's tests have done there. It needs no cluster, and only reads the source.
package rehearse

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/base/fanout"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// A rehearsal has no check, replay, gates or workers to wait for. A migration takes startSeconds with no rows, and underReplay
// times as long over its steps: see journal/a-rehearsal.md.
const startSeconds, underReplay = 1.6, 1.5

// Scratch is a database beside the target that holds nothing but a rehearsal. It may be used from many goroutines.
type Scratch interface {
	// Claim marks an empty database as a rehearsal's. It changes nothing if it refuses.
	Claim(ctx context.Context) error
	// Create makes the tables' collections, sharded as the target's would be.
	Create(ctx context.Context) error
	// Load stores rows, but for those that the target cannot hold.
	Load(ctx context.Context, t *record.Table, entries []side.Entry) ([]side.Rejection, error)
	// ReadBack reads the documents of some keys and maps them to rows, as a sweep does.
	ReadBack(ctx context.Context, t *record.Table, keys []record.Key) error
	// Index builds a table's indexes and claims.
	Index(ctx context.Context, t *record.Table) error
	// IndexNothing builds the indexes of an empty collection and drops them. It returns how long the build took.
	IndexNothing(ctx context.Context, t *record.Table) (time.Duration, error)
	// DocumentBytes returns the size of a table's documents.
	DocumentBytes(ctx context.Context, t *record.Table) (int64, error)
	// KeepCounters stores those from which the clients draw numbers in a rehearsal.
	KeepCounters(ctx context.Context, counters []side.Counter) error
	// Open sets the validators, begins to record scans and lets the application in. It keeps the names of the foreign keys that the sample breaks.
	Open(ctx context.Context, broken []string) (warnings []string, err error)

	// Survey says what has happened since Open, beside the documents. It fails unless Open has succeeded.
	Survey(ctx context.Context) (Survey, error)
	// Visit gives each of a table's documents as a row, or with the reason why it is none.
	Visit(ctx context.Context, t *record.Table, visit func(side.Entry)) error
	// Remove drops a rehearsal's database, and refuses any other. It reports whether there was one.
	Remove(ctx context.Context) (bool, error)
	Close()
}

// Options says how much to copy, and how.
type Options struct {
	// SampleBytes is about the most to read of all tables. As much again may be read for the rows that those refer to.
	SampleBytes int64
	// Slots is how many ranges are copied at once.
	Slots int
}

// Report is what a rehearsal has copied, and what follows for the whole.
type Report struct {
	Tables int `json:"tables"`
	// WholeTables counts those that were copied in full.
	WholeTables int   `json:"whole_tables"`
	SampledRows int64 `json:"sampled_rows"`
	// ParentRows were copied beside those, since the sample refers to them.
	ParentRows int64 `json:"parent_rows"`
	Rows       int64 `json:"estimated_rows"`
	// Seconds is the time to ready, and the sum of the steps'.
	Seconds       float64 `json:"estimated_seconds"`
	Steps         []Step  `json:"steps"`
	DocumentBytes int64   `json:"estimated_document_bytes"`
	DiskBytes     int64   `json:"estimated_disk_bytes"`
	// Unfit has the rows that the target cannot hold.
	Unfit    Findings `json:"unfit"`
	Warnings []string `json:"warnings"`
}

// Step is a part of the way to ready.
type Step struct {
	Name      string  `json:"name"`
	Measured  float64 `json:"measured_seconds"`
	Estimated float64 `json:"estimated_seconds"`
}

// Fill makes the scratch database. The source must have been opened for these tables, outside any migration.
func Fill(ctx context.Context, source side.Side, tables []*record.Table, scratch Scratch, o Options) (Report, error) {
	sizes, err := source.Sizes(ctx)
	if err != nil {
		return Report{}, fmt.Errorf("measure the source: %w", err)
	}
	f := &filler{source: source, scratch: scratch, Options: o, links: linksOf(tables)}
	if err := f.divide(ctx, tables, sizes); err != nil {
		return Report{}, err
	}
	if err := scratch.Claim(ctx); err != nil {
		return Report{}, err
	}
	if err := f.fill(ctx); err != nil {
		return Report{}, fmt.Errorf("%w\nThe scratch database is incomplete: remove it with --remove", err)
	}
	return f.report, nil
}

func (f *filler) fill(ctx context.Context) error {
	began := time.Now()
	if err := f.scratch.Create(ctx); err != nil {
		return fmt.Errorf("make the collections: %w", err)
	}
	creating := time.Since(began).Seconds()
	if err := f.eachSample(ctx, f.timeEmptyBuild); err != nil {
		return err
	}
	copying, err := timed(ctx, f, "copy", f.pieces, f.copyPiece)
	if err != nil {
		return err
	}
	if err := f.eachSample(ctx, f.weigh); err != nil {
		return err
	}
	if err := f.addParents(ctx); err != nil {
		return err
	}
	indexing, err := timed(ctx, f, "indexes", f.samples, f.index)
	if err != nil {
		return err
	}
	sweeping, err := timed(ctx, f, "sweep", f.pieces, f.sweepPiece)
	if err != nil {
		return err
	}
	f.sumUp(Step{Name: "start", Estimated: startSeconds}, Step{"collections", creating, creating * underReplay}, copying, indexing, sweeping)
	if err := f.count(ctx); err != nil {
		return fmt.Errorf("make the counters: %w", err)
	}
	warnings, err := f.scratch.Open(ctx, f.links.broken())
	f.report.Warnings = append([]string{}, warnings...)
	return err
}

// count comes after the sample has been read, so that no row of it has a later number.
func (f *filler) count(ctx context.Context) error {
	if f.source.As.Noter == nil {
		return nil
	}
	counters, err := f.source.As.Noter.LastNumbers(ctx)
	if err != nil || len(counters) == 0 {
		return err
	}
	return f.scratch.KeepCounters(ctx, counters)
}

func (f *filler) eachSample(ctx context.Context, do func(context.Context, *sample) error) error {
	return fanout.Each(ctx, f.samples, f.Slots, func(ctx context.Context, s *sample) error { return s.blame(do(ctx, s)) })
}

func (f *filler) timeEmptyBuild(ctx context.Context, s *sample) (err error) {
	if s.large {
		s.emptyBuild, err = f.scratch.IndexNothing(ctx, s.table)
	}
	return err
}

func (f *filler) weigh(ctx context.Context, s *sample) (err error) {
	s.documentBytes, err = f.scratch.DocumentBytes(ctx, s.table)
	return err
}

func (f *filler) index(ctx context.Context, s *sample) (work, error) {
	growth := s.scale() * float64(max(s.rows, 1)) / float64(max(s.rows+s.parents, 1))
	return work{fixed: s.emptyBuild, growth: max(growth, 1)}, s.blame(f.scratch.Index(ctx, s.table))
}

// work is how one item's time would grow with the whole of its table.
type work struct {
	took, fixed time.Duration
	growth      float64
	// of, if set, gives the growth once the step is over.
	of *sample
}

// timed does a step's items in the slots, and estimates the step for all rows.
func timed[T any](ctx context.Context, f *filler, name string, items []T, do func(context.Context, T) (work, error)) (Step, error) {
	began, works := time.Now(), make([]work, len(items))
	err := fanout.Run(ctx, len(items), f.Slots, func(ctx context.Context, i int) (err error) {
		began := time.Now()
		works[i], err = do(ctx, items[i])
		works[i].took = time.Since(began)
		return err
	})
	took := time.Since(began).Seconds()
	return Step{name, took, took * growthOf(works) * underReplay}, err
}

// growthOf weighs each item's growth by its time.
func growthOf(works []work) float64 {
	var measured, whole float64
	for _, w := range works {
		if w.of != nil {
			w.growth = w.of.scale()
		}
		fixed := min(w.fixed, w.took)
		measured, whole = measured+w.took.Seconds(), whole+fixed.Seconds()+(w.took-fixed).Seconds()*w.growth
	}
	if measured == 0 {
		return 1
	}
	return whole / measured
}

func (f *filler) sumUp(steps ...Step) {
	r := &f.report
	r.Tables, r.Steps = len(f.samples), steps
	for step := range slices.Values(steps) {
		r.Seconds += step.Estimated
	}
	for _, s := range f.samples {
		if !s.partial {
			r.WholeTables++
		}
		r.SampledRows, r.ParentRows, r.Rows = r.SampledRows+s.rows, r.ParentRows+s.parents, r.Rows+int64(float64(s.rows)*s.scale())
		r.DocumentBytes += int64(float64(s.documentBytes) * s.scale())
		r.DiskBytes += s.diskBytes()
	}
}
