package schema

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/tidemark/tidemark/internal/core/mapping"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/role/control/migration"
	"github.com/tidemark/tidemark/internal/role/control/schedule"
)

// A driver may store 5 in a column with a scale, which reads as 5.00. Once the column has none, that document would read as 5.
// So before a live target follows such a change, each such row is written again as it now reads, as the gateway would write it.
// A 5 that is written behind that pass is rightly 5, but replay may still pad it. The sweep that follows mends those zeros on the source.

// rewrittenAtOnce is how many rows share a call. The application waits for those.
const rewrittenAtOnce = 100

// padBeforeFollowing does so for a revision. If its time runs out, the next call goes on from there.
func (f *Follower) padBeforeFollowing(ctx context.Context, now schedule.Situation, r *migration.Revision) error {
	for name, t := range r.Define {
		old := now.Sides.Table(name)
		if now.State.Live != side.Target || r.Restart || old == nil || t == nil {
			continue
		}
		loose, change := copyOf(old), name
		var columns []int
		var names []string
		for i, place := range pair(old, t).places {
			if place != gone && old.Columns[i].Scale != nil && t.Columns[place].Scale == nil && !slices.Contains(old.Key, i) {
				loose.Columns[i].Scale, columns, change = nil, append(columns, i), change+" "+t.Columns[place].Version
				names = append(names, t.Columns[place].Name)
			}
		}
		if len(columns) == 0 {
			continue
		}
		// Replay takes each row that is written again to the source, whatever that has.
		if err := f.drift.KeepDrifted(ctx, now, func(table string) bool { return table == name }); err != nil {
			return fmt.Errorf("keep the rows that differ: %w", err)
		}
		for done := false; !done; {
			chunk, err := now.Sides.Target.Scan(ctx, side.ScanRequest{Table: loose, Range: f.unpadded[change], MaxBytes: sampleBytes, Sample: true})
			if err == nil {
				err = rewrite(ctx, now.Sides.Target, old, slices.DeleteFunc(chunk.Entries, func(e side.Entry) bool { return !lacksScale(old, loose, columns, e.Row) }))
			}
			if err != nil {
				return fmt.Errorf("write out the zeros of table %q, in which a column has lost its scale: %w", name, err)
			}
			f.unpadded[change], done = chunk.Rest, chunk.Last
		}
		if delete(f.unpadded, change); slices.Contains(r.Resweep, name) {
			r.Unscaled, r.Only[name] = append(r.Unscaled, name), plan.ColumnsOf(names...)
		}
	}
	return nil
}

// lacksScale reports whether a row of loose has a number in some columns that t reads with other digits.
func lacksScale(t, loose *record.Table, columns []int, row record.Row) bool {
	return row != nil && slices.ContainsFunc(columns, func(i int) bool {
		stored := record.NewRow(row.Values(nil, i+1)[i])
		read, err := mapping.Reread(loose.Columns[i], t.Columns[i], stored)
		return err == nil && !bytes.Equal(read, stored)
	})
}

// rewrite updates no column of some rows, which stores each as it reads. One that the target refuses stays as it is.
func rewrite(ctx context.Context, target side.Side, t *record.Table, entries []side.Entry) error {
	nothing := record.NewRow(slices.Repeat([]record.Value{{State: record.Unchanged}}, len(t.Columns))...)
	for some := range slices.Chunk(entries, rewrittenAtOnce) {
		txns := make([]side.Txn, len(some))
		for i, entry := range some {
			txns[i] = side.Txn{{Kind: record.Update, Table: t, Key: entry.Key, Row: nothing}}
		}
		for _, outcome := range target.Execute(side.WithOwnRights(ctx), 0, txns) {
			if err := outcome.Err; err != nil && !errors.Is(err, record.ErrNotFound) && !errors.Is(err, side.ErrInvalid) && !errors.Is(err, side.ErrTooLarge) {
				return err
			}
		}
	}
	return nil
}
