package postgres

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

// badValueError is the server's refusal of a value. The server's own words may quote the value, so they are not kept.
type badValueError struct{ code, reason string }

func (e *badValueError) Error() string { return fmt.Sprintf("%s (SQLSTATE %s)", e.reason, e.code) }

const unfitValue = "a value does not fit its column's type or rules"

var badValueReasons = map[string]string{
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

// badValueClasses are data exceptions, broken constraints, limits, and errors that the user's own functions raise.
var badValueClasses = []string{"22", "23", "54", "P0"}

// vetoed reports whether a user's function raised the error, under a code that does not ask for a retry.
func vetoed(failure *pgconn.PgError) bool {
	return failure.Routine == "exec_stmt_raise" && !slices.Contains([]string{"40", "TM"}, failure.Code[:2]) && failure.Hint != state.ClosedHint
}

// withoutValues translates the error of a statement that was given row values.
func withoutValues(err error) error {
	failure, ok := errors.AsType[*pgconn.PgError](err)
	switch {
	case !ok || isUnknownRole(failure):
		return err
	case vetoed(failure):
	case failure.Where == "" && (failure.Code == state.UndefinedTable || failure.Code == state.UndefinedColumn): // and not within a function
		return fmt.Errorf("%w: %s", catalog.ErrChanged, failure.Message)
	// The input functions of tsvector and jsonpath report bad text as a syntax error, with no position in the statement.
	case !slices.Contains(badValueClasses, failure.Code[:2]) && (failure.Code != state.SyntaxError || failure.Position != 0):
		return state.Translate(err)
	}
	reason, known := badValueReasons[failure.Code]
	if !known {
		reason = unfitValue
	}
	if failure.ColumnName != "" {
		reason += fmt.Sprintf(": column %q", failure.ColumnName)
	}
	if failure.ConstraintName != "" {
		reason += fmt.Sprintf(": constraint %q", failure.ConstraintName)
	}
	return &badValueError{failure.Code, reason}
}

// isBadValue reports whether err comes from a value, so that trying again cannot help.
func isBadValue(err error) bool {
	_, refused := errors.AsType[*badValueError](err)
	return refused || errors.Is(err, value.ErrFormat)
}

// setupCodes start the codes that blame a table's setup or the server, whichever rows a statement has:
// a missing feature, function, schema or right, an object in the wrong state, a damaged file, and Tidemark's own.
var setupCodes = []string{"0A", "2F", "38", "39", "3F", "42", "55", "F0", "XX001", "XX002", "TM"}

// blamingRows takes a refusal of replay's statement for that of a value, unless it is known to be of another kind.
// Input functions and indexes use all sorts of codes. A row that is blamed wrongly is tried again within seconds.
func blamingRows(err error) error {
	failure, ok := errors.AsType[*pgconn.PgError](err)
	if !ok || failure.SeverityUnlocalized != "ERROR" || state.Transient(err) ||
		slices.ContainsFunc(setupCodes, func(start string) bool { return strings.HasPrefix(failure.Code, start) }) {
		return err
	}
	return &badValueError{failure.Code, unfitValue}
}

// mayBeOfValue reports whether an error under one of the setupCodes may yet have come from a type's input function.
// It did if the statement passes with no rows. One from within a function is taken to meet every row.
func mayBeOfValue(err error) bool {
	failure, ok := errors.AsType[*pgconn.PgError](err)
	return ok && (failure.Code[:2] == "42" || failure.Code[:2] == "0A") && failure.Code != state.InsufficientPrivilege &&
		failure.Position == 0 && !strings.Contains(failure.Where, "function")
}

// lasting makes a *side.MigrationError of a server's error that will not pass.
func lasting(table string, err error) error {
	if failure := state.Lasting(table, err); failure != nil {
		return failure
	}
	return err
}

// readFailure names an error in reading a table. A stored value that cannot be sent or decoded stays so.
func readFailure(table string, err error) error {
	if isBadValue(err) {
		return &side.MigrationError{Table: table, Cause: "a row cannot be read: " + err.Error(), WayOn: "change or delete that row", Err: err}
	}
	return lasting(table, fmt.Errorf("read table %q: %w", table, err))
}

// isCollision reports whether err comes from a unique index or an exclusion constraint.
func isCollision(err error) bool {
	refused, ok := errors.AsType[*badValueError](err)
	return ok && (refused.code == "23505" || refused.code == "23P01")
}

// bisect calls try on all items, and then on halves of any part that has a bad
// value. It calls bad for each single item that has one, until that returns false.
func bisect[T any](items []T, try func([]T) error, bad func(T, error) bool) (more bool, err error) {
	if err := try(items); !isBadValue(err) {
		return err == nil, err
	} else if len(items) == 1 {
		return bad(items[0], err), nil
	}
	if more, err := bisect(items[:len(items)/2], try, bad); !more {
		return false, err
	}
	return bisect(items[len(items)/2:], try, bad)
}
