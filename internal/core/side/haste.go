package side

import "context"

type hasteKey struct{}

// InHaste returns the context of a freeze that nothing rests on, and that a full one follows. It begins no step that a dying side could not undo.
func InHaste(ctx context.Context) context.Context { return context.WithValue(ctx, hasteKey{}, true) }

// Hasty reports whether a context is such a one.
func Hasty(ctx context.Context) bool { return ctx.Value(hasteKey{}) != nil }
