package rowstore

import (
	"context"

	"github.com/tidemark/tidemark/internal/side"
)

var _ side.Versioned = (*Store)(nil)

// CatalogVersion returns the log index of the latest change to the tables.
func (s *Store) CatalogVersion(ctx context.Context) (uint64, error) {
	status, err := s.primary.Status(ctx)
	return status.GetCatalogIndex(), err
}
