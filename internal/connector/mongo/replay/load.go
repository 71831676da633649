package replay

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/connector/mongo/documents"
	"github.com/tidemark/tidemark/internal/connector/mongo/guard"
	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/core/placement"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

var (
	errHalve = errors.New("the transaction is to be tried in halves")
	errYield = errors.New("a lane is losing its conflicts with loads")
	errTurn  = errors.New("the transaction is to wait for the loads' turn")
)

func newLoadLimits(p side.Placement) map[int]*semaphore.Weighted {
	limits := map[int]*semaphore.Weighted{placement.Home: semaphore.NewWeighted(store.RowsInFlight)}
	for shard := range p.Shards {
		limits[shard] = semaphore.NewWeighted(store.ShardLoadsInFlight * store.LeastLoadWeight)
	}
	return limits
}

// part is the rows of one transaction, which all belong on one shard or else to one lane.
type part struct {
	documents.Insertion
	shard, lane int
}

// Load stores the rows whose keys replay has not written.
func (s *Receiver) Load(ctx context.Context, load side.Load) (int, error) {
	l := &loader{side: s, collection: s.CollectionOf(load.Table), moved: load.Moved, round: load.Round, open: side.Gate{Generation: load.Generation, Step: side.GateOpen}}
	ctx, err := l.aim(ctx)
	if err != nil {
		return 0, err
	}
	// Every document is made first, so that a rejection stores nothing. Those of sparse rows are made again when their turn comes.
	var parts []part
	var rejected []side.Rejection
	keep := !l.collection.Sparse(load.Entries)
	for p, group := range l.scatter(load.Entries) {
		for _, entries := range l.cut(group) {
			if !keep {
				parts, rejected = append(parts, part{documents.Insertion{Entries: entries}, p.shard, p.lane}), append(rejected, l.collection.Unfit(entries)...)
				continue
			}
			encoded, unfit := l.into.EncodeInsertion(entries)
			defer encoded.Release()
			parts, rejected = append(parts, part{encoded, p.shard, p.lane}), append(rejected, unfit...)
		}
	}
	if rejected != nil {
		return 0, &side.RejectedError{Rows: rejected}
	}
	group, ctx := errgroup.WithContext(ctx)
	for _, p := range parts {
		group.Go(func() error {
			weight := l.collection.LoadSize.Weight(len(p.Entries))
			if err := s.Loads[p.shard].Acquire(ctx, weight); err != nil {
				return err
			}
			defer s.Loads[p.shard].Release(weight)
			if !keep {
				p.Insertion = l.into.InsertionOf(p.Entries)
				defer p.Release()
			}
			if l.staging != nil {
				return l.storeStaged(ctx, p)
			}
			return l.store(ctx, p)
		})
	}
	err = group.Wait()
	return int(l.discarded.Load()), documents.AsRejection(err)
}

type destination struct{ shard, lane int }

// scatter groups the rows by where their transactions go. There is one group even for no rows.
func (l *loader) scatter(entries []side.Entry) map[destination][]side.Entry {
	place, groups := l.collection.Place, map[destination][]side.Entry{}
	for _, entry := range entries {
		to := destination{shard: place.Shard(entry.Key)}
		if place.Loose {
			to.lane = place.Lane(entry.Key)
		}
		groups[to] = append(groups[to], entry)
	}
	if len(entries) == 0 {
		groups[destination{shard: placement.Home}] = nil
	}
	return groups
}

type loader struct {
	side       *Receiver
	collection *store.Collection
	open       side.Gate
	round      uint64
	moved      func()
	discarded  atomic.Int64
	// into is the table's own collection, unless staging is set.
	into    *documents.Collection
	staging *store.Staging
}

// cut returns the rows of each transaction. There is one even for no rows.
func (l *loader) cut(entries []side.Entry) (parts [][]side.Entry) {
	most := l.collection.LoadSize.Rows()
	count := max((len(entries)+most-1)/most, 1)
	each, first, size, excess := (len(entries)+count-1)/count, 0, 0, 0
	for i, entry := range entries {
		bytes, over := l.collection.EstimateBytes(entry.Row), l.collection.Excess(entry.Key, entry.Row)
		if size, excess = size+bytes, excess+over; i > first && (i-first == each || size > store.LoadBytes || excess > store.RunExcessBytes) {
			parts, first, size, excess = append(parts, entries[first:i]), i, bytes, over
		}
	}
	return append(parts, entries[first:])
}

// admitAny fails unless the gate takes the load, into whichever collection.
func (l *loader) admitAny(v *store.View) error {
	if err := v.StandingBy(l.side.Config.Migration); err != nil {
		return err
	}
	g := v.Gates[l.collection.Table.Name]
	if order := g.At().Compare(l.open); order > 0 {
		return side.ErrGateClosed
	} else if order < 0 || !g.Done {
		return side.ErrLostData
	} else if int64(l.round) < v.Markings[l.collection.Table.Name].Round-1 {
		return side.ErrStaleLoad
	}
	return nil
}

// store commits a part, in as many pieces as its conflicts call for.
func (l *loader) store(ctx context.Context, whole part) error {
	first := time.Now()
	err := l.storePiece(ctx, whole, first)
	for rest, rows := whole.Entries, len(whole.Entries); ; {
		if errors.Is(err, errHalve) {
			rows = (rows + 1) / 2
		} else if rest = rest[rows:]; err != nil || len(rest) == 0 {
			return err
		} else {
			rows = min(max(rows, l.collection.LoadSize.Rows()), len(rest))
		}
		piece := whole
		piece.Insertion = l.collection.InsertionOf(rest[:rows])
		err = l.storePiece(ctx, piece, first)
		piece.Release()
	}
}

