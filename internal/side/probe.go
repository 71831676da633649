package side

import "context"

// Prober is a side that can show cheaply how long requests wait for it.
type Prober interface {
	// Probe makes a request that queues as the application's do, and then does no work.
	Probe(ctx context.Context) error
}
