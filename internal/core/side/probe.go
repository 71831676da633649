package side

import "context"

// Prober is a side that an application may reach by itself, and that can show cheaply how busy it is.
type Prober interface {
	// Probe makes a request that queues as the application's do, and then does no work.
	Probe(ctx context.Context) error
	// Activity says what the side is doing at this moment.
	Activity(ctx context.Context) (Activity, error)
}

// Activity is what a side is doing at one moment.
type Activity struct {
	// Statements are running, other than Tidemark's.
	Statements int
	// ScansApart says that scans go to a server that takes no writes, such as a standby.
	ScansApart bool
	// LogBytes is how much has ever been written to its log.
	LogBytes int64
}
