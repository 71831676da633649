package stranded

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/role/control/drift"
	"github.com/tidemark/tidemark/internal/role/control/duty"
	"github.com/tidemark/tidemark/internal/role/control/schedule"
)

// A transaction is torn if the source has refused one of its rows, and taken the others. The spool has let go of it by the
// time of a rollback, so it is looked for in the target's log: one reading finds the refused writes, and a second the rest.

const (
	// traceTime is how long that may take. The source is open meanwhile.
	traceTime = time.Minute
	// tornBytes bounds their changes.
	tornBytes = 4 << 20
)

// Served is the part of the target's log that the source has replayed in one epoch.
type Served struct {
	After, Through side.Positions
	// Cut is the highest stamp that it got.
	Cut side.Stamp
}

func (s Served) read(ctx context.Context, target side.Side, visit func(side.Change)) error {
	for stream := range len(s.After) {
		stretch := duty.Stretch{LogRequest: side.LogRequest{Stream: stream, After: s.After[stream], Stamps: &side.Stamping{}}, Through: s.Through[stream]}
		if err := read(ctx, target, stretch, func(changes []side.Change) {
			for _, c := range changes {
				if c.Order <= s.Cut {
					visit(c)
				}
			}
		}); err != nil {
			return err
		} else if thinnedAfter(target, s.After[stream]) {
			return errors.New("the target no longer has every version of its rows")
		}
	}
	return nil
}

// writeID is the same in each reading.
type writeID struct {
	side.RowID
	at  side.Position
	txn uint64
}

func idOfWrite(c side.Change) writeID { return writeID{side.IDOf(c.Table, c.Key), c.Position, c.Txn} }

type cell struct {
	side.RowID
	column int
}

// lacking has each cell's writes since the last that gave it the source's value.
type lacking map[cell][]writeID

// add takes a key's next change, and the row that the source holds for it.
func (l lacking) add(c side.Change, held record.Row) {
	c.Key = slices.Clone(c.Key) // It may point into a whole batch.
	id := idOfWrite(c)
	for i := range c.Table.Columns {
		column := &c.Table.Columns[i]
		if column.Generated || column.Excluded || c.Kind == side.Put && c.Row.At(i).State == record.Unchanged {
			continue
		}
		same := c.Kind == side.Delete && held == nil
		if c.Kind == side.Put && held != nil {
			v, w := column.Respelled(c.Row.At(i)), column.Respelled(held.At(i))
			same = v.State == w.State && bytes.Equal(v.Bytes, w.Bytes)
		}
		if at := (cell{id.RowID, i}); same {
			delete(l, at)
		} else {
			l[at] = append(l[at], id)
		}
	}
}

// KeepTorn stores, beside the rows that a rollback has left behind, their whole transactions. It stores all or none, and `stranded` tells of a row that has none.
func KeepTorn(ctx context.Context, term *duty.Term, sides *plan.Sides, served Served, refused drift.Refused) {
	if len(refused.Held) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, traceTime)
	defer cancel()
	torn, err := served.torn(ctx, sides.Target, refused.Held)
	if err == nil && len(torn) > 0 {
		err = term.AddTorn(ctx, refused.Batches[len(refused.Batches)-1], torn)
	}
	if err != nil {
		slog.Warn("cannot find the transactions of the refused rows", "error", err)
	}
}

func (s Served) torn(ctx context.Context, target side.Side, held map[side.RowID]side.Entry) (torn []api.StrandedTxn, _ error) {
	byColumn := lacking{}
	err := s.read(ctx, target, func(c side.Change) {
		if entry, refused := held[side.IDOf(c.Table, c.Key)]; refused && entry.Problem == "" {
			byColumn.add(c, entry.Row)
		}
	})
	if err != nil {
		return nil, err
	}
	writes, txns := map[writeID]bool{}, map[uint64]bool{}
	for _, lacked := range byColumn {
		for _, w := range lacked {
			writes[w], txns[w.txn] = true, w.txn != 0
		}
	}
	found := &gathering{maxBytes: tornBytes}
	if err := s.read(ctx, target, func(c side.Change) {
		if txns[c.Txn] || writes[idOfWrite(c)] {
			found.add([]side.Change{c})
		}
	}); err != nil {
		return nil, err
	} else if found.through != 0 {
		return nil, errors.New("there are too many")
	}
	for _, changes := range found.transactions() {
		txn := api.StrandedTxn{Time: changes[0].Order.Time().UTC()}
		for _, c := range changes {
			w := shownWrite(c)
			if w.State = api.Replayed; writes[idOfWrite(c)] {
				w.State = api.Refused
			} else if held[side.IDOf(c.Table, c.Key)].Problem != "" {
				w.State = api.Unknown
			}
			txn.Writes = append(txn.Writes, w)
		}
		torn = append(torn, txn)
	}
	return torn, nil
}

// keepTornLate is KeepTorn for a target that has come back. A key that the source has written since no longer shows what it lacked.
func (k *Keeper) keepTornLate(ctx context.Context, now schedule.Situation, closed side.Positions, refused drift.Refused) error {
	keys := keySet{}
	for id, entry := range refused.Held {
		keys.add(id.Table, entry.Key)
	}
	known, err := baselines(ctx, now, keys)
	if err != nil {
		return err
	}
	for id := range refused.Held {
		if known[id].State != api.Unchanged {
			refused.Held[id] = side.Entry{Problem: "it may have been written since"}
		}
	}
	KeepTorn(ctx, k.term, now.Sides, Served{now.State.Rescue.Origin, closed, now.State.Rescue.Cut}, refused)
	return nil
}
