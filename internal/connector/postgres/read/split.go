package read

import (
	"context"
	"fmt"

	"github.com/tidemark/tidemark/internal/connector/postgres/catalog"
	"github.com/tidemark/tidemark/internal/connector/postgres/state"
	"github.com/tidemark/tidemark/internal/connector/postgres/store"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

const (
	samplePagesPerPart = 64
	maxSamplePages     = 8192
	countedPages       = 32
	// walkedKeys is how far into a range Split reads when the sample misses it.
	walkedKeys = 100_000
)

// Sizes implements side.Reader. It goes by the files, since statistics may be absent or stale.
func (s *Reader) Sizes(ctx context.Context) ([]side.Size, error) {
	relations, _, err := s.DescribeConfigured(ctx)
	if err != nil {
		return nil, err
	}
	byOID, err := s.State.Sizes(ctx, store.OIDsOf(relations))
	sizes := make([]side.Size, len(s.Roots))
	for i, t := range s.Roots {
		if r := relations[t.Name]; r != nil && err == nil {
			sizes[i], err = s.sized(ctx, r, byOID[r.OID])
		}
		for _, child := range t.Family()[1:] {
			if r := relations[child.Name]; r != nil {
				sizes[i].Bytes += byOID[r.OID].Bytes
				sizes[i].EmbeddedRows += byOID[r.OID].Rows
				sizes[i].Updates += byOID[r.OID].Inserts + byOID[r.OID].Updates // each changes its parent's document
			}
		}
	}
	return sizes, err
}

// sized counts the rows in a few pages of a large table that has no statistics.
func (s *Reader) sized(ctx context.Context, r *catalog.Relation, size state.Size) (side.Size, error) {
	if !size.Guessed || size.Pages < 4*countedPages {
		return size.Size, nil
	}
	var perPage float64
	err := s.Pools.Read.QueryRow(ctx, fmt.Sprintf(
		"SELECT count(*)::float8 / greatest(pg_catalog.count(DISTINCT (tableoid, (ctid::text::point)[0])), 1)::float8 FROM %s AS t TABLESAMPLE SYSTEM (%g)",
		r.SQL, 100*countedPages/float64(size.Pages))).Scan(&perPage)
	size.Rows = int64(perPage * float64(size.Pages))
	return size.Size, err
}

// Split implements side.Reader. The server sorts a sample of keys and picks the cuts.
func (s *Reader) Split(ctx context.Context, t *record.Table, whole side.Range, n int) ([]side.Range, error) {
	r, err := s.Relation(ctx, t)
	if err != nil || n < 2 {
		return []side.Range{whole}, err
	}
	sizes, err := s.State.Sizes(ctx, []uint32{r.OID})
	if err != nil {
		return nil, err
	}
	percent := min(100, 100*float64(min(n*samplePagesPerPart, maxSamplePages))/float64(sizes[r.OID].Pages+1))
	cuts, err := s.cut(ctx, r, whole, n, fmt.Sprintf("TABLESAMPLE SYSTEM (%g)", percent), "ALL")
	if err == nil && len(cuts) < n-1 && percent < 100 {
		cuts, err = s.cut(ctx, r, whole, n, "", fmt.Sprint(walkedKeys))
	}
	if err != nil {
		return nil, store.ReadFailure(t.Name, err)
	}
	var parts []side.Range
	for _, cut := range cuts {
		parts, whole.From = append(parts, side.Range{From: whole.From, To: cut}), cut
	}
	return append(parts, whole), nil
}

// cut returns, in order, the keys that end each nth but the last of some of a range's keys.
func (s *Reader) cut(ctx context.Context, r *catalog.Relation, whole side.Range, n int, sampling, limit string) (cuts []record.Key, err error) {
	q := store.Query{Table: r.Table.Name, Returns: store.ProjectKey(r), Take: func(row record.Row) error {
		cuts = append(cuts, r.Table.AppendKeyOf(nil, row))
		return nil
	}}
	within, err := bindRange(&q, r, whole)
	if err != nil {
		return nil, err
	}
	q.SQL = fmt.Sprintf(`
		SELECT %[1]s FROM (
			SELECT %[1]s, row_number() OVER (ORDER BY %[2]s) AS tidemark_rank, count(*) OVER () AS tidemark_count
			FROM (SELECT %[1]s FROM %[3]s AS t %[4]s WHERE %[5]s ORDER BY %[2]s LIMIT %[6]s) AS t) AS t
		WHERE tidemark_rank < tidemark_count AND tidemark_rank * %[7]d / tidemark_count > (tidemark_rank - 1) * %[7]d / tidemark_count
		ORDER BY tidemark_rank`, q.Returns.List(), store.KeyOrder(r), r.SQL, sampling, within, limit, n)
	conn, err := s.Pools.Read.Acquire(ctx)
	if err != nil {
		return nil, err
	}
	defer conn.Release()
	err = store.Run(ctx, conn, q)
	return cuts, err
}
