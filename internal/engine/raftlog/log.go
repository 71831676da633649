package raftlog

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc"

	"github.com/tidemark/tidemark/internal/base/chansync"
	"github.com/tidemark/tidemark/internal/engine/raftlog/disk"
	"github.com/tidemark/tidemark/internal/engine/raftlog/raftlogpb"
)

const (
	voteFile    = "vote"
	stampsFile  = "stamps"
	segmentsDir = "segments"
	cacheBytes  = 64 << 20
)

// Log is one replica.
type Log struct {
	config  Config
	machine Machine
	store   *disk.Store
	stamps  *disk.Stamps
	boot    uint64  // names this run of the replica
	opened  uint64  // the last entry that this run found on its disk
	peers   []*peer // the other replicas

	inbox     chan inbound
	installs  chan installRequest
	wake      chansync.Signal // the raft loop has something to do
	room      *semaphore.Weighted
	receiving sync.Mutex // held while a snapshot comes in
	trimTo    atomic.Uint64
	givingWay atomic.Int32 // the recent calls of GiveWay

	// stopped ends, with the cause, when the replica does.
	stopped context.Context
	stop    context.CancelCauseFunc

	mu        sync.Mutex
	changed   chan struct{} // closed when leader, leadTerm or applied changes
	term      uint64
	leader    int
	elected   uint64 // the term in which raft leads here, or 0
	leadTerm  uint64 // the same, once the machine has been told
	committed uint64 // also on this replica's disk
	applied   uint64
	floor     *disk.Mark // what the peers held at start-up; nil until they have said
	stepping  bool       // a session runs
	nextIndex uint64
	queued    []*Proposal // not yet given to raft
	pending   []*Proposal // not yet applied, in order; the queued ones come last
	nextRead  *readRound
	// lastPatient is when the latest proposal that could wait came.
	lastPatient time.Time
}

// Open recovers a replica's files. It calls nothing of the machine but Restore.
// The caller must go on to call Run, which closes the files.
func Open(config Config, machine Machine) (*Log, error) {
	config, err := config.withDefaults()
	if err != nil {
		return nil, err
	}
	l := &Log{
		config: config, machine: machine, boot: rand.Uint64() | 1,
		inbox: make(chan inbound, 1024), installs: make(chan installRequest), wake: chansync.NewSignal(),
		room: semaphore.NewWeighted(maxPendingBytes), leader: NoLeader, applied: config.Applied,
	}
	l.stopped, l.stop = context.WithCancelCause(context.Background())
	for place := range config.Peers {
		if place == config.Self {
			continue
		}
		conn, err := config.Network.Dial(config.Peers[place])
		if err != nil {
			return nil, err
		}
		l.peers = append(l.peers, newPeer(l, place, conn))
	}
	if err := l.openFiles(); err != nil {
		return nil, fmt.Errorf("open the log in %s: %w", config.Dir, err)
	}
	return l, nil
}

func (l *Log) path(names ...string) string {
	return filepath.Join(l.config.Dir, filepath.Join(names...))
}

func (l *Log) loadVote() (disk.Vote, error) {
	return disk.LoadVote(l.path(voteFile), l.config.Self, len(l.config.Peers))
}

func (l *Log) openFiles() error {
	vote, err := l.loadVote()
	if err != nil {
		return err
	}
	if err := l.finishInstall(func(from string) error { return disk.Move(from, l.path(segmentsDir)) }); err != nil {
		return err
	}
	options := l.config.diskOptions(cacheBytes)
	if len(l.peers) == 0 {
		// No peer can give the log back, so damage to what has been applied must not cost it all.
		options.Spent, options.Alone = l.applied, true
	}
	if l.store, err = disk.Open(l.path(segmentsDir), disk.Mark{}, options); err != nil {
		return err
	}
	l.term, l.opened = max(vote.Term, l.store.Last().Term), l.store.Last().Index
	if l.stamps, err = disk.LoadStamps(l.path(stampsFile), l.store.Last().Term); err == nil {
		err = l.fitEngine()
	}
	if err != nil {
		return errors.Join(err, l.store.Close())
	}
	return nil
}

