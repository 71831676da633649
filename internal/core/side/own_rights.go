package side

import "context"

type ownRightsKey struct{}

// WithOwnRights returns the context for a call of Execute that the migration makes for itself, and that the application's rights do not bind.
func WithOwnRights(ctx context.Context) context.Context {
	return context.WithValue(ctx, ownRightsKey{}, true)
}

// HasOwnRights reports whether a call's context came from WithOwnRights.
func HasOwnRights(ctx context.Context) bool { return ctx.Value(ownRightsKey{}) != nil }
