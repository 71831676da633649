package side

import (
	"context"
	"time"
)

// LogTender is a side whose database has limits of its own on the log, and may keep it on several servers.
type LogTender interface {
	// TendLog says how safe the log is. It also removes what the migration has left on a server that no longer needs it.
	TendLog(ctx context.Context) (LogOutlook, error)
}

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
