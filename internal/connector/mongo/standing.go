package mongo

import (
	"context"
	"errors"
	"slices"

	"go.mongodb.org/mongo-driver/v2/mongo"

	"github.com/tidemark/tidemark/internal/connector/mongo/access"
	"github.com/tidemark/tidemark/internal/connector/mongo/call"
	"github.com/tidemark/tidemark/internal/core/side"
)

// Standing implements side.Fencer, from one read of the state.
func (s *Side) Standing(ctx context.Context, _ int) (side.Standing, error) {
	standing := side.Standing{Occupant: &side.Occupant{}}
	v, err := call.Hedged(ctx, func(ctx context.Context) (*view, error) { return s.view(ctx) })
	if err != nil || v.Revision == 0 {
		return standing, err
	}
	standing.Occupant = &side.Occupant{Migration: v.Migration, Earlier: slices.DeleteFunc(slices.Clone(v.Past), func(id string) bool { return id == noMigration })}
	if v.Migration != s.config.Migration {
		return standing, nil
	}
	if standing.PlanRevision = uint64(v.Plan); !v.released() {
		standing.Fence = v.fence()
	}
	standing.Unfinished, err = s.unfinished(ctx, &v.state)
	return standing, err
}

func (s *Side) unfinished(ctx context.Context, st *state) (bool, error) {
	if !st.Ended {
		return !st.Prepared || st.Step == side.Live && !st.Granted || st.Step == side.Standby && st.Access > access.None, nil
	}
	// Retire removes the control documents once the roles and the collections are as they will stay.
	err := s.control.FindOne(ctx, doc("_id", under(s.config.Migration+"/"))).Err()
	if errors.Is(err, mongo.ErrNoDocuments) {
		return false, nil
	}
	return err == nil, err
}
