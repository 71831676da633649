// Package keylock makes the gateway's transactions serializable. MongoDB has two of them conflict only if
// both change one document. A read, a key that holds nothing and a write that changes nothing take no conflict.
//
// So a transaction that writes also inserts a document for a hash of each of its keys, and deletes them again.
// Of two that overlap in time and share a key, MongoDB lets only one commit. Those that only read need no
// locks, since they see one snapshot of commits whose order is serial.
//
// Only the member that was primary at its writing knows that an entry of a unique index conflicts with another,
// and a transaction can outlast a shard's failover. So on a sharded cluster the unique values that are written are locked too.
//
// A key is locked on the shard that its document is likely to be on, so that a transaction can stay there.
// Every gateway must pick the same place. So that follows from the table and from a number
// of shards that is stored with the locks, and not from a migration's own placement.
//
// # Stored state
//
// No lock is seen outside its transaction. Either collection may be dropped at any time.
//
//	_tidemark_locks  the locks at home
//	_tidemark.locks  on a sharded cluster: those of each shard, hashed on the field "place", and their number of places
//
// Locks may be used from many goroutines.
package keylock

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"

	"github.com/zeebo/xxh3"
	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"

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
)

// ErrMissing asks for Create, outside the transaction.
var ErrMissing = errors.New("the collections of the gateway's locks have not been found")

// ErrNotTaken comes with the server's error, if that met the locks and not the application's documents.
var ErrNotTaken = errors.New("lock the keys")

var doc = call.Doc

// Locks is those of one database.
type Locks struct {
	db      *mongo.Database
	sharded bool
	shards  int
	// found is nil until Create has run.
	found atomic.Pointer[layout]
}

// layout is what was last found. Each command names its collection's UUID, and so fails if that is out of date.
type layout struct {
	home, spread *bson.Binary
	// places has a value of the field "place" for each place of the spread locks.
	places []int64
}

// New returns a database's locks. The number of shards counts only if none is stored.
func New(db *mongo.Database, sharded bool, shards int) *Locks {
	return &Locks{db: db, sharded: sharded, shards: max(shards, 1)}
}

// Taken is the locks of one MongoDB transaction.
type Taken struct {
	locks *Locks
	has   map[lockID]bool
}

type lockID struct {
	shard int
	hash  int64
}

// NoneTaken returns those of a transaction that has just begun.
func (l *Locks) NoneTaken() Taken { return Taken{l, map[lockID]bool{}} }

// Take locks the keys of some transactions until the context's transaction ends, unless none of them writes. It is also given the rows that they write, whole.
func (t Taken) Take(ctx context.Context, txns []side.Txn, written []record.Op, codecOf func(*record.Table) *mapping.Codec) error {
	if !slices.ContainsFunc(txns, side.Txn.Writes) {
		return nil
	}
	l := t.locks
	found := l.found.Load()
	if found == nil {
		return ErrMissing
	}
	tables, byShard := map[*record.Table]*placement.Table{}, map[int][]int64{}
	lock := func(op record.Op, name []byte) {
		if tables[op.Table] == nil {
			tables[op.Table] = placement.Of(op.Table, codecOf(op.Table), side.Placement{ByKey: true, Shards: len(found.places)}, l.sharded)
		}
		// Rows that collide have one shard key, and so one place.
		id := lockID{tables[op.Table].Shard(op.Key), int64(xxh3.HashSeed(name, xxh3.HashString(op.Table.Collection)))}
		if !t.has[id] {
			t.has[id], byShard[id.shard] = true, append(byShard[id.shard], id.hash)
		}
	}
	for _, op := range slices.Concat(txns...) {
		lock(op, op.Key)
	}
	for _, op := range written {
		if l.sharded && op.Table.HasIndexedRule() {
			for _, claim := range op.Table.Claims(op.Row) {
				lock(op, claim)
			}
		}
	}
	var err error
	for _, shard := range slices.Sorted(maps.Keys(byShard)) {
		if shard == placement.Home {
			err = l.inAndOut(ctx, Collection, found.home, 0, byShard[shard])
		} else {
			err = l.inAndOut(ctx, Spread, found.spread, found.places[shard], byShard[shard])
		}
		if call.HasCode(err, call.CodeOtherCollection) {
			return ErrMissing
		} else if err != nil {
			return fmt.Errorf("%w: %w", ErrNotTaken, err)
		}
	}
	return nil
}

// inAndOut inserts a document for each hash in one place, and deletes them again.
func (l *Locks) inAndOut(ctx context.Context, name string, id *bson.Binary, place int64, hashes []int64) error {
	slices.Sort(hashes)
	locks, deletes := make([]bson.D, len(hashes)), make([]bson.D, len(hashes))
	for i, hash := range hashes {
		locks[i] = doc("_id", hash, "place", place)
		// A delete with no limit would look on for the next entry of the index, through every lock of the last minutes.
		deletes[i] = doc("q", locks[i], "limit", 1, "hint", "_id_")
	}
	if err := l.db.RunCommand(ctx, doc("insert", name, "documents", locks, "collectionUUID", id)).Err(); err != nil {
		return err
	}
	return l.db.RunCommand(ctx, doc("delete", name, "deletes", deletes, "collectionUUID", id)).Err()
}

// Create finds the collections, and makes what is missing.
func (l *Locks) Create(ctx context.Context) (err error) {
	var found layout
	if found.home, err = l.collection(ctx, Collection, l.db, doc("create", Collection)); err != nil {
		return err
	}
	if l.sharded {
		shard := doc("shardCollection", l.db.Name()+"."+Spread, "key", doc("place", "hashed"))
		if found.spread, err = l.collection(ctx, Spread, l.db.Client().Database("admin"), shard); err != nil {
			return err
		}
		if found.places, err = l.places(ctx, found.spread); err != nil {
			return err
		}
	}
	l.found.Store(&found)
	return nil
}

// collection returns the UUID of a collection, which it makes with a command if there is none.
func (l *Locks) collection(ctx context.Context, name string, on *mongo.Database, create bson.D) (*bson.Binary, error) {
	id, err := call.UUID(ctx, l.db.Collection(name))
	if id != nil || err != nil {
		return id, err
	}
	if _, err := call.Durably(ctx, on, create); call.Ignoring(err, call.CodeNamespaceExists) != nil {
		return nil, err
	}
	if id, err = call.UUID(ctx, l.db.Collection(name)); id == nil && err == nil {
		err = ErrMissing
	}
	return id, err
}

// places returns those of the spread locks. The first caller's number of shards is stored.
// Every caller inserts, since a refused insert too waits until a majority has the number that it then reads.
func (l *Locks) places(ctx context.Context, id *bson.Binary) ([]int64, error) {
	key := doc("_id", "places", "place", int64(0))
	first := bson.A{slices.Concat(key, doc("places", l.shards))}
	_, err := call.Durably(ctx, l.db, doc("insert", Spread, "documents", first, "collectionUUID", id))
	var stored struct{ Places int }
	if err = call.Ignoring(err, call.CodeDuplicateKey); err == nil {
		err = l.db.Collection(Spread).FindOne(ctx, key).Decode(&stored)
	}
	return placement.Samples(stored.Places), err
}

// Drop removes the collections.
func (l *Locks) Drop(ctx context.Context) error {
	if err := l.db.Collection(Collection).Drop(ctx); err != nil || !l.sharded {
		return err
	}
	return l.db.Collection(Spread).Drop(ctx)
}
