package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/test/faults/history"
	"github.com/tidemark/tidemark/test/faults/load"
)

const (
	// copySeconds is about how long the cap makes each copy take.
	copySeconds = 6
	// accountCount is few enough that transfers often meet.
	accountCount = 64
)

// drill takes a cluster through migration after migration, under load.
type drill struct {
	*operator
	options
	recorder *history.Recorder
	load     *load.Load
	trouble  trouble
	aborts   int
	// firstWave has the rows of the table that an earlier wave has moved.
	firstWave []int64
}

// trouble is what befalls the cluster at each stage of a round.
type trouble interface {
	whileCopying(ctx context.Context) error
	betweenSwitches(ctx context.Context, live side.Role) error
	// duringSwitch must call begin, which starts the command. Kill ends it, and done says that it has ended.
	duringSwitch(ctx context.Context, to side.Role, begin, kill func(), done <-chan struct{}) error
	afterAbort(ctx context.Context) error
}

// startLoad runs the load, and records the status, until stop is called.
func (d *drill) startLoad(ctx context.Context) (stop func()) {
	background, cancel := context.WithCancel(ctx)
	var running sync.WaitGroup
	running.Go(func() { d.load.Run(background) })
	op := d.operator
	running.Go(func() { op.watch(background, d.recorder) })
	return func() {
		cancel()
		running.Wait()
	}
}

func (d *drill) run(ctx context.Context) error {
	defer d.startLoad(ctx)()
	for {
		if err := d.round(ctx); err != nil {
			return err
		}
		release := d.load.Hold()
		err := d.audit(ctx)
		if err != nil || d.aborts+1 >= d.migrations && d.recorder.Now() >= d.duration {
			return err
		}
		release()
		if err := d.abort(ctx); err != nil {
			return err
		}
	}
}

// pace returns the lines of a migration file that make the copy take about so long, or longer if the throttle is on.
func (d *drill) pace(seconds int64) string {
	lines := fmt.Sprintf("max_rate: %d\n", (d.keys*5/2+130000)*load.RowBytes/seconds)
	if os.Getenv("BIG") != "" {
		lines = ""
	}
	if !d.throttle {
		lines += "max_slowdown: off\n"
	}
	return lines
}

func (d *drill) round(ctx context.Context) error {
	d.load.SetCopying(true)
	d.load.SetAborting(false)
	migration, err := d.start(ctx, d.pace(copySeconds))
	if err != nil {
		return err
	}
	if err := errors.Join(d.load.Join(ctx, migration), d.trouble.whileCopying(ctx)); err != nil {
		return err
	}
	for range d.switches {
		status, err := d.awaitReady(ctx)
		if err != nil {
			return err
		}
		if d.load.SetCopying(false); status.Live == side.Target {
			d.load.Echo(ctx, side.Target)
		}
		if err := d.trouble.betweenSwitches(ctx, status.Live); err != nil {
			return err
		}
		if err := d.switchOver(ctx, d.trouble); err != nil {
			return err
		}
	}
	return nil
}

func verbOf(to side.Role) string {
	return map[side.Role]string{side.Target: "cutover", side.Source: "rollback"}[to]
}

func (d *drill) switchOver(ctx context.Context, t trouble) error {
	status, err := d.awaitReady(ctx)
	if err != nil {
		return err
	}
	s := history.Switch{Span: history.Span{Start: d.recorder.Now()}, To: status.Live.Other()}
	commandCtx, kill := context.WithTimeout(ctx, patience)
	defer kill()
	done := make(chan struct{})
	command := func() {
		defer close(done)
		cmd := d.command(commandCtx, verbOf(s.To))
		output, _ := cmd.CombinedOutput()
		s.Output, s.Exit = string(output), cmd.ProcessState.ExitCode()
	}
	err = t.duringSwitch(ctx, s.To, func() { go command() }, kill, done)
	<-done
	if errors.Is(commandCtx.Err(), context.DeadlineExceeded) {
		err = errors.Join(err, errors.New("the command did not end"))
	}
	if err == nil {
		status, err = d.awaitReady(ctx)
		err = errors.Join(err, d.awaitWrites(ctx))
	}
	s.End, s.Live = d.recorder.Now(), status.Live
	d.recorder.Add(history.Event{Switch: &s})
	slog.Info("switch", "at", s.Start, "to", s.To, "live", s.Live, "exit", s.Exit, "output", s.Output)
	return err
}

