package replay

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"math"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/tidemark/tidemark/internal/connector/postgres/catalog"
	"github.com/tidemark/tidemark/internal/connector/postgres/read"
	"github.com/tidemark/tidemark/internal/connector/postgres/rules"
	"github.com/tidemark/tidemark/internal/connector/postgres/store"
	"github.com/tidemark/tidemark/internal/core/record"
)

// A repair that writes an imported row again must not take its number for one that the target gave out. So after a cutover
// each numbered column is read once for the numbers that are ahead of its sequence, unless its key's index has given them.
// Any that replay has written by then are marked already.

const (
	// searchTime is how long each rehearsal goes on with that, and searchPages how much one statement reads.
	searchTime  = 250 * time.Millisecond
	searchPages = 256
	// mostRuns bounds what is kept of a column. The nearest are left out, since they move a sequence least.
	mostRuns = 100_000
)

// unsearched is a row of _tidemark.counters.
type unsearched struct {
	Table, Sequence uint32
	Column          string
	Way             int
	Given           int64
	Samples         map[int64]string
}

// importSearch is how far the search of one column has come.
type importSearch struct {
	mu   sync.Mutex
	of   unsearched
	page int64
	// runs has the least and the greatest number of each.
	runs [][2]int64
}

// SearchImported fails no rehearsal. The next goes on where this one has stopped.
func (s *Receiver) SearchImported(ctx context.Context) {
	search := &s.imports
	search.mu.Lock()
	defer search.mu.Unlock()
	ctx, cancel := context.WithTimeout(ctx, notingPatience)
	defer cancel()
	rows, _ := s.Pools.Control.Query(ctx, `
		SELECT relation::oid, sequence::oid, column_name::text, way, greatest(least(given, $1::int8), -$1::int8)::int8, samples FROM _tidemark.counters
		WHERE imported IS NULL AND given IS NOT NULL ORDER BY pg_catalog.pg_relation_size(relation), 1, 3, 2`, math.MaxInt64)
	columns, err := pgx.CollectRows(rows, pgx.RowToStructByPos[unsearched])
	if i := slices.IndexFunc(columns, search.isOf); i > 0 {
		columns[0], columns[i] = columns[i], columns[0]
	}
	for deadline := time.Now().Add(searchTime); len(columns) > 0 && time.Now().Before(deadline); columns = columns[1:] {
		err = cmp.Or(err, s.searchColumn(ctx, columns[0], deadline))
	}
	if err != nil {
		slog.Debug("the imported numbers were not recorded", "error", err)
	}
}

func (search *importSearch) isOf(c unsearched) bool {
	return c.Table == search.of.Table && c.Sequence == search.of.Sequence && c.Column == search.of.Column && c.Given == search.of.Given
}

func (s *Receiver) searchColumn(ctx context.Context, c unsearched, deadline time.Time) error {
	i := slices.IndexFunc(s.Config.Tables, func(t *record.Table) bool { return t.Identity == catalog.Identity(c.Table) })
	if i < 0 {
		return nil
	}
	r, err := s.Relation(ctx, s.Config.Tables[i])
	if err != nil || r.Place(c.Column) < 0 {
		return err
	}
	search := &s.imports
	if !search.isOf(c) {
		search.of, search.page, search.runs = c, 0, nil
	}
	counter, counted := rules.Filler{Sequence: c.Sequence, Samples: c.Samples}.Counter(r.Table, r.Place(c.Column))
	for ended := !counted; !ended; {
		err := s.Pools.Read.AcquireFunc(ctx, func(conn *pgxpool.Conn) (err error) {
			ended, err = search.step(ctx, conn, r, counter)
			return err
		})
		if err != nil || !ended && time.Now().After(deadline) {
			return err
		}
	}
	search.merge()
	ranges := make([]string, len(search.runs))
	for i, run := range search.runs {
		ranges[i] = fmt.Sprintf("[%d,%d]", run[0], run[1])
	}
	search.of = unsearched{}
	_, err = s.Pools.Control.Exec(ctx, "UPDATE _tidemark.counters SET imported = $4::text::int8multirange WHERE (relation, sequence, column_name) = ($1::oid, $2::oid, $3)",
		c.Table, c.Sequence, c.Column, "{"+strings.Join(ranges, ",")+"}")
	return err
}

// step reads the next pages of each of the table's files. It waits for no lock.
func (search *importSearch) step(ctx context.Context, conn *pgxpool.Conn, r *catalog.Relation, counter rules.Counter) (ended bool, _ error) {
	if err := conn.Conn().PgConn().Exec(ctx, "SELECT; LOCK "+r.SQL+" IN ACCESS SHARE MODE NOWAIT").Close(); err != nil { // two statements make a transaction
		return false, err
	}
	end, files, err := read.Extent(ctx, conn, []*catalog.Relation{r}, search.page)
	if err != nil || files == 0 {
		return true, err
	}
	var values []record.Value
	q := store.Query{Returns: store.ProjectStored(r, func(column int) bool { return column == counter.Column }), Take: func(row record.Row) error {
		values = row.Values(values[:0], counter.Column+1)
		if n, ok := counter.Number(values[counter.Column]); ok && cmp.Compare(n, search.of.Given) == search.of.Way && n < math.MaxInt64 {
			if search.runs = append(search.runs, [2]int64{n, n}); len(search.runs) > 2*mostRuns {
				search.merge()
			}
		}
		return nil
	}}
	next := search.page + max(searchPages/files, 1)
	q.SQL = fmt.Sprintf("SELECT %s FROM %s AS t WHERE t.ctid >= '(%d,0)' AND t.ctid < '(%d,0)'", q.Returns.List(), r.SQL, search.page, next)
	if err := store.Run(ctx, conn, q); err != nil {
		return false, err
	}
	search.page = next
	return next >= end, nil
}

// merge joins the runs that touch, and keeps the farthest.
func (search *importSearch) merge() {
	slices.SortFunc(search.runs, func(a, b [2]int64) int { return cmp.Compare(a[0], b[0]) })
	merged := search.runs[:0]
	for _, run := range search.runs {
		if last := len(merged) - 1; last >= 0 && run[0] <= merged[last][1]+1 {
			merged[last][1] = max(merged[last][1], run[1])
		} else {
			merged = append(merged, run)
		}
	}
	if surplus := max(len(merged)-mostRuns, 0); search.of.Way > 0 {
		search.runs = merged[surplus:]
	} else {
		search.runs = merged[:len(merged)-surplus]
	}
}
