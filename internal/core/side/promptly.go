package side

import (
	"context"
	"fmt"
)

// ErrHeld refuses a transaction of a prompt call, which would have kept the others waiting for its row.
var ErrHeld = fmt.Errorf("%w, and has for some time", ErrBlocked)

type promptKey struct{}

// Promptly returns the context for a call of Execute that may answer ErrHeld.
func Promptly(ctx context.Context) context.Context { return context.WithValue(ctx, promptKey{}, true) }

// IsPrompt reports whether a call's context came from Promptly.
func IsPrompt(ctx context.Context) bool { return ctx.Value(promptKey{}) != nil }

// ErrDeferred refuses a transaction that is like some which have lately waited in vain. It should go with its like, in calls that take no ErrDeferred.
var ErrDeferred = fmt.Errorf("%w, or a table, as for others like it", ErrBlocked)

type deferringKey struct{}

// Deferring returns the context for a call of Execute that may answer ErrDeferred.
func Deferring(ctx context.Context) context.Context {
	return context.WithValue(ctx, deferringKey{}, true)
}

// MayDefer reports whether a call's context came from Deferring.
func MayDefer(ctx context.Context) bool { return ctx.Value(deferringKey{}) != nil }
