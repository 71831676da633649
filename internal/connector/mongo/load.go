package mongo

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
	"github.com/tidemark/tidemark/internal/core/placement"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

const (
	// A load is cut into equal transactions of about this size at most.
	loadRows  = 4000
	loadBytes = 4 << 20
	// One process has at most this many transactions, and rows, in flight at home. All
	// inserts meet at the collection's last page, where more of them only spin.
	loadsInFlight = 16
	rowsInFlight  = 32_000
	// shardLoadsInFlight is the same for each shard that has lanes of its own.
	shardLoadsInFlight = 6
	// leastLoadWeight is what even the smallest transaction counts as.
	leastLoadWeight = rowsInFlight / loadsInFlight
	// calmLooks is how many loads in a row must find their keys free before the next ones stop looking.
	calmLooks = 16
	// minLoadRows is the size below which smaller transactions cost more than their conflicts.
	minLoadRows = 100
	// conflictsBeforeHalving is how often a transaction of any size loses to replay before it is cut in two.
	conflictsBeforeHalving = 3
	// A load waits for a lane in growing steps, each of which has a query. It outwaits even a batch over hundreds of tables on
	// a starved server, which any load that went ahead would send back to its start. It does not wait for good: the lane's worker may be dead.
	firstYieldStep, longestYieldStep = 10 * time.Millisecond, 200 * time.Millisecond
	longestYield                     = retryLimit / 2
)

var (
	errHalve = errors.New("the transaction is to be tried in halves")
	errYield = errors.New("a lane is losing its conflicts with loads")
)

// loadSize is how many rows a transaction should load. The more it has, the
// likelier it is to meet one of replay's, and so to be wasted.
type loadSize struct{ cut atomic.Int64 }

func (s *loadSize) rows() int { return loadRows - int(s.cut.Load()) }

// weight is what so many rows count as among those in flight. The conflicts in each second go by the
// rows in flight, so transactions that have shrunk must not make room for more of their kind.
func (s *loadSize) weight(rows int) int64 {
	return int64(min(max(rows*loadRows/s.rows(), leastLoadWeight), loadRows))
}

// adapt settles where about one transaction in six has a conflict.
func (s *loadSize) adapt(conflict bool) {
	rows := s.rows()
	if conflict {
		rows = max(rows-rows/6, minLoadRows)
	} else {
		rows = min(rows+rows/28, loadRows)
	}
	s.cut.Store(int64(loadRows - rows))
}

func newLoadLimits(p side.Placement) map[int]*semaphore.Weighted {
	limits := map[int]*semaphore.Weighted{placement.Home: semaphore.NewWeighted(rowsInFlight)}
	for shard := range p.Shards {
		limits[shard] = semaphore.NewWeighted(shardLoadsInFlight * leastLoadWeight)
	}
	return limits
}

// part is the rows of one transaction, which all belong on one shard or else to one lane.
type part struct {
	documents.Insertion
	shard, lane int
}

// Load stores the rows whose keys replay has not written.
func (s *Side) Load(ctx context.Context, load side.Load) (int, error) {
	l := &loader{side: s, collection: s.collectionOf(load.Table), moved: load.Moved, open: side.Gate{Generation: load.Generation, Step: side.GateOpen}}
	// Every document is made first, so that a rejection stores nothing. Those of sparse rows are made again when their turn comes.
	var parts []part
	var rejected []side.Rejection
	keep := !l.collection.sparse(load.Entries)
	for p, group := range l.scatter(load.Entries) {
		for _, entries := range l.cut(group) {
			if !keep {
				parts, rejected = append(parts, part{documents.Insertion{Entries: entries}, p.shard, p.lane}), append(rejected, l.collection.Unfit(entries)...)
				continue
			}
			encoded, unfit := l.collection.EncodeInsertion(entries)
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
			weight := l.collection.loadSize.weight(len(p.Entries))
			if err := s.loads[p.shard].Acquire(ctx, weight); err != nil {
				return err
			}
			defer s.loads[p.shard].Release(weight)
			if !keep {
				p.Insertion = l.collection.InsertionOf(p.Entries)
				defer p.Release()
			}
			return l.store(ctx, p)
		})
	}
	err := group.Wait()
	return int(l.discarded.Load()), documents.AsRejection(err)
}

type destination struct{ shard, lane int }

// scatter groups the rows by where their transactions go. There is one group even for no rows.
func (l *loader) scatter(entries []side.Entry) map[destination][]side.Entry {
	place, groups := l.collection.place, map[destination][]side.Entry{}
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
	side       *Side
	collection *collection
	open       side.Gate
	moved      func()
	discarded  atomic.Int64
}

