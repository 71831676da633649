package memside

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

func (c *conn) Fence(ctx context.Context, shard int) (side.Fence, error) {
	return ask(ctx, c, Call{Method: "Fence", Shard: shard}, func() (side.Fence, error) {
		sh, err := c.prepared(shard)
		if err != nil {
			return side.Fence{}, err
		}
		return sh.fence, nil
	})
}

func (c *conn) MoveFence(ctx context.Context, shard int, to side.Fence) (side.Position, error) {
	return ask(ctx, c, Call{Method: "MoveFence", Shard: shard, Request: to}, func() (side.Position, error) {
		sh, err := c.prepared(shard)
		if err != nil {
			return side.Position{}, err
		}
		if c.store.enforces(ForwardFence) && !sh.fence.Admits(to) {
			return side.Position{}, &side.FencedError{Fence: sh.fence}
		}
		sh.setFence(to)
		c.store.tick()
		d := c.store.draft(sh)
		d.commit.fence = to.Step == side.Frozen || to.Step == side.Sealed
		return d.finish(), nil
	})
}

func (c *conn) Execute(ctx context.Context, knownAttempt uint64, txns []side.Txn) []side.Outcome {
	outcomes := make([]side.Outcome, len(txns))
	for i, txn := range txns {
		if len(txn) == 0 {
			continue
		}
		txn = slices.Clone(txn)
		shard := c.store.shardOf(txn[0].Table, txn[0].Key)
		once := sync.OnceValues(func() (side.Outcome, error) {
			return locked(c.store, func() (side.Outcome, error) { return c.execute(knownAttempt, txn) })
		})
		outcome, err := send(ctx, c, Call{Method: "Execute", Shard: shard, Request: txn}, func(ctx context.Context) (side.Outcome, error) {
			outcome, err := once()
			if err != nil {
				return outcome, err
			}
			return outcome, c.store.settle(ctx)
		})
		outcomes[i], outcomes[i].Err = outcome, err
	}
	return outcomes
}

// Classes implements side.Classed, with a class for each shard.
func (c *conn) Classes() int { return c.Layout().Shards }

func (c *conn) Waits(int) bool { return false }

func (c *conn) ClassOf(txn side.Txn) int { return c.store.shardOf(txn[0].Table, txn[0].Key) }

func (c *conn) ExecuteClass(ctx context.Context, _ int, knownAttempt uint64, txns []side.Txn) []side.Outcome {
	return c.Execute(ctx, knownAttempt, txns)
}

// admit refuses a transaction that one of its shards cannot or may not run.
func (c *conn) admit(knownAttempt uint64, txn side.Txn) error {
	migration := c.config.Migration
	for _, op := range txn {
		sh := c.store.shards[c.store.shardOf(op.Table, op.Key)]
		switch name := op.Table.Name; {
		case c.store.options.Role == side.Source && c.store.tables[name] == nil:
			return fmt.Errorf("%w: there is no table %q", side.ErrInvalid, name)
		case c.table(name) != nil && migration != "" && migration != sh.migration && !slices.Contains(sh.left, migration):
			return side.ErrNotPrepared
		case sh.fenced[name] && !sh.fence.Serves(txn.Writes(), knownAttempt):
			return &side.FencedError{Fence: sh.fence}
		case sh.moved[name]:
			return &side.FencedError{Fence: side.Fence{Step: side.Retired}}
		case c.table(name) != nil && slices.Contains(sh.closedBy, migration):
			return side.ErrNotPrepared
		}
	}
	return nil
}

func (c *conn) execute(knownAttempt uint64, txn side.Txn) (side.Outcome, error) {
	if err := c.admit(knownAttempt, txn); err != nil {
		return side.Outcome{}, err
	}
	if txn.Writes() {
		c.store.tick()
	}
	var drafts []*draft
	var outcome side.Outcome
	visibleAt := time.Now().Add(c.store.options.Gap)
	for _, op := range txn {
		sh := c.store.shards[c.store.shardOf(op.Table, op.Key)]
		i := slices.IndexFunc(drafts, func(d *draft) bool { return d.shard == sh })
		if i < 0 {
			i, drafts = len(drafts), append(drafts, c.store.draft(sh))
		}
		d := drafts[i]
		old := d.get(op.Table, op.Key)
		row, err := op.Apply(fit(op.Table, old.Row))
		if err != nil {
			return side.Outcome{}, err
		}
		outcome.Rows = append(outcome.Rows, row)
		if op.Kind == record.Get || op.Kind == record.Expect || row == nil && !old.exists() {
			continue
		}
		if op.Kind == record.Update || op.Kind == record.Add {
			row = withLaterColumns(op.Table, row, old.Row)
		}
		d.set(op.Table, op.Key, cell{Version: Version{row, Application}, visibleAt: visibleAt})
		if c.store.options.Partial {
			row = changedColumns(op.Table, row, old.Row)
		}
		d.logRow(op.Table, op.Key, row)
	}
	for _, d := range drafts {
		if err := d.rejections(); err != nil {
			return side.Outcome{}, fmt.Errorf("%w: %w", side.ErrInvalid, err)
		}
	}
	for _, d := range slices.Backward(drafts) { // The position is on the first op's shard.
		if outcome.Position = d.shard.head(); len(d.written) > 0 {
			d.shard.visibleAt, outcome.Position = visibleAt, d.finish()
		}
	}
	return outcome, nil
}

// withLaterColumns keeps the columns of old that the caller's table lacks.
func withLaterColumns(t *record.Table, row, old record.Row) record.Row {
	for range t.Columns {
		_, old = old.Next()
	}
	return append(fit(t, row), old...)
}

// changedColumns leaves out each column, but for the key's, that is as it was.
func changedColumns(t *record.Table, row, old record.Row) record.Row {
	var partial record.Row
	for i := 0; len(row) > 0; i++ {
		var v, was record.Value
		v, row = row.Next()
		if was, old = old.Next(); samePresent(v, was) && !slices.Contains(t.Key, i) {
			v = record.Value{State: record.Unchanged}
		}
		partial = partial.Append(v)
	}
	return partial
}