// fitEngine deals with an engine and a log that are not of the same age.
func (l *Log) fitEngine() error {
	base, last := l.store.Base().Index, l.store.Last().Index
	switch {
	case base <= l.applied && l.applied <= last:
		l.committed = l.applied
	case len(l.peers) == 0:
		return fmt.Errorf("%w: the engine has applied entry %d, but the log holds %d to %d", ErrCorrupt, l.applied, base+1, last)
	case l.applied > last:
		l.committed = base
	default:
		// The log is of no use to this engine, so start as with an empty disk.
		if err := disk.Rename(l.path(segmentsDir), l.path(partialDir)); err != nil {
			return err
		}
		if err := disk.MakeDir(l.path(partialDir, segmentsDir)); err != nil {
			return err
		}
		return errors.Join(l.store.Replace(l.path(partialDir, segmentsDir)), os.RemoveAll(l.path(partialDir)))
	}
	return nil
}

// Register adds the replica's service to the node's server.
func (l *Log) Register(server *grpc.Server) {
	raftlogpb.RegisterReplicaServer(server, &service{log: l})
}

// Run runs the replica until ctx ends, and then returns nil. If the disk or the
// machine fails first, it returns that error. It calls the machine no more
// after it returns.
func (l *Log) Run(ctx context.Context) error {
	group, running := errgroup.WithContext(ctx)
	group.Go(func() error { return l.runSessions(running) })
	for _, p := range l.peers {
		group.Go(func() error { return p.control.run(running) })
		group.Go(func() error { return p.bulk.run(running) })
	}
	err := group.Wait()
	if ctx.Err() != nil && errors.Is(err, ctx.Err()) {
		l.stop(errStopped)
		err = nil
	} else {
		err = fmt.Errorf("the log in %s has stopped: %w", l.config.Dir, err)
		l.stop(err)
	}
	l.receiving.Lock()
	defer l.receiving.Unlock()
	return errors.Join(err, l.store.Close())
}

// runSessions runs raft, and stops it only to install a snapshot.
func (l *Log) runSessions(ctx context.Context) error {
	if err := l.join(ctx); err != nil {
		return err
	}
	for {
		request, err := l.runSession(ctx)
		if err != nil {
			return err
		}
		err = l.install(request.last)
		request.done <- err
		if err != nil {
			return fmt.Errorf("install a snapshot: %w", err)
		}
	}
}

// Status returns the replica's view of its group.
func (l *Log) Status() Status {
	l.mu.Lock()
	defer l.mu.Unlock()
	return Status{
		Term: l.term, Leader: l.leader, Leading: l.leadTerm != 0,
		Recovering: l.recovering(), Inherited: l.inherited(),
		First: l.store.Base().Index + 1, Committed: l.committed, Applied: l.applied,
	}
}

// recovering is Status.Recovering. The caller holds mu.
func (l *Log) recovering() bool { return l.floor == nil || l.store.Last().Before(*l.floor) }

// inherited is Status.Inherited. The caller holds mu.
func (l *Log) inherited() uint64 {
	if l.floor == nil {
		return math.MaxUint64
	}
	return max(l.opened, l.floor.Index)
}

// announce wakes those in await. The caller holds mu.
func (l *Log) announce() {
	if l.changed != nil {
		close(l.changed)
		l.changed = nil
	}
}

// await returns once done, which is called under mu, reports true.
func (l *Log) await(ctx context.Context, done func() bool) error {
	for {
		l.mu.Lock()
		if done() {
			l.mu.Unlock()
			return nil
		}
		if l.changed == nil {
			l.changed = make(chan struct{})
		}
		changed := l.changed
		l.mu.Unlock()
		select {
		case <-changed:
		case <-ctx.Done():
			return ctx.Err()
		case <-l.stopped.Done():
			return l.refusal(NoLeader)
		}
	}
}

func (l *Log) refusal(leader int) error {
	return &NotLeaderError{Leader: leader, Cause: context.Cause(l.stopped)}
}

// raftID is raft's name for a place in Peers, and placeOf is its inverse.
func raftID(place int) uint64 { return uint64(place + 1) }
func placeOf(id uint64) int   { return int(id) - 1 }

func (l *Log) peer(id uint64) *peer {
	for _, p := range l.peers {
		if p.id == id {
			return p
		}
	}
	return nil
}

// inbound is a message from one run of a peer.
type inbound struct {
	message *raftpb.Message
	from    *peer
	boot    uint64
}
