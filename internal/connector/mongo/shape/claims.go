package shape

import (
	"context"

	"go.mongodb.org/mongo-driver/v2/mongo"

	"github.com/tidemark/tidemark/internal/connector/mongo/store"
)

// DueLists is the collection that lists the rows whose claims are still to be made.
func (s *Shaper) DueLists() *mongo.Collection {
	return s.DB.Collection(s.Control.Name() + "." + s.Config.Migration + ".due")
}

// Claimed returns the tables that have rules with claims.
func (s *Shaper) Claimed() (collections []*store.Collection) {
	for _, c := range s.Tables {
		if len(c.Rules()) > 0 {
			collections = append(collections, c)
		}
	}
	return collections
}

// ClaimsOf names the collections of some tables' claims.
func ClaimsOf(collections ...*store.Collection) (names []string) {
	for _, c := range collections {
		for _, r := range c.Rules() {
			names = append(names, r.Collection)
		}
	}
	return names
}

// CreateClaims makes what is missing of the collections that claims need.
func (s *Shaper) CreateClaims(ctx context.Context) error {
	names, lists := ClaimsOf(s.Claimed()...), s.DueLists().Name()
	if len(names) == 0 {
		return nil
	}
	names = append(names, lists)
	catalog, err := s.CatalogOf(ctx, store.Doc("name", store.Doc("$in", names)))
	if err != nil {
		return err
	}
	return store.InParallel(ctx, names, func(ctx context.Context, name string) error {
		switch _, exists := catalog[name]; {
		case exists:
			return nil
		case !s.Sharded():
			return s.createCollection(ctx, name, nil)
		case name == lists:
			return s.createCollection(ctx, name, store.Doc("place", "hashed"))
		}
		return s.createCollection(ctx, name, store.Doc("_id", "hashed"))
	})
}
