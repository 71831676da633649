package memside

import (
	"context"
	"errors"
	"slices"

	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

func (t target) MoveGates(ctx context.Context, shard int, tables []*record.Table, gate side.Gate) error {
	tables = slices.Clone(tables)
	return tell(ctx, t.conn, Call{Method: "MoveGates", Shard: shard, Request: gate}, func() error {
		sh, err := t.standby(shard)
		for i := 0; err == nil && i < len(tables); i++ {
			err = t.moveGate(sh, tables[i], gate)
		}
		return err
	})
}

func (t target) moveGate(sh *shard, table *record.Table, gate side.Gate) error {
	switch stored := sh.gates[table.Name]; {
	case stored.Compare(gate) >= 0:
		return nil
	case gate.Step == side.GateWiped:
		sh.clear(table.Name, Copy, anyCell)
	case stored != side.Gate{Generation: gate.Generation, Step: gate.Step - 1}:
		return side.ErrLostData
	case gate.Step == side.GateClean:
		sh.clear(table.Name, Copy, isMarker)
		if err := t.buildIndexes(sh, table); err != nil {
			return err
		}
	}
	sh.gates[table.Name] = gate
	return nil
}

func (t target) buildIndexes(sh *shard, table *record.Table) error {
	d := t.store.draft(sh)
	for _, entry := range t.store.entries(table, side.Range{}) {
		if reason := d.collision(table, entry.Key); reason != "" {
			return &side.RejectedError{Rows: []side.Rejection{{Table: table, Key: entry.Key, Reason: reason}}}
		}
	}
	return nil
}

func (t target) Load(ctx context.Context, load side.Load) (int, error) {
	load.Entries = slices.Clone(load.Entries)
	return ask(ctx, t.conn, Call{Method: "Load", Shard: load.Shard, Request: load}, func() (int, error) {
		sh, err := t.standby(load.Shard)
		if err != nil {
			return 0, err
		}
		switch order := sh.gates[load.Table.Name].Compare(side.Gate{Generation: load.Generation, Step: side.GateOpen}); {
		case order < 0:
			return 0, side.ErrLostData
		case order > 0 && t.store.enforces(GateClose):
			return 0, side.ErrGateClosed
		}
		return t.load(t.store.draft(sh), load)
	})
}

func (t target) load(d *draft, load side.Load) (discarded int, err error) {
	for _, entry := range load.Entries {
		if entry.Row == nil || entry.Row.Partial() || t.store.shardOf(load.Table, entry.Key) != load.Shard {
			return 0, errors.New("memside: a load has an entry that is no whole row of its shard")
		}
		old, row := d.get(load.Table, entry.Key), entry.Row
		if old.Row.Partial() {
			row = record.Merge(row, old.Row)
		} else if old.marker || old.exists() && t.store.enforces(Discard) {
			discarded++
			continue
		}
		d.set(load.Table, entry.Key, cell{Version: Version{row, Copy}})
	}
	if err := d.rejections(); err != nil {
		return 0, err
	}
	d.finish()
	return discarded, nil
}
