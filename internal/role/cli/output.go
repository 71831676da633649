// Package cli carries out the operator's verbs and prints what comes of them,
// as text or as one JSON document. A Session is for one goroutine.
package cli

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"unicode"

	"github.com/tidemark/tidemark/internal/core/api"
)

// Output is where a verb prints.
type Output struct {
	Out, Err io.Writer
	JSON     bool
	Detail   Detail
}

// Print writes a verb's result: value as JSON, or else text.
func (o Output) Print(value any, text string) error {
	if o.JSON {
		encoder := json.NewEncoder(o.Out)
		encoder.SetEscapeHTML(false)
		return encoder.Encode(value)
	}
	_, err := fmt.Fprintln(o.Out, printable(text))
	return err
}

// Done prints the result of a verb that has nothing more to tell.
func (o Output) Done(text string) error {
	return o.Print(map[string]any{"ok": true, "message": text}, text)
}

// ErrShown fails a verb whose printed result already says why.
var ErrShown = errors.New("the result shows a failure")

// printVerdict prints a result, and fails unless it is good.
func (o Output) printVerdict(value any, text string, good bool) error {
	if err := o.Print(value, text); err != nil || good {
		return err
	}
	return ErrShown
}

// Fail prints why a verb failed.
func (o Output) Fail(err error) {
	switch {
	case errors.Is(err, ErrShown):
	case o.JSON:
		_ = o.Print(map[string]any{"error": refusalOf(err)}, "") // There is nowhere else to say so.
	default:
		fmt.Fprintln(o.Err, "tidemark:", printable(err.Error()))
	}
}

func refusalOf(err error) *api.Refusal {
	if refusal, ok := errors.AsType[*api.Refusal](err); ok {
		return refusal
	}
	return &api.Refusal{Message: err.Error()}
}

func isTerminal(w io.Writer) bool {
	file, ok := w.(*os.File)
	if !ok {
		return false
	}
	info, err := file.Stat()
	return err == nil && info.Mode()&os.ModeCharDevice != 0
}

// printable keeps a name from a database from moving a terminal's cursor. JSON in the text stands for what it did.
func printable(text string) string {
	var shown strings.Builder
	for _, r := range text {
		if unicode.IsControl(r) && r != '\n' && r != '\t' {
			fmt.Fprintf(&shown, `\u%04x`, r)
		} else {
			shown.WriteRune(r)
		}
	}
	return shown.String()
}
