// Package api is the control nodes' interface: its calls, what they carry, and
// a client. A call is an HTTP POST of JSON to /v1/control/NAME. A control node
// that does not lead answers most calls with 421 and the leader's address.
package api

import (
	"context"
	"strings"
	"unicode"
)

// Call names a call and fixes the types that it carries.
type Call[Request, Reply any] struct{ Name string }

// Nothing is an empty request or reply.
type Nothing struct{}

// PathPrefix comes before a call's name in its URL.
const PathPrefix = "/v1/control/"

// Caller carries calls to the control plane.
type Caller interface {
	Call(ctx context.Context, name string, request, reply any) error
}

// Do makes the call.
func (c Call[Request, Reply]) Do(ctx context.Context, caller Caller, request Request) (Reply, error) {
	var reply Reply
	err := caller.Call(ctx, c.Name, request, &reply)
	return reply, err
}

// RequestHeader carries an id that stays the same when a call is sent again.
const RequestHeader = "Tidemark-Request"

type requestKey struct{}

// WithRequestID returns the context of a call that came with an id.
func WithRequestID(ctx context.Context, id string) context.Context {
	return context.WithValue(ctx, requestKey{}, id)
}

// RequestID returns a call's id, or "".
func RequestID(ctx context.Context) string {
	id, _ := ctx.Value(requestKey{}).(string)
	return id
}

// OperatorHeader carries the name of whoever runs a command, as they give it.
const OperatorHeader = "Tidemark-Operator"

type operatorKey struct{}

// WithOperator returns the context of calls that someone makes.
func WithOperator(ctx context.Context, name string) context.Context {
	const maxBytes = 128
	return context.WithValue(ctx, operatorKey{}, printable(name, maxBytes))
}

func printable(text string, maxBytes int) string {
	return strings.Map(func(r rune) rune {
		if unicode.IsPrint(r) {
			return r
		}
		return '?'
	}, text[:min(len(text), maxBytes)])
}

// Operator returns who makes a call, or "".
func Operator(ctx context.Context) string {
	name, _ := ctx.Value(operatorKey{}).(string)
	return name
}

// Refusal is a control node's answer that a call was refused or failed.
type Refusal struct {
	Message string   `json:"message"`
	Reasons []string `json:"reasons,omitempty"`
}

func (r *Refusal) Error() string {
	return strings.Join(append([]string{r.Message}, r.Reasons...), "\n  - ")
}

// NotLeader says that a control node did nothing, and who leads if it knows.
type NotLeader struct {
	Leader string `json:"leader"`
}

func (*NotLeader) Error() string { return "the control node does not lead" }
