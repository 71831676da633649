package mongo

import (
	"context"
	"errors"

	"go.mongodb.org/mongo-driver/v2/mongo"

	"github.com/tidemark/tidemark/internal/connector/mongo/access"
	"github.com/tidemark/tidemark/internal/core/side"
)

var _ side.Gradual = (*Side)(nil)

// Unfinished implements side.Gradual.
func (s *Side) Unfinished(ctx context.Context) (bool, error) {
	v, err := s.view(ctx)
	if err != nil || v.Revision == 0 || v.Migration != s.config.Migration {
		return false, err
	}
	if !v.Ended {
		return !v.Prepared || v.Step == side.Live && !v.Granted || v.Step == side.Standby && v.Access > access.None, nil
	}
	// Retire removes the control documents once the roles and the collections are as they will stay.
	err = s.control.FindOne(ctx, doc("_id", under(s.config.Migration+"/"))).Err()
	if errors.Is(err, mongo.ErrNoDocuments) {
		return false, nil
	}
	return err == nil, err
}
