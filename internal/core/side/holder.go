package side

import "context"

// Holder is a side that can say what it holds: which data, and of which migrations.
type Holder interface {
	// Holdings returns, by name, an identity for what holds the data: on a target the collection of each of Config.Tables that it has, and on
	// a source its database. At one moment, that is the same under every URL of this store, and differs in any other. It needs no migration.
	Holdings(ctx context.Context) (map[string]string, error)

	// Deposit keeps some bytes for Config.Migration, whatever the fence, unless it has some of a higher order. They outlast the migration.
	// Only a source that has no record of the migration keeps nothing.
	Deposit(ctx context.Context, order uint64, sealed []byte) error
	// Deposits returns what it keeps, by migration. A source may leave out all but Config.Migration's.
	Deposits(ctx context.Context) (map[string][]byte, error)
}
