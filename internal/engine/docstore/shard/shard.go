package shard

import (
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tidemark/tidemark/internal/base/chansync"
	"github.com/tidemark/tidemark/internal/core/side"
	pb "github.com/tidemark/tidemark/internal/engine/docstore/docstorepb"
	"github.com/tidemark/tidemark/internal/engine/docstore/wire"
	"github.com/tidemark/tidemark/internal/engine/loss"
	"github.com/tidemark/tidemark/internal/engine/raftlog"
)

// Place says which replica of which shard this is, and how many others the shard has.
type Place struct{ Shard, Shards, Replica, Peers int }

// progress is how far the log has been applied, and what the change log holds.
type progress struct {
	Version       uint8
	Shard, Shards uint32
	Applied       uint64
	Changes       changeLog
	// Clock is the latest stamp. Data from up to v0.4.0 ends before these two.
	Clock, Horizon uint64
}

func decodeProgress(value []byte) (p progress, err error) {
	if len(value) > 0 && (value[0] < formatVersion || value[0] > rolledVersion) {
		return p, fmt.Errorf("the shard's data has format version %d, and this program reads only versions %d to %d", value[0], formatVersion, rolledVersion)
	}
	_, err = binary.Decode(append(slices.Clip(value), make([]byte, 16)...), binary.BigEndian, &p)
	return p, err
}

// Shard is one replica's state. It is a raftlog.Machine.
type Shard struct {
	// Trust is nil in a shard of one replica.
	Trust *Trust
	// MayCopyDamage, if set, can fail a snapshot in which a scrub would find damage. It is given every declared collection.
	MayCopyDamage func(collections []string) error

	place            Place
	db               *store
	maxRetainedBytes uint64

	mu       sync.Mutex
	progress progress
	tallies  map[string]tally
	pending  pending

	// control is nil while the shard is being restored, and once it is closed.
	control atomic.Pointer[control]
	// advanced is closed and replaced when commands have been applied.
	advanced  atomic.Pointer[chan struct{}]
	gatherFor time.Duration
	// views is held for reading by each view, so that Close can wait for them.
	views sync.RWMutex

	// locate is set under mu. wiped wakes Reclaim.
	locate       func(index uint64) (raftlog.Location, error)
	wiped        chansync.Signal
	warnUnlinked sync.Once

	// upheavals counts the updates that may have added pages, or changed collections or a locked key's document. It rises after each.
	upheavals atomic.Uint64
	// foreseen holds a *foresight by the hash of its items.
	foreseen sync.Map

	losses  *loss.Record
	held    heldSnapshots
	digests recentDigests
	// pinned holds, by id, what to do under mu when a Pin is applied.
	pinned sync.Map
}

// Open opens or creates a replica's state.
func Open(dir string, place Place, losses *loss.Record) (*Shard, error) {
	db, err := openStore(dir)
	if err != nil {
		return nil, err
	}
	s := &Shard{place: place, db: db, losses: losses, maxRetainedBytes: MaxRetainedBytes, gatherFor: gatherTime(place.Shards), wiped: chansync.NewSignal()}
	s.advanced.Store(new(make(chan struct{})))
	if place.Peers > 0 {
		s.Trust = &Trust{Due: chansync.NewSignal()}
	}
	if err = s.reload(); err == nil && s.progress.Applied == 0 {
		err = s.keepPlace()
	}
	if err != nil {
		return nil, errors.Join(err, db.Close())
	}
	return s, nil
}

// keepPlace makes a new replica's place durable before its log has anything. In
// another place, that log would be applied again with every key refused.
func (s *Shard) keepPlace() error {
	if err := s.newUpdate(0, 0).commit(); err != nil {
		return err
	}
	return s.db.Flush()
}

// KeepLoadsInLog tells the shard where its commands lie on disk, so that it
// need not write loaded documents again.
func (s *Shard) KeepLoadsInLog(locate func(index uint64) (raftlog.Location, error)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.locate = locate
}

// reload reads everything that is kept in memory.
func (s *Shard) reload() error {
	s.progress = progress{Version: rolledVersion, Shard: uint32(s.place.Shard), Shards: uint32(s.place.Shards)}
	value, err := get(s.db, progressSpace.first())
	if value != nil {
		s.progress, err = decodeProgress(value)
	}
	if err != nil {
		return err
	}
	if p := s.progress; int(p.Shard) != s.place.Shard || int(p.Shards) != s.place.Shards {
		return fmt.Errorf("the data is that of shard %d of %d, not of shard %d of %d", p.Shard, p.Shards, s.place.Shard, s.place.Shards)
	}
	s.tallies = map[string]tally{}
	if err := s.pending.reload(s.db); err != nil {
		return err
	}
	stored, err := readControl(s.db)
	if err != nil {
		return err
	} else if s.progress.Version != rolledVersion {
		return s.upgrade(stored)
	}
	s.control.Store(stored)
	s.upheavals.Add(1)
	return nil
}

// upgrade brings the stored state to this program's version.
func (s *Shard) upgrade(stored *control) error {
	if err := completeRoll(s.db.DB); err != nil {
		return err
	}
	u := s.newUpdate(s.progress.Applied, 0)
	u.control, u.progress.Version = stored, rolledVersion
	if err := u.findGaps(); err != nil {
		u.discard()
		return err
	}
	return u.commit()
}

// Close waits for reads to end and saves the state. The log must have stopped.
func (s *Shard) Close() error {
	s.mu.Lock()
	s.control.Store(nil)
	s.mu.Unlock()
	s.views.Lock()
	defer s.views.Unlock()
	s.held.dropOlderThan(0)
	return errors.Join(s.db.Flush(), s.db.Close())
}

