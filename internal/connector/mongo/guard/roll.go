package guard

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"
	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"
	"go.mongodb.org/mongo-driver/v2/mongo/options"

	"github.com/tidemark/tidemark/internal/connector/mongo/call"
	"github.com/tidemark/tidemark/internal/core/placement"
)

// Roll stands witness for the shards that have no lane: those that were added later, and all but one
// under a plan that places nothing. MongoDB gives each shard a part of a new hashed collection, so
// a roll is such a collection with a document in each part. This is its record.
type Roll struct {
	// Shards are those that have a witness, and Collection is empty while lanes are that.
	Shards     []string `bson:"shards"`
	Collection string   `bson:"collection"`
	// Called is a commit that every document has reached, or 0.
	Called int64 `bson:"called"`
}

func (s *Set) rollKey() bson.D { return doc("_id", s.migration+"/roll/") }

func (s *Set) rollPrefix() string { return s.spread.Name() + ".roll." }

// Enrolled reads the record, which is zero if there is none.
func (s *Set) Enrolled(ctx context.Context) (r Roll, err error) {
	err = s.home.FindOne(ctx, s.rollKey()).Decode(&r)
	return r, call.IgnoringError(err, mongo.ErrNoDocuments)
}

// Roll reads the record, and counts the shards that are behind it. Without a snapshot, a deposed primary can seem so.
func (s *Set) Roll(ctx context.Context) (r Roll, behind int, err error) {
	if r, err = s.Enrolled(ctx); err != nil || r.Called == 0 {
		return r, 0, err
	}
	found, err := s.home.Database().Collection(r.Collection).Find(ctx, doc("called", doc("$gte", r.Called)))
	present, err := call.All[bson.Raw](ctx, found, err)
	return r, len(r.Shards) - len(present), err
}

// Enroll replaces a roll with one for these shards, none of which is draining. The old collection stays for those who still read it.
func (s *Set) Enroll(ctx context.Context, old Roll, shards []string) error {
	next, db := Roll{Shards: shards}, s.home.Database()
	if old.Shards != nil || len(shards) > max(s.placement.Shards, 1) {
		next.Collection = fmt.Sprintf("%s%x", s.rollPrefix(), xxh3.HashString(strings.Join(shards, "\x00")+old.Collection))
		_, err := call.Durably(ctx, db.Client().Database("admin"), doc("shardCollection", db.Name()+"."+next.Collection, "key", doc("_id", "hashed")))
		if err != nil {
			return err
		}
	}
	_, err := s.home.ReplaceOne(ctx, slices.Concat(s.rollKey(), doc("collection", old.Collection)), next, options.Replace().SetUpsert(old.Shards == nil))
	return call.Ignoring(err, call.CodeDuplicateKey)
}

// Call takes each shard's document to a commit, and then the record. It passes over no document that has gone back since r was read.
func (s *Set) Call(ctx context.Context, r Roll, commit uint64) error {
	if r.Collection == "" {
		return nil
	}
	raise := doc("$max", doc("called", int64(commit)))
	var writes []mongo.WriteModel
	for _, place := range placement.Samples(len(r.Shards)) {
		filter := doc("_id", place)
		if r.Called > 0 {
			filter = append(filter, doc("called", doc("$gte", r.Called))...)
		}
		writes = append(writes, mongo.NewUpdateOneModel().SetFilter(filter).SetUpdate(raise).SetUpsert(r.Called == 0))
	}
	result, err := s.home.Database().Collection(r.Collection).BulkWrite(ctx, writes, options.BulkWrite().SetOrdered(false))
	if err != nil {
		return err
	} else if result.MatchedCount+result.UpsertedCount < int64(len(writes)) {
		return ErrBehind
	}
	_, err = s.home.UpdateOne(ctx, slices.Concat(s.rollKey(), doc("collection", r.Collection)), raise)
	return err
}

// ForgetCalls takes the shards as they now are.
func (s *Set) ForgetCalls(ctx context.Context) error {
	_, err := s.home.UpdateOne(ctx, s.rollKey(), doc("$set", doc("called", int64(0))))
	return err
}

// DropRolls removes the record, and then every roll.
func (s *Set) DropRolls(ctx context.Context) error {
	if _, err := s.home.DeleteOne(ctx, s.rollKey()); err != nil {
		return err
	}
	db := s.home.Database()
	names, err := db.ListCollectionNames(ctx, doc())
	for _, name := range names {
		if err == nil && strings.HasPrefix(name, s.rollPrefix()) {
			err = db.Collection(name).Drop(ctx)
		}
	}
	return err
}
