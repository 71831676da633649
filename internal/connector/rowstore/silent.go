package rowstore

import (
	"context"
	"fmt"

	"github.com/tidemark/tidemark/internal/base/fanout"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/engine/rowstore/rowpb"
)

// Silent implements side.Pinger.
func (s *Store) Silent(ctx context.Context) (parts []side.Part) {
	view, err := s.view(ctx)
	if err != nil && side.Classify(err) == side.Passing {
		return []side.Part{{Name: "the primary"}}
	} else if err != nil {
		return nil
	}
	for group, err := range fanout.All(len(s.storage), fanout.NoLimit, func(group int) error {
		_, err := s.measure(ctx, group, &rowpb.MeasureRequest{View: view})
		return err
	}) {
		if err != nil && side.Classify(err) == side.Passing {
			parts = append(parts, side.Part{Name: fmt.Sprint("storage group ", group)})
		}
	}
	return parts
}
