// Package keylock makes the gateway's transactions serializable. MongoDB has two of them conflict only if
// both change one document. A read, a key that holds nothing and a write that changes nothing take no conflict.
//
// So a transaction that writes also puts a hash of each of its keys into a unique index, and takes them out again.
// Of two that overlap in time and share a key, MongoDB lets only one commit. Those that only read need no
// locks, since they see one snapshot of commits whose order is serial.
//
// A key is locked on the shard that its document is likely to be on, so that a transaction can stay there.
// Every gateway must pick the same place. So that follows from the table and from a number
// of shards that is stored with the locks, and not from a migration's own placement.
//
// # Stored state
//
// A slot is a document with no keys outside a transaction. Either collection may be dropped at any time.
//
//	_tidemark_locks  the slots at home, and their number of places, which is 1
//	_tidemark.locks  on a sharded cluster: the same with a place for each shard, hashed on the field "place"
//
// Locks may be used from many goroutines.
package keylock

import (
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"sync/atomic"

	"github.com/zeebo/xxh3"
	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"
	"go.mongodb.org/mongo-driver/v2/mongo/options"

	"github.com/tidemark/tidemark/internal/connector/mongo/call"
	"github.com/tidemark/tidemark/internal/core/mapping"
	"github.com/tidemark/tidemark/internal/core/placement"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

const (
	// Collection is the name of the locks at home.
	Collection = mapping.ReservedPrefix + "_locks"
	// Spread is that of the locks on each shard.
	Spread = mapping.ReservedPrefix + ".locks"
	// There are enough slots in a place that transactions seldom pick the same one.
	slots = 1024
	// keysField also names the index.
	keysField = "keys"
	// codeBadValue is MongoDB's answer to a hint of an index that does not exist.
	codeBadValue = 2
)

// ErrMissing asks for Create, outside the transaction.
var ErrMissing = errors.New("the collection of the gateway's locks is not complete")

var doc = call.Doc

// Locks is those of one database.
type Locks struct {
	// spread is nil unless the cluster is sharded.
	home, spread *shelf
}

// shelf is one collection of slots.
type shelf struct {
	*mongo.Collection
	// places has a value of the field "place" for each place that the collection is thought to have.
	places atomic.Pointer[[]int64]
}

func newShelf(c *mongo.Collection, places int) *shelf {
	s := &shelf{Collection: c}
	s.places.Store(new(placement.Samples(places)))
	return s
}

// New returns a database's locks. The number of shards counts only if none is stored.
func New(db *mongo.Database, sharded bool, shards int) *Locks {
	l := &Locks{home: newShelf(db.Collection(Collection), 1)}
	if sharded {
		l.spread = newShelf(db.Collection(Spread), max(shards, 1))
	}
	return l
}

// Take locks the keys of some transactions until the context's transaction ends, unless none of them writes.
func (l *Locks) Take(ctx context.Context, txns []side.Txn, codecOf func(*record.Table) *mapping.Codec) error {
	if !slices.ContainsFunc(txns, side.Txn.Writes) {
		return nil
	}
	var places []int64
	if l.spread != nil {
		places = *l.spread.places.Load()
	}
	tables, byShard := map[*record.Table]*placement.Table{}, map[int][]int64{}
	for _, txn := range txns {
		for _, op := range txn {
			if tables[op.Table] == nil {
				tables[op.Table] = placement.Of(op.Table, codecOf(op.Table), side.Placement{ByKey: true, Shards: len(places)}, l.spread != nil)
			}
			shard := tables[op.Table].Shard(op.Key)
			byShard[shard] = append(byShard[shard], int64(xxh3.HashSeed(op.Key, xxh3.HashString(op.Table.Collection))))
		}
	}
	var atHome, away []mongo.WriteModel
	for _, shard := range slices.Sorted(maps.Keys(byShard)) {
		if shard == placement.Home {
			atHome = inAndOut(*l.home.places.Load(), 0, byShard[shard])
		} else {
			away = append(away, inAndOut(places, shard, byShard[shard])...)
		}
	}
	if err := l.home.write(ctx, atHome); err != nil {
		return err
	}
	return l.spread.write(ctx, away)
}

func slot(places []int64, place, n int) bson.D {
	return doc("_id", place*slots+n, "place", places[place], "of", len(places))
}

// inAndOut puts hashes into a slot of one place, and takes them out again.
func inAndOut(places []int64, place int, hashes []int64) []mongo.WriteModel {
	slices.Sort(hashes)
	return []mongo.WriteModel{
		mongo.NewUpdateOneModel().SetFilter(slot(places, place, rand.N(slots))).SetUpdate(doc("$set", doc(keysField, slices.Compact(hashes)))),
		// The hint proves that the index is there.
		mongo.NewUpdateOneModel().SetFilter(doc("place", places[place], keysField, hashes[0])).SetHint(keysField).SetUpdate(doc("$unset", doc(keysField, true))),
	}
}

func (s *shelf) write(ctx context.Context, writes []mongo.WriteModel) error {
	if writes == nil {
		return nil
	}
	result, err := s.BulkWrite(ctx, writes)
	if call.HasCode(err, codeBadValue) || err == nil && int(result.ModifiedCount) != len(writes) {
		return ErrMissing
	}
	return err
}

// Create makes what the collections lack.
func (l *Locks) Create(ctx context.Context) error {
	if err := l.home.fill(ctx); err != nil || l.spread == nil {
		return err
	}
	db := l.spread.Database()
	names, err := db.ListCollectionNames(ctx, doc("name", Spread))
	if err == nil && len(names) == 0 {
		_, err = call.Durably(ctx, db.Client().Database("admin"), doc("shardCollection", db.Name()+"."+Spread, "key", doc("place", "hashed")))
	}
	if err != nil {
		return err
	}
	return l.spread.fill(ctx)
}

func (s *shelf) fill(ctx context.Context) error {
	index := doc("name", keysField, "key", doc("place", 1, keysField, 1), "unique", true, "partialFilterExpression", doc(keysField, doc("$exists", true)))
	if _, err := call.Durably(ctx, s.Database(), doc("createIndexes", s.Name(), "indexes", bson.A{index}, "commitQuorum", "majority")); err != nil {
		return err
	}
	layout := doc("_id", "places", "place", int64(0))
	_, err := s.InsertOne(ctx, slices.Concat(layout, doc("places", len(*s.places.Load()))))
	var stored struct{ Places int }
	if err = call.Ignoring(err, call.CodeDuplicateKey); err == nil {
		err = s.FindOne(ctx, layout).Decode(&stored)
	}
	if err != nil {
		return err
	}
	places := placement.Samples(stored.Places)
	s.places.Store(&places)
	if have, err := s.CountDocuments(ctx, doc("of", len(places))); err != nil || int(have) == len(places)*slots {
		return err
	}
	empty := make([]bson.D, len(places)*slots)
	for n := range empty {
		empty[n] = slot(places, n/slots, n%slots)
	}
	_, err = s.InsertMany(ctx, empty, options.InsertMany().SetOrdered(false))
	return call.Ignoring(err, call.CodeDuplicateKey)
}

// Drop removes the collections.
func (l *Locks) Drop(ctx context.Context) error {
	if err := l.home.Drop(ctx); err != nil || l.spread == nil {
		return err
	}
	return l.spread.Drop(ctx)
}