// Applied returns the index of the last command applied.
func (s *Shard) Applied() uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.progress.Applied
}

// Collections returns the names of the declared collections.
func (s *Shard) Collections() ([]string, error) {
	return read(s, func(v view) ([]string, error) { return slices.Collect(maps.Keys(v.control.collections)), nil })
}

// Lead notes that no earlier command is left. The leader runs commands as every replica does.
func (s *Shard) Lead(term uint64) {
	if s.Trust != nil {
		s.Trust.lead(term != 0, s.Applied())
	}
	if term != 0 && s.losses.Replaying() && s.db.Flush() == nil {
		_ = s.losses.CaughtUp() // if it fails, a command that meets a lost document still stops the replica
	}
}

// Apply runs commands. Each result is a *docstorepb.Result, or the error that
// refused the command.
func (s *Shard) Apply(entries []raftlog.Entry) ([]any, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	results := make([]any, len(entries))
	for i, entry := range entries {
		u := s.newUpdate(entry.Index, len(entry.Data))
		err := u.run(entry.Term, entry.Data)
		results[i] = u.result
		if wire.RefusalOf(err) != nil {
			u.discard()
			u, results[i], err = s.newUpdate(entry.Index, 0), err, nil
		}
		if err == nil {
			err = u.commit()
		}
		if err != nil {
			return nil, fmt.Errorf("command %d: %w", entry.Index, err)
		}
	}
	close(*s.advanced.Swap(new(make(chan struct{}))))
	return results, nil
}

// run does a command's work. A refusal undoes it, and any other error stops the replica.
func (u *update) run(term uint64, data []byte) error {
	if len(data) == 0 {
		u.enterEpoch(term)
		return nil
	}
	command, itemsAt, err := decode(data)
	if err != nil {
		return err
	}
	u.enterEpoch(command.Epoch)
	if command.Clock != 0 { // one from up to v0.4.0 must log its changes at the positions that it gave them then
		u.progress.Clock, u.stamped = max(u.progress.Clock+1, command.Clock), true
	}
	u.hearRevision(command)
	u.routine = command.Executed() != nil || command.GetSettle() != nil || command.GetRelease() != nil
	switch kind := command.Kind.(type) {
	case *pb.Command_Execute:
		return u.runExecutor(kind.Execute, u.control.admission(command.Migration, kind.Execute.KnownAttempt), (*executor).runAll)
	case *pb.Command_Intend:
		return u.intend(command.Migration, kind.Intend)
	case *pb.Command_Decide:
		return u.decide(command.Migration, kind.Decide)
	case *pb.Command_Settle:
		return u.settle(kind.Settle)
	case *pb.Command_Tamper:
		return u.runExecutor(&pb.Execute{Items: kind.Tamper.Items}, func([]wire.Item) error { return nil }, (*executor).runAll)
	case *pb.Command_Prepare:
		return u.prepare(command.Migration, kind.Prepare.Collections)
	case *pb.Command_Retire:
		return u.retire(command.Migration, kind.Retire.Live)
	case *pb.Command_Deposit:
		return u.deposit(kind.Deposit)
	case *pb.Command_Pin:
		if kind.Pin.Replica == noReplica {
			return u.compare()
		}
		u.shard.pin(kind.Pin)
		next := *u.control
		next.gaps = u.shard.control.Load().gaps // A mend may just have taken another replica's.
		u.control = &next
		return nil
	}
	return u.runInMigration(command, itemsAt)
}

func (u *update) runInMigration(command *pb.Command, itemsAt int) error {
	if err := u.control.require(command.Migration); err != nil {
		return err
	}
	switch kind := command.Kind.(type) {
	case *pb.Command_Reshape:
		return u.declare(kind.Reshape.Collections)
	case *pb.Command_MoveFence:
		return u.moveFence(wire.Fence(kind.MoveFence))
	case *pb.Command_SetCursors:
		return u.setCursors(kind.SetCursors.Cursors)
	case *pb.Command_Release:
		return u.release(wire.Position(kind.Release))
	case *pb.Command_Apply:
		return u.replay(kind.Apply)
	case *pb.Command_Load:
		return u.load(kind.Load, itemsAt)
	case *pb.Command_MoveGates:
		return u.moveGates(kind.MoveGates)
	}
	return fmt.Errorf("%w: unknown command", side.ErrInvalid)
}

// view is the shard as one command left it.
type view struct {
	*moment
	control  *control
	progress progress
}

// read calls use with a view.
func read[T any](s *Shard, use func(view) (T, error)) (result T, err error) {
	s.views.RLock()
	defer s.views.RUnlock()
	for {
		v := view{control: s.control.Load()}
		if v.control == nil {
			return result, &raftlog.NotLeaderError{Leader: raftlog.NoLeader, Cause: errors.New("the replica is being restored or has stopped")}
		}
		// If the control state is the same on both sides of the snapshot, then no
		// document in it was written under a later fence.
		if v.moment = s.db.NewSnapshot(); s.control.Load() != v.control {
			_ = v.Close()
			continue
		}
		var stored []byte
		if stored, err = get(v, progressSpace.first()); stored != nil {
			v.progress, err = decodeProgress(stored)
		}
		if err == nil {
			result, err = use(v)
		}
		if pebble.IsCorruptionError(err) { // Pebble tells only the reader of a damaged blob.
			err = s.db.damaged(err)
		}
		return result, errors.Join(err, v.Close())
	}
}
