// Package keylock makes the gateway's transactions serializable. MongoDB has two of them conflict only if
// both change one document. A read, a key that holds nothing and a write that changes nothing take no conflict.
//
// So a transaction that writes also puts a hash of each of its keys into a unique index, and takes them out again.
// Of two that overlap in time and share a key, MongoDB lets only one commit. Those that only read need no
// locks, since they see one snapshot of commits whose order is serial.
//
// # Stored state
//
// The collection _tidemark_locks holds slots, each an empty document outside a transaction. It may be dropped at any time.
package keylock

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"

	"github.com/zeebo/xxh3"
	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"
	"go.mongodb.org/mongo-driver/v2/mongo/options"

	"github.com/tidemark/tidemark/internal/connector/mongo/call"
	"github.com/tidemark/tidemark/internal/core/mapping"
	"github.com/tidemark/tidemark/internal/core/side"
)

const (
	// Collection is the name of the locks' collection.
	Collection = mapping.ReservedPrefix + "_locks"
	// There are enough slots that transactions seldom pick the same one.
	slots = 1024
	// keysField also names the index.
	keysField = "keys"
	// codeBadValue is MongoDB's answer to a hint of an index that does not exist.
	codeBadValue = 2
)

// ErrMissing asks for Create, outside the transaction.
var ErrMissing = errors.New("the collection of the gateway's locks is not complete")

var doc = call.Doc

// Take locks the keys of some transactions until the context's transaction ends, unless none of them writes.
func Take(ctx context.Context, db *mongo.Database, txns []side.Txn) error {
	if !slices.ContainsFunc(txns, side.Txn.Writes) {
		return nil
	}
	var hashes []int64
	for _, txn := range txns {
		for _, op := range txn {
			hashes = append(hashes, int64(xxh3.HashSeed(op.Key, xxh3.HashString(op.Table.Collection))))
		}
	}
	slices.Sort(hashes)
	result, err := db.Collection(Collection).BulkWrite(ctx, []mongo.WriteModel{
		mongo.NewUpdateOneModel().SetFilter(doc("_id", rand.N(slots))).SetUpdate(doc("$set", doc(keysField, slices.Compact(hashes)))),
		// The hint proves that the index is there.
		mongo.NewUpdateOneModel().SetFilter(doc(keysField, hashes[0])).SetHint(keysField).SetUpdate(doc("$unset", doc(keysField, true))),
	})
	if call.HasCode(err, codeBadValue) || err == nil && result.ModifiedCount != 2 {
		return ErrMissing
	}
	return err
}

// Create makes what the collection lacks.
func Create(ctx context.Context, db *mongo.Database) error {
	locks := db.Collection(Collection)
	index := doc("name", keysField, "key", doc(keysField, 1), "unique", true, "sparse", true)
	if _, err := call.Durably(ctx, db, doc("createIndexes", Collection, "indexes", bson.A{index}, "commitQuorum", "majority")); err != nil {
		return err
	}
	if have, err := locks.CountDocuments(ctx, doc()); err != nil || have == slots {
		return err
	}
	empty := make([]bson.D, slots)
	for n := range empty {
		empty[n] = doc("_id", n)
	}
	_, err := locks.InsertMany(ctx, empty, options.InsertMany().SetOrdered(false))
	return call.Ignoring(err, call.CodeDuplicateKey)
}
