package mongo

import (
	"cmp"
	"context"
	"errors"
	"sync/atomic"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"
	"go.mongodb.org/mongo-driver/v2/mongo/options"
	"go.mongodb.org/mongo-driver/v2/mongo/writeconcern"
	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/internal/connector/mongo/access"
	"github.com/tidemark/tidemark/internal/connector/mongo/call"
	"github.com/tidemark/tidemark/internal/core/side"
)

var _ side.SealedOpener = (*Side)(nil)

// fence keeps the application from a database that is not live. No one means of MongoDB's does that, so it works the users'
// roles, the write block and the shutters together. It knows nothing of replay, the copy or the gateway.
type fence struct {
	*database
	ready atomic.Pointer[readiness]
	// relifted is when this process last lifted the write block of a live side, in seconds.
	relifted atomic.Int64
	// toldAdded is the latest attempt of whose opening this process has told the added routers.
	toldAdded atomic.Int64
}

// Fence implements side.Fencer.
func (s *Side) Fence(ctx context.Context, _ int) (side.Fence, error) {
	return s.fence.stored(ctx)
}

// KeepFence implements side.Keeper.
func (s *Side) KeepFence(ctx context.Context) error {
	return s.fence.keep(ctx)
}

// MoveFence implements side.Fencer.
func (s *Side) MoveFence(ctx context.Context, _ int, to side.Fence) (side.Position, error) {
	at, err := s.fence.move(ctx, to)
	if err == nil && to.Step == side.Sealed {
		err = s.completeClaims(ctx)
	}
	return at, err
}

// OpenSealed implements side.SealedOpener.
func (s *Side) OpenSealed(ctx context.Context, _ int, attempt uint64) error {
	return s.fence.goLive(ctx, attempt, attempt)
}

// errOpeningUndone is no refusal, so the caller tries again.
var errOpeningUndone = errors.New("a failover has undone the opening of the fence")

// stored returns the stored fence.
func (f *fence) stored(ctx context.Context) (side.Fence, error) {
	v, err := call.Hedged(ctx, func(ctx context.Context) (*view, error) { return f.view(ctx) })
	if err != nil {
		return side.Fence{}, err
	}
	return v.fence(), v.knows(f.config.Migration)
}

// at fails unless the migration is under way at this fence.
func (st *state) at(migration string, fence side.Fence) error {
	if err := st.in(migration); err != nil || st.fence() == fence {
		return err
	}
	return &side.FencedError{Fence: st.fence()}
}

func (f *fence) confirmFence(ctx context.Context, fence side.Fence) error {
	v, err := f.view(ctx)
	if err != nil {
		return err
	}
	return v.at(f.config.Migration, fence)
}

// move stores the fence and then makes it hold.
func (f *fence) move(ctx context.Context, to side.Fence) (side.Position, error) {
	if to.Step == side.Live {
		return side.Position{}, f.goLive(ctx, to.Attempt, 0)
	}
	st, err := f.storeFence(ctx, f.control, to, 0)
	if err != nil {
		return side.Position{}, err
	}
	return f.close(ctx, st)
}

// goLive opens the side, if its fence has reached an attempt. Only an opening is hedged,
// since the application waits for it without limit, and only behind a router. Hedges
// would pile up through a replica set's election, and then each make its own roles.
func (f *fence) goLive(ctx context.Context, attempt, reached uint64) error {
	to := side.Fence{Attempt: attempt, Step: side.Live}
	if err := f.unshutInPause(ctx, to, reached); err != nil {
		return err
	}
	// Just after an election each wait for a majority can take 2 s. An opening waits as late as it can.
	control := f.control.Clone(options.Collection().SetWriteConcern(writeconcern.W1()))
	try := func(ctx context.Context) (*state, error) {
		st, err := f.storeFence(ctx, control, to, reached)
		if err != nil {
			return nil, err
		}
		call.Advanced(ctx)
		err = f.open(ctx, st)
		if fenced, ok := errors.AsType[*side.FencedError](err); ok && fenced.Fence.Admits(to) && fenced.Fence != to {
			err = errOpeningUndone
		}
		return st, err
	}
	var err error
	if f.sharded() {
		_, err = call.Hedged(ctx, try)
	} else {
		_, err = try(ctx)
	}
	return err
}

