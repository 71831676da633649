package shape

import (
	"cmp"
	"context"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/base/fanout"
	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/core/mapping"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

const (
	// BuildsAtOnce is how many builds MongoDB runs by default. Each is one thread, however many indexes it makes.
	BuildsAtOnce = 3
	// ManyDocuments that are small are worth several builds. Others are not, since each build reads the whole collection.
	ManyDocuments      = 100_000
	smallDocumentBytes = 2 << 10
	sampledDocuments   = 32
)

// endsCopy reports whether this is the step in which a copied table first gets its indexes.
func endsCopy(g store.Gate) bool { return g.Step == side.GateClean && !g.Done }

// CreateInGroups is createIndexes in several builds at once, where that ends a copy sooner.
func (s *Shaper) CreateInGroups(ctx context.Context, c *store.Collection, step store.Gate, indexes []mapping.Index) error {
	groups := make([][]mapping.Index, 1)
	if endsCopy(step) && len(indexes) > 1 {
		if worth, err := hasManySmallDocuments(ctx, c); err != nil {
			return err
		} else if worth {
			groups = make([][]mapping.Index, min(len(indexes), BuildsAtOnce))
		}
	}
	for i, index := range indexes {
		groups[i%len(groups)] = append(groups[i%len(groups)], index)
	}
	return cmp.Or(fanout.All(len(groups), fanout.NoLimit, func(i int) error { return s.CreateIndexes(ctx, c, step.Generation, groups[i]...) })...)
}

func hasManySmallDocuments(ctx context.Context, c *store.Collection) (bool, error) {
	if count, err := c.EstimatedDocumentCount(ctx); err != nil || count < ManyDocuments {
		return false, err
	}
	bytes := 0
	sampled, err := c.Visit(ctx, store.Doc(), sampledDocuments, nil, func(_ record.Key, document bson.Raw) { bytes += len(document) })
	return bytes <= sampled*smallDocumentBytes, err
}
