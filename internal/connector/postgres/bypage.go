package postgres

import (
	"context"
	"encoding/binary"
	"fmt"

	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/tidemark/tidemark/internal/connector/postgres/value"
	"github.com/tidemark/tidemark/internal/record"
	"github.com/tidemark/tidemark/internal/side"
)

// ScanByPage is Scan for a table without partitions, in ranges whose bounds are page numbers.
func (s *Side) ScanByPage(ctx context.Context, request side.ScanRequest) (chunk side.Chunk, err error) {
	r, err := s.relation(ctx, request.Table)
	if err != nil {
		return chunk, err
	}
	sizes, err := s.state.Sizes(ctx, []uint32{r.OID})
	if err != nil {
		return chunk, err
	}
	var from int64
	if len(request.Range.From) > 0 {
		from = int64(binary.BigEndian.Uint64(request.Range.From))
	}
	size := sizes[r.OID]
	to := from + max(1, int64(request.MaxBytes)*size.Pages/(size.Bytes+1))
	chunk.Rest.From, chunk.Last = binary.BigEndian.AppendUint64(nil, uint64(to)), to >= size.Pages
	var arena value.Arena
	q := query{returns: projectAll(r), take: func(row record.Row) error {
		chunk.Entries = append(chunk.Entries, entryOf(&arena, request.Table, row, false))
		return nil
	}}
	q.sql = fmt.Sprintf("SELECT %s FROM %s AS t WHERE ctid >= '(%d,0)' AND (%t OR ctid < '(%d,0)')", q.returns.list(), r.SQL, from, chunk.Last, to)
	if err := s.pools.read.AcquireFunc(ctx, func(conn *pgxpool.Conn) error { return run(ctx, conn, q) }); err != nil {
		return chunk, err
	}
	chunk.High, err = s.highWatermark(ctx)
	return chunk, err
}
