package mongo

import (
	"context"
	"encoding/hex"

	"github.com/tidemark/tidemark/internal/core/side"
)

var _ side.Holder = (*Side)(nil)

// Holdings knows a collection by its UUID.
func (s *Side) Holdings(ctx context.Context) (map[string]string, error) {
	specifications, err := s.db.ListCollectionSpecifications(ctx, doc())
	held := map[string]string{}
	for _, c := range specifications {
		if s.tables[c.Name] != nil && c.UUID != nil {
			held[c.Name] = hex.EncodeToString(c.UUID.Data)
		}
	}
	return held, err
}
