package read

import (
	"context"
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/tidemark/tidemark/internal/connector/postgres/catalog"
	"github.com/tidemark/tidemark/internal/connector/postgres/state"
	"github.com/tidemark/tidemark/internal/connector/postgres/store"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/core/throttle/yield"
)

const (
	pageBytes = 8 << 10

	dataCorrupted  = "XX001"
	indexCorrupted = "XX002"
)

// audit reads a table's pages in their order, and looks each row's key up in the
// index. One statement does both, so it needs no long snapshot and no quiet table.
// A range's bounds are page numbers, which hold in each partition alike, and in each table that is embedded.
type audit struct {
	*Reader
	onServer func(context.Context, func(*pgxpool.Conn) error) error
}

// Audits implements side.Auditor.
func (s *Reader) Audits() []side.Reader {
	audits := []side.Reader{audit{s, func(ctx context.Context, scan func(*pgxpool.Conn) error) error { return s.OnScanServer(ctx, nil, scan) }}}
	if !s.Pools.Standbys.Lone() { // small lookups go to the primary, whose libraries may differ
		audits = append(audits, audit{s, s.Pools.Read.AcquireFunc})
	}
	return audits
}

func pageBound(page int64) []byte { return binary.BigEndian.AppendUint32(nil, uint32(page)) }

func pagesOf(r side.Range) (from, to int64) {
	if to = math.MaxUint32; len(r.To) == 4 {
		to = int64(binary.BigEndian.Uint32(r.To))
	}
	if len(r.From) == 4 {
		from = int64(binary.BigEndian.Uint32(r.From))
	}
	return from, to
}

// Extent returns where the longest of some tables' files ends, and how many go on past a page.
func Extent(ctx context.Context, conn *pgxpool.Conn, tables []*catalog.Relation, page int64) (end, files int64, err error) {
	err = conn.QueryRow(ctx, `
		SELECT coalesce(max(pages), 0), count(*) FILTER (WHERE pages > $2)
		FROM (SELECT relid::oid FROM pg_catalog.unnest($1::oid[]) AS t, pg_catalog.pg_partition_tree(t) UNION SELECT pg_catalog.unnest($1::oid[])) AS members (oid),
		     LATERAL (SELECT pg_catalog.pg_relation_size(oid) / pg_catalog.current_setting('block_size')::int) AS size (pages)`, catalog.OIDs(tables), page).Scan(&end, &files)
	return end, files, err
}

// Split cuts the pages that the table now has into equal runs.
func (a audit) Split(ctx context.Context, t *record.Table, whole side.Range, n int) (parts []side.Range, err error) {
	tables, err := a.relationsOf(ctx, t)
	if err != nil {
		return nil, err
	}
	from, to := pagesOf(whole)
	err = a.Pools.Read.AcquireFunc(ctx, func(conn *pgxpool.Conn) error {
		end, _, err := Extent(ctx, conn, tables, from)
		to = min(to, end)
		return err
	})
	step := max((to-from)/int64(n), 1)
	for cut := from + step; cut < to && len(parts) < n-1; cut += step {
		parts, whole.From = append(parts, side.Range{From: whole.From, To: pageBound(cut)}), pageBound(cut)
	}
	return append(parts, whole), err
}

// Scan audits the first pages of a range.
func (a audit) Scan(ctx context.Context, request side.ScanRequest) (chunk side.Chunk, err error) {
	tables, err := a.relationsOf(ctx, request.Table)
	if err != nil {
		return chunk, err
	}
	yield.Rest(ctx)
	r := tables[0]
	from, to := pagesOf(request.Range)
	err = a.onServer(ctx, func(conn *pgxpool.Conn) error {
		end, files, err := Extent(ctx, conn, tables, from)
		if chunk = (side.Chunk{Last: files == 0}); err != nil || chunk.Last {
			return err
		}
		pages := max(request.MaxBytes/pageBytes, 1)
		next := min(from+max(int64(pages)/files, 1), to, end)
		chunk.Last, chunk.Rest = next == min(to, end), side.Range{From: pageBound(next), To: request.Range.To}
		chunk.Omitted = int((next - from) * files * pageBytes)
		run := pageRun{from: from, to: next, slice: max(int64(yield.Rows(ctx, pageBytes, pages))/files, 1)}
		for _, r = range tables {
			problem, err := auditRun(ctx, conn, r, tables, run)
			if problem != "" {
				chunk = failed(problem)
			}
			if problem != "" || err != nil {
				return err
			}
		}
		return nil
	})
	if code := state.Code(err); code == indexCorrupted || code == dataCorrupted {
		return failed(damaged(r, "PostgreSQL reports SQLSTATE "+code)), nil
	} else if lasting := state.Lasting(request.Table.Name, err); lasting != nil {
		return chunk, lasting
	}
	return chunk, err
}

// wrongTwice tells whether two statements blame the index for the same key. No snapshot holds a row that
// is destroyed on its page, as pg_surgery does. One statement can read it and then miss it in a sound index.
func wrongTwice(ctx context.Context, conn *pgxpool.Conn, query string, bounds []any) (bool, error) {
	var keys [2][]string
	for i := range keys {
		err := conn.QueryRow(ctx, query, bounds...).Scan(&keys[i])
		if err != nil || len(keys[i]) == 0 {
			return false, err
		}
	}
	slices.Sort(keys[0])
	return slices.ContainsFunc(keys[1], func(key string) bool {
		_, again := slices.BinarySearch(keys[0], key)
		return again
	}), nil
}

func failed(problem string) side.Chunk {
	return side.Chunk{Entries: []side.Entry{{Problem: problem}}, Last: true}
}

