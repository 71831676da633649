package side

import "context"

// Occupant is the migration whose fence a store has, or last had.
type Occupant struct {
	Migration string
	// Closed says that it, or one before it, has closed all of Config.Tables. Only a source says so.
	Closed bool
	// Earlier has, oldest first, the migrations before it of which a trace is left. On a source those have finished.
	Earlier []string
}

// Occupied is a store that can tell its fence whatever the migration.
type Occupied interface {
	// Occupant returns the zero value if there is none.
	Occupant(ctx context.Context) (Occupant, error)
}
