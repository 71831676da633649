package guard

import (
	"context"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"

	"github.com/tidemark/tidemark/internal/connector/mongo/call"
)

// LandmarkField has a cluster time just before that of the write which set it.
const LandmarkField = "landmark"

// Landmark is a write that an oplog holds until it is full. The first ticket at home has it.
type Landmark struct {
	ID string         `bson:"_id"`
	At bson.Timestamp `bson:"landmark"`
	// Anew says that it has taken the place of one that was missing, so that the oplog is not whole before it.
	Anew bool `bson:"anew"`
}

// Landmark returns the present one, or zero.
func (s *Set) Landmark(ctx context.Context) (mark Landmark, err error) {
	err = s.home.FindOne(ctx, doc("_id", ticketID(s.migration, 0))).Decode(&mark)
	return mark, call.IgnoringError(err, mongo.ErrNoDocuments)
}

// SetLandmark writes one in place of an old one, unless somebody else has.
func (s *Set) SetLandmark(ctx context.Context, old Landmark) error {
	anew := !old.At.IsZero()
	var was any
	if anew {
		was = old.At
	}
	_, err := s.home.UpdateOne(ctx, doc("_id", ticketID(s.migration, 0), LandmarkField, was),
		doc("$set", doc("anew", anew), "$currentDate", doc(LandmarkField, doc("$type", "timestamp"))))
	return err
}
