package state

import (
	"context"
	"fmt"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark/tidemark/internal/core/side"
)

// storedCursor is a row of _tidemark.cursors. Unsigned numbers keep their bits.
type storedCursor struct {
	Stream     int    `json:"stream"`
	Lane       int    `json:"lane"`
	Generation int64  `json:"generation"`
	Commit     int64  `json:"commit_number"`
	Index      int64  `json:"index_number"`
	Batches    int64  `json:"batches"`
	Wide       string `json:"wide"` // as an array's text on its way in, and as a side.Wide on its way out
}

func store(lane side.Lane, c side.Cursor) storedCursor {
	return storedCursor{lane.Stream, lane.Index, int64(c.Generation), int64(c.Position.Commit), int64(c.Position.Index), int64(c.Batches), "{" + strings.TrimPrefix(string(c.Wide), ",") + "}"}
}

func arrayOf(c side.Cursor) string {
	return fmt.Sprintf("{%d,%d,%d,%d%s}", int64(c.Generation), int64(c.Position.Commit), c.Position.Index, int64(c.Batches), c.Wide)
}

// Cursors returns every stored cursor.
func (s State) Cursors(ctx context.Context) (side.Cursors, error) {
	rows, _ := s.Pool.Query(ctx, `
		SELECT stream, lane, generation, commit_number, index_number, batches, rtrim(',' || array_to_string(wide, ','), ',') FROM _tidemark.list_cursors($1)`, s.Migration)
	stored, err := pgx.CollectRows(rows, pgx.RowToStructByPos[storedCursor])
	cursors := side.Cursors{}
	for _, c := range stored {
		position := side.Position{Commit: uint64(c.Commit), Index: uint32(c.Index)}
		cursors[side.Lane{Stream: c.Stream, Index: c.Lane}] = side.Cursor{Generation: uint64(c.Generation), Position: position, Batches: uint64(c.Batches), Wide: side.Wide(c.Wide)}
	}
	return cursors, Translate(err)
}

// SetCursors stores each cursor whose lane has none, or one of a lower generation.
func (s State) SetCursors(ctx context.Context, cursors side.Cursors) error {
	stored := []storedCursor{}
	for lane, cursor := range cursors {
		stored = append(stored, store(lane, cursor))
	}
	return s.ClaimLanes(ctx, func() error {
		return s.exec(ctx, "SELECT _tidemark.set_cursors($1, $2)", s.Migration, stored)
	})
}

// ClaimLanes calls write until it gets its cursors' locks. It ends any batch
// that keeps it waiting for a second and is itself waiting for its client,
// which is then paused or cut off.
func (s State) ClaimLanes(ctx context.Context, write func() error) error {
	for {
		if err := write(); Code(err) != LockNotAvailable {
			return err
		}
		err := s.exec(ctx, `
			SELECT pg_terminate_backend(pid) FROM pg_stat_activity
			WHERE usename = current_user AND wait_event_type = 'Client' AND state_change < clock_timestamp() - interval '1s'
			  AND backend_xid IN (SELECT xmax FROM _tidemark.cursors)`)
		if err != nil {
			return err
		}
	}
}

// Statement is SQL with its parameters as text, for a caller's own transaction.
type Statement struct {
	SQL  string
	Args [][]byte
}

func statement(sql string, args ...any) Statement {
	s := Statement{SQL: sql}
	for _, arg := range args {
		s.Args = append(s.Args, fmt.Append([]byte{}, arg))
	}
	return s
}

// Advance returns the statement that a batch's transaction must start with.
func (s State) Advance(move side.Move) Statement {
	return statement("SELECT _tidemark.advance($1, $2, $3, $4, $5)", s.Migration, move.Lane.Stream, move.Lane.Index, arrayOf(move.From), arrayOf(move.To))
}

// Admit returns the statement that an application's transaction on these tables must start with.
func (s State) Admit(tables []int64, writes bool, knownAttempt uint64) Statement {
	return statement("SELECT _tidemark.admit($1, $2, $3, $4)", s.Migration, ArrayText(tables), writes, knownAttempt)
}

// ArrayText returns numbers as the text of an array.
func ArrayText(numbers []int64) string {
	texts := make([]string, len(numbers))
	for i, n := range numbers {
		texts[i] = strconv.FormatInt(n, 10)
	}
	return "{" + strings.Join(texts, ",") + "}"
}
