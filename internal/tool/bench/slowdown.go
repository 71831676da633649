package bench

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/internal/base/latency"
	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/core/spec"
)

// Stretch is a kind of stretch of time in which production's latency is measured.
type Stretch string

// The kinds. The first two have no migration, and differ only by chance.
const (
	baseline Stretch = "baseline"
	control  Stretch = "control"
	// AsFiled is a migration with the file's settings, and Unthrottled one with the throttle off.
	AsFiled     Stretch = "default"
	Unthrottled Stretch = "off"
	// ReplayAlone is a migration whose copy is held back.
	ReplayAlone Stretch = "replay"
	// Waiting begins once a migration is ready. So does Comparing, which has compare_reads at 1%, and is measured against Waiting.
	Waiting   Stretch = "ready"
	Comparing Stretch = "compared"
)

func (s Stretch) beginsReady() bool { return s == Waiting || s == Comparing }

// SlowdownOptions shapes the measurement of what a migration does to production's p99.
type SlowdownOptions struct {
	// Each round has one stretch of each of Migrations, and two with no migration, in a random order.
	Rounds     int       `json:"rounds"`
	Migrations []Stretch `json:"migrations"`
	// Rest is the length of a stretch that does no copy. Any other lasts until ready, or for Longest.
	Rest    time.Duration `json:"rest_nanoseconds"`
	Longest time.Duration `json:"longest_nanoseconds"`
	// Settle is the time after each abort that is not measured.
	Settle time.Duration `json:"settle_nanoseconds"`
}

// Validate says what is wrong with the options, if anything.
func (o SlowdownOptions) Validate() error {
	for _, kind := range o.Migrations {
		if !slices.Contains([]Stretch{AsFiled, Unthrottled, ReplayAlone, Waiting, Comparing}, kind) {
			return fmt.Errorf("--migrations takes %s, %s, %s, %s and %s, not %q", AsFiled, Unthrottled, ReplayAlone, Waiting, Comparing, kind)
		} else if kind == Comparing && !slices.Contains(o.Migrations, Waiting) {
			return fmt.Errorf("--migrations needs %s beside %s, which is measured against it", Waiting, Comparing)
		}
	}
	if o.Rounds < 1 || min(o.Rest, o.Longest) < time.Second {
		return errors.New("--rounds must be above 0, and --rest and --longest at least 1s")
	}
	return nil
}

// SlowdownReport has a finding for the control, and one for each kind of migration.
type SlowdownReport struct {
	Outcome
	Options  SlowdownOptions `json:"options"`
	Findings []Finding       `json:"findings"`
}

// Finding is what production felt in one kind of stretch.
type Finding struct {
	Stretch Stretch `json:"stretch"`
	Reads   Tail    `json:"reads"`
	Writes  Tail    `json:"writes"`
	// Course has the growth of the reads' p99, in percent, in each second that every round had.
	Course []float64 `json:"course"`
	// ReadySeconds has the time from start to ready of each migration that got there, in rising order.
	ReadySeconds []float64 `json:"ready_seconds,omitempty"`
	// ForetoldSeconds is what the last start said that it would be.
	ForetoldSeconds float64 `json:"foretold_seconds,omitempty"`
	// BytesPerSecond is the mean rate of the copy and the sweep together.
	BytesPerSecond float64 `json:"bytes_per_second"`
}

// Production returns the application's latencies since its last call.
type Production func() (reads, writes latency.Counts, err error)

// series is all stretches of one kind, by round.
type series struct {
	reads, writes []seconds
	ready         []float64
	bytes         int64
	elapsed       time.Duration
}

type experiment struct {
	*Operator
	SlowdownOptions
	file       spec.File
	production Production
	series     map[Stretch]*series
}

