package read

import (
	"context"

	"github.com/tidemark/tidemark/internal/core/side"
)

// mostUnfinished is far more transaction ids than can have been given out since the latest one that has ended.
const mostUnfinished = 1 << 28

// numberWriters turns a chunk's xmins into whole transaction ids. It comes after the scan, and before the high watermark is read.
func (s *Reader) numberWriters(ctx context.Context, chunk *side.Chunk) error {
	var next uint64
	err := s.Pools.Read.QueryRow(ctx, `
		SELECT pg_catalog.pg_snapshot_xmin(s)::text::int8, pg_catalog.pg_snapshot_xmax(s)::text::int8 FROM pg_catalog.pg_current_snapshot() AS s`).Scan(&chunk.Ended, &next)
	for i, xmin := range chunk.Writers {
		chunk.Writers[i] = wholeID(uint32(xmin), next)
	}
	return err
}

// wholeID returns the latest id with these low bits that a visible row can have. A frozen row's true id may be earlier.
func wholeID(low uint32, next uint64) uint64 {
	limit := next + mostUnfinished
	return limit - min(uint64(uint32(limit)-low), limit)
}
