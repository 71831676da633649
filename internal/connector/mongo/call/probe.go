package call

import (
	"context"
	"time"

	"go.mongodb.org/mongo-driver/v2/mongo"
)

const (
	// NoIndex is the name of none.
	NoIndex = "_tidemark_probe"

	codeNamespaceNotFound, codeIndexNotFound = 26, 27
)

// Probe has each collection to itself for a moment, which shows that no transaction from before has used it.
// Unlike collMod, which a sharded cluster carries through, it gives up on time: every other call waits behind it meanwhile.
func Probe(ctx context.Context, db *mongo.Database, collections []string, patience time.Duration) error {
	return InParallel(ctx, collections, func(ctx context.Context, name string) error {
		ctx, cancel := context.WithTimeout(ctx, patience) // which the driver passes on to the server
		defer cancel()
		return Ignoring(db.RunCommand(ctx, Doc("dropIndexes", name, "index", NoIndex)).Err(), codeIndexNotFound, codeNamespaceNotFound)
	})
}
