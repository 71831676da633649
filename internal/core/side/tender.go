package side

import (
	"time"
)

// LogOutlook is what could take a side's log from the migration.
type LogOutlook struct {
	// MaxBytes, if set, is how much the migration may hold back before the database lets go of it.
	MaxBytes int64
	// Window, if set, is about how far back a log reaches that cannot be held back.
	Window time.Duration
	// Warnings say why the log would not outlive a failover, and what else an operator should mend on the server.
	Warnings []string
	// Leftovers name what may stay on servers that cannot be reached, and how to remove it.
	Leftovers []string
}