// cut returns the rows of each transaction. There is one even for no rows.
func (l *loader) cut(entries []side.Entry) (parts [][]side.Entry) {
	most := l.collection.loadSize.rows()
	count := max((len(entries)+most-1)/most, 1)
	each, first, size, excess := (len(entries)+count-1)/count, 0, 0, 0
	for i, entry := range entries {
		bytes, over := l.collection.EstimateBytes(entry.Row), l.collection.excess(entry.Key, entry.Row)
		if size, excess = size+bytes, excess+over; i > first && (i-first == each || size > loadBytes || excess > runExcessBytes) {
			parts, first, size, excess = append(parts, entries[first:i]), i, bytes, over
		}
	}
	return append(parts, entries[first:])
}

func (l *loader) admit(v *view) error {
	if err := v.standingBy(l.side.config.Migration); err != nil {
		return err
	}
	g := v.gates[l.collection.Table.Name]
	if order := g.at().Compare(l.open); order > 0 {
		return side.ErrGateClosed
	} else if order < 0 || !g.Done {
		return side.ErrLostData
	}
	return nil
}

// store commits a part, after waiting while a lane is losing its conflicts with loads.
func (l *loader) store(ctx context.Context, part part) error {
	err, began := errYield, time.Now()
	for step := 0; errors.Is(err, errYield); step++ {
		if err = l.commit(ctx, part, time.Since(began) < longestYield); errors.Is(err, errYield) {
			if step == 0 { // Lanes that stand still cause no load a conflict.
				l.collection.loadSize.adapt(true)
			}
			err = cmp.Or(retry.Sleep(ctx, min(max(time.Since(began)/8, firstYieldStep), longestYieldStep)), err)
		}
	}
	if !errors.Is(err, errHalve) {
		return err
	}
	for half := range slices.Chunk(part.Entries, (len(part.Entries)+1)/2) {
		smaller := part
		smaller.Insertion = l.collection.InsertionOf(half)
		err := l.store(ctx, smaller)
		if smaller.Release(); err != nil {
			return err
		}
	}
	return nil
}

// commit runs one transaction, unless replay keeps writing among its rows.
func (l *loader) commit(ctx context.Context, part part, yield bool) error {
	var discarded, conflicts int
	c, guards, rows := l.collection, l.side.guards, len(part.Entries)
	err := l.side.run(ctx, guarded{
		atHome: part.shard == placement.Home, scope: scope{tables: []*record.Table{c.Table}}, admit: l.admit, refused: side.ErrNotPrepared,
		work: func(ctx context.Context, v *view) error {
			if rows > 2*c.loadSize.rows() || conflicts >= conflictsBeforeHalving && rows > 1 {
				return errHalve
			}
			g := l.guard(part)
			if yield && !c.isCalm() {
				if waits, err := guards.LaneWaits(ctx, g); waits || err != nil {
					return cmp.Or(err, errYield)
				}
			}
			err := held(g.Touch(ctx, v.stamp))
			if err != nil {
				return err
			}
			discarded, err = l.write(ctx, part.Insertion, l.suspects(part.Entries, conflicts))
			if documents.IsDuplicate(err) && conflicts < conflictsBeforeHalving { // the guess may have been wrong
				err = errConflict
			}
			if c.loadSize.adapt(transient(err)); transient(err) {
				conflicts++
				c.calm.Store(0)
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
	if l.collection.place.Loose {
		return l.side.guards.Lane(side.Lane{Index: p.lane})
	}
	return l.side.guards.Ticket(p.shard)
}

func (c *collection) isCalm() bool { return c.calm.Load() >= calmLooks && !c.place.Loose }

// suspects returns the keys that a transaction should look at, since one duplicate key ends it.
func (l *loader) suspects(entries []side.Entry, conflicts int) []record.Key {
	if l.collection.isCalm() && conflicts == 0 {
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
func (l *loader) write(ctx context.Context, part documents.Insertion, suspects []record.Key) (discarded int, err error) {
	c := l.collection
	held, err := c.Holdings(ctx, suspects)
	if err != nil {
		return 0, err
	}
	if len(held) == 0 {
		c.calm.Add(1)
		return 0, c.Insert(ctx, part)
	}
	c.calm.Store(0)
	var completions documents.Bulk
	rest := c.InsertionOf(slices.DeleteFunc(slices.Clone(part.Entries), func(entry side.Entry) bool {
		h, taken := held[string(entry.Key)]
		if h.Stub != nil {
			completions.Put(c.Collection, entry.Key, record.Merge(entry.Row, h.Stub))
		} else if taken {
			discarded++
		}
		return taken
	}))
	defer rest.Release()
	if err := completions.Send(ctx, l.side.sharded()); err != nil {
		return 0, err
	}
	return discarded, c.Insert(ctx, rest)
}
