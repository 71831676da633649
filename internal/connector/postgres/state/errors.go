package state

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/tidemark/tidemark/internal/core/side"
)

// The SQLSTATE codes that the connector tells apart.
const (
	FeatureNotSupported   = "0A000"
	InvalidText           = "22P02"
	UniqueViolation       = "23505"
	IdleInTransaction     = "25P03"
	InvalidSchemaName     = "3F000"
	Deadlock              = "40P01"
	InsufficientPrivilege = "42501"
	SyntaxError           = "42601"
	UndefinedColumn       = "42703"
	UndefinedObject       = "42704"
	DuplicateObject       = "42710"
	UndefinedTable        = "42P01"
	DuplicateSchema       = "42P06"
	ObjectInUse           = "55006"
	OutOfMemory           = "53200"
	LockNotAvailable      = "55P03"
	AdminShutdown         = "57P01"
	// RulesChanged is raised by RequireRules.
	RulesChanged = "TM004"
)

// transientCodes start the codes for a failed connection or login, a server that is not the primary
// for now, a conflict, a shortage, a lock, a shutdown, and the server's own I/O.
var transientCodes = []string{"08", "25", "28", "3D", "40", "53", ObjectInUse, LockNotAvailable, "57", "58"}

// Code returns the SQLSTATE of a server's error, or "".
func Code(err error) string {
	if failure, ok := errors.AsType[*pgconn.PgError](err); ok {
		return failure.Code
	}
	return ""
}

// Transient reports whether an error may be the connection's or the moment's, and not the statement's.
func Transient(err error) bool {
	code := Code(err)
	return code == "" || slices.ContainsFunc(transientCodes, func(start string) bool { return strings.HasPrefix(code, start) })
}

// Translate turns the refusals of the state's functions into package side's errors.
func Translate(err error) error {
	failure, ok := errors.AsType[*pgconn.PgError](err)
	if !ok {
		return err
	}
	switch failure.Code {
	case InvalidSchemaName: // a function of the application's may name another that is missing
		if strings.Contains(failure.Message, Schema) {
			return side.ErrNotPrepared
		}
	case "TM001":
		return side.ErrNotPrepared
	case "TM002":
		var refusal side.FencedError
		if _, err := fmt.Sscan(failure.Detail, &refusal.Fence.Attempt, &refusal.Fence.Step); err != nil {
			return fmt.Errorf("read the fence in a refusal: %w", err)
		}
		return &refusal
	case "TM003":
		return side.ErrCursorMoved
	}
	return err
}

// Lasting returns a server's error as a *side.MigrationError, or nil if it may pass.
// It keeps the server's words unless they may quote a value.
func Lasting(table string, err error) *side.MigrationError {
	failure, ok := errors.AsType[*pgconn.PgError](err)
	if !ok || Transient(err) || failure.Code == RulesChanged {
		return nil
	}
	words := failure.Message
	if strings.HasPrefix(failure.Code, "22") {
		words = "a value cannot be converted"
	}
	lasting := &side.MigrationError{
		Table: table, Cause: fmt.Sprintf("PostgreSQL says: %s (SQLSTATE %s)", words, failure.Code), WayOn: "mend that in PostgreSQL", Err: err,
	}
	switch {
	case failure.Code == InsufficientPrivilege:
		lasting.WayOn = "grant the migration's user what it lacks"
	case strings.HasPrefix(failure.Code, "42") && failure.Where != "":
		lasting.WayOn = "have the function that the table calls name things with their schemas, or set its search_path with ALTER FUNCTION"
	}
	return lasting
}
