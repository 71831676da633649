package primary

import (
	"cmp"
	"context"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/engine/rowstore/rowpb"
	"github.com/tidemark/tidemark/internal/engine/rowstore/wire"
)

const (
	maxQueuedJobs = 1024
	// roundBytes of changes end a round.
	roundBytes = 4 << 20
)

// sequencer orders the work of one term.
type sequencer struct {
	node    *node
	term    uint64
	jobs    chan *job
	stopped chan struct{}
	// named is set once the term has an epoch with a name of its own. Until then a
	// position would not show a storage node that the log has gone back in time.
	named atomic.Bool
	// witness is a storage node that is ahead of the log, or -1.
	witness atomic.Int64
	// confirmed is closed once the storage nodes have had their say on that.
	confirmed chan struct{}
	confirm   func()

	cache   rowCache
	reports reports
	buffer  []byte
}

type job struct {
	caller context.Context
	work   func(*round)
	// ran gets the job's round, or nil if its caller had gone.
	ran chan *round
}

// round is the work that goes into one log entry. Nothing that it decides may
// be told to a caller before it has committed.
type round struct {
	sequencer *sequencer
	// state is the committed state that the round starts from. Work that changes
	// its tables or its control record must end the round.
	state   *state
	entry   *rowpb.Entry
	changes uint32
	cursors side.Cursors
	// spooledBytes is the size of the entry's parcels.
	spooledBytes int
	// uncached changes are in the entry. They enter the cache before a transaction
	// runs, or else while the entry is synced.
	uncached [][]wire.Change
	// noRoom, if set, refuses writes.
	noRoom error
	ended  bool
	// decided says that a caller will be told something, so that the replica
	// has to prove that it leads even if there is nothing to log.
	decided   bool
	dropCache bool

	done  chan struct{}
	index uint64
	err   error
}

func newSequencer(n *node, term uint64) *sequencer {
	s := &sequencer{
		node: n, term: term, jobs: make(chan *job, maxQueuedJobs), stopped: make(chan struct{}), confirmed: make(chan struct{}),
		cache:   rowCache{limitBytes: n.config.CacheBytes},
		reports: newReports(len(n.config.Topology.Storage), n.state.Load().retention),
	}
	s.witness.Store(-1)
	s.confirm = sync.OnceFunc(func() { close(s.confirmed) })
	if n.lastWritten.Load() > n.log.Status().Inherited {
		s.confirm() // An earlier leader has served since this replica started.
	}
	return s
}

// sequence runs work in a round, and returns without waiting for that to
// commit. After an error the work has not run and will not.
func (n *node) sequence(ctx context.Context, work func(*round)) (*round, error) {
	s := n.sequencer.Load()
	if s == nil {
		return nil, n.notLeader()
	}
	j := &job{caller: ctx, work: work, ran: make(chan *round, 1)}
	select {
	case s.jobs <- j:
	case <-s.stopped:
		return nil, n.notLeader()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	var r *round
	select {
	case r = <-j.ran:
	case <-s.stopped:
		if len(j.ran) == 0 {
			return nil, n.notLeader()
		}
		r = <-j.ran
	}
	if r == nil {
		return nil, ctx.Err()
	}
	return r, nil
}

// wait returns once the round has committed, or has failed.
func (r *round) wait() error {
	<-r.done
	return r.err
}

// run sequences until the term ends. A round that fails may have left its rows
// in the cache, so the next starts afresh in a new epoch.
func (s *sequencer) run(ctx context.Context) {
	defer close(s.stopped)
	defer s.node.sequencer.CompareAndSwap(s, nil)
	for ctx.Err() == nil {
		err := s.startEpoch(ctx)
		for s.named.Store(err == nil); err == nil; {
			err = s.runRound(ctx)
		}
		slog.Debug("the primary has stopped ordering commits", "term", s.term, "error", err)
		_ = retry.Sleep(ctx, 10*time.Millisecond)
	}
}

// startEpoch names the epoch by the clock, only so that a primary which has
// lost its disk does not use a name twice.
func (s *sequencer) startEpoch(ctx context.Context) error {
	now := s.node.state.Load()
	epoch := max(now.epochAt(now.index)+2, uint64(time.Now().UnixNano()))
	identity := cmp.Or(now.identity, rand.Uint64()|1)
	index, err := s.submit(ctx, &rowpb.Entry{Epoch: epoch, Identity: identity, Groups: uint32(len(s.node.storage))})
	s.cache.reset(index)
	return err
}

func (s *sequencer) submit(ctx context.Context, entry *rowpb.Entry) (uint64, error) {
	data, err := encodeEntry(entry)
	if err != nil {
		return 0, err
	}
	proposal, err := s.node.log.Submit(s.term, data)
	if err != nil {
		return 0, err
	}
	_, err = proposal.Wait(ctx)
	return proposal.Index, err
}

func (s *sequencer) runRound(ctx context.Context) error {
	var j *job
	select {
	case j = <-s.jobs:
	case <-ctx.Done():
		return ctx.Err()
	}
	r := &round{sequencer: s, state: s.node.state.Load(), entry: &rowpb.Entry{Changes: s.buffer[:0]}, done: make(chan struct{})}
	r.noRoom = s.node.checkRoom(r.state)
	for taken := 1; ; taken++ {
		if j.caller.Err() == nil {
			j.work(r)
			j.ran <- r
		} else {
			j.ran <- nil
		}
		if r.full() || len(s.jobs) == 0 || taken == maxQueuedJobs {
			break
		}
		j = <-s.jobs
	}
	var caching sync.WaitGroup
	if len(r.uncached) > 0 {
		caching.Go(r.fillCache)
	}
	r.index, r.err = s.commit(ctx, r)
	s.buffer = r.entry.Changes
	close(r.done)
	caching.Wait()
	if r.dropCache {
		s.cache.reset(r.index)
	}
	s.cache.age(r.index)
	return r.err
}

func (s *sequencer) commit(ctx context.Context, r *round) (uint64, error) {
	e := r.entry
	e.Cursors = wire.FromCursors(r.cursors)
	if len(e.Changes)+len(e.Tables)+len(e.Cursors)+len(e.Spooled) > 0 || e.Control != nil || e.Retention != nil {
		return s.submit(ctx, e)
	}
	if !r.decided {
		return r.state.index, nil
	}
	if _, err := s.node.log.Barrier(ctx); err != nil {
		return 0, s.node.notLeader()
	}
	if status := s.node.log.Status(); s.node.state.Load().index != r.state.index || status.Term != s.term {
		return 0, s.node.notLeader()
	}
	return r.state.index, nil
}

func (r *round) full() bool { return r.ended || len(r.entry.Changes)+r.spooledBytes >= roundBytes }

// log adds a change to the entry. The caller puts it in the cache.
func (r *round) log(flags wire.Flags, address wire.Address, row record.Row) {
	r.entry.Changes = wire.Changes(r.entry.Changes).Append(flags, address.Table(), address.Key(), row)
	r.changes++
}
