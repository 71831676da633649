package store

import (
	"context"
	"errors"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"
	"go.mongodb.org/mongo-driver/v2/mongo/options"

	"github.com/tidemark/tidemark/internal/connector/mongo/documents"
)

// CatalogEntry is what listCollections says of a collection or a view.
type CatalogEntry struct {
	Name    string
	Type    string
	Info    struct{ UUID bson.Binary }
	Options struct {
		ViewOn    string `bson:"viewOn"`
		Pipeline  []bson.Raw
		Capped    bool
		Collation bson.Raw
		Validator bson.Raw
		Images    struct{ Enabled bool } `bson:"changeStreamPreAndPostImages"`
	}
}

// CatalogOf is Listing with each table's collection under its public name.
func (s *Store) CatalogOf(ctx context.Context, filter bson.D) (map[string]CatalogEntry, error) {
	if len(filter) == 1 && filter[0].Key == "name" {
		if name, one := filter[0].Value.(string); one {
			filter = Doc("name", s.NameOf(name))
		}
	}
	catalog, err := s.Listing(ctx, filter)
	for name := range s.planned {
		if private := s.NameOf(name); private != name {
			if delete(catalog, name); catalog[private].Name != "" {
				catalog[name] = catalog[private]
			}
		}
	}
	return catalog, err
}

// Listing lists by name the collections and views that filter selects.
func (s *Store) Listing(ctx context.Context, filter bson.D) (map[string]CatalogEntry, error) {
	found, err := s.DB.ListCollections(ctx, filter)
	entries, err := All[CatalogEntry](ctx, found, err)
	byName := make(map[string]CatalogEntry, len(entries))
	for _, entry := range entries {
		byName[entry.Name] = entry
	}
	return byName, err
}

// Namespace returns a collection's name with its database's.
func (s *Store) Namespace(collection string) string { return s.DB.Name() + "." + s.NameOf(collection) }

// IsEmpty reports whether a collection has no document.
func (s *Store) IsEmpty(ctx context.Context, collection string) (bool, error) {
	err := s.DB.Collection(s.NameOf(collection)).FindOne(ctx, Doc(), options.FindOne().SetProjection(IDOnly)).Err()
	return errors.Is(err, mongo.ErrNoDocuments), IgnoringErr(err, mongo.ErrNoDocuments)
}

// Shut reports whether the collection's validator is a shutter.
func (e CatalogEntry) Shut() bool {
	title, _ := e.Options.Validator.Lookup("$jsonSchema", "title").StringValueOK()
	return title == documents.ShutterTitle
}

// Bypassing returns the context for the writes of replay or of the copy.
func (st *State) Bypassing(ctx context.Context) context.Context {
	if !st.Bypass {
		return ctx
	}
	return documents.Bypassing(ctx, st.Unbypassed)
}

// Namespaces matches those of the database.
func (s *Store) Namespaces() bson.D { return Doc("$gte", s.DB.Name()+".", "$lt", s.DB.Name()+"/") }
