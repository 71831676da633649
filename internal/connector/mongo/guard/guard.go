// Package guard keeps the documents that make a late write fail: the lanes'
// cursors, and tickets for transactions that have no cursor.
//
// Every transaction writes one guard. Whoever changes what transactions depend
// on, such as the fence or a gate, then calls Barrier, which writes every guard.
// A transaction that acted on the old value has by then committed, or cannot.
//
// A guard at home is in the control collection, and its transaction reads what
// it depends on from its own snapshot. A guard on another shard lets its
// transaction stay there, which saves a commit in two phases. That transaction
// acts on an earlier read of the control collection, and shows the Stamp that
// came with it. Barrier takes a new stamp and makes it each such guard's floor,
// below which the guard refuses. A transaction with one snapshot of every shard may
// instead read at home, since MongoDB commits in one phase if only one shard is written.
//
// # Stored state
//
// For migration M, the control collection or else _tidemark.M holds:
//
//	M/guard/lane/STREAM/INDEX  a cursor, whether its lane is waiting for loads, and perhaps a bookmark
//	M/guard/ticket/N           a counter, and in the first of each shard perhaps a Turn
//	M/roll/, M/roll/twin/      the record of each Roll, at home alone
//	M/stamp/                   the time of the latest barrier, at home alone
//
// _tidemark.M is hashed on a field "place", whose value lands a guard on its shard.
//
// A Set may be used from many goroutines.
package guard

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync/atomic"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"
	"go.mongodb.org/mongo-driver/v2/mongo/options"
	"go.mongodb.org/mongo-driver/v2/mongo/readconcern"

	"github.com/tidemark/tidemark/internal/base/fanout"
	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/connector/mongo/call"
	"github.com/tidemark/tidemark/internal/core/placement"
	"github.com/tidemark/tidemark/internal/core/side"
)

const (
	// There are enough tickets that transactions seldom pick the same one.
	homeTickets  = 256
	shardTickets = 64
	// groups is how many guards of one shard a barrier can wait for at once.
	groups = 8
	// Once a fence is stored, the transactions that hold guards end within atOnceTries.
	atOnceTries = 6
)

var (
	doc   = call.Doc
	touch = doc("$inc", doc("touched", int64(1)))
)

// Stamp tells which barrier a read of the control collection came after.
type Stamp = bson.Timestamp

// InSnapshot is the Stamp of a transaction that reads the control collection itself. Every guard admits it.
var InSnapshot = Stamp{T: math.MaxUint32, I: math.MaxUint32}

// Set is the guards of one migration.
type Set struct {
	migration    string
	placement    side.Placement
	home, spread *mongo.Collection
	// places has a value of the field "place" for each shard.
	places []int64
	// turns has the process go round each shard's tickets, so that it does not meet itself.
	turns []atomic.Uint32
}

// New returns a migration's guards, beside its control collection.
func New(control *mongo.Collection, migration string, p side.Placement) *Set {
	s := &Set{
		migration: migration, placement: p, places: placement.Samples(p.Shards),
		home: control, spread: control.Database().Collection(control.Name() + "." + migration),
		turns: make([]atomic.Uint32, p.Shards),
	}
	for shard := range s.turns {
		s.turns[shard].Store(rand.Uint32())
	}
	return s
}

// Guard is one guard.
type Guard struct {
	collection *mongo.Collection
	// key finds it, on its shard alone.
	key   bson.D
	shard int
}

// AtHome reports whether the guard is in the control collection.
func (g Guard) AtHome() bool { return g.shard == placement.Home }

func (s *Set) guard(id string, shard int) Guard {
	if shard == placement.Home {
		return Guard{s.home, doc("_id", id), shard}
	}
	return Guard{s.spread, doc("_id", id, "place", s.places[shard]), shard}
}

// On returns the collection of a shard's guards, and a filter that finds them.
func (s *Set) On(shard int) (*mongo.Collection, bson.D) {
	return s.spread, doc("place", s.places[shard])
}

// StampID is the id of the control document whose field "at" is the Stamp.
func (s *Set) StampID() string { return s.migration + "/stamp/" }

func ticketID(migration string, n int) string { return migration + "/guard/ticket/" + strconv.Itoa(n) }

// HomeTicket picks a ticket of any migration's.
func (s *Set) HomeTicket(migration string) Guard {
	return s.guard(ticketID(migration, rand.N(homeTickets)), placement.Home)
}

// Ticket picks a ticket on a shard, which may be placement.Home.
func (s *Set) Ticket(shard int) Guard {
	if shard == placement.Home {
		return s.HomeTicket(s.migration)
	}
	return s.guard(ticketID(s.migration, shard*shardTickets+int(s.turns[shard].Add(1)%shardTickets)), shard)
}

// Touch writes the guard in the context's transaction. It reports whether the
// guard exists and admits the stamp.
func (g Guard) Touch(ctx context.Context, seen Stamp) (bool, error) {
	result, err := g.collection.UpdateOne(ctx, g.admitting(seen), touch)
	return err == nil && result.MatchedCount > 0, err
}

func (g Guard) admitting(seen Stamp) bson.D {
	if g.AtHome() {
		return g.key
	}
	return slices.Concat(g.key, doc("floor", doc("$lte", seen)))
}

// HomeTickets returns the documents of the tickets at home.
func (s *Set) HomeTickets() (home []bson.D) {
	for n := range homeTickets {
		home = append(home, doc("_id", ticketID(s.migration, n), "group", n%groups, "touched", int64(0)))
	}
	return home
}

