package mongo

import (
	"context"
	"errors"
	"slices"

	"go.mongodb.org/mongo-driver/v2/mongo"

	"github.com/tidemark/tidemark/internal/connector/mongo/access"
	"github.com/tidemark/tidemark/internal/connector/mongo/call"
	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/core/side"
)

// Standing implements side.Fencer, from one read of the state.
func (s *Side) Standing(ctx context.Context, _ int) (side.Standing, error) {
	standing := side.Standing{Occupant: &side.Occupant{}}
	v, err := call.Hedged(ctx, func(ctx context.Context) (*store.View, error) { return s.View(ctx) })
	if err != nil || v.Revision == 0 {
		return standing, err
	}
	standing.Occupant = &side.Occupant{Migration: v.Migration, Earlier: slices.DeleteFunc(slices.Clone(v.Past), func(id string) bool { return id == noMigration })}
	if v.Migration != s.Config.Migration {
		return standing, nil
	}
	if standing.PlanRevision = uint64(v.Plan); !v.HasReleased() {
		standing.Fence = v.Fence()
	}
	standing.Unfinished, err = s.unfinished(ctx, &v.State)
	return standing, err
}

func (s *Side) unfinished(ctx context.Context, st *store.State) (bool, error) {
	if !st.Ended {
		return !st.Prepared || st.Step == side.Live && !st.Granted || st.Step == side.Standby && st.Access > access.None, nil
	}
	// Retire removes the control documents once the roles and the collections are as they will stay.
	err := s.Control.FindOne(ctx, store.Doc("_id", store.Under(s.Config.Migration+"/"))).Err()
	if errors.Is(err, mongo.ErrNoDocuments) {
		return false, nil
	}
	return err == nil, err
}