// storeFence refuses unless the stored fence admits the move, and has reached an attempt.
func (f *fence) storeFence(ctx context.Context, control *mongo.Collection, to side.Fence, reached uint64) (*state, error) {
	return f.changeStateIn(ctx, control, func(st *state) error {
		if err := st.in(f.config.Migration); err != nil {
			return err
		}
		if !st.fence().Admits(to) || st.fence().Attempt < reached {
			return &side.FencedError{Fence: st.fence()}
		}
		st.Granted = st.Granted && st.fence() == to
		if st.Step == side.Live || to.Step == side.Live { // A live side's users can have edited this.
			st.Access = access.Write
		}
		st.Attempt, st.Step = int64(to.Attempt), to.Step
		st.Served = st.Served || to.Step == side.Frozen
		st.Quiet = st.Quiet && to.Step != side.Standby
		return nil
	})
}

// close makes a stored fence hold that is not Live.
func (f *fence) close(ctx context.Context, st *state) (side.Position, error) {
	to := st.fence()
	group, closing := errgroup.WithContext(ctx)
	// After a freeze that held, only reads are under way, each of a snapshot from before the close.
	if held := st.Quiet && to.Step == side.Closed && st.Access < access.Write; !held {
		group.Go(func() error { return f.barrier(closing, access.Grace) })
	}
	group.Go(func() error { return f.restrict(closing, st) })
	if to.Step == side.Sealed {
		group.Go(func() error { return f.setImages(closing, true) })
		group.Go(func() error { return f.noteEnds(closing, to) })
	}
	if to.Step == side.Sealed && st.Served {
		group.Go(func() error { return f.fitShutters(closing) })
	}
	if err := group.Wait(); err != nil {
		return side.Position{}, err
	}
	switch to.Step {
	case side.Frozen:
		if err := f.blockInPause(ctx, st); err != nil {
			return side.Position{}, err
		}
		if err := f.shutInPause(ctx, st); err != nil {
			return side.Position{}, err
		}
	case side.Closed:
		if !f.sharded() || !st.wantsBlock() { // Routers ask a config secondary only once its primary is lost, and the shards still refuse writes.
			if err := f.awaitSecondaries(ctx, usersTime); err != nil {
				return side.Position{}, err
			}
		}
	case side.Standby:
		_, _ = f.keepBlock(ctx, st), f.keepShutters(ctx, st) // Replay need not wait. KeepFence goes on with them, and tells of a failure.
	default:
	}
	if to.Step == side.Frozen || to.Step == side.Sealed {
		if err := f.awaitCommits(ctx); err != nil {
			return side.Position{}, err
		}
	}
	if to.Step == side.Sealed {
		if err := f.access(st).EndSnapshots(ctx); err != nil {
			return side.Position{}, err
		}
	}
	return f.recordFence(ctx, to)
}

// awaitCommits waits until every shard has stored its part of the transactions that can still commit.
// A guard shows only that its own shard has. By then the others have prepared, and their commits may be late.
func (f *fence) awaitCommits(ctx context.Context) error {
	if !f.sharded() {
		return nil
	}
	if err := call.Await(ctx, f.admin, call.Committing); err != nil {
		return err
	}
	// A majority then has those commits. One that a failover has undone is prepared again, and the
	// second listing finds it, as it does one that the first missed because its commit was just starting.
	if _, err := f.note(ctx); err != nil {
		return err
	}
	return call.Await(ctx, f.admin, call.Committing)
}

// open gives the application its rights.
func (f *fence) open(ctx context.Context, st *state) error {
	if st.Granted {
		return f.confirmFence(ctx, st.fence())
	}
	if !st.Quiet {
		if err := f.barrier(ctx, access.Grace); err != nil {
			return err
		}
	}
	if st.ExactFrom == 0 {
		if err := f.setImages(ctx, true); err != nil {
			return err
		}
	}
	undone, err := f.admit(ctx, st)
	if err != nil {
		return err
	}
	call.Advanced(ctx)
	untold := f.added.With(f.routers).Reopen(ctx, access.Logins(st.Users)...)
	call.Advanced(ctx)
	_, err = f.changeState(ctx, func(now *state) error {
		now.Block.noteLifted(undone)
		now.Granted, now.Untold, now.Routers = true, untold, f.routers.Aliases(now.Routers)
		return now.at(f.config.Migration, st.fence())
	})
	return err
}