// Slowdown measures what migrations of the ledger do to its traffic.
func Slowdown(ctx context.Context, c *Cluster, w Workload, options SlowdownOptions, say Narrator) *SlowdownReport {
	report := &SlowdownReport{Options: options}
	play(ctx, c, w, say, &report.Outcome, func(r *run) error {
		file, err := r.data.MigrationFile(r.URLs[side.Source], r.URLs[side.Target])
		if err != nil {
			return err
		}
		r.load.Start(ctx)
		return report.measure(ctx, r.Operator, *file, func() (reads, writes latency.Counts, _ error) {
			reads, writes = r.load.Latencies()
			return reads, writes, nil
		})
	})
	return report
}

// SlowdownOf is Slowdown for any migration file, under traffic that the caller runs.
func SlowdownOf(ctx context.Context, o *Operator, file spec.File, production Production, options SlowdownOptions) *SlowdownReport {
	report := &SlowdownReport{Options: options}
	if err := report.measure(ctx, o, file, production); err != nil {
		report.fail("%v", err)
	}
	report.OK = len(report.Failures) == 0
	return report
}

func (r *SlowdownReport) measure(ctx context.Context, o *Operator, file spec.File, production Production) error {
	e := &experiment{Operator: o, SlowdownOptions: r.Options, file: file, production: production, series: map[Stretch]*series{}}
	kinds := append([]Stretch{baseline, control}, e.Migrations...)
	for _, kind := range kinds {
		e.series[kind] = new(series)
	}
	if err := retry.Sleep(ctx, e.Rest); err != nil {
		return err
	}
	for round := range e.Rounds {
		for _, i := range rand.Perm(len(kinds)) {
			if err := e.stretch(ctx, kinds[i]); err != nil {
				return fmt.Errorf("round %d, stretch %q: %w", round+1, kinds[i], err)
			}
		}
		e.Say("Finished round %d of %d.", round+1, e.Rounds)
	}
	for _, kind := range kinds[1:] {
		r.Findings = append(r.Findings, e.finding(kind))
	}
	return nil
}

// stretch measures a copy from before the start, so that the start's own cost counts.
func (e *experiment) stretch(ctx context.Context, kind Stretch) error {
	if kind.beginsReady() {
		if err := e.getReady(ctx, kind); err != nil {
			return err
		}
	}
	if _, _, err := e.production(); err != nil {
		return err
	}
	s, idle, ended := e.series[kind], kind == baseline || kind == control, make(chan struct{})
	group, groupCtx := errgroup.WithContext(ctx)
	group.Go(func() error { return s.watch(e.production, ended) })
	group.Go(func() error {
		defer close(ended)
		if idle || kind.beginsReady() {
			return retry.Sleep(groupCtx, e.Rest)
		}
		return e.migrate(groupCtx, kind, s)
	})
	if err := group.Wait(); err != nil || idle {
		return err
	}
	if _, err := api.Abort.Do(ctx, e.Control, api.AbortRequest{AcceptLoss: []string{string(side.Source)}}); err != nil {
		return err
	}
	return retry.Sleep(ctx, e.Settle)
}

// watch adds a round. It keeps the last part of a second if that is over a half.
func (s *series) watch(production Production, ended <-chan struct{}) error {
	var reads, writes seconds
	defer func() { s.reads, s.writes = append(s.reads, reads), append(s.writes, writes) }()
	for last := false; !last; {
		began := time.Now()
		select {
		case <-time.After(time.Second):
		case <-ended:
			if last = true; time.Since(began) < time.Second/2 {
				return nil
			}
		}
		newReads, newWrites, err := production()
		if err != nil {
			return err
		}
		// A second with no answer has no p99. Its requests count in the second that answers them.
		if len(newReads) > 0 {
			reads = append(reads, newReads)
		}
		if len(newWrites) > 0 {
			writes = append(writes, newWrites)
		}
	}
	return nil
}

