package guard

import (
	"context"
	"fmt"
	"slices"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"
	"go.mongodb.org/mongo-driver/v2/mongo/options"

	"github.com/tidemark/tidemark/internal/connector/mongo/call"
	"github.com/tidemark/tidemark/internal/core/placement"
	"github.com/tidemark/tidemark/internal/core/side"
)

// cursor is a stored side.Cursor.
type cursor struct {
	Generation int64     `bson:"generation"`
	Commit     int64     `bson:"commit"`
	Index      int64     `bson:"index"`
	Batches    int64     `bson:"batches"`
	Seen       int64     `bson:"seen,omitempty"`
	Wide       side.Wide `bson:"wide,omitempty"`
}

func stored(c side.Cursor) cursor {
	return cursor{int64(c.Generation), int64(c.Position.Commit), int64(c.Position.Index), int64(c.Batches), int64(c.Seen), c.Wide}
}

func (c cursor) read() side.Cursor {
	position := side.Position{Commit: uint64(c.Commit), Index: uint32(c.Index)}
	return side.Cursor{Generation: uint64(c.Generation), Position: position, Batches: uint64(c.Batches), Seen: uint64(c.Seen), Wide: c.Wide}
}

func (s *Set) lanePrefix() string { return s.migration + "/guard/lane/" }

// Lane returns the guard that holds a lane's cursor.
func (s *Set) Lane(lane side.Lane) Guard {
	return s.guard(s.lanePrefix()+fmt.Sprint(lane.Stream, "/", lane.Index), placement.ShardOfLane(s.placement, lane.Index))
}

// Move is Touch for lanes' guards, which must also hold the cursors that the moves start from.
func (s *Set) Move(ctx context.Context, seen Stamp, moves []side.Move) (bool, error) {
	writes := map[*mongo.Collection][]mongo.WriteModel{}
	for _, m := range moves {
		g := s.Lane(m.Lane)
		writes[g.collection] = append(writes[g.collection], mongo.NewUpdateOneModel().
			SetFilter(slices.Concat(g.admitting(seen), doc("cursor", stored(m.From)))).
			SetUpdate(slices.Concat(doc("$set", doc("cursor", stored(m.To), "waiting", false)), touch)))
	}
	for c, models := range writes {
		result, err := c.BulkWrite(ctx, models, options.BulkWrite().SetOrdered(false))
		if err != nil || result.MatchedCount < int64(len(models)) {
			return false, err
		}
	}
	return true, nil
}

// ClaimPriority has LaneWaits report true until the lane's next Move.
func (g Guard) ClaimPriority(ctx context.Context) error {
	_, err := g.collection.UpdateOne(ctx, g.key, doc("$set", doc("waiting", true)))
	return err
}

// LaneWaits reports whether a lane has claimed priority on the shard of a guard.
func (s *Set) LaneWaits(ctx context.Context, beside Guard) (bool, error) {
	filter := slices.Concat(doc("_id", call.Under(s.lanePrefix()), "waiting", true), beside.key[1:])
	err := beside.collection.FindOne(ctx, filter).Err()
	return err == nil, call.IgnoringError(err, mongo.ErrNoDocuments)
}

// Cursor reads the one that a lane's guard holds.
func (g Guard) Cursor(ctx context.Context) (side.Cursor, error) {
	var found struct{ Cursor cursor }
	err := g.collection.FindOne(ctx, g.key).Decode(&found)
	return found.Cursor.read(), err
}

// Cursors reads every cursor.
func (s *Set) Cursors(ctx context.Context) (side.Cursors, error) {
	cursors, collections := side.Cursors{}, []*mongo.Collection{s.home, s.spread}
	if s.placement.Shards == 0 {
		collections = collections[:1]
	} else if s.placement.HomeLanes == 0 {
		collections = collections[1:]
	}
	for _, c := range collections {
		if err := s.readCursors(ctx, c, nil, cursors); err != nil {
			return nil, err
		}
	}
	return cursors, nil
}

// CursorsOn reads the cursors of one shard, which may be placement.Home, and asks no other.
func (s *Set) CursorsOn(ctx context.Context, shard int) (side.Cursors, error) {
	cursors, beside := side.Cursors{}, s.guard("", shard)
	return cursors, s.readCursors(ctx, beside.collection, beside.key[1:], cursors)
}

func (s *Set) readCursors(ctx context.Context, c *mongo.Collection, where bson.D, into side.Cursors) error {
	found, err := c.Find(ctx, append(doc("_id", call.Under(s.lanePrefix())), where...), options.Find().SetBatchSize(s.batchSize()))
	lanes, err := call.All[struct {
		Lane   side.Lane
		Cursor cursor
	}](ctx, found, err)
	for _, l := range lanes {
		into[l.Lane] = l.Cursor.read()
	}
	return err
}

// SetCursors stores the cursors that start a lane or a later generation. Its
// transaction must hold a ticket at home, and have read the stamp.
func (s *Set) SetCursors(ctx context.Context, seen Stamp, cursors side.Cursors) error {
	before, err := s.Cursors(ctx)
	if err != nil {
		return err
	}
	writes := map[*mongo.Collection][]mongo.WriteModel{}
	for lane, c := range cursors {
		if old, exists := before[lane]; exists && old.Generation >= c.Generation {
			continue
		}
		g, rest := s.Lane(lane), bson.E{Key: "floor", Value: seen}
		if g.AtHome() {
			rest = bson.E{Key: "group", Value: lane.Index % groups}
		}
		writes[g.collection] = append(writes[g.collection], mongo.NewReplaceOneModel().SetUpsert(true).SetFilter(g.key).
			SetReplacement(slices.Concat(g.key, doc("lane", lane, "cursor", stored(c)), bson.D{rest})))
	}
	for c, models := range writes {
		if _, err := c.BulkWrite(ctx, models, options.BulkWrite().SetOrdered(false)); err != nil {
			return err
		}
	}
	return nil
}