func (d *drill) phase() string {
	status := d.latest.Load()
	if status.Phase == api.Replicating {
		return string(status.Live) + " live"
	}
	return string(status.Phase)
}

// suffer makes a fault, heals it once hold returns, and waits for the cluster to recover.
func (d *drill) suffer(ctx context.Context, f fault, phase string, hold func(), recovered func(context.Context) error) error {
	f.Start, f.Phase = d.recorder.Now(), phase
	heal, err := f.inject()
	if err != nil {
		return err
	}
	slog.Info("fault", "at", f.Start, "kind", f.Kind, "role", f.Role, "node", f.Node, "phase", phase)
	hold()
	if err = heal(); err == nil {
		err = recovered(ctx)
	}
	f.End = d.recorder.Now()
	d.recorder.Add(history.Event{Fault: &f.Fault})
	return err
}

func (d *drill) awaitWrites(ctx context.Context) error {
	since := d.recorder.Now()
	return await(ctx, "writes", func(context.Context) error {
		if !d.load.SavedSince(since) {
			return errors.New("the keys of some shard take none")
		}
		return nil
	})
}

// audit records both sides, while the load is held. A write of unknown outcome
// may still land, so it starts again if the live side changes meanwhile.
func (d *drill) audit(ctx context.Context) error {
	return await(ctx, "both sides to be read", func(ctx context.Context) error {
		live := d.latest.Load().Live
		before, err := d.load.Contents(ctx, live)
		if err != nil {
			return err
		}
		if output, err := d.command(ctx, "verify").CombinedOutput(); err != nil {
			return fmt.Errorf("verify: %w: %s", err, output)
		}
		standby, err := d.load.Contents(ctx, live.Other())
		if err != nil {
			return err
		}
		after, err := d.load.Contents(ctx, live)
		if err != nil || !slices.EqualFunc(before, after, func(a, b history.Contents) bool { return maps.Equal(a.Rows, b.Rows) }) {
			return errors.Join(errors.New("the live side did not stay still"), err)
		}
		if err := d.load.AuditCoins(ctx); err != nil {
			return err
		}
		if err := d.auditExtras(ctx); err != nil {
			return err
		}
		for _, c := range append(standby, after...) {
			d.recorder.Add(history.Event{Contents: &c})
		}
		return nil
	})
}

func (d *drill) abort(ctx context.Context) error {
	for d.latest.Load().Live == side.Target {
		if err := errors.Join(d.switchOver(ctx, calm{}), retry.Sleep(ctx, 2*statusPause)); err != nil {
			return err
		}
	}
	d.load.SetAborting(true)
	if err := d.insist(ctx, []api.Phase{api.Aborting, api.Aborted}, "abort"); err != nil {
		return err
	}
	if _, err := d.awaitStatus(ctx, "the abort", func(s api.Status) bool { return s.Phase == api.Aborted }); err != nil {
		return err
	}
	d.aborts++
	if err := errors.Join(d.recordAborted(ctx), d.trouble.afterAbort(ctx)); err != nil {
		return err
	}
	return d.recordAborted(ctx)
}

func (d *drill) recordAborted(ctx context.Context) error {
	return await(ctx, "the target to be read", func(ctx context.Context) error {
		contents, err := d.load.Leftovers(ctx)
		for _, c := range contents {
			c.Aborts = d.aborts
			d.recorder.Add(history.Event{Contents: &c})
		}
		return err
	})
}

// calm makes no faults, and leaves time for those that something else makes.
type calm struct{}

func (calm) whileCopying(context.Context) error { return nil }

func (calm) betweenSwitches(ctx context.Context, _ side.Role) error {
	return retry.Sleep(ctx, 2*time.Second)
}

func (calm) duringSwitch(_ context.Context, _ side.Role, begin, _ func(), _ <-chan struct{}) error {
	begin()
	return nil
}

func (calm) afterAbort(ctx context.Context) error { return retry.Sleep(ctx, time.Second) }

// each runs do for 0 to count-1, all at once.
func each(count int, do func(int)) {
	var all sync.WaitGroup
	for i := range count {
		all.Go(func() { do(i) })
	}
	all.Wait()
}
