package guard

import (
	"context"
	"errors"
	"slices"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"
	"go.mongodb.org/mongo-driver/v2/mongo/options"

	"github.com/tidemark/tidemark/internal/base/fanout"
	"github.com/tidemark/tidemark/internal/connector/mongo/call"
	"github.com/tidemark/tidemark/internal/core/side"
)

// ErrBehind says that a shard is short of where a move of its bookmark, or a roll call, starts.
var ErrBehind = errors.New("a shard is behind what it had stored")

// bookmarked returns one lane of each shard. No batch writes their guards while
// the side is live, and SetCursors clears their field "bookmark" when it no longer is.
func (s *Set) bookmarked() (lanes []side.Lane) {
	p := s.placement
	for shard := range p.Shards {
		lanes = append(lanes, side.Lane{Index: shard * p.ShardLanes})
	}
	if p.Shards == 0 || p.HomeLanes > 0 {
		lanes = append(lanes, side.Lane{Index: p.Shards * p.ShardLanes})
	}
	return lanes
}

// MovedField has a cluster time just before that of a bookmark's last move.
const MovedField = "moved"

// Bookmark is one shard's. One that is absent is zero.
type Bookmark struct {
	ID     string         `bson:"_id"`
	Commit uint64         `bson:"bookmark"`
	Moved  bson.Timestamp `bson:"moved"`
}

// Bookmarks returns each shard's bookmark.
func (s *Set) Bookmarks(ctx context.Context) ([]Bookmark, error) {
	lanes := s.bookmarked()
	found := make([]Bookmark, len(lanes))
	for i, lane := range lanes {
		g := s.Lane(lane)
		if err := call.IgnoringError(g.collection.FindOne(ctx, g.key).Decode(&found[i]), mongo.ErrNoDocuments); err != nil {
			return nil, err
		}
	}
	return found, nil
}

// MoveBookmarks raises every shard's bookmark. The first move is atomic, so that a shard which lacks a bookmark has lost it.
func (s *Set) MoveBookmarks(ctx context.Context, atomically Transactor, from, to uint64) error {
	writes := map[*mongo.Collection][]mongo.WriteModel{}
	for _, lane := range s.bookmarked() {
		g := s.Lane(lane)
		writes[g.collection] = append(writes[g.collection], g.moveBookmark(lane, from, to))
	}
	move := func(ctx context.Context, atOnce int) error {
		return fanout.Each(ctx, []*mongo.Collection{s.home, s.spread}, atOnce, func(ctx context.Context, c *mongo.Collection) error {
			if len(writes[c]) == 0 {
				return nil
			}
			result, err := c.BulkWrite(ctx, writes[c], options.BulkWrite().SetOrdered(false))
			if err == nil && result.MatchedCount+result.UpsertedCount < int64(len(writes[c])) {
				return ErrBehind
			}
			return err
		})
	}
	if from > 0 {
		return move(ctx, fanout.NoLimit)
	}
	return atomically(ctx, func(ctx context.Context) error { return move(ctx, 1) })
}

// moveBookmark makes a guard that is missing at the first move, as after a loss that the operator has accepted.
func (g Guard) moveBookmark(lane side.Lane, from, to uint64) mongo.WriteModel {
	raise := doc("$max", doc("bookmark", int64(to)), "$currentDate", doc(MovedField, doc("$type", "timestamp")))
	if from > 0 {
		return mongo.NewUpdateOneModel().SetFilter(slices.Concat(g.key, doc("bookmark", doc("$gte", int64(from))))).SetUpdate(raise)
	}
	return mongo.NewUpdateOneModel().SetUpsert(true).SetFilter(g.key).
		SetUpdate(slices.Concat(raise, doc("$setOnInsert", doc("lane", lane, "cursor", cursor{}))))
}
