package mongo

import (
	"context"
	"slices"

	"github.com/tidemark/tidemark/internal/core/side"
)

var _ side.Occupied = (*Side)(nil)

// Occupant implements side.Occupied.
func (s *Side) Occupant(ctx context.Context) (side.Occupant, error) {
	v, err := s.view(ctx)
	if err != nil || v.Revision == 0 {
		return side.Occupant{}, err
	}
	return side.Occupant{Migration: v.Migration, Earlier: slices.DeleteFunc(v.Past, func(id string) bool { return id == noMigration })}, nil
}
