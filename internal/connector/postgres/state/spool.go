package state

import (
	"context"
	"math"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark/tidemark/internal/base/knob"
	"github.com/tidemark/tidemark/internal/core/side"
)

func storedStamp(stamp side.Stamp) int64 { return int64(stamp) ^ math.MinInt64 }

func stampOf(stored *int64) side.Stamp {
	if stored == nil {
		return 0
	}
	return side.Stamp(*stored ^ math.MinInt64)
}

// Spool is side.Spooler's.
func (s State) Spool(ctx context.Context, epoch uint64) (side.SpoolState, error) {
	rows, _ := s.Pool.Query(ctx, `
		SELECT closed_by, stream, coalesce(appends, 0), horizon, note
		FROM _tidemark.current($1), _tidemark.spool LEFT JOIN _tidemark.spool_heads h ON h.epoch = $2`, s.Migration, epoch)
	state := side.SpoolState{Heads: map[int]side.SpoolHead{}}
	var stream *int
	var horizon *int64
	var head side.SpoolHead
	_, err := pgx.ForEachRow(rows, []any{&state.ClosedBy, &stream, &head.Appends, &horizon, &head.Note}, func() error {
		if head.Horizon = stampOf(horizon); stream != nil {
			state.Heads[*stream] = head
		}
		return nil
	})
	return state, Translate(err)
}

// AppendSpool is side.Spooler's.
func (s State) AppendSpool(ctx context.Context, a side.SpoolAppend) (side.Horizons, error) {
	var cut, highest *int64
	more := ""
	if knob.On("async") {
		more = " WHERE set_config('synchronous_commit', 'off', true) IS NOT NULL"
	}
	if knob.On("nodata") {
		a.Data = a.Data[:min(len(a.Data), 100)]
	}
	err := s.Pool.QueryRow(ctx, "SELECT * FROM _tidemark.append_spool($1, $2, $3, $4, $5, $6, $7, $8, $9, $10)"+more,
		s.Migration, a.Epoch, a.Stream, a.Streams, a.To.Appends, storedStamp(a.To.Horizon), a.To.Note, a.Data, a.TrimFrom, a.TrimTo).Scan(&cut, &highest)
	return side.Horizons{Cut: stampOf(cut), Highest: stampOf(highest)}, Translate(err)
}

// ReadSpool is side.Spooler's.
func (s State) ReadSpool(ctx context.Context, epoch uint64, stream int, from uint64) (parcel side.Parcel, _ error) {
	err := s.Pool.QueryRow(ctx, `
		SELECT coalesce(number, 0), data FROM _tidemark.current($1) LEFT JOIN (
			SELECT * FROM _tidemark.parcels WHERE (epoch, stream) = ($2, $3) AND number >= $4 ORDER BY number LIMIT 1) AS first ON true`,
		s.Migration, epoch, stream, from).Scan(&parcel.Number, &parcel.Data)
	return parcel, Translate(err)
}

// CloseSpool is side.Spooler's.
func (s State) CloseSpool(ctx context.Context, attempt uint64) error {
	return s.exec(ctx, "SELECT _tidemark.close_spool($1, $2)", s.Migration, attempt)
}

// DropSpool is side.Spooler's.
func (s State) DropSpool(ctx context.Context, epoch uint64) error {
	return s.exec(ctx, "SELECT _tidemark.drop_spool($2), _tidemark.admit_dumps() FROM _tidemark.hold($1)", s.Migration, epoch)
}
