package side

import (
	"errors"
	"fmt"

	"github.com/tidemark/tidemark/internal/core/record"
)

// Class says what can be done about an error of the migration's calls.
type Class uint8

// The classes.
const (
	// Passing errors may go away by themselves, so the call is tried again. One
	// that lasts is named in status.
	Passing Class = iota
	// AboutRow errors are *RejectedErrors. The rows are set aside and block a
	// switch by name, and the rest go on.
	AboutRow
	// AboutMigration errors stay until something is decided or mended. Lost data
	// or history is the leader's to handle, and a *MigrationError becomes a halt.
	AboutMigration
)

// Classify returns an error's class. An error is Passing unless a connector has
// said otherwise, with one of this package's errors.
func Classify(err error) Class {
	if _, ok := errors.AsType[*RejectedError](err); ok {
		return AboutRow
	}
	if _, ok := errors.AsType[*MigrationError](err); ok {
		return AboutMigration
	}
	for _, loss := range []error{ErrNotPrepared, ErrLostData, ErrHistoryLost, ErrAhead} {
		if errors.Is(err, loss) {
			return AboutMigration
		}
	}
	return Passing
}

// MigrationError is a failure that will come back until the operator acts. A
// connector returns one for every refusal of its database that is neither the
// moment's nor one row's. Its text holds no row values and no passwords.
type MigrationError struct {
	// Table is the source's name for the table at fault, or empty.
	Table string
	// Cause says what is wrong, as a clause: "the publication is gone".
	Cause string
	// WayOn says what to mend in the database, as a command: "grant SELECT on the
	// table to Tidemark's user". It may be empty. The halt adds which of
	// Tidemark's commands to run afterwards.
	WayOn string
	// Recopy says that no mending lets replay go on from where it stands, as when
	// the log has an entry that can never be read.
	Recopy bool
	// Err is the database's own error, for errors.As. It is not printed.
	Err error
}

func (e *MigrationError) Error() string {
	text := e.Cause
	if e.Table != "" {
		text = fmt.Sprintf("table %q: %s", e.Table, text)
	}
	if e.WayOn != "" {
		text += "; " + e.WayOn
	}
	return text
}

func (e *MigrationError) Unwrap() error { return e.Err }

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
	ErrInvalid     = errors.New("the side cannot take the transaction")
	ErrUnavailable = errors.New("the side did not take the transaction; try again")
	ErrTooLarge    = record.ErrTooLarge
	ErrNoRoom      = errors.New("the transaction's rows do not fit its call's room")
	ErrBlocked     = errors.New("another transaction holds one of its keys")
	ErrForbidden   = errors.New("the application's user may not do this")
	ErrTableExists = errors.New("a different table has that name")
	// ErrAltered comes with ErrInvalid or ErrUnavailable, if the source's table no longer has the caller's definition.
	ErrAltered = errors.New("the table was dropped or altered")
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
	// Collides says that another row is in the way, as with a unique value.
	Collides bool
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
		ErrInvalid, ErrUnavailable, ErrNotPrepared, ErrTooLarge, ErrNoRoom, ErrForbidden, ErrBlocked,
		record.ErrExists, record.ErrNotFound, record.ErrOverflow,
	} {
		if errors.Is(err, refusal) {
			return true
		}
	}
	_, fenced := errors.AsType[*FencedError](err)
	return fenced
}
