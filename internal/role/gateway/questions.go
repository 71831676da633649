package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/base/wire"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// This file asks PostgreSQL what the gateway cannot know: how it would store a value, and whether a table has just changed.
// Such transactions wait in queues of their own, so a PostgreSQL that is down holds up no others.

const (
	questionsInFlight = 4
	// questionTimeout bounds a question. A target that asks one has its transaction open meanwhile.
	questionTimeout = 1500 * time.Millisecond
)

// ask puts a question to the source. After one has failed, the next fail at once until the source answers again.
func (b *backend) ask(ctx context.Context, question func(context.Context, side.Side) error) error {
	if failure := b.silent.Load(); failure != nil {
		return *failure
	}
	err := b.put(ctx, question)
	if err == nil {
		return nil
	}
	err = fmt.Errorf("%w: only PostgreSQL can judge the row, and it did not answer: %s", side.ErrUnavailable, err.Error())
	if b.silent.CompareAndSwap(nil, &err) {
		go func() {
			defer b.silent.Store(nil)
			_ = retrying.Until(b.life, func() (bool, error) { return b.put(b.life, trying(nil)) == nil, nil })
		}()
	}
	return err
}

func (b *backend) put(ctx context.Context, question func(context.Context, side.Side) error) error {
	ctx, cancel := context.WithTimeout(ctx, questionTimeout)
	defer cancel()
	source, err := b.await(ctx)
	if err != nil {
		return err
	}
	b.inUse.RLock()
	defer b.inUse.RUnlock()
	if b.closed {
		return context.Canceled
	}
	return question(ctx, source)
}

func trying(trials []*side.Trial) func(context.Context, side.Side) error {
	return func(ctx context.Context, source side.Side) error {
		if source.As.Trier == nil { // it stores what it is given
			return nil
		}
		return source.As.Trier.Try(ctx, trials)
	}
}

// try gives each trial its answer.
func (b *backend) try(ctx context.Context, trials []*side.Trial) {
	if err := b.ask(ctx, trying(trials)); err != nil {
		for _, trial := range trials {
			trial.Err = err
		}
	}
}

// question returns the queue in which a transaction for the target must first wait for the source's word, if any.
func (g *gateway) question(v *view, t *txn) *batcher {
	switch {
	case v.sides[side.Source] == nil:
		return nil
	case t.unfit != nil && t.misfit != nil && t.rechecked != v:
		return g.rechecks
	case t.verdict == nil && len(t.doubted) > 0:
		return g.trials
	}
	return nil
}

// later sends a transaction on its way again after a pause, unless its time is up.
func (g *gateway) later(t *txn, cause error) {
	if t.cause = cause; t.overdue(time.Now()) || g.life.Err() != nil {
		g.expire(t)
	} else {
		time.AfterFunc(retryPause, func() { g.dispatch(t) })
	}
}

// runTrials gives the doubted ops of some transactions the keys and the rows that the source would store.
func (g *gateway) runTrials(batch []*txn) (servedOps int) {
	bySource, trials := map[*backend][]*side.Trial{}, make([][]*side.Trial, len(batch))
	for i, t := range batch {
		for _, at := range t.doubted {
			trials[i] = append(trials[i], &side.Trial{Table: t.ops[at].Table, Row: rowToTry(t.ops[at])})
		}
		source := t.view.sides[side.Source]
		bySource[source] = append(bySource[source], trials[i]...)
	}
	for source, some := range bySource {
		source.try(g.life, some)
	}
	var answered []*txn
	for i, t := range batch {
		if at := slices.IndexFunc(trials[i], func(trial *side.Trial) bool { return errors.Is(trial.Err, side.ErrUnavailable) }); at >= 0 {
			g.later(t, trials[i][at].Err)
			continue
		}
		for n, at := range t.doubted {
			t.unfit = cmp.Or(t.unfit, trials[i][n].Err)
			t.conform(at, asStored(t.ops[at], trials[i][n].Row))
		}
		t.doubted, answered, servedOps = nil, append(answered, t), servedOps+t.work()
	}
	g.dispatch(answered...)
	return servedOps
}

// rowToTry returns an op's key, with the values that it sets.
func rowToTry(op record.Op) record.Row {
	table := op.Table
	values := slices.Repeat([]record.Value{{State: record.Unchanged}}, len(table.Columns))
	if op.Row != nil && op.Kind != record.Add {
		values = op.Row.Values(values[:0], len(table.Columns))
	}
	key, _ := table.KeyValues(nil, op.Key) // The gateway has built it.
	for i, column := range table.Key {
		if values[column].State == record.Unchanged {
			values[column] = key[i]
		}
	}
	return record.NewRow(values...)
}

