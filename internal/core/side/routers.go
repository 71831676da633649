package side

import (
	"context"
	"slices"
	"strings"
)

type routersKey struct{}

// WithoutRouters returns the context of calls that do not wait for some of a side's routers, each given as HOST:PORT.
func WithoutRouters(ctx context.Context, routers []string) context.Context {
	return context.WithValue(ctx, routersKey{}, routers)
}

// LeavesOutRouter reports whether a router is one of those.
func LeavesOutRouter(ctx context.Context, router string) bool {
	routers, _ := ctx.Value(routersKey{}).([]string)
	return slices.ContainsFunc(routers, func(named string) bool { return strings.EqualFold(named, router) })
}

// UnfenceableError is a rehearsal's finding that a freeze of the side would fail, or would not hold.
type UnfenceableError struct{ Err error }

func (e UnfenceableError) Error() string { return e.Err.Error() }
func (e UnfenceableError) Unwrap() error { return e.Err }
