package call

import (
	"context"

	"go.mongodb.org/mongo-driver/v2/mongo"
)

// Disconnect closes a client, and returns by the end of ctx. The driver's own does not: if it
// comes between two heartbeats of a server's monitor, it waits for the whole of the next one.
func Disconnect(ctx context.Context, client *mongo.Client) {
	closed := make(chan struct{})
	go func() {
		defer close(closed)
		_ = client.Disconnect(ctx) // the server ends whatever is left
	}()
	select {
	case <-closed:
	case <-ctx.Done():
	}
}
