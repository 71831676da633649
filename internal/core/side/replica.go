package side

import "context"

type replicaKey struct{}

// OnReplicas returns a context in which Sample reads should, or should not, keep off the server that serves the application.
func OnReplicas(ctx context.Context, should bool) context.Context {
	return context.WithValue(ctx, replicaKey{}, should)
}

// WantsReplica reports what OnReplicas has said.
func WantsReplica(ctx context.Context) bool { return ctx.Value(replicaKey{}) == true }
