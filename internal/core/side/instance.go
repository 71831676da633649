package side

import "context"

// Instance is a source that can tell whether two URLs lead to the same database.
type Instance interface {
	// InstanceID is the same under every URL of this database while its server runs, and differs in any other, a copy too.
	// It fails on a standby, and needs no migration.
	InstanceID(ctx context.Context) (string, error)
}