// Create makes the tickets, unless they exist.
func (s *Set) Create(ctx context.Context) error {
	home := s.HomeTickets()
	if s.placement.Shards == 0 {
		return insertMissing(ctx, s.home, home)
	}
	var spread []bson.D
	// A stored stamp is never zero, which MongoDB would replace with the present.
	first := Stamp{T: 1}
	for n := range s.placement.Shards * shardTickets {
		spread = append(spread, slices.Concat(s.guard(ticketID(s.migration, n), n/shardTickets).key, doc("floor", first)))
	}
	db := s.spread.Database()
	if _, err := call.Durably(ctx, db.Client().Database("admin"), doc("shardCollection", db.Name()+"."+s.spread.Name(), "key", doc("place", "hashed"))); err != nil {
		return err
	}
	if err := insertMissing(ctx, s.spread, spread); err != nil {
		return err
	}
	return insertMissing(ctx, s.home, append(home, doc("_id", s.StampID(), "at", first)))
}

func insertMissing(ctx context.Context, c *mongo.Collection, documents []bson.D) error {
	_, err := c.InsertMany(ctx, documents, options.InsertMany().SetOrdered(false))
	return call.Ignoring(err, call.CodeDuplicateKey)
}

// Drop removes the guards that are not at home.
func (s *Set) Drop(ctx context.Context) error {
	if err := s.DropRolls(ctx); err != nil || s.placement.Shards == 0 {
		return err
	}
	return s.spread.Drop(ctx)
}

// Transactor runs work once in a transaction.
type Transactor func(ctx context.Context, work func(context.Context) error) error

// Barrier returns once no transaction that acted on a read from before the call
// can commit any more. It waits for those that hold a guard.
func (s *Set) Barrier(ctx context.Context, atomically Transactor) error {
	if s.placement.Shards == 0 {
		return s.homeBarrier(ctx, atomically)
	}
	var stamp struct{ At Stamp }
	err := s.home.FindOneAndUpdate(ctx, doc("_id", s.StampID()), doc("$currentDate", doc("at", doc("$type", "timestamp"))),
		options.FindOneAndUpdate().SetReturnDocument(options.After)).Decode(&stamp)
	if err = call.IgnoringError(err, mongo.ErrNoDocuments); err != nil {
		return fmt.Errorf("stamp a barrier: %w", err)
	}
	err = fanout.Run(ctx, s.placement.Shards+1, s.placement.Shards+1, func(ctx context.Context, shard int) error {
		if shard == s.placement.Shards {
			return s.homeBarrier(ctx, atomically)
		}
		collection, every := s.On(shard)
		_ = updateAll(ctx, atomically, collection, every, doc("$max", doc("floor", stamp.At))) // raise does what is left
		return nil
	})
	if err != nil {
		return err
	}
	// Whoever makes a cursor from now on gives it the new floor. This also finds any that was made meanwhile.
	return s.raise(ctx, stamp.At)
}

// updateAll writes guards in one transaction, which fails if any of them is held at each of its tries.
// Writes that can wait commit one by one, and on a busy server each loses its turn on the
// CPU: see journal/mongodb-a-seal-on-a-busy-machine.md.
func updateAll(ctx context.Context, atomically Transactor, guards *mongo.Collection, filter, update bson.D) error {
	return retry.Quick.Times(ctx, atOnceTries, func() error {
		return atomically(ctx, func(ctx context.Context) error {
			_, err := guards.UpdateMany(ctx, filter, update)
			return err
		})
	})
}

// raise brings the guards away from home up to a floor.
func (s *Set) raise(ctx context.Context, floor Stamp) error {
	keys, err := s.below(ctx, floor)
	if err != nil {
		return err
	}
	// One update of many documents could miss those of a chunk that is moving.
	writes := make([][]mongo.WriteModel, min(groups, len(keys)))
	for i, key := range keys {
		writes[i%groups] = append(writes[i%groups], mongo.NewUpdateOneModel().SetFilter(key).SetUpdate(doc("$max", doc("floor", floor))))
	}
	return call.InParallel(ctx, writes, func(ctx context.Context, group []mongo.WriteModel) error {
		_, err := s.spread.BulkWrite(ctx, group, options.BulkWrite().SetOrdered(false))
		return err
	})
}

// below lists the guards that lack a floor, or could lose it in a failover. Being
// causal, the read waits for a transaction that has committed on another shard and not yet on this.
func (s *Set) below(ctx context.Context, floor Stamp) ([]bson.Raw, error) {
	if floor.IsZero() { // the migration has no guards yet, or no more
		return nil, nil
	}
	session, err := s.spread.Database().Client().StartSession()
	if err != nil {
		return nil, err
	}
	defer session.EndSession(ctx)
	if err := session.AdvanceOperationTime(&floor); err != nil {
		return nil, err
	}
	ctx = mongo.NewSessionContext(ctx, session)
	found, err := s.spread.Clone(options.Collection().SetReadConcern(readconcern.Majority())).
		Find(ctx, doc("floor", doc("$lt", floor)), options.Find().SetProjection(doc("place", 1)).SetSort(doc("_id", 1)).SetBatchSize(s.batchSize()))
	return call.All[bson.Raw](ctx, found, err)
}

// homeBarrier is Barrier for the transactions that write a guard at home.
func (s *Set) homeBarrier(ctx context.Context, atomically Transactor) error {
	every := doc("_id", call.Under(s.migration+"/guard/"))
	if updateAll(ctx, atomically, s.home, every, touch) == nil {
		return nil
	}
	numbers := make([]int, groups)
	for n := range numbers {
		numbers[n] = n
	}
	return call.InParallel(ctx, numbers, func(ctx context.Context, group int) error {
		_, err := s.home.UpdateMany(ctx, slices.Concat(every, doc("group", group)), touch)
		return err
	})
}

// batchSize fetches every guard in one reply.
func (s *Set) batchSize() int32 {
	return int32(s.placement.Shards*shardTickets + placement.Lanes(s.placement) + 1)
}
