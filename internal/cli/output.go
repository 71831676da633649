// Package cli carries out the operator's verbs and prints what comes of them,
// as text or as one JSON document. A Session is for one goroutine.
package cli

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strconv"
	"time"

	"github.com/tidemark/tidemark/internal/api"
)

// Output is where a verb prints.
type Output struct {
	Out, Err io.Writer
	JSON     bool
}

// Print writes a verb's result: value as JSON, or else text.
func (o Output) Print(value any, text string) error {
	if o.JSON {
		encoder := json.NewEncoder(o.Out)
		encoder.SetEscapeHTML(false)
		return encoder.Encode(value)
	}
	_, err := fmt.Fprintln(o.Out, text)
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
		fmt.Fprintln(o.Err, "tidemark:", err)
	}
}

func refusalOf(err error) *api.Refusal {
	if refusal, ok := errors.AsType[*api.Refusal](err); ok {
		return refusal
	}
	return &api.Refusal{Message: err.Error()}
}

// count writes a number with its thousands apart.
func count(n int64) string {
	digits := strconv.FormatInt(n, 10)
	for i := len(digits) - 3; i > 0 && digits[i-1] != '-'; i -= 3 {
		digits = digits[:i] + "," + digits[i:]
	}
	return digits
}

func plural[N int | int64](n N, noun string) string {
	if n != 1 {
		noun += "s"
	}
	return count(int64(n)) + " " + noun
}

func size(bytes int64) string {
	n, units := float64(bytes), []string{"B", "kB", "MB", "GB", "TB", "PB"}
	if n < 1000 {
		return fmt.Sprint(bytes, " B")
	}
	for n >= 999.95 && len(units) > 1 {
		n, units = n/1000, units[1:]
	}
	return fmt.Sprintf("%.1f %s", n, units[0])
}

func duration(seconds float64) string {
	switch {
	case seconds < 0.9995:
		return fmt.Sprintf("%.0f ms", seconds*1000)
	case seconds < 60:
		return fmt.Sprintf("%.1f s", seconds)
	}
	return (time.Duration(seconds) * time.Second).String()
}
