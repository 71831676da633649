package side

import "context"

// Holder is a target that can tell whether two URLs lead to the same data.
type Holder interface {
	// Holdings returns an identity for the collection of each of Config.Tables that it has, by the collection's name.
	// At one moment, that is the same under every URL of this store, and differs in any other. It needs no migration.
	Holdings(ctx context.Context) (map[string]string, error)
}
