package mongo

import (
	"context"
	"slices"

	"github.com/tidemark/tidemark/internal/core/side"
)

// findLeft completes a state that v0.3.0 began after an abort, which has no revision and does not say what the abort left.
func (s *Side) findLeft(ctx context.Context, st *state) error {
	if st.Plan != 0 || len(st.Past) == 0 {
		return nil
	}
	catalog, err := s.catalog(ctx)
	st.Left = slices.DeleteFunc(slices.Clone(st.Collections), func(name string) bool {
		// The application may go on using the collection of a table that was dropped after the cutover. That has kept the cutover's validator, and an abort leaves none.
		title, ours := catalog[name].validator()
		return s.tables[name] != nil || st.Step != side.Standby && (catalog[name].Name == "" || title != "" || !ours)
	})
	if st.Attempt > 0 {
		st.Exposed = slices.Clone(st.Left)
	}
	return err
}