// storePiece commits some rows of a part that was first tried at some time. It waits while a lane is losing its conflicts with loads, or for the loads' turn.
func (l *loader) storePiece(ctx context.Context, part part, first time.Time) error {
	shard, began, granted := l.guard(part).Shard(), time.Now(), false
	starved := func() bool {
		return time.Since(began) < store.RetryLimit && l.side.turnsOn(shard).byTurns(time.Since(first))
	}
	err := errYield
	for step := 0; errors.Is(err, errYield); step++ {
		switch err = l.commit(ctx, part, !granted && time.Since(began) < store.LongestYield, starved); {
		case errors.Is(err, errTurn):
			l.collection.LoadSize.Restore()
			if granted, err = l.side.awaitTurn(ctx, shard); !granted || step > 1 { // What is in the way may be a dead worker's.
				l.side.Sessions.EvictAside(ctx)
			}
			err = cmp.Or(err, errYield)
		case errors.Is(err, errYield):
			if step == 0 { // Lanes that stand still cause no load a conflict.
				l.collection.LoadSize.Adapt(true)
			}
			err = cmp.Or(retry.Sleep(ctx, min(max(time.Since(began)/8, store.FirstYieldStep), store.LongestYieldStep)), err)
		}
	}
	return err
}

// commit runs one transaction, unless replay keeps writing among its rows. It asks starved whenever replay is in its way.
func (l *loader) commit(ctx context.Context, part part, yield bool, starved func() bool) error {
	var discarded, conflicts int
	var lost bool
	c, guards, rows := l.collection, l.side.Guards, len(part.Entries)
	err := l.side.Run(ctx, store.Guarded{
		AtHome: part.shard == placement.Home, Scope: store.Scope{Tables: []*record.Table{c.Table}}, Admit: l.admit, Refused: side.ErrNotPrepared,
		Work: func(ctx context.Context, v *store.View) error {
			if lost && starved() {
				return errTurn
			}
			if rows > 2*c.LoadSize.Rows() || conflicts >= store.ConflictsBeforeHalving && rows > 1 {
				return errHalve
			}
			g := l.guard(part)
			if yield && (!isCalm(c) || starved()) {
				if waits, err := guards.LaneWaits(ctx, g); waits && starved() {
					return errTurn
				} else if waits || err != nil {
					return cmp.Or(err, errYield)
				}
			}
			err := store.Held(g.Touch(ctx, v.Stamp))
			if err != nil {
				return err
			}
			discarded, err = l.write(ctx, v, part.Insertion, l.suspects(part.Entries, conflicts))
			failure, ofWrite := errors.AsType[*documents.WriteError](err)
			lost = store.HasCode(err, codeWriteConflict) || ofWrite && failure.HasErrorCode(codeWriteConflict)
			if documents.IsDuplicate(err) && conflicts < store.ConflictsBeforeHalving { // the guess may have been wrong
				err = store.ErrConflict
			}
			if c.LoadSize.Adapt(store.Transient(err)); store.Transient(err) {
				conflicts++
				c.Calm.Store(0)
			}
			return err
		},
	})
	if err != nil {
		return err
	}
	if l.discarded.Add(int64(discarded)); l.moved != nil {
		l.moved()
	}
	return nil
}

// guard picks a part's guard. With a loose shard key, replay could put a key on
// one shard while a load puts it on another, and neither would conflict. So
// such a load takes turns with its keys' lane, of the one stream that a source has.
func (l *loader) guard(p part) guard.Guard {
	if l.collection.Place.Loose {
		return l.side.Guards.Lane(side.Lane{Index: p.lane})
	}
	return l.side.Guards.Ticket(p.shard)
}

func isCalm(c *store.Collection) bool { return c.Calm.Load() >= store.CalmLooks && !c.Place.Loose }

// suspects returns the keys that a transaction should look at, since one duplicate key ends it.
func (l *loader) suspects(entries []side.Entry, conflicts int) []record.Key {
	if isCalm(l.collection) && conflicts == 0 {
		return nil
	}
	return keysOf(entries)
}

func keysOf(entries []side.Entry) []record.Key {
	keys := make([]record.Key, len(entries))
	for i, entry := range entries {
		keys[i] = entry.Key
	}
	return keys
}

// write inserts the rows, but for those of the suspects' keys that do hold something.
func (l *loader) write(ctx context.Context, v *store.View, part documents.Insertion, suspects []record.Key) (discarded int, err error) {
	c := l.collection
	held, err := c.Holdings(ctx, suspects)
	if err != nil {
		return 0, err
	}
	if len(held) == 0 {
		c.Calm.Add(1)
		return 0, c.Insert(ctx, part)
	}
	c.Calm.Store(0)
	completable, err := l.side.completable(ctx, v, c.Table, held)
	if err != nil {
		return 0, err
	}
	var completions documents.Bulk
	rest := c.InsertionOf(slices.DeleteFunc(slices.Clone(part.Entries), func(entry side.Entry) bool {
		h, taken := held[string(entry.Key)]
		if completable[string(entry.Key)] {
			completions.Put(c.Collection, entry.Key, record.Merge(entry.Row, h.Stub))
		} else if taken {
			discarded++
		}
		return taken
	}))
	defer rest.Release()
	if err := completions.Send(ctx, l.side.Sharded()); err != nil {
		return 0, err
	}
	return discarded, c.Insert(ctx, rest)
}
