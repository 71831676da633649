package worker

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync/atomic"

	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/core/snapshot"
	"github.com/tidemark/tidemark/internal/core/verify"
)

// keyChunkBytes is the size of a chunk that has only keys.
const keyChunkBytes = 512 << 10

// task runs one claim on a task.
type task struct {
	routine
	order api.TaskOrder
	run   uint64
	walk  *snapshot.Walk
	// reported is the progress at the last report.
	reported snapshot.Progress
	// awaited is set by the task's pacedReader.
	awaited atomic.Pointer[api.Wait]
	window  *snapshot.Window
	// stored says that the target has stored some rows since the last report, though perhaps no whole chunk.
	stored atomic.Bool
}

func (w *worker) obeyTasks(ctx context.Context, orders []api.TaskOrder) {
	for claim, t := range w.tasks {
		if !slices.ContainsFunc(orders, func(order api.TaskOrder) bool { return order.Claim == claim }) {
			t.stop()
			delete(w.tasks, claim)
		}
	}
	for _, order := range orders {
		t := w.tasks[order.Claim]
		if t == nil {
			w.runs++
			t = &task{order: order, run: w.runs, window: w.scope.window, walk: w.scope.window.NewWalk(order.Task.Range)}
			t.reported, t.walk.OnWaiting = t.walk.Progress(), w.news.Raise
			w.tasks[order.Claim] = t
			t.walk.SetRound(order.Task.Round, order.Task.Low)
			t.start(ctx, w, order.Task.Name(), w.work(t))
		} else if order.Task.Round != t.order.Task.Round {
			t.walk.SetRound(order.Task.Round, order.Task.Low)
		}
		if order.Shed > t.order.Shed {
			t.walk.Shed()
		}
		t.order = order
	}
}

// work returns the function that does a task.
func (w *worker) work(claim *task) func(context.Context) error {
	t, walk := claim.order.Task, claim.walk
	job, _ := w.state.Job(t.Job)
	checker, table := w.scope.checker, w.scope.sides.Table(t.Table)
	// The bytes that a sweep reads are counted in its tally.
	checker.Bytes, checker.Only = new(atomic.Int64), job.Only[t.Table]
	direction, sweeper := checker.Direction, verify.Sweeper{Checker: checker, Table: table, Repair: job.Repair}
	sweeper.Accuse = w.scope.afterReplay(sweeper.SecondLook(w.accuser(api.Accusation{Migration: w.scope.sides.Migration, Patient: true})))

	// On real databases each watermark costs a write, and a sweep needs none.
	sample, began := t.Kind != plan.CopyRows && !direction.ComparesRanges() && direction.Standby.Layout().Shards == 1, side.Positions{}
	sweeper.Began = began

	var divide snapshot.Divider
	request := side.ScanRequest{Table: table, MaxBytes: w.scope.window.ChunkBytes, AsOf: t.Low, Sample: sample}
	if sample && t.Side != w.state.Live {
		request.AsOf = began
	}
	switch live := t.Side == w.state.Live; {
	case t.Kind == plan.CopyRows:
		request.SkipDamaged = true // On the target such a row would have a good checksum. The sweep reports it as missing.
		request.Finite = true      // Replay brings every row that comes after the low watermark.
		request.Writers = true
		divide = snapshot.Copier{
			Target: direction.Standby, Job: job, Table: table, Parts: t.Parts, Window: w.scope.window, Hold: w.scope.tracker, Accuse: checker.Accuse,
			Moved: func() { claim.stored.Store(true) },
		}.Divide
	case t.Kind == plan.SweepRange && direction.ComparesRanges():
		divide, request.Abridge = sweeper.Divider(verify.Sweeper.LiveRange), direction.Standby.As.Comparer.Abridged(table)
		// Sums spare the source most of a second reading, but the target then sends whole documents, which is slower
		// unless the source is the limit. See journal/a-sweep-of-stored-sums.md.
		request.Sums = job.AfterCopy && !table.Respells() && (w.pacer.Sparing() || w.pacer.Yields() && w.scope.copies.isSource())
	case t.Kind == plan.SweepRange && live && direction.ReadsSpans(table):
		divide = sweeper.Divider(verify.Sweeper.LiveSpan)
	case t.Kind == plan.AuditKeys:
		divide = sweeper.Divider(verify.Sweeper.Audited)
	case t.Kind == plan.SweepRows && live:
		divide = sweeper.Divider(verify.Sweeper.LiveRows)
	case t.Kind == plan.SweepRows:
		divide = sweeper.Divider(verify.Sweeper.StandbyRows)
	case live:
		divide = sweeper.Divider(verify.Sweeper.LiveKeys)
	default:
		divide = sweeper.Divider(verify.Sweeper.StandbyKeys)
	}
	if t.Kind == plan.SweepKeys {
		request.KeysOnly, request.MaxBytes = true, keyChunkBytes
	}
	reader := &pacedReader{Scanner: t.Scanner(w.scope.sides), worker: w, awaited: &claim.awaited, live: t.Side == w.state.Live}
	if t.Kind == plan.CopyRows {
		reader.bottleneck = &w.scope.copies
	}
	// The repeated sweep reads the target's primaries until they serve the application.
	sides, onReplicas := w.scope.sides, job.ID == 0 && w.state.Live == side.Target
	return func(ctx context.Context) error {
		if ctx = side.OnReplicas(ctx, onReplicas); sample {
			heads, err := side.Heads(ctx, direction.Standby)
			if err != nil {
				return err
			}
			began.Raise(heads)
		}
		if t.Side == side.Source && !t.Small && (t.Kind == plan.SweepRange || t.Kind == plan.SweepRows) {
			var err error
			request.Range = walk.Progress().Rest
			if request.Hash, err = verify.LongColumns(ctx, sides, request); err != nil {
				return err
			}
		}
		// Rows that have waited too long, as under a hold, are read again. That is no failure.
		for {
			round := walk.Round()
			if err := walk.RunDivided(ctx, reader, request, reader.pace, reader.yielding(divide)); !errors.Is(err, side.ErrStaleLoad) || walk.Round() == round {
				return err
			}
		}
	}
}

func (t *task) report() api.TaskReport {
	progress := t.walk.Progress()
	moved := t.stored.Swap(false) || progress.Tally != t.reported.Tally || !bytes.Equal(progress.Rest.From, t.reported.Rest.From)
	t.reported = progress
	return api.TaskReport{
		ID: t.order.Task.ID, Claim: t.order.Claim, Run: t.run, Fault: t.fault.Swap(nil), Limit: t.limit(),
		Tally: progress.Tally, Rest: progress.Rest, Shed: progress.Shed, Owed: progress.Owed, Done: progress.Done, Waiting: progress.Waiting, Health: t.health(moved),
	}
}

// limit says what a copy waits for now. One that is not scanning has no room for another chunk.
func (t *task) limit() api.Wait {
	switch awaited := t.awaited.Load(); {
	case t.order.Task.Kind != plan.CopyRows:
		return ""
	case awaited != nil:
		return *awaited
	case t.window.WaitsForReplay():
		return api.WaitForReplay
	}
	return api.WaitForTarget
}
