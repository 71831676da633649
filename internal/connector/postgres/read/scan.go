package read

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
	"github.com/tidemark/tidemark/internal/connector/postgres/store"
	"github.com/tidemark/tidemark/internal/connector/postgres/value"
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
	// standbyStatementBytes is a quarter of what a full chunk asks for. A standby's replay stands still
	// for as long as a statement has a snapshot that could see a row which the primary has pruned.
	standbyStatementBytes = 960 << 10
)

var errSurplus = errors.New("the result is far larger than its chunk")

type scanKind struct {
	table    string
	keysOnly bool
}

// A range's bounds are record keys. It holds the keys above From, up to and
// including To, in the database's order, which only the database knows.
func bindRange(q *store.Query, r *catalog.Relation, bounds side.Range) (string, error) {
	terms := []string{"true"}
	for i, bound := range [][]byte{bounds.From, bounds.To} {
		if len(bound) > 0 {
			values, err := q.BindKey(r, bound)
			if err != nil {
				return "", fmt.Errorf("a bound of the range: %w", err)
			}
			terms = append(terms, store.KeyBound(r, [...]catalog.Comparison{catalog.Greater, catalog.AtMost}[i], values))
		}
	}
	return strings.Join(terms, " AND "), nil
}

// Scan implements side.Reader.
func (s *Reader) Scan(ctx context.Context, request side.ScanRequest) (chunk side.Chunk, _ error) {
	if request.Sample {
		return s.scan(ctx, request)
	}
	high, err := s.ReadKept(ctx, func() (err error) {
		chunk, err = s.scan(ctx, request)
		return err
	})
	chunk.High = high
	return chunk, err
}

func (s *Reader) scan(ctx context.Context, request side.ScanRequest) (side.Chunk, error) {
	r, err := s.Relation(ctx, request.Table)
	if err != nil {
		return side.Chunk{}, err
	}
	kind := scanKind{request.Table.Name, request.KeysOnly}
	s.sizing.Lock()
	rowBytes := s.rowBytes[kind]
	s.sizing.Unlock()
	var c chunker
	if request.Sample && s.Config.Migration == "" { // an estimate, for which nothing may be written
		request.AsOf = side.Positions{0: {}}
	}
	wanted := func(int) bool { return !request.KeysOnly }
	columns := store.Project(r, wanted)
	families, err := s.FamiliesOf(ctx, columns, wanted)
	if err != nil {
		return side.Chunk{}, err
	}
	err = s.OnScanServer(ctx, request.AsOf, func(conn *pgxpool.Conn) error {
		c = chunker{request: request, columns: columns, families: families, rowBytes: rowBytes}
		c.chunk.Rest, c.chunk.Hashed = request.Range, request.Hash
		return c.fill(ctx, conn)
	})
	if err != nil {
		return side.Chunk{}, store.ReadFailure(request.Table.Name, err)
	}
	s.sizing.Lock()
	s.rowBytes[kind] = c.rowBytes
	s.sizing.Unlock()
	if c.asksWriters() {
		err = s.numberWriters(ctx, &c.chunk)
	}
	return c.chunk, err
}

// chunker reads one chunk. SQL can limit only rows, so it asks for as many as
// should fit, going by the rows that it saw last, and checks as they come.
type chunker struct {
	request  side.ScanRequest
	columns  store.Projection
	families *store.Families
	arena    value.Arena
	chunk    side.Chunk

	rowBytes, keptBytes, surplusBytes int
	// writer is that of the row being read.
	writer uint32
}

// asksWriters is false for a family, whose deleted rows leave no trace, and for rows that their index alone can give.
func (c *chunker) asksWriters() bool {
	return c.request.Writers && !c.request.Table.Embeds() && len(c.columns.Chosen) > len(c.request.Table.Key)
}

