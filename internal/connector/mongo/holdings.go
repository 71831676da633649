package mongo

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/connector/mongo/store"
)

// Holdings knows a collection by its UUID, and by the servers that the first is on. A copy of the files has the same UUIDs,
// and may have the same list of members.
func (s *Side) Holdings(ctx context.Context) (map[string]string, error) {
	catalog, err := s.Catalog(ctx)
	maps.DeleteFunc(catalog, func(name string, entry store.CatalogEntry) bool {
		return s.Tables[name] == nil || entry.Type != "collection"
	})
	if err != nil || len(catalog) == 0 {
		return nil, err
	}
	first := slices.Min(slices.Collect(maps.Keys(catalog)))
	found, err := s.Tables[first].Aggregate(ctx, bson.A{store.Doc("$collStats", store.Doc()), store.Doc("$sort", store.Doc("host", 1))})
	servers, err := store.All[struct{ Host string }](ctx, found, err)
	held := map[string]string{}
	for name, entry := range catalog {
		held[name] = fmt.Sprintf("%x on %v", entry.Info.UUID.Data, servers)
	}
	return held, err
}
