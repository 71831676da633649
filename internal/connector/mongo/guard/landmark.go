package guard

import (
	"context"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"

	"github.com/tidemark/tidemark/internal/connector/mongo/call"
	"github.com/tidemark/tidemark/internal/core/placement"
)

// LandmarkField has a cluster time just before that of the write which set it.
const LandmarkField = "landmark"

// Landmark is a write that an oplog holds until it is full. The first ticket at home has it.
type Landmark struct {
	ID string         `bson:"_id"`
	At bson.Timestamp `bson:"landmark"`
	// Anew says that it has taken the place of one that was missing, so that the oplog is not whole before it.
	Anew bool `bson:"anew"`
	// Shards has, by name, the commit of one write in each shard's oplog.
	Shards map[string]uint64 `bson:"shards"`
}

// Landmark returns the present one, or zero.
func (s *Set) Landmark(ctx context.Context) (mark Landmark, err error) {
	err = s.home.FindOne(ctx, doc("_id", ticketID(s.migration, 0))).Decode(&mark)
	return mark, call.IgnoringError(err, mongo.ErrNoDocuments)
}

// SetLandmark writes one in place of an old one, unless somebody else has.
func (s *Set) SetLandmark(ctx context.Context, old Landmark, shards map[string]uint64) error {
	anew := !old.At.IsZero()
	var was any
	if anew {
		was = old.At
	}
	_, err := s.home.UpdateOne(ctx, doc("_id", ticketID(s.migration, 0), LandmarkField, was),
		doc("$set", doc("anew", anew, "shards", shards), "$currentDate", doc(LandmarkField, doc("$type", "timestamp"))))
	return err
}

// ExtendLandmark replaces only a landmark's Shards, unless somebody has replaced the landmark.
func (s *Set) ExtendLandmark(ctx context.Context, mark Landmark, shards map[string]uint64) error {
	_, err := s.home.UpdateOne(ctx, doc("_id", mark.ID, LandmarkField, mark.At), doc("$set", doc("shards", shards)))
	return err
}

// TouchEachShard writes a ticket on each shard that has any.
func (s *Set) TouchEachShard(ctx context.Context) error {
	tickets := []Guard{s.Ticket(placement.Home)}
	for shard := range s.placement.Shards {
		tickets = append(tickets, s.Ticket(shard))
	}
	return call.InParallel(ctx, tickets, func(ctx context.Context, g Guard) error {
		_, err := g.Touch(ctx, InSnapshot)
		return err
	})
}
