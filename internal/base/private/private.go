// Package private marks the users' data in an error. A command shows it to the operator, and logs and the history leave it out.
package private

import (
	"fmt"
	"strings"
)

// Data is a key or a value of a user's row.
type Data string

const standIn = Data("[withheld]")

type privateError struct{ whole, public string }

func (e *privateError) Error() string { return e.whole }

// Errorf formats an error whose arguments of type Data Withhold will leave out.
func Errorf(format string, args ...any) error {
	public := make([]any, len(args))
	for i, arg := range args {
		if public[i] = arg; isData(arg) {
			public[i] = standIn
		}
	}
	return &privateError{fmt.Sprintf(format, args...), fmt.Sprintf(format, public...)}
}

func isData(arg any) bool {
	_, ok := arg.(Data)
	return ok
}

// Withhold returns an error's text without the Data of any error that it wraps.
func Withhold(err error) string { return withhold(err.Error(), err) }

func withhold(text string, err error) string {
	switch e := err.(type) { //nolint:errorlint // This walks the whole tree, where errors.As stops at the first match.
	case *privateError:
		return strings.ReplaceAll(text, e.whole, e.public)
	case interface{ Unwrap() error }:
		return withhold(text, e.Unwrap())
	case interface{ Unwrap() []error }:
		for _, part := range e.Unwrap() {
			text = withhold(text, part)
		}
	}
	return text
}
