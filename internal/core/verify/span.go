package verify

import (
	"context"

	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// crowdBytes is the size of a chunk of the keys of a crowded span.
const crowdBytes = 512 << 10

// LiveSpan handles a chunk of the live side, and finds missing, different and
// extra keys at once. It needs a direction that ReadsSpans of the table.
func (s Sweeper) LiveSpan(ctx context.Context, chunk side.Chunk) (plan.Tally, error) {
	request := side.LookupRequest{Table: s.Table, Keys: keysOf(chunk), Expect: make([]record.Row, len(chunk.Entries)), Sample: true, AsOf: s.Began, Hash: chunk.Hashed}
	for i, entry := range chunk.Entries {
		request.Expect[i] = entry.Row
	}
	span, err := s.Direction.Standby.As.SpanReader.ReadSpan(ctx, request, chunk.Covered)
	if err != nil {
		return plan.Tally{}, err
	}
	if span.Crowded != nil {
		return s.crowdedSpan(ctx, chunk, span.Crowded)
	}
	tally, doubted := plan.Tally{Keys: int64(len(span.Others))}, []belief(nil)
	for i, stored := range span.Entries {
		if b := (belief{table: s.Table, Entry: chunk.Entries[i]}); s.mismatch(b, stored) != plan.Equal {
			doubted = append(doubted, b)
		}
		if stored.Exists() {
			tally.Keys++
		}
	}
	if err := s.accuse(ctx, doubted, s.Repair); err != nil {
		return tally, err
	}
	return tally, s.keys(ctx, span.Others, s.Direction.Live)
}

// crowdedSpan makes the two passes over a span in which the standby has many keys that the chunk lacks.
func (s Sweeper) crowdedSpan(ctx context.Context, chunk side.Chunk, stored []side.Range) (tally plan.Tally, err error) {
	if _, err = s.LiveRows(ctx, chunk); err == nil && len(chunk.Covered.To) > 0 {
		err = s.keys(ctx, []record.Key{chunk.Covered.To}, s.Direction.Live)
	}
	for _, r := range stored {
		for part := (side.Chunk{Rest: r}); err == nil && !part.Last; {
			part, err = s.Direction.Standby.Scan(ctx, side.ScanRequest{Table: s.Table, Range: part.Rest, MaxBytes: crowdBytes, KeysOnly: true, Sample: true, AsOf: s.Began})
			if err == nil {
				tally.Keys += int64(len(part.Entries))
				_, err = s.StandbyKeys(ctx, part)
			}
		}
	}
	return tally, err
}
