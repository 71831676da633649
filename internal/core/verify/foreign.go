package verify

import (
	"context"
	"fmt"
	"slices"

	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/side"
)

// foreignBytes is about the most that is put on record at once.
const foreignBytes = 1 << 20

// ForeignLog is a log that returns a batch only once its foreign writes are on
// record. So no checkpoint passes one that is not, whatever has overwritten it since.
type ForeignLog struct {
	side.Log
	Side   side.Role
	Stream int
	// Foreign reports whether the side was not live at a position.
	Foreign func(side.Position) bool
	// Precedes, if set, reports whether a change is from before its table was in the migration, and so is not foreign.
	Precedes func(*side.Change) bool
	// Retried, if set, reports whether a Reshape will be read again under another plan, and so need not go on record yet.
	Retried func(*side.Change) bool
	// Record makes writes durable. It may be given the same ones again.
	Record func(context.Context, []plan.ForeignWrite) error
}

func (l ForeignLog) records(change *side.Change) bool {
	return l.Foreign(change.Position) && (l.Precedes == nil || !l.Precedes(change)) && (change.Kind != side.Reshape || l.Retried == nil || !l.Retried(change))
}

// Next implements side.Log. It leaves out the marks that have no root, which were only for the record.
func (l ForeignLog) Next(ctx context.Context) (side.LogBatch, error) {
	batch, err := l.Log.Next(ctx)
	if err != nil {
		return batch, err
	}
	if err = l.recordAll(ctx, batch.Changes); err != nil {
		err = fmt.Errorf("record the %s's foreign writes: %w", l.Side, err)
	}
	if batch.Seen != 0 {
		batch.Changes = slices.DeleteFunc(batch.Changes, func(c side.Change) bool { return c.Kind == side.Put && c.Key == nil })
	}
	return batch, err
}

func (l ForeignLog) recordAll(ctx context.Context, changes []side.Change) error {
	var writes []plan.ForeignWrite
	bytes := 0
	for i := range changes {
		if !l.records(&changes[i]) {
			continue
		}
		write := plan.ForeignWriteOf(l.Side, l.Stream, &changes[i])
		for piece, values := range plan.Pieces(write.Values) {
			write.Piece, write.Values = piece, values
			if writes, bytes = append(writes, write), bytes+changes[i].Bytes(); bytes < foreignBytes {
				continue
			}
			if err := l.Record(ctx, writes); err != nil {
				return err
			}
			writes, bytes = nil, 0
		}
	}
	if len(writes) == 0 {
		return nil
	}
	return l.Record(ctx, writes)
}