func (c *chunker) fill(ctx context.Context, conn *pgxpool.Conn) error {
	for !c.chunk.Last && (c.keptBytes == 0 || c.keptBytes < c.request.MaxBytes*3/4) {
		limit := probeRows
		if c.rowBytes > 0 {
			bytes := (c.request.MaxBytes - c.keptBytes) * 15 / 16
			if conn.Conn().PgConn().ParameterStatus("in_hot_standby") == "on" {
				bytes = min(bytes, standbyStatementBytes)
			}
			limit = yield.Rows(ctx, c.rowBytes, max(1, bytes/c.rowBytes))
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
	// Surplus rows may have cost the connection. The next scan then does this.
	if c.request.Finite && !c.chunk.Last && len(c.chunk.Rest.To) == 0 && !conn.Conn().IsClosed() {
		return c.endAtLastKey(ctx, conn)
	}
	return nil
}

// endAtLastKey gives the rest of an open range an end.
func (c *chunker) endAtLastKey(ctx context.Context, conn *pgxpool.Conn) error {
	r := c.columns.Relation
	q := store.Query{Table: r.Table.Name, Returns: store.ProjectKey(r), Take: func(row record.Row) error {
		c.chunk.Rest.To = r.Table.AppendKeyOf(nil, row)
		return nil
	}}
	within, err := bindRange(&q, r, c.chunk.Rest)
	if err != nil {
		return err
	}
	q.SQL = fmt.Sprintf("SELECT %s FROM %s AS t WHERE %s ORDER BY %s LIMIT 1", q.Returns.List(), r.SQL, within, store.ReverseKeyOrder(r))
	err = store.Run(ctx, conn, q)
	c.chunk.Last = len(c.chunk.Rest.To) == 0
	return err
}

func (c *chunker) read(ctx context.Context, conn *pgxpool.Conn, limit int) error {
	q := store.Query{Returns: c.columns, Take: c.take}
	within, err := bindRange(&q, c.columns.Relation, c.chunk.Rest)
	if err != nil {
		return err
	}
	columns := c.columns.ListHashing(c.request.Hash)
	if c.asksWriters() {
		columns, q.Writer = columns+", t.xmin", func(xid uint32) { c.writer = xid }
	}
	q.SQL = fmt.Sprintf("SELECT %s FROM %s AS t WHERE %s ORDER BY %s LIMIT %d",
		columns, c.columns.SQL, within, store.KeyOrder(c.columns.Relation), limit)
	c.families.Extend(&q)
	c.chunk.Entries = slices.Grow(c.chunk.Entries, min(limit, 1<<16))
	result, err := sendScan(ctx, conn.Conn().PgConn(), &q)
	if err != nil {
		return store.WithoutValues(err)
	}
	if err = q.Read(result, &c.arena); err != nil {
		conn.Conn().PgConn().Conn().Close()
	}
	_, closeErr := result.Close()
	if errors.Is(err, errSurplus) {
		return nil
	}
	if store.IsStalePlan(closeErr) {
		store.PreparedOn(conn.Conn().PgConn()).Repeated = ""
		return store.ErrStalePlan
	}
	return store.WithoutValues(errors.Join(err, closeErr))
}

// sendScan prepares a short statement, for which planning would be a third of the work.
func sendScan(ctx context.Context, conn *pgconn.PgConn, q *store.Query) (*pgconn.ResultReader, error) {
	if !yield.Asked(ctx) {
		return conn.ExecParams(ctx, q.SQL, q.Args, nil, nil, q.Formats()), nil
	}
	if err := store.PreparedOn(conn).Repeat(ctx, conn, q.SQL); err != nil {
		return nil, err
	}
	return conn.ExecPrepared(ctx, store.RepeatedName, q.Args, nil, q.Formats()), nil
}

func (c *chunker) take(row record.Row) (err error) {
	omitted := 0
	if len(c.request.Hash) > 0 {
		if row, omitted, err = c.columns.CutSizes(row, c.request.Hash); err != nil {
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
	if c.asksWriters() {
		c.chunk.Writers = append(c.chunk.Writers, uint64(c.writer))
	}
	c.chunk.Entries = append(c.chunk.Entries, entryOf(&c.arena, c.request.Table, row, c.request.KeysOnly, c.families))
	return nil
}

func entryOf(arena *value.Arena, t *record.Table, row record.Row, keysOnly bool, from *store.Families) side.Entry {
	entry := side.Entry{Key: arena.KeyOf(t, row), Row: row}
	if keysOnly {
		entry.Row = record.Row{}
	} else if from.Dropped() {
		entry.Row, entry.Problem = nil, store.Oversized
	}
	return entry
}
