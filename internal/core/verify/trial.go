package verify

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/replay"
	"github.com/tidemark/tidemark/internal/core/side"
)

const (
	// MaxSuspects is the most suspects in one trial.
	MaxSuspects = 256
	// MaxWaitingTrials is the most trials that a follower queues.
	MaxWaitingTrials = 64
	// trialsInFlight bounds the live rows that a follower holds.
	trialsInFlight = 2
)

// trial judges suspects exactly, however hot they are.
//
// It starts to note the lane's changes to its keys, and then reads them on the
// live side. That read holds everything before the notes begin and nothing
// after its high watermark. So once the lane has passed the watermark, the read
// with the notes laid over it is just what the standby should hold, column by
// column, and writing it can move no key backwards.
//
// A row two levels under a root is taken to belong where its parent was when the log was read. Its old root is then marked
// only by the parent's move, which comes before the log's head of that time. So the lane must pass one more head for each such level.
type trial struct {
	suspects []plan.Suspect
	answer   func([]plan.Verdict)
	notes    map[side.RowID]*belief

	// want, high and err are the read's, once done is closed.
	done chan struct{}
	want []belief
	high side.Position
	err  error
	// heads is how many are yet to take the place of high.
	heads int
}

// Try queues suspects of this lane, all different, for judgement. It never
// blocks, and answer is called at most once: not if the lane is busy or stops.
func (f *Follower) Try(suspects []plan.Suspect, tables func(name string) *record.Table, answer func([]plan.Verdict)) {
	t := &trial{suspects: suspects, answer: answer, notes: map[side.RowID]*belief{}}
	for _, suspect := range suspects {
		b := belief{table: tables(suspect.Table), Entry: side.Entry{Key: suspect.Key}}
		if b.table == nil || f.unsettled(suspect.Table) {
			return
		}
		t.want, t.notes[b.id()] = append(t.want, b), nil
		if f.checker.marks(b.table) {
			t.heads = max(t.heads, b.table.Levels()-1)
		}
	}
	select {
	case f.asked <- t:
		f.wake.Raise()
	default:
	}
}

// split returns new trials of so many suspects each, which answer as one.
func (t *trial) split(size int) (parts []*trial) {
	verdicts, open := make([]plan.Verdict, len(t.suspects)), len(t.suspects)
	for from := 0; from < len(t.suspects); from += size {
		to := min(from+size, len(t.suspects))
		part := &trial{suspects: t.suspects[from:to], want: slices.Clone(t.want[from:to]), notes: map[side.RowID]*belief{}, done: make(chan struct{})}
		for _, b := range part.want {
			part.notes[b.id()] = nil
		}
		part.answer = func(some []plan.Verdict) {
			if open -= copy(verdicts[from:], some); open == 0 {
				t.answer(verdicts)
			}
		}
		parts = append(parts, part)
	}
	return parts
}

func (t *trial) note(change *side.Change) {
	b := beliefOf(change)
	if earlier, tried := t.notes[b.id()]; tried {
		if earlier != nil {
			b = earlier.then(b)
		}
		t.notes[b.id()] = &b
	}
}

func (t *trial) supersedes(earlier *trial) bool {
	return slices.ContainsFunc(earlier.want, func(b belief) bool { _, again := t.notes[b.id()]; return again })
}

// hearTrials starts the trials that were asked for, and ends those that can be.
func (f *Follower) hearTrials(ctx context.Context, rewrite replay.Rewrite) error {
	for len(f.asked) > 0 {
		// A key is asked about again once nobody waits for the earlier answer.
		t := <-f.asked
		f.waiting = append(slices.DeleteFunc(f.waiting, t.supersedes), t)
		f.waiting = slices.Delete(f.waiting, 0, max(len(f.waiting)-MaxWaitingTrials, 0))
	}
	for len(f.parts)+len(f.waiting) > 0 && len(f.trials) < trialsInFlight {
		queue := &f.waiting
		if len(f.parts) > 0 {
			queue = &f.parts
		}
		t := (*queue)[0]
		*queue = slices.Delete(*queue, 0, 1)
		f.trials = append(f.trials, t)
		f.find(t, func() (side.Position, error) {
			high, err := f.checker.reread(ctx, t.want, lookupKeys)
			return high[f.stream], err
		})
	}
	for len(f.trials) > 0 && closed(f.trials[0].done) && f.holdsAllOf(f.trials[0].high) {
		t := f.trials[0]
		if t.err == nil && t.heads > 0 {
			t.heads--
			f.find(t, func() (side.Position, error) { return f.checker.Direction.Live.Head(ctx, f.stream) })
			continue
		}
		f.trials = slices.Delete(f.trials, 0, 1)
		if errors.Is(t.err, side.ErrNoRoom) && len(t.want) > 1 {
			f.parts = append(t.split(partOf(len(t.want))), f.parts...)
			f.wake.Raise()
			continue
		} else if t.err != nil {
			return t.err
		}
		verdicts, err := t.judge(ctx, f.checker, rewrite)
		if err != nil {
			return err
		}
		t.answer(verdicts)
		f.wake.Raise()
	}
	return nil
}

