package side

import (
	"errors"
	"fmt"

	"github.com/tidemark/tidemark/internal/record"
)

// Errors of the migration's calls.
var (
	ErrNotPrepared = errors.New("the shard has no record of this migration")
	ErrCursorMoved = errors.New("the stored cursor is not the one that the batch starts from")
	ErrGateClosed  = errors.New("the table's copy has closed")
	ErrLostData    = errors.New("the shard has lost data that it had acknowledged")
	ErrHistoryLost = errors.New("the log no longer reaches back to the position")
	ErrAhead       = errors.New("the position is past the end of the log")
)

// Errors of the application's calls.
var (
	ErrCrossShard  = errors.New("the transaction spans shards")
	ErrInvalid     = errors.New("the side cannot take the transaction")
	ErrUnavailable = errors.New("the side did not take the transaction; try again")
	ErrTableExists = errors.New("a different table has that name")
)

// FencedError is a refusal by a shard's fence.
type FencedError struct{ Fence Fence }

func (e *FencedError) Error() string {
	return fmt.Sprintf("the side is %s (attempt %d)", e.Fence.Step, e.Fence.Attempt)
}

// Rejection is a row that a side cannot hold.
type Rejection struct {
	Table  *record.Table
	Key    record.Key
	Reason string
}

// RejectedError refuses a batch or a load because of some of its rows.
type RejectedError struct{ Rows []Rejection }

func (e *RejectedError) Error() string {
	return fmt.Sprintf("%d rows rejected, the first in table %q: %s", len(e.Rows), e.Rows[0].Table.Name, e.Rows[0].Reason)
}

// Names returns a test of whether the error names a row.
func (e *RejectedError) Names() func(*record.Table, record.Key) bool {
	named := make(map[RowID]bool, len(e.Rows))
	for _, row := range e.Rows {
		named[IDOf(row.Table, row.Key)] = true
	}
	return func(t *record.Table, key record.Key) bool { return named[IDOf(t, key)] }
}

// Refused reports whether an Outcome's error proves that nothing was applied.
func Refused(err error) bool {
	for _, refusal := range []error{
		ErrCrossShard, ErrInvalid, ErrUnavailable, ErrNotPrepared,
		record.ErrExists, record.ErrNotFound, record.ErrOverflow,
	} {
		if errors.Is(err, refusal) {
			return true
		}
	}
	_, fenced := errors.AsType[*FencedError](err)
	return fenced
}
