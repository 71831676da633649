package call

import (
	"context"
	"slices"
	"sync/atomic"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"
	"go.mongodb.org/mongo-driver/v2/mongo/options"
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

// Describe lists the collections that a filter selects, with their options.
func Describe(ctx context.Context, db *mongo.Database, filter bson.D) ([]Listed, error) {
	found, err := db.ListCollections(ctx, filter)
	return All[Listed](ctx, found, err)
}

// List lists a database's collections, with the options of its views alone. Those of hundreds of tables have megabytes of validators.
func List(ctx context.Context, db *mongo.Database) ([]Listed, error) {
	found, err := db.ListCollections(ctx, Doc(), options.ListCollections().SetNameOnly(true))
	listing, err := All[Listed](ctx, found, err)
	var views bson.A
	listing = slices.DeleteFunc(listing, func(c Listed) bool {
		if c.Type == "view" {
			views = append(views, c.Name)
		}
		return c.Type == "view"
	})
	if err == nil && len(views) > 0 {
		var described []Listed
		described, err = Describe(ctx, db, Doc("name", Doc("$in", views)))
		listing = append(listing, described...)
	}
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
