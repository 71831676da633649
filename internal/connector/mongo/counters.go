package mongo

import (
	"context"
	"math"
	"math/rand/v2"

	"go.mongodb.org/mongo-driver/v2/mongo"
	"go.mongodb.org/mongo-driver/v2/mongo/options"

	"github.com/tidemark/tidemark/internal/connector/mongo/call"
	"github.com/tidemark/tidemark/internal/core/mapping"
	"github.com/tidemark/tidemark/internal/core/side"
)

// countersCollection has one document for each sequence. After finish, an application may $inc its last.
const countersCollection = mapping.ReservedPrefix + ".numbers"

// counter is a side.Counter as it is stored.
type counter struct {
	Sequence   string     `bson:"_id"`
	Last       int64      `bson:"last"`
	Step       int64      `bson:"step"`
	End        int64      `bson:"end"`
	Cycles     bool       `bson:"cycles,omitempty"`
	Fit        *int64     `bson:"fit,omitempty"`
	FitUnknown bool       `bson:"-"`
	SharedWith string     `bson:"sharedWith,omitempty"`
	Beside     string     `bson:"-"`
	Grant      string     `bson:"-"`
	Tied       bool       `bson:"-"`
	Drawn      *int64     `bson:"-"`
	Spare      []side.Run `bson:"-"`
	Given      int64      `bson:"given"`
	Migration  string     `bson:"migration"`
	Epoch      uint64     `bson:"epoch"`
	FinishedBy string     `bson:"finishedBy,omitempty"`
	Revision   int64      `bson:"revision"`
}

func (s *Side) counters() *mongo.Collection {
	return s.DB.Collection(countersCollection, options.Collection().SetWriteConcern(call.Durable))
}

// Counters implements side.CounterStore.
func (s *Side) Counters(ctx context.Context, sequences ...string) ([]side.Counter, error) {
	filter := call.Doc()
	if len(sequences) > 0 {
		filter = call.Doc("_id", call.Doc("$in", sequences))
	}
	cursor, err := s.counters().Find(ctx, filter)
	stored, err := call.All[counter](ctx, cursor, err)
	found := make([]side.Counter, len(stored))
	for i, c := range stored {
		found[i] = side.Counter(c)
	}
	return found, err
}

// SwapCounters implements side.CounterStore. Revisions are random, since one that was read may be undone by a failover.
func (s *Side) SwapCounters(ctx context.Context, was, now []side.Counter) (bool, error) {
	writes := make([]mongo.WriteModel, len(now))
	for i, c := range now {
		c.Revision = 1 + rand.Int64N(math.MaxInt64)
		if writes[i] = mongo.NewInsertOneModel().SetDocument(counter(c)); was[i].Revision != 0 {
			unchanged := call.Doc("_id", c.Sequence, "revision", was[i].Revision, "last", was[i].Last)
			writes[i] = mongo.NewReplaceOneModel().SetFilter(unchanged).SetReplacement(counter(c))
		}
	}
	result, err := s.counters().BulkWrite(ctx, writes, options.BulkWrite().SetOrdered(false))
	if mongo.IsDuplicateKeyError(err) {
		return false, nil
	}
	return err == nil && result.InsertedCount+result.MatchedCount == int64(len(now)), err
}

// dropUnfinishedCounters leaves those that a finished migration's tables need.
func (s *Side) dropUnfinishedCounters(ctx context.Context) error {
	result, err := s.counters().DeleteMany(ctx, call.Doc("migration", s.Config.Migration, "finishedBy", call.Doc("$exists", false)))
	if err != nil || result.DeletedCount == 0 {
		return err
	}
	if empty, err := s.IsEmpty(ctx, countersCollection); err != nil || !empty {
		return err
	}
	return s.counters().Drop(ctx)
}
