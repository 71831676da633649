package session

import (
	"context"
	"errors"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"

	"github.com/tidemark/tidemark/internal/tool/testbed/knownbug"
)

// These run nothing of Tidemark's. They show what MongoDB and its driver do by themselves.

func TestPlainDriversCommitThatTimesOutIsNeverHalfUndone(t *testing.T) {
	t.Parallel()
	h := holdCommit(t)
	s, err := h.impatient.StartSession()
	h.ok(nil, err)
	h.ok(nil, s.StartTransaction())
	h.ok(nil, h.writeBoth(mongo.NewSessionContext(t.Context(), s)))
	if err := s.CommitTransaction(t.Context()); err == nil {
		t.Fatal("the commit did not time out")
	}
	s.EndSession(t.Context())
	h.release()
	h.awaitHalf(1)
	var verdict error
	// A read in a transaction waits for a part that is still prepared.
	h.ok(nil, h.cluster.Admin.UseSession(t.Context(), func(ctx context.Context) error {
		_, err := mongo.SessionFromContext(ctx).WithTransaction(ctx, func(ctx context.Context) (any, error) {
			return nil, h.halves[0].FindOne(ctx, bson.M{"_id": 1}).Err()
		})
		if errors.Is(err, mongo.ErrNoDocuments) {
			verdict, err = errors.New("one shard has its half, and the other has not"), nil
		}
		return err
	}))
	knownbug.Expect(t, "a driver's abort after a timed-out commit halves a transaction", "the other has not", verdict)
}