// admit lifts the shutters and the block while it makes the roles. It grants those last, so that the application meets
// no new error, unless the lifting is slow: MongoDB answers that only once a majority has it. It returns what sendLift does.
func (f *fence) admit(ctx context.Context, st *state) (undone int64, err error) {
	group, ctx := errgroup.WithContext(ctx)
	lifting, lifted := context.WithTimeout(ctx, blockTime)
	defer lifted()
	group.Go(func() error {
		var both errgroup.Group
		both.Go(func() (err error) {
			undone, err = f.unblockInPause(ctx, st)
			return err
		})
		if st.Served && f.shutsInPause() {
			both.Go(func() error { return f.fitShutters(ctx) })
		}
		err := both.Wait()
		if err == nil {
			lifted()
		}
		return err
	})
	group.Go(func() error {
		return f.accessBy(st, func(ctx context.Context) (*view, error) {
			v, err := f.viewAfterOwnWrites(ctx)
			<-lifting.Done()
			return v, err
		}).Open(ctx)
	})
	err = group.Wait()
	return undone, err
}

// viewAfterOwnWrites shows every fence that was stored before this process's latest write. On a replica set that needs no
// majority: the roles are in the same log as the fence, and the driver never goes back to an earlier primary, as a proxy may.
func (f *fence) viewAfterOwnWrites(ctx context.Context) (*view, error) {
	if f.sharded() || f.server.direct {
		return f.view(ctx)
	}
	return f.readView(ctx)
}

// restrict takes away the rights that the state's fence does not give.
func (f *fence) restrict(ctx context.Context, st *state) error {
	level := access.At(st.Step, f.routers)
	if st.Access <= level {
		return nil
	}
	return f.access(st).Close(ctx, level, st.lastClosed(), st.Access == access.Write)
}

// lastClosed is the last attempt whose openings may be dropped. A late caller must not drop those of a Live that has ended this attempt.
func (st *state) lastClosed() uint64 {
	if st.Step < side.Live && st.Attempt > 0 {
		return uint64(st.Attempt) - 1
	}
	return uint64(st.Attempt)
}

// recordFence notes that the fence holds, in the only two updates of the state
// that are no replacement. They are the log's fence records, and the fence's
// position lies between them. A log that has reached it has then read the first,
// and reading the second takes a log there without waiting for a later write.
func (f *fence) recordFence(ctx context.Context, fence side.Fence) (side.Position, error) {
	facts := doc("quiet", fence.Step != side.Standby)
	if fence.Step == side.Frozen || fence.Step == side.Sealed {
		// Reading the clock takes the shard that stores the note past all the others.
		now, err := f.clock.now(ctx)
		if err != nil {
			return side.Position{}, err
		}
		if fence.Step == side.Sealed {
			facts = append(facts, doc("exactFrom", int64(now))...)
		}
	}
	note := doc("$inc", doc("revision", int64(1)), "$min", doc("access", access.At(fence.Step, f.routers)), "$set", facts)
	unmoved := doc("_id", stateID, "migration", f.config.Migration, "attempt", int64(fence.Attempt), "step", fence.Step, "ended", false)
	reply, err := durably(ctx, f.db, doc("update", f.control.Name(), "updates", bson.A{doc("q", unmoved, "u", note), doc("q", unmoved, "u", note)}))
	if err != nil {
		return side.Position{}, err
	}
	if matched, _ := reply.Lookup("n").AsInt64OK(); matched != 2 {
		return side.Position{}, cmp.Or(f.confirmFence(ctx, fence), errConflict)
	}
	at, err := operationTime(reply)
	switch {
	case err != nil || !f.sharded():
	case fence.Step == side.Frozen:
		_, err = f.note(ctx)
	case fence.Step == side.Sealed:
		// This also fails the switch, while it can still be given up, if the config servers could not open the side.
		err = f.advanceOplogs(ctx)
	}
	return side.EndOf(at - 1), err
}
