package memside

import (
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

func (c *conn) LaneOf(t *record.Table, key record.Key) int {
	if c.store.options.UniqueIndexes && c.config.Placement.OneLane(t, t.HasUniqueIndex()) {
		return 0
	} else if turn, quiet := c.config.Placement.Quiet[t.Name]; quiet {
		first, count := c.Layout().LanesBeside(record.PartOf(t.Slot(key), c.store.options.Lanes))
		return first + turn%count
	}
	return record.PartOf(t.Slot(key), c.store.options.Lanes)
}

func (c *conn) Cursors(ctx context.Context, shard int) (side.Cursors, error) {
	return ask(ctx, c, Call{Method: "Cursors", Shard: shard}, func() (side.Cursors, error) {
		sh, err := c.prepared(shard)
		if err != nil {
			return nil, err
		}
		return maps.Clone(sh.cursors), nil
	})
}

func (c *conn) SetCursors(ctx context.Context, shard int, cursors side.Cursors) error {
	cursors = maps.Clone(cursors)
	return tell(ctx, c, Call{Method: "SetCursors", Shard: shard, Request: cursors}, func() error {
		sh, err := c.prepared(shard)
		if err != nil {
			return err
		}
		for lane, cursor := range cursors {
			if stored, ok := sh.cursors[lane]; !ok || stored.Generation < cursor.Generation {
				sh.cursors[lane] = cursor
			}
		}
		return nil
	})
}

// standby returns a shard that takes this migration's writes.
func (c *conn) standby(index int) (*shard, error) {
	sh, err := c.prepared(index)
	if err == nil && c.store.enforces(Seal) && sh.fence.Step != side.Standby {
		return nil, &side.FencedError{Fence: sh.fence}
	}
	return sh, err
}

func (c *conn) Apply(ctx context.Context, batch side.Batch) error {
	batch.Changes = slices.Clone(batch.Changes)
	shard := c.Layout().ShardOf(batch.Lane.Index)
	return tell(ctx, c, Call{Method: "Apply", Shard: shard, Request: batch}, func() error {
		sh, err := c.standby(shard)
		if err != nil {
			return err
		}
		for _, move := range batch.Moves() {
			if stored, ok := sh.cursors[move.Lane]; c.store.enforces(CursorCheck) && (!ok || stored != move.From) {
				return side.ErrCursorMoved
			}
		}
		if err := c.checkBatch(batch); err != nil {
			return err
		}
		d := c.store.draft(sh)
		for _, change := range batch.Changes {
			d.replay(change)
		}
		if err := d.rejections(); err != nil {
			return err
		}
		for _, move := range batch.Moves() {
			sh.cursors[move.Lane] = move.To
		}
		d.finish()
		return nil
	})
}

// checkBatch holds the caller to its half of the contract.
func (c *conn) checkBatch(batch side.Batch) error {
	seen := map[address]bool{}
	for _, change := range batch.Changes {
		at := address{change.Table.Name, string(change.Key)}
		switch {
		case change.Kind != side.Delete && (change.Kind != side.Put || change.Row == nil):
			return errors.New("memside: a batch has a change that is no put of a row and no delete")
		case !slices.ContainsFunc(batch.Moves(), func(m side.Move) bool {
			return m.Lane.Index == m.From.Wide.Lane(c.Layout(), c.LaneOf(change.Table, change.Key), change.Table, change.Key)
		}):
			return errors.New("memside: a batch has a key of another lane")
		case seen[at] && !change.Table.EveryVersion:
			return errors.New("memside: a batch has a key twice")
		}
		seen[at] = true
	}
	return nil
}

func (d *draft) replay(change side.Change) {
	old, next := d.get(change.Table, change.Key), cell{Version: Version{Origin: Replay}}
	copying := d.shard.gates[change.Table.Name].Step == side.GateOpen
	switch {
	case change.Kind == side.Delete:
		next.marker = copying && d.store.enforces(Marker)
	case copying && old.Row == nil && !old.marker:
		next.Row = change.Row
	default:
		if next.Row = record.Merge(old.Row, change.Row); next.Row == nil {
			return
		}
	}
	d.set(change.Table, change.Key, next)
}
