package postgres

import (
	"context"
	"errors"
	"fmt"
	"math/bits"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/tidemark/tidemark/internal/connector/postgres/catalog"
	"github.com/tidemark/tidemark/internal/connector/postgres/value"
	"github.com/tidemark/tidemark/internal/connector/postgres/wal"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/core/throttle/yield"
)

const (
	// probeRows is how many rows are asked for while nothing is known of their size.
	probeRows = 8
	// maxSurplusBytes is how much of a result is read and dropped, once its
	// chunk is full, before it is cheaper to hang up.
	maxSurplusBytes = 4 << 20
)

var errSurplus = errors.New("the result is far larger than its chunk")

type scanKind struct {
	table    string
	keysOnly bool
}

// A range's bounds are record keys. It holds the keys above From, up to and
// including To, in the database's order, which only the database knows.
func (q *query) bindRange(r *catalog.Relation, bounds side.Range) (string, error) {
	terms := []string{"true"}
	for i, bound := range [][]byte{bounds.From, bounds.To} {
		if len(bound) > 0 {
			values, err := q.bindKey(r, bound)
			if err != nil {
				return "", fmt.Errorf("a bound of the range: %w", err)
			}
			terms = append(terms, keyBound(r, [...]catalog.Comparison{catalog.Greater, catalog.AtMost}[i], values))
		}
	}
	return strings.Join(terms, " AND "), nil
}

// Scan implements side.Reader.
func (s *Side) Scan(ctx context.Context, request side.ScanRequest) (side.Chunk, error) {
	r, err := s.relation(ctx, request.Table)
	if err != nil {
		return side.Chunk{}, err
	}
	kind := scanKind{request.Table.Name, request.KeysOnly}
	s.mu.Lock()
	rowBytes := s.rowBytes[kind]
	s.mu.Unlock()
	var c chunker
	if request.Sample && s.config.Migration == "" { // an estimate, for which nothing may be written
		request.AsOf = side.Positions{0: {}}
	}
	wanted := func(int) bool { return !request.KeysOnly }
	columns := project(r, wanted)
	families, err := s.familiesOf(ctx, columns, wanted)
	if err != nil {
		return side.Chunk{}, err
	}
	onServer := s.onScanServer
	if request.Apart {
		onServer = s.onCopyServer
	}
	err = onServer(ctx, request.AsOf, func(conn *pgxpool.Conn) error {
		c = chunker{request: request, columns: columns, families: families, rowBytes: rowBytes}
		c.chunk.Rest, c.chunk.Hashed = request.Range, request.Hash
		return c.fill(ctx, conn)
	})
	if err != nil {
		return side.Chunk{}, readFailure(request.Table.Name, err)
	}
	s.mu.Lock()
	s.rowBytes[kind] = c.rowBytes
	s.mu.Unlock()
	if !request.Sample {
		c.chunk.High, err = s.highWatermark(ctx)
	}
	return c.chunk, err
}

// highWatermark uses a connection of the reads, which may be many and must not hold up a switch.
func (s *Side) highWatermark(ctx context.Context) (side.Positions, error) {
	head, err := wal.Head(ctx, s.pools.read)
	return side.Positions{0: head}, err
}

// chunker reads one chunk. SQL can limit only rows, so it asks for as many as
// should fit, going by the rows that it saw last, and checks as they come.
type chunker struct {
	request  side.ScanRequest
	columns  projection
	families *families
	arena    value.Arena
	chunk    side.Chunk

	rowBytes, keptBytes, surplusBytes int
}

func (c *chunker) fill(ctx context.Context, conn *pgxpool.Conn) error {
	for !c.chunk.Last && (c.keptBytes == 0 || c.keptBytes < c.request.MaxBytes*3/4) {
		limit := probeRows
		if c.rowBytes > 0 {
			limit = yield.Rows(ctx, c.rowBytes, max(1, (c.request.MaxBytes-c.keptBytes)*15/16/c.rowBytes))
		}
		if yield.Asked(ctx) {
			limit = 1 << (bits.Len(uint(limit)) - 1) // so that one statement is like the last
		}
		yield.Rest(ctx)
		rows, bytes := len(c.chunk.Entries), c.keptBytes
		if err := c.read(ctx, conn, limit); err != nil {
			return err
		}
		if rows = len(c.chunk.Entries) - rows; rows > 0 {
			c.rowBytes = (c.keptBytes - bytes) / rows
			c.chunk.Rest.From = slices.Clone(c.chunk.Entries[len(c.chunk.Entries)-1].Key)
		}
		c.chunk.Last = rows < limit && c.surplusBytes == 0
	}
	return nil
}

func (c *chunker) read(ctx context.Context, conn *pgxpool.Conn, limit int) error {
	q := query{returns: c.columns, take: c.take}
	within, err := q.bindRange(c.columns.Relation, c.chunk.Rest)
	if err != nil {
		return err
	}
	q.sql = fmt.Sprintf("SELECT %s FROM %s AS t WHERE %s ORDER BY %s LIMIT %d",
		c.columns.listHashing(c.request.Hash), c.columns.SQL, within, keyOrder(c.columns.Relation), limit)
	c.families.extend(&q)
	c.chunk.Entries = slices.Grow(c.chunk.Entries, min(limit, 1<<16))
	result, err := sendScan(ctx, conn.Conn().PgConn(), &q)
	if err != nil {
		return withoutValues(err)
	}
	if err = q.read(result, &c.arena); err != nil {
		conn.Conn().PgConn().Conn().Close()
	}
	_, closeErr := result.Close()
	if errors.Is(err, errSurplus) {
		return nil
	}
	if isStalePlan(closeErr) {
		preparedOn(conn.Conn().PgConn()).repeated = ""
		return errStalePlan
	}
	return withoutValues(errors.Join(err, closeErr))
}

// sendScan prepares a short statement, for which planning would be a third of the work.
func sendScan(ctx context.Context, conn *pgconn.PgConn, q *query) (*pgconn.ResultReader, error) {
	if !yield.Asked(ctx) {
		return conn.ExecParams(ctx, q.sql, q.args, nil, nil, q.formats()), nil
	}
	if err := preparedOn(conn).repeat(ctx, conn, q.sql); err != nil {
		return nil, err
	}
	return conn.ExecPrepared(ctx, repeatedName, q.args, nil, q.formats()), nil
}

func (c *chunker) take(row record.Row) (err error) {
	omitted := 0
	if len(c.request.Hash) > 0 {
		if row, omitted, err = c.columns.cutSizes(row, c.request.Hash); err != nil {
			return err
		}
	}
	if c.keptBytes > 0 && c.keptBytes >= c.request.MaxBytes {
		if c.surplusBytes += len(row) + omitted; c.surplusBytes > maxSurplusBytes {
			return errSurplus
		}
		return nil
	}
	c.keptBytes += len(row) + omitted
	c.chunk.Omitted += omitted
	c.chunk.Entries = append(c.chunk.Entries, entryOf(&c.arena, c.request.Table, row, c.request.KeysOnly, c.families))
	return nil
}

func entryOf(arena *value.Arena, t *record.Table, row record.Row, keysOnly bool, from *families) side.Entry {
	entry := side.Entry{Key: arena.KeyOf(t, row), Row: row}
	if keysOnly {
		entry.Row = record.Row{}
	} else if from.dropped() {
		entry.Row, entry.Problem = nil, oversized
	}
	return entry
}
