package mongo

import (
	"cmp"
	"context"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/base/fanout"
	"github.com/tidemark/tidemark/internal/core/mapping"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

const (
	// buildsAtOnce is how many builds MongoDB runs by default. Each is one thread, however many indexes it makes.
	buildsAtOnce = 3
	// Each build reads the whole collection, so several are worth it only for many documents that are small.
	manyDocuments      = 100_000
	smallDocumentBytes = 2 << 10
	sampledDocuments   = 32
)

// endsCopy reports whether this is the step in which a copied table first gets its indexes.
func (g gate) endsCopy() bool { return g.Step == side.GateClean && !g.Done }

// createInGroups is createIndexes in several builds at once, where that ends a copy sooner.
func (s *Side) createInGroups(ctx context.Context, c *collection, step gate, indexes []mapping.Index) error {
	groups := make([][]mapping.Index, 1)
	if step.endsCopy() && len(indexes) > 1 {
		if worth, err := c.hasManySmallDocuments(ctx); err != nil {
			return err
		} else if worth {
			groups = make([][]mapping.Index, min(len(indexes), buildsAtOnce))
		}
	}
	for i, index := range indexes {
		groups[i%len(groups)] = append(groups[i%len(groups)], index)
	}
	return cmp.Or(fanout.All(len(groups), fanout.NoLimit, func(i int) error { return s.createIndexes(ctx, c, step.Generation, groups[i]...) })...)
}

func (c *collection) hasManySmallDocuments(ctx context.Context) (bool, error) {
	if count, err := c.EstimatedDocumentCount(ctx); err != nil || count < manyDocuments {
		return false, err
	}
	bytes := 0
	sampled, err := c.Visit(ctx, doc(), sampledDocuments, nil, func(_ record.Key, document bson.Raw) { bytes += len(document) })
	return bytes <= sampled*smallDocumentBytes, err
}