func damaged(r *catalog.Relation, how string) string {
	return fmt.Sprintf("the index of its key is damaged: %s (REINDEX TABLE %s, after removing any duplicate rows)", how, r.SQL)
}

// relationsOf returns those of a table's family.
func (a audit) relationsOf(ctx context.Context, root *record.Table) (all []*catalog.Relation, _ error) {
	for _, t := range root.Family() {
		r, err := a.Relation(ctx, t)
		if all = append(all, r); err != nil {
			return nil, err
		}
	}
	return all, nil
}

// pageRun is the pages of one scan, which a statement reads a slice at a time.
type pageRun struct{ from, to, slice int64 }

// auditRun asks the catalog once for all the slices, since that costs more than a slice does.
func auditRun(ctx context.Context, conn *pgxpool.Conn, r *catalog.Relation, family []*catalog.Relation, run pageRun) (problem string, _ error) {
	var rivalled bool
	if err := conn.QueryRow(ctx, rivalQuery, r.OID).Scan(&rivalled); err != nil {
		return "", err
	}
	query := auditQuery(r, rivalled)
	for page := run.from; page < run.to; page += run.slice {
		if page > run.from {
			yield.Rest(ctx)
		}
		bounds := []any{fmt.Sprintf("(%d,0)", page), fmt.Sprintf("(%d,0)", min(page+run.slice, run.to))}
		if wrong, err := wrongTwice(ctx, conn, query, bounds); err != nil {
			return "", err
		} else if wrong {
			return damaged(r, "it misses rows that the table has, or holds one key twice"), nil
		}
		if problem, err := auditLinks(ctx, conn, r, family, bounds); problem != "" || err != nil {
			return problem, err
		}
	}
	return "", nil
}

// auditLinks has each row on those pages of a parent's children found as a read of families would find it: from its parent, through the index of its link.
func auditLinks(ctx context.Context, conn *pgxpool.Conn, parent *catalog.Relation, family []*catalog.Relation, bounds []any) (problem string, _ error) {
	for _, c := range parent.Table.Columns[parent.Table.Own():] {
		r := family[slices.IndexFunc(family, func(r *catalog.Relation) bool { return r.Table == c.Embeds.Table })]
		link, stored := store.BaseColumns(r, "t", c.Embeds.Link), store.BaseColumns(r, "stored", c.Embeds.Link)
		const onPages = "t.ctid >= $1::text::tid AND t.ctid < $2::text::tid"
		var orphans, hidden int
		err := conn.QueryRow(ctx, fmt.Sprintf(`
			SELECT count(*) FILTER (WHERE NOT EXISTS (SELECT FROM %s AS t WHERE %s OFFSET 0)),
			       count(*) FILTER (WHERE tidemark_count <> (SELECT count(*) FILTER (WHERE %[3]s) FROM %[4]s AS t WHERE %[5]s))
			FROM (SELECT %[6]s, count(*) AS tidemark_count FROM (SELECT %[6]s FROM %[4]s AS t WHERE %[3]s OFFSET 0) AS t GROUP BY %[6]s) AS stored`,
			parent.SQL, store.EqualColumns(store.KeyColumns(parent, "t"), stored), onPages, r.SQL, store.EqualColumns(link, stored), store.List(link)), bounds...).Scan(&orphans, &hidden)
		switch {
		case err != nil:
			return "", err
		case orphans > 0:
			return fmt.Sprintf("some rows of its embedded table %q have no parent by %q, so no document would hold them (delete those, or give them a parent)", r.Table.Name, c.Embeds.Via), nil
		case hidden > 0:
			return fmt.Sprintf("the index by which its embedded table %q is read misses rows that the table has (REINDEX TABLE %s)", r.Table.Name, r.SQL), nil
		}
	}
	return "", nil
}

// rivalQuery tells whether a table or a partition has a second index that starts with a column of its key.
const rivalQuery = `
	SELECT EXISTS (SELECT FROM pg_catalog.pg_index own JOIN pg_catalog.pg_index other USING (indrelid)
		WHERE indrelid IN (SELECT relid::oid FROM pg_catalog.pg_partition_tree($1::oid) UNION SELECT $1::oid)
		  AND (own.indisprimary OR own.indisreplident) AND other.indexrelid <> own.indexrelid AND other.indkey[0] = ANY (own.indkey))`

// auditQuery lists the keys that lead to no row, or to another. It searches for each as a lookup does. A key of one column
// is searched by equality, for which a rival may serve, so it is then also searched in order, as a scan would.
func auditQuery(r *catalog.Relation, rivalled bool) string {
	key := store.KeyColumns(r, "stored")
	from, wrong := r.SQL+" AS stored", "stored.ctid IS DISTINCT FROM (SELECT t.ctid "+store.FirstAt(r, key)+")"
	if len(r.Key) == 1 { // The session's settings leave only an index to join by.
		from += fmt.Sprintf(" LEFT JOIN %s AS t ON %s %s %s", r.SQL, store.AsIndexed(r, store.KeyColumns(r, "t"))[0], r.Key[0].Operator(catalog.Equal), store.AsIndexed(r, key)[0])
		wrong = fmt.Sprintf("t.ctid IS DISTINCT FROM stored.ctid OR %t AND %s", rivalled, wrong)
	}
	// Only a row that is destroyed under the scan has a null in its key, and two of those would pass for one.
	return fmt.Sprintf(`SELECT pg_catalog.array_agg(ROW(%[1]s)::text) FILTER (WHERE pg_catalog.num_nulls(%[1]s) = 0)
		FROM %[2]s WHERE stored.ctid >= $1::text::tid AND stored.ctid < $2::text::tid AND (%[3]s)`, store.List(key), from, wrong)
}