// find sets a trial's high beside the lane.
func (f *Follower) find(t *trial, high func() (side.Position, error)) {
	done := make(chan struct{})
	t.done = done
	go func() {
		defer f.wake.Raise()
		defer close(done)
		t.high, t.err = high()
	}()
}

// holdsAllOf reports whether the lane has applied every change up to a position, or a later one of its key.
func (f *Follower) holdsAllOf(high side.Position) bool {
	skippedFor, _ := f.checker.skippedFor()
	return !f.through.Before(side.Later(high, skippedFor))
}

// skippedFor asks the live side as side.Skipper does.
func (c Checker) skippedFor() (p side.Position, skips bool) {
	if live := c.Direction.Live.As.Skipper; live != nil {
		return live.SkippedFor()
	}
	return p, false
}

func (t *trial) judge(ctx context.Context, checker Checker, rewrite replay.Rewrite) ([]plan.Verdict, error) {
	for i, b := range t.want {
		if noted := t.notes[b.id()]; noted != nil {
			t.want[i] = b.then(*noted)
		}
	}
	verdicts, err := t.compare(ctx, checker)
	if err != nil {
		return nil, err
	}
	repairs, err := checker.sparingLostRows(ctx, t.repairs(verdicts))
	if err != nil {
		return nil, err
	}
	rejected, err := rewrite(ctx, repairs)
	if err != nil || len(repairs) == 0 {
		return verdicts, err
	}
	if err := checker.markWrites(ctx); err != nil {
		return nil, err
	}
	if verdicts, err = t.compare(ctx, checker); err != nil {
		return nil, err
	}
	index := indexOf(t.want)
	for _, row := range rejected {
		verdicts[index[side.IDOf(row.Table, row.Key)]].Detail = row.Reason
	}
	_, err = rewrite(ctx, nil)
	return verdicts, err
}

// compare's verdicts stand only if a rewrite then shows that the lane did not move.
func (t *trial) compare(ctx context.Context, checker Checker) ([]plan.Verdict, error) {
	verdicts := make([]plan.Verdict, len(t.want))
	err := checker.readEach(ctx, checker.Direction.Standby, t.want, lookupKeys, func(i int, stored side.Entry) {
		want := t.want[i]
		verdicts[i] = plan.Verdict{Suspect: t.suspects[i], Kind: checker.mismatch(want, stored), Detail: cmp.Or(want.Problem, stored.Problem)}
		if only := verdicts[i].Only; only != "" && !checker.explains(only, want, stored) {
			verdicts[i].Repair, verdicts[i].Only = false, ""
		}
	})
	return verdicts, err
}

// explains reports whether a repair would destroy nothing outside some columns. A document
// that fits no row has a field that a change of schema has left behind.
// A source that stands by may have the last good copy of a value, so nothing but a number's zeros is mended there.
func (c Checker) explains(only plan.Columns, want belief, stored side.Entry) bool {
	if want.Row == nil || stored.Row == nil {
		return want.Row != nil || !stored.Exists()
	}
	onSource := c.Direction.Standby.As.Catalog != nil
	wanted, found := want.Row.Values(nil, len(want.table.Columns)), stored.Row.Values(nil, len(want.table.Columns))
	return want.table.Matches(without(want, func(column record.Column) bool {
		i := want.table.ColumnIndex(column.Name)
		return only.Has(column.Name) && (!onSource || column.SameNumbers(wanted[i], found[i]))
	}), stored.Row)
}

func (t *trial) repairs(verdicts []plan.Verdict) []side.Change {
	var repairs []side.Change
	for i, want := range t.want {
		v := verdicts[i]
		if !v.Repair || !v.Anew && (v.Kind == plan.Equal || want.Problem != "") {
			continue
		}
		if v.Kind == plan.Equal && want.Row == nil && want.Problem == "" { // a deletion that finds no row would count its key as given out
			continue
		}
		change := side.Change{Kind: side.Put, Table: want.table, Key: want.Key, Row: want.Row, Anew: v.Anew}
		if want.Row == nil {
			change.Kind, change.Anew = side.Delete, false
		}
		repairs = append(repairs, change)
	}
	return repairs
}
