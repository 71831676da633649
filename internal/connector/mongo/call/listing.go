package call

import (
	"context"
	"sync/atomic"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"
)

// Listed is a collection or a view, as listCollections gives it.
type Listed struct {
	Name    string
	Type    string
	Options bson.RawValue
}

type listingKey struct{}

// SharingListing returns the context for one round of checks on one database.
func SharingListing(ctx context.Context) context.Context {
	return context.WithValue(ctx, listingKey{}, new(atomic.Pointer[[]Listed]))
}

// List lists a database's collections.
func List(ctx context.Context, db *mongo.Database) ([]Listed, error) {
	found, err := db.ListCollections(ctx, Doc())
	listing, err := All[Listed](ctx, found, err)
	if shared, ok := ctx.Value(listingKey{}).(*atomic.Pointer[[]Listed]); ok && err == nil {
		shared.Store(&listing)
	}
	return listing, err
}

// ListOnce is List, unless the context's round has a listing already.
func ListOnce(ctx context.Context, db *mongo.Database) ([]Listed, error) {
	if shared, ok := ctx.Value(listingKey{}).(*atomic.Pointer[[]Listed]); ok && shared.Load() != nil {
		return *shared.Load(), nil
	}
	return List(ctx, db)
}
