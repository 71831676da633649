package schema

import (
	"context"
	"slices"

	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// sampleBytes is how much of a table is read to see what its old rows got for a new column.
const sampleBytes = 256 << 10

// recoverFills finds the values that old rows got for the columns that were added just before the table was rewritten,
// as by a widening or VACUUM FULL. The catalog then forgets them. The sweep that follows checks the answer.
func (c *catalog) recoverFills(ctx context.Context, source side.Side, old *record.Table) (err error) {
	t := c.tables[old.Name]
	if t == nil || replaced(old, t) {
		return nil
	}
	if s, ok := succeed(old, t); ok && (s.widened() || s.tableRewritten()) {
		c.varied[t.Name], err = s.sampleFills(ctx, source)
	}
	return err
}

// sampleFills gives each new column with no Fill the value that the source's first rows have, and reports whether those vary.
func (s succession) sampleFills(ctx context.Context, source side.Side) (varied bool, err error) {
	t := s.t
	unknown := slices.DeleteFunc(s.added(), func(i int) bool { return t.Columns[i].Fill != nil || t.Columns[i].Excluded || t.Columns[i].Generated })
	if len(unknown) == 0 {
		return false, nil
	}
	entries, err := firstEntries(ctx, source, side.ScanRequest{Table: t, MaxBytes: sampleBytes})
	if err != nil {
		return false, err
	}
	for _, i := range unknown {
		common := true
		if len(entries) == 0 {
			t.Columns[i].Fill = t.Columns[i].Default
		} else {
			t.Columns[i].Fill, common = commonValue(entries, i)
		}
		varied = varied || !common || t.Columns[i].Volatile && t.Columns[i].Fill != nil
	}
	return varied, nil
}

// commonValue returns a row with the value that most entries have in a column, or nil if that is null.
// The others may have been written since the column was added.
func commonValue(entries []side.Entry, column int) (value record.Row, ok bool) {
	counts := map[string]int{}
	for _, entry := range entries {
		value = nil
		if v := entry.Row.Values(nil, column+1)[column]; v.State == record.Present {
			value = record.NewRow(v)
		}
		if counts[string(value)]++; counts[string(value)] > len(entries)/2 {
			return value, true
		}
	}
	return nil, false
}

// firstEntries returns the first chunk of a table that has any entries.
func firstEntries(ctx context.Context, s side.Side, request side.ScanRequest) ([]side.Entry, error) {
	for {
		chunk, err := s.Scan(ctx, request)
		if err != nil || len(chunk.Entries) > 0 || chunk.Last {
			return chunk.Entries, err
		}
		request.Range = chunk.Rest
	}
}
