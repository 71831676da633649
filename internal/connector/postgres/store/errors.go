package store

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/tidemark/tidemark/internal/connector/postgres/catalog"
	"github.com/tidemark/tidemark/internal/connector/postgres/state"
	"github.com/tidemark/tidemark/internal/connector/postgres/value"
	"github.com/tidemark/tidemark/internal/core/side"
)

// BadValueError is the server's refusal of a value. The server's own words may quote the value, so they are not kept.
type BadValueError struct{ Code, Reason string }

func (e *BadValueError) Error() string { return fmt.Sprintf("%s (SQLSTATE %s)", e.Reason, e.Code) }

const (
	// UnfitValue is the reason given for a value that is refused with no better one.
	UnfitValue = "a value does not fit its column's type or rules"
	// ExclusionViolation is the SQLSTATE of a broken exclusion constraint.
	ExclusionViolation = "23P01"
	generatedAlways    = "428C9"
)

// ErrNewIdentity comes from a statement that was made for an older relation, since none sets a column that is known to refuse it.
var ErrNewIdentity = fmt.Errorf("%w: a column has become an identity", catalog.ErrChanged)

// ErrOnlyInserts meets any statement that could update or delete, whatever its rows.
var ErrOnlyInserts = &BadValueError{"42P10", "the row filter or column list of another publication lets the table take only inserts; see pg_publication_tables"}

// BadValueReasons words the SQLSTATE codes that blame a value.
var BadValueReasons = map[string]string{
	"22001": "a value is too long for its column",
	"22003": "a number is out of its column's range",
	"22008": "a date or time is out of range",
	"22021": "text holds a NUL or is not UTF-8",
	"22P05": "text holds a character that the database cannot store",
	"23502": "a column that must have a value is null",
	"23503": "it breaks a foreign key",
	"23505": "another row has the same unique value",
	"23514": "it breaks a check, or fits no partition",
	"23P01": "it conflicts with another row",
	"54000": "a value is too large for the server or for an index",
}

// Blame is what a server's error says of the rows that its statement was given.
type Blame int

const (
	// blameless errors come from the moment, the server or the table's setup, whichever rows a statement has.
	blameless Blame = iota
	// Possible ones have a code of the setup's, and may yet come from a type's input function. They do if the statement passes with no rows.
	Possible
	// likely ones have a code of no known kind. Input functions and indexes use all sorts.
	likely
	certain
)

var (
	// valueClasses are data exceptions, broken constraints, limits, and errors that the user's own functions raise.
	valueClasses = []string{"22", "23", "54", "P0"}
	// setupCodes start the codes for a missing feature, function, schema or right, an object in the wrong state, a damaged file, and Tidemark's own.
	setupCodes = []string{"0A", "2F", "38", "39", "3F", "42", "55", "F0", "XX001", "XX002", "TM"}
)

// BlameOf says what an error of the server's is about.
func BlameOf(err error) Blame {
	failure, ok := errors.AsType[*pgconn.PgError](err)
	if !ok || isUnknownRole(failure) {
		return blameless
	}
	under := func(starts ...string) bool {
		return slices.ContainsFunc(starts, func(start string) bool { return strings.HasPrefix(failure.Code, start) })
	}
	vetoed := failure.Routine == "exec_stmt_raise" && !under("40", "TM") && failure.Hint != state.ClosedHint
	switch {
	// The input functions of tsvector and jsonpath report bad text as a syntax error, with no position in the statement.
	case vetoed, under(valueClasses...), under(state.SyntaxError) && failure.Position == 0:
		return certain
	// One that has a position in a function's own text is taken to meet every row.
	case under("42", "0A", state.InvalidSchemaName) && !under(state.InsufficientPrivilege) && failure.Position == 0 && failure.InternalPosition == 0:
		return Possible
	case failure.SeverityUnlocalized != "ERROR", state.Transient(err), under(setupCodes...):
		return blameless
	}
	return likely
}

// WithoutValues translates the error of a statement that was given row values.
func WithoutValues(err error) error {
	failure, ok := errors.AsType[*pgconn.PgError](err)
	switch {
	case !ok:
		return err
	case failure.Where == "" && (failure.Code == state.UndefinedTable || failure.Code == state.UndefinedColumn): // and not within a function
		return fmt.Errorf("%w: %s", catalog.ErrChanged, failure.Message)
	case failure.Where == "" && failure.Code == generatedAlways:
		return ErrNewIdentity
	case failure.Where == "" && failure.Routine == "CheckCmdReplicaIdentity" && failure.Code == ErrOnlyInserts.Code:
		return ErrOnlyInserts
	case BlameOf(err) != certain:
		return state.Translate(err)
	}
	reason, known := BadValueReasons[failure.Code]
	if !known {
		reason = UnfitValue
	}
	if failure.ColumnName != "" {
		reason += fmt.Sprintf(": column %q", failure.ColumnName)
	}
	if failure.ConstraintName != "" {
		reason += fmt.Sprintf(": constraint %q", failure.ConstraintName)
	}
	if failure.Routine == "ExecPartitionCheckEmitError" {
		return MisroutedError{&BadValueError{failure.Code, reason}}
	}
	return &BadValueError{failure.Code, reason}
}

// MisroutedError is a partition's refusal of a row. A write picks its partition before it waits for that one's lock, and another may be attached meanwhile.
type MisroutedError struct{ error }

func (e MisroutedError) Unwrap() error { return e.error }

// IsBadValue reports whether err comes from a value, so that trying again cannot help.
func IsBadValue(err error) bool {
	_, refused := errors.AsType[*BadValueError](err)
	return refused || errors.Is(err, value.ErrFormat)
}

// BlamingRows gives a likely error of replay's to the rows. A row that is blamed wrongly is tried again within seconds.
func BlamingRows(err error) error {
	if BlameOf(err) == likely {
		return &BadValueError{state.Code(err), UnfitValue}
	}
	return err
}

// MayBeOfRows reports whether a statement that failed so may pass with some of its rows.
func MayBeOfRows(err error) bool { return IsBadValue(err) || BlameOf(err) == Possible }

// lasting makes a *side.MigrationError of a server's error that will not pass.
func lasting(table string, err error) error {
	if failure := state.Lasting(table, err); failure != nil {
		return failure
	}
	return err
}

// ReadFailure names an error in reading a table. A stored value that cannot be sent or decoded stays so.
func ReadFailure(table string, err error) error {
	if IsBadValue(err) {
		return &side.MigrationError{Table: table, Cause: "a row cannot be read: " + err.Error(), WayOn: "change or delete that row", Err: err}
	}
	return lasting(table, fmt.Errorf("read table %q: %w", table, err))
}

// IsCollision reports whether err comes from a unique index or an exclusion constraint.
func IsCollision(err error) bool {
	refused, ok := errors.AsType[*BadValueError](err)
	return ok && (refused.Code == state.UniqueViolation || refused.Code == ExclusionViolation)
}

// Bisect calls try on all items, and then on halves of any part that has a bad
// value. It calls bad for each single item that has one, until that returns false.
func Bisect[T any](items []T, try func([]T) error, bad func(T, error) bool) (more bool, err error) {
	if err := try(items); !IsBadValue(err) {
		return err == nil, err
	} else if len(items) == 1 {
		return bad(items[0], err), nil
	}
	if more, err := Bisect(items[:len(items)/2], try, bad); !more {
		return false, err
	}
	return Bisect(items[len(items)/2:], try, bad)
}
