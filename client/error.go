package client

import (
	"errors"

	"github.com/tidemark/tidemark/internal/base/transport"
	"github.com/tidemark/tidemark/internal/base/wire"
)

// The codes of an Error.
const (
	CodeInvalid      = wire.CodeInvalid      // the request is malformed, or a value does not fit its column
	CodeUnknownTable = wire.CodeUnknownTable // no table has that name
	CodeTableExists  = wire.CodeTableExists  // a different table has that name
	CodeForbidden    = wire.CodeForbidden    // the application's database user may not do this
	CodeTooLarge     = wire.CodeTooLarge     // the request is over a limit
	CodeExists       = wire.CodeExists       // an insert found a row
	CodeNotFound     = wire.CodeNotFound     // an update or an add found none
	CodeOverflow     = wire.CodeOverflow     // an add left its column's range
	CodeOverloaded   = wire.CodeOverloaded   // a queue is full
	CodeSwitching    = wire.CodeSwitching    // a switch held the transaction for too long
	CodeUnavailable  = wire.CodeUnavailable  // a gateway or the live side could not be reached
	CodeUnknown      = wire.CodeUnknown      // a write was sent, and no answer came
)

// The values of Error.Applied.
const (
	AppliedNo      = wire.AppliedNo      // nothing was applied, and nothing will be
	AppliedUnknown = wire.AppliedUnknown // all of the transaction may have been applied, or may yet be
)

// Error is why a request failed.
type Error struct {
	Code    string
	Message string
	// Retryable says that sending the same request again is safe, and may work.
	Retryable bool
	Applied   string

	cause error
}

func (e *Error) Error() string { return e.Code + ": " + e.Message }

// Unwrap returns the local cause, such as a context's error, if there is one.
func (e *Error) Unwrap() error { return e.cause }

func fromWire(e *wire.Error) *Error {
	return &Error{Code: e.Code, Message: e.Message, Retryable: e.Retryable, Applied: e.Applied}
}

func newError(code string, cause error) *Error {
	e := fromWire(wire.Errorf(code, "%v", cause))
	e.cause = cause
	return e
}

// lost is the error of a request that got no answer.
func lost(writes bool, cause error) *Error {
	if errors.Is(cause, transport.ErrToken) { // The gateway was sent nothing.
		return &Error{Code: "unauthorized", Message: cause.Error(), Applied: AppliedNo, cause: cause}
	}
	if writes {
		return newError(CodeUnknown, cause)
	}
	return newError(CodeUnavailable, cause)
}