// asStored returns an op with the source's answer to rowToTry.
func asStored(op record.Op, stored record.Row) record.Op {
	table := op.Table
	values := stored.Values(nil, len(table.Columns))
	key := make([]record.Value, len(table.Key))
	for i, column := range table.Key {
		if key[i] = values[column]; op.Kind == record.Update {
			values[column] = record.Value{State: record.Unchanged}
		}
	}
	if op.Key = table.AppendKey(nil, key...); op.Row != nil && op.Kind != record.Add {
		op.Row = record.NewRow(values...)
	}
	return op
}

// misfit is an op that its table's definition refuses. The plan hears of a change to the table seconds late.
type misfit struct {
	view *view
	// op has its kind and its table, and rest is the request from its key on.
	op   record.Op
	rest wire.Decoder
	// refusal is set if it holds on either side.
	refusal *wire.Error
	// overflowed, if set, stands for op: the ops of a transaction whose sum was out of range.
	overflowed side.Txn
}

// narrowAdds returns the ops that add to a table whose columns may have been widened.
func (t *txn) narrowAdds() side.Txn {
	narrow := func(c record.Column) bool { return c.Type == record.Int16 || c.Type == record.Int32 }
	return slices.DeleteFunc(slices.Clone(t.given), func(op record.Op) bool {
		return op.Kind != record.Add || t.view.tables[op.Table.Name] != op.Table || !t.view.mayReachPostgres(op.Table) || !slices.ContainsFunc(op.Table.Columns, narrow)
	})
}

// widens reports whether another definition of an add's table gives a column that it adds to another type.
func widens(now *record.Table, add record.Op) bool {
	for i, delta := range add.Row.Values(nil, len(add.Table.Columns)) {
		was := add.Table.Columns[i]
		if delta.State == record.Present && slices.ContainsFunc(now.Columns, func(c record.Column) bool { return c.Name == was.Name && c.Type != was.Type && c.Type.IsInteger() }) {
			return now.Name == add.Table.Name
		}
	}
	return false
}

// fits reports whether the op is taken under another definition of its table.
func (m *misfit) fits(table *record.Table) bool {
	if m.overflowed != nil || table.Name != m.op.Table.Name {
		return slices.ContainsFunc(m.overflowed, func(add record.Op) bool { return widens(table, add) })
	}
	table = new(*table)
	table.Member, table.OtherRules = m.op.Table.Member, m.op.Table.OtherRules // The mapping decides those, and no description has them.
	rest, t := m.rest, txn{ops: side.Txn{{Kind: m.op.Kind, Table: table, By: m.op.By}}}
	return decodeOp(&rest, &t.ops[0]) == nil && t.holdToDeclared(0, true) == nil && (t.unfit == nil || m.refusal != nil)
}

// runRechecks lets the refusals of some transactions stand, unless the source has changed their tables so as to take them.
func (g *gateway) runRechecks(batch []*txn) (servedOps int) {
	byView := map[*view][]*txn{}
	for _, t := range batch {
		byView[t.misfit.view] = append(byView[t.misfit.view], t)
	}
	for v, txns := range byView {
		names := map[string]bool{}
		for _, t := range txns {
			for _, op := range append(side.Txn{t.misfit.op}, t.misfit.overflowed...) {
				names[op.Table.Name] = true
			}
		}
		var found []*record.Table
		err := v.sides[side.Source].ask(g.life, func(ctx context.Context, source side.Side) (err error) {
			found, _, err = source.As.Catalog.Describe(ctx, slices.Sorted(maps.Keys(names)))
			return err
		})
		for _, t := range txns {
			m, sourceIsLive := t.misfit, v.live.Load().role == side.Source
			switch {
			case err != nil && sourceIsLive:
				g.later(t, err)
			case slices.ContainsFunc(found, m.fits):
				g.clues.altered.Store(true)
				g.later(t, fmt.Errorf("table %q: %w, which is yet to be followed", m.op.Table.Name, side.ErrAltered))
			case m.refusal != nil:
				g.finish(t, m.refusal)
			default:
				t.misfit, t.rechecked = nil, v
				g.dispatch(t)
			}
		}
	}
	return len(batch)
}
