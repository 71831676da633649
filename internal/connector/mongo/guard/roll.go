package guard

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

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
	// Twin says which of the Twins it is.
	Twin int `bson:"-"`
	// Shards are those that have a witness, and Collection is empty while lanes are that.
	Shards     []string `bson:"shards"`
	Collection string   `bson:"collection"`
	// Called is a commit that every document has reached, or 0.
	Called int64 `bson:"called"`
}

// Twins is how many rolls stand side by side. While a collection is being made, each shard holds back every call on it,
// and a backup from that instant does so for good. They are made one after the other, so the other shows such a restore.
const Twins = 2

// heldBackAfter is far more than MongoDB holds back calls for by itself, as a rule. A mistake costs one small collection.
const heldBackAfter = 5 * time.Second

// ErrHeldBack says that a roll which witnesses nothing yet is of no use, and must be replaced.
var ErrHeldBack = errors.New("a shard holds back the writes to the collection that is to witness it")

// unlessHeldBack runs a write to a roll, and cuts it off with ErrHeldBack.
func unlessHeldBack(ctx context.Context, write func(context.Context) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer time.AfterFunc(heldBackAfter, func() { cancel(ErrHeldBack) }).Stop()
	if err := write(ctx); err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	return nil
}

func (s *Set) rollKey(twin int) bson.D {
	return doc("_id", s.migration+"/roll/"+strings.Repeat("twin/", twin))
}

func (s *Set) rollKeys() bson.D { return doc("_id", call.Under(s.migration+"/roll/")) }

func (s *Set) rollPrefix() string { return s.spread.Name() + ".roll." }

// Enrolled reads the record, which is zero if there is none.
func (s *Set) Enrolled(ctx context.Context, twin int) (r Roll, err error) {
	err = s.home.FindOne(ctx, s.rollKey(twin)).Decode(&r)
	r.Twin = twin
	return r, call.IgnoringError(err, mongo.ErrNoDocuments)
}

// Roll reads the record, and counts the shards that are behind it. Without a snapshot, a deposed primary can seem so.
func (s *Set) Roll(ctx context.Context, twin int) (r Roll, behind int, err error) {
	if r, err = s.Enrolled(ctx, twin); err != nil || r.Called == 0 {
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
		next.Collection = fmt.Sprintf("%s%x", s.rollPrefix(), xxh3.HashStringSeed(strings.Join(shards, "\x00")+old.Collection, uint64(old.Twin)))
		_, err := call.Durably(ctx, db.Client().Database("admin"), doc("shardCollection", db.Name()+"."+next.Collection, "key", doc("_id", "hashed")))
		if err != nil {
			return err
		}
	}
	_, err := s.home.ReplaceOne(ctx, slices.Concat(s.rollKey(old.Twin), doc("collection", old.Collection)), next, options.Replace().SetUpsert(old.Shards == nil))
	return call.Ignoring(err, call.CodeDuplicateKey)
}

// StrikeOthers blanks a roll's names but for these, so that a new shard with such a name gets a witness. Their documents move, and still count.
func (s *Set) StrikeOthers(ctx context.Context, r Roll, shards []string) error {
	kept := append([]string{""}, shards...)
	if !slices.ContainsFunc(r.Shards, func(name string) bool { return !slices.Contains(kept, name) }) {
		return nil
	}
	_, err := s.home.UpdateOne(ctx, slices.Concat(s.rollKey(r.Twin), doc("collection", r.Collection)), doc("$set", doc("shards.$[gone]", "")),
		options.UpdateOne().SetArrayFilters([]any{doc("gone", doc("$nin", kept))}))
	return err
}

// Call takes each shard's document to a commit, and then the record. It passes over no document that has gone back since r was read.
// Only a first call, as after ForgetCalls, can fail with ErrHeldBack.
func (s *Set) Call(ctx context.Context, r Roll, commit uint64) error {
	switch {
	case r.Collection == "":
		return nil
	case r.Called == 0:
		return unlessHeldBack(ctx, func(ctx context.Context) error { return s.call(ctx, r, commit) })
	}
	return s.call(ctx, r, commit)
}

func (s *Set) call(ctx context.Context, r Roll, commit uint64) error {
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
	_, err = s.home.UpdateOne(ctx, slices.Concat(s.rollKey(r.Twin), doc("collection", r.Collection)), raise)
	return err
}

// ForgetCalls takes the shards as they now are.
func (s *Set) ForgetCalls(ctx context.Context) error {
	_, err := s.home.UpdateMany(ctx, s.rollKeys(), doc("$set", doc("called", int64(0))))
	return err
}

// DropRolls removes the records, and then every roll.
func (s *Set) DropRolls(ctx context.Context) error {
	if _, err := s.home.DeleteMany(ctx, s.rollKeys()); err != nil {
		return err
	}
	db := s.home.Database()
	names, err := db.ListCollectionNames(ctx, doc())
	for _, name := range names {
		if err == nil && strings.HasPrefix(name, s.rollPrefix()) {
			err = dropRoll(ctx, db.Collection(name))
		}
	}
	return err
}

// dropRoll leaves one that a shard holds back, since MongoDB would go on trying to drop it for good.
func dropRoll(ctx context.Context, roll *mongo.Collection) error {
	err := unlessHeldBack(ctx, func(ctx context.Context) error {
		_, err := roll.DeleteMany(ctx, doc("called", -1)) // which no document has
		return err
	})
	if err != nil {
		return call.IgnoringError(err, ErrHeldBack)
	}
	return roll.Drop(ctx)
}
