package changelog

import (
	"context"
	"errors"
	"maps"
	"math"
	"strconv"
	"sync"
	"time"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"

	"github.com/tidemark/tidemark/internal/base/chansync"
	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/connector/mongo/call"
	"github.com/tidemark/tidemark/internal/connector/mongo/changestream"
	"github.com/tidemark/tidemark/internal/core/side"
)

const (
	// lookInterval is the least time between listings of every shard's transactions.
	lookInterval = 100 * time.Millisecond
	// settleTime is how long a prepared transaction may hold replay up before the log fails over it.
	settleTime = 30 * time.Second
	// keptSettlements is how many wait for a log that is behind. Beyond that, every other one goes.
	keptSettlements = 4096
)

var errPrepared = errors.New("a transaction across shards has been prepared for over 30 s, and replay waits for its end so that the source gets no half of it; $currentOp lists it")

// settler makes settlements at the present, for as long as its log has transactions that wait for one.
type settler struct {
	wanted  chansync.Signal
	stop    context.CancelFunc
	running sync.WaitGroup

	mu      sync.Mutex
	needed  bool
	made    []settlement
	failure error
}

func (d *Database) newSettler(lull *side.Lull) *settler {
	ctx, stop := context.WithCancel(context.Background())
	s := &settler{wanted: chansync.NewSignal(), stop: stop}
	s.running.Go(func() {
		for last := (settlement{}); s.await(ctx); lull.Stir() {
			due := time.Now().Add(lookInterval)
			next, err := d.look(ctx)
			if call.HasCode(err, codeUnauthorized) { // The stream's own reads report an outage.
				s.add(settlement{}, call.Lasting(err))
			} else if err == nil && last.began != 0 {
				s.add(confirmed(last, next), nil)
			}
			if err == nil {
				last = next
			}
			_ = retry.Sleep(ctx, time.Until(due)) // await sees the end
		}
	})
	return s
}

func (s *settler) await(ctx context.Context) bool {
	for ctx.Err() == nil {
		s.mu.Lock()
		needed := s.needed
		s.mu.Unlock()
		if needed {
			return true
		}
		select {
		case <-s.wanted:
		case <-ctx.Done():
		}
	}
	return false
}

// look lists the transactions that are committing. A transaction's first event comes after all its shards have prepared it, so one that
// has an event up to began and is not listed has been logged. But one look can miss a commit that is just starting, or that a failover will undo.
func (d *Database) look(ctx context.Context) (s settlement, err error) {
	if s.began, err = d.Now(ctx); err != nil {
		return s, err
	}
	var reply struct {
		Cursor struct {
			ID    int64
			Found []struct {
				Session bson.Raw      `bson:"lsid"`
				Number  bson.RawValue `bson:"number"`
			} `bson:"firstBatch"`
		}
		Clock struct {
			Time bson.Timestamp `bson:"clusterTime"`
		} `bson:"$clusterTime"`
	}
	list := call.Doc("aggregate", 1, "cursor", call.Doc("batchSize", math.MaxInt32), "pipeline", bson.A{
		call.Doc("$currentOp", call.Doc("allUsers", true, "idleSessions", true, "truncateOps", true)),
		call.Doc("$match", call.Committing),
		call.Doc("$project", call.Doc("lsid", 1, "number", call.Doc("$toLong", call.Doc("$ifNull", bson.A{"$transaction.parameters.txnNumber", "$command.txnNumber"})))),
	})
	err = call.Limited(ctx, func(ctx context.Context) error {
		return d.DB.Client().Database("admin").RunCommand(ctx, list).Decode(&reply)
	})
	s.ended, s.committing = changestream.CommitOf(reply.Clock.Time.T, reply.Clock.Time.I), map[uint64]bool{}
	for _, txn := range reply.Cursor.Found {
		s.committing[changestream.TxnOf(txn.Session, txn.Number)] = true
	}
	if err == nil && (reply.Cursor.ID != 0 || s.ended < s.began) {
		err = errors.New("the list of transactions is cut short, or has no cluster time")
	}
	return s, err
}

// confirmed makes a settlement of a look and the next. Between them, a reading of the clock has waited for a majority of each shard.
func confirmed(first, next settlement) settlement {
	maps.Copy(first.committing, next.committing)
	return settlement{first.began, next.ended, first.committing}
}

// NoteSettlement waits out the transactions that are committing, and leaves word of that in the oplog for whoever reads it later.
func (d *Database) NoteSettlement(ctx context.Context) error {
	began, err := d.Now(ctx)
	if err == nil {
		err = d.AwaitCommits(ctx)
	}
	if err != nil {
		return err
	}
	note := call.Doc("_id", d.SettledID+strconv.FormatUint(began, 10))
	_, err = d.DB.Collection(d.Control).BulkWrite(ctx, []mongo.WriteModel{mongo.NewInsertOneModel().SetDocument(note), mongo.NewDeleteOneModel().SetFilter(note)})
	return err
}

func (s *settler) add(made settlement, failure error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.made) == keptSettlements {
		for i := range keptSettlements / 2 {
			s.made[i] = s.made[2*i]
		}
		s.made = s.made[:keptSettlements/2]
	}
	s.made, s.failure = append(s.made, made), failure
}

// serve gives a stamper the settlements that have ended by a commit, and sees to more if it needs them.
func (s *settler) serve(to *stamper, through uint64) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	for ; len(s.made) > 0 && s.made[0].ended <= through; s.made = s.made[1:] {
		if to.settle(s.made[0]); to.stuckFor(s.made[0]) > settleTime {
			return errPrepared
		}
	}
	if s.needed = to.unsettled(); !s.needed {
		s.failure = nil
	}
	s.wanted.Raise()
	return s.failure
}

func (s *settler) close() {
	s.stop()
	s.running.Wait()
}

// startStamping has a sharded cluster's log give stamps. A replica set logs each transaction at one time, which is its stamp.
func (l *Log) startStamping(ended side.Position) {
	l.stamper, l.settler = &stamper{stamps: map[uint64]uint64{}, floor: ended.Commit}, l.db.newSettler(l.request.Lull)
	if ended == (side.Position{}) {
		l.stamper.unknown = max(l.request.After.Commit, 1)
	}
}

// horizon returns that of a batch.
func (l *Log) horizon(ctx context.Context, through side.Position) (side.Stamp, error) {
	whole := through.Commit
	if through != side.EndOf(whole) {
		whole = max(whole, 1) - 1
	}
	if l.stamper == nil {
		return side.Stamp(whole), nil
	}
	if l.stamper.wantsClock() {
		now, err := l.db.Now(ctx)
		if err != nil {
			return 0, err
		}
		l.stamper.date(now)
	}
	err := l.settler.serve(l.stamper, whole)
	return side.Stamp(l.stamper.horizon(whole)), err
}
