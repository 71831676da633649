package verify

import (
	"context"

	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

const (
	// A column is hashed if its values have longBytes on average, in the first sampleBytes of a range.
	// Shorter ones cost the servers more to hash than to send.
	longBytes   = 2 << 10
	sampleBytes = 64 << 10
)

// LongColumns returns the columns that both sides should hash, in a sweep that makes this scan of the source's rows.
func LongColumns(ctx context.Context, sides *plan.Sides, request side.ScanRequest) ([]uint32, error) {
	if !sides.Hash() {
		return nil, nil
	}
	request.MaxBytes, request.Hash, request.Digests = sampleBytes, nil, false
	sample, err := sides.Source.Scan(ctx, request)
	if err != nil {
		return nil, err
	}
	sizes := make([]int, len(request.Table.Columns))
	var values []record.Value
	for _, entry := range sample.Entries {
		values = entry.Row.Values(values[:0], len(sizes))
		for i, v := range values {
			sizes[i] += len(v.Bytes)
		}
	}
	var long []uint32
	for i, size := range sizes {
		if size > longBytes*len(sample.Entries) {
			long = append(long, uint32(i))
		}
	}
	return sides.Target.As.SpanReader.Hashable(ctx, request.Table, long)
}
