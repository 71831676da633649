package side

import "context"

// Holder is a side that can tell whether two URLs lead to the same data.
type Holder interface {
	// Holdings returns, by name, an identity for what holds the data: on a target the collection of each of Config.Tables that it has, and on
	// a source its database. At one moment, that is the same under every URL of this store, and differs in any other. It needs no migration.
	Holdings(ctx context.Context) (map[string]string, error)
}