func (e *experiment) migrate(ctx context.Context, kind Stretch, s *series) error {
	file, longest, began := e.file, e.Longest, time.Now()
	switch kind {
	case Unthrottled:
		file.MaxSlowdownPercent = new(0)
	case ReplayAlone:
		file.MaxBytesPerSecond, longest = 1, e.Rest
	}
	if err := e.Start(ctx, &file); err != nil {
		return err
	}
	status, err := e.Await(ctx, func(status api.Status) (bool, error) {
		ready, err := Ready(status)
		return ready || time.Since(began) >= longest, err
	})
	if status.Ready {
		s.ready = append(s.ready, time.Since(began).Seconds())
	}
	s.bytes, s.elapsed = s.bytes+status.Copy.Bytes+status.Sweep.Bytes, s.elapsed+time.Since(began)
	return err
}

// getReady returns once a migration has been ready, and has compared reads if it is to, for Settle.
func (e *experiment) getReady(ctx context.Context, kind Stretch) error {
	file := e.file
	if file.MaxSlowdownPercent, file.CompareReadsPercent = new(0), 0; kind == Comparing {
		file.CompareReadsPercent = 1
	}
	if err := e.Start(ctx, &file); err != nil {
		return err
	}
	waiting, cancel := context.WithTimeout(ctx, e.Longest)
	defer cancel()
	if _, err := e.Await(waiting, func(status api.Status) (bool, error) {
		ready, err := Ready(status)
		return ready && (kind == Waiting || status.ComparedReads != nil && status.ComparedReads.Equal > 0), err
	}); err != nil {
		return err
	}
	return retry.Sleep(ctx, e.Settle)
}

// finding compares the control with the baseline, and a migration with both.
func (e *experiment) finding(kind Stretch) Finding {
	s, without := e.series[kind], series{reads: slices.Clone(e.series[baseline].reads), writes: slices.Clone(e.series[baseline].writes)}
	f := Finding{Stretch: kind, ReadySeconds: slices.Sorted(slices.Values(s.ready))}
	if kind == Comparing {
		without = *e.series[Waiting]
	} else if kind != control {
		for round := range e.Rounds {
			without.reads[round] = slices.Concat(without.reads[round], e.series[control].reads[round])
			without.writes[round] = slices.Concat(without.writes[round], e.series[control].writes[round])
		}
	}
	if s.elapsed > 0 {
		f.BytesPerSecond, f.ForetoldSeconds = float64(s.bytes)/s.elapsed.Seconds(), e.foretold
	}
	f.Reads, f.Writes = compareTails(without.reads, s.reads), compareTails(without.writes, s.writes)
	f.Course = course(without.reads, s.reads)
	return f
}

func (g Growth) String() string {
	return fmt.Sprintf("%+.0f%% (%+.0f to %+.0f)", g.Percent, g.Low, g.High)
}

// Text implements Report.
func (r *SlowdownReport) Text() string {
	if !r.OK {
		return new(sheet).close(&r.Outcome, "")
	}
	const shownSeconds = 20
	var s sheet
	for _, f := range r.Findings {
		for i, tail := range []Tail{f.Reads, f.Writes} {
			s.line(string(f.Stretch)+[]string{" reads", " writes"}[i], "p99 %s, %v; pooled %v", duration(tail.P99Seconds), tail.Typical, tail.Pooled)
		}
		if f.Stretch != control {
			s.line("", "reads, %% by second: %+.0f", f.Course[:min(len(f.Course), shownSeconds)])
		}
		if n := len(f.ReadySeconds); n > 0 {
			s.line("", "%.0f MB/s; %d of %d ready, after %s (%.2f to %.2f); foretold %s", f.BytesPerSecond/1e6,
				n, r.Options.Rounds, duration(f.ReadySeconds[n/2]), f.ReadySeconds[0], f.ReadySeconds[n-1], duration(f.ForetoldSeconds))
		} else if f.Stretch != control && !f.Stretch.beginsReady() {
			s.line("", "%.0f MB/s; none was ready", f.BytesPerSecond/1e6)
		}
	}
	return "\n" + strings.TrimSpace(s.String())
}
