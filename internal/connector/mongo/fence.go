package mongo

import (
	"cmp"
	"context"
	"errors"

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

// errOpeningUndone is no refusal, so the caller tries again.
var errOpeningUndone = errors.New("a failover has undone the opening of the fence")

// Fence returns the stored fence.
func (s *Side) Fence(ctx context.Context, _ int) (side.Fence, error) {
	v, err := call.Hedged(ctx, func(ctx context.Context) (*view, error) { return s.view(ctx) })
	if err != nil {
		return side.Fence{}, err
	}
	return v.fence(), v.knows(s.config.Migration)
}

// at fails unless the migration is under way at this fence.
func (st *state) at(migration string, fence side.Fence) error {
	if err := st.in(migration); err != nil || st.fence() == fence {
		return err
	}
	return &side.FencedError{Fence: st.fence()}
}

func (s *Side) confirmFence(ctx context.Context, fence side.Fence) error {
	v, err := s.view(ctx)
	if err != nil {
		return err
	}
	return v.at(s.config.Migration, fence)
}

// MoveFence stores the fence and then makes it hold.
func (s *Side) MoveFence(ctx context.Context, _ int, to side.Fence) (side.Position, error) {
	if to.Step == side.Live {
		return side.Position{}, s.goLive(ctx, to.Attempt, 0)
	}
	st, err := s.storeFence(ctx, s.control, to, 0)
	if err != nil {
		return side.Position{}, err
	}
	return s.close(ctx, st)
}

// OpenSealed implements side.SealedOpener.
func (s *Side) OpenSealed(ctx context.Context, _ int, attempt uint64) error {
	return s.goLive(ctx, attempt, attempt)
}

// goLive opens the side, if its fence has reached an attempt. Only an opening is hedged,
// since the application waits for it without limit, and only behind a router. Hedges
// would pile up through a replica set's election, and then each make its own roles.
func (s *Side) goLive(ctx context.Context, attempt, reached uint64) error {
	to := side.Fence{Attempt: attempt, Step: side.Live}
	if err := s.unshutInPause(ctx, to, reached); err != nil {
		return err
	}
	// Just after an election each wait for a majority can take 2 s. An opening waits as late as it can.
	control := s.control.Clone(options.Collection().SetWriteConcern(writeconcern.W1()))
	try := func(ctx context.Context) (*state, error) {
		st, err := s.storeFence(ctx, control, to, reached)
		if err != nil {
			return nil, err
		}
		err = s.open(ctx, st)
		if fenced, ok := errors.AsType[*side.FencedError](err); ok && fenced.Fence.Admits(to) && fenced.Fence != to {
			err = errOpeningUndone
		}
		return st, err
	}
	var err error
	if s.sharded() {
		_, err = call.Hedged(ctx, try)
	} else {
		_, err = try(ctx)
	}
	return err
}

// storeFence refuses unless the stored fence admits the move, and has reached an attempt.
func (s *Side) storeFence(ctx context.Context, control *mongo.Collection, to side.Fence, reached uint64) (*state, error) {
	return s.changeStateIn(ctx, control, func(st *state) error {
		if err := st.in(s.config.Migration); err != nil {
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
func (s *Side) close(ctx context.Context, st *state) (side.Position, error) {
	to := st.fence()
	group, closing := errgroup.WithContext(ctx)
	// After a freeze that held, only reads are under way, each of a snapshot from before the close.
	if held := st.Quiet && to.Step == side.Closed && st.Access < access.Write; !held {
		group.Go(func() error { return s.barrier(closing, access.Grace) })
	}
	group.Go(func() error { return s.restrict(closing, st) })
	if to.Step == side.Sealed {
		group.Go(func() error { return s.setImages(closing, true) })
		group.Go(func() error { return s.noteEnds(closing, to) })
	}
	if to.Step == side.Sealed && st.Served {
		group.Go(func() error { return s.fitShutters(closing) })
	}
	if err := group.Wait(); err != nil {
		return side.Position{}, err
	}
	switch to.Step {
	case side.Frozen:
		if err := s.blockInPause(ctx, st); err != nil {
			return side.Position{}, err
		}
		if err := s.shutInPause(ctx, st); err != nil {
			return side.Position{}, err
		}
	case side.Closed:
		if !s.sharded() || !st.wantsBlock() { // Routers ask a config secondary only once its primary is lost, and the shards still refuse writes.
			if err := s.awaitSecondaries(ctx, usersTime); err != nil {
				return side.Position{}, err
			}
		}
	case side.Standby:
		_, _ = s.keepBlock(ctx, st), s.keepShutters(ctx, st) // Replay need not wait. KeepFence goes on with them, and tells of a failure.
	default:
	}
	if to.Step == side.Frozen || to.Step == side.Sealed {
		if err := s.awaitCommits(ctx); err != nil {
			return side.Position{}, err
		}
	}
	if to.Step == side.Sealed {
		if err := s.access(st).EndSnapshots(ctx); err != nil {
			return side.Position{}, err
		}
	}
	return s.recordFence(ctx, to)
}

// awaitCommits waits until every shard has stored its part of the transactions that can still commit.
// A guard shows only that its own shard has. By then the others have prepared, and their commits may be late.
func (s *Side) awaitCommits(ctx context.Context) error {
	if !s.sharded() {
		return nil
	}
	committing := doc("$or", bson.A{call.Prepared, doc("command.commitTransaction", doc("$exists", true))})
	if err := call.Await(ctx, s.admin, committing); err != nil {
		return err
	}
	// A majority then has those commits. One that a failover has undone is prepared again, and the
	// second listing finds it, as it does one that the first missed because its commit was just starting.
	if _, err := s.note(ctx); err != nil {
		return err
	}
	return call.Await(ctx, s.admin, committing)
}

// open gives the application its rights.
func (s *Side) open(ctx context.Context, st *state) error {
	if st.Granted {
		return s.confirmFence(ctx, st.fence())
	}
	if !st.Quiet {
		if err := s.barrier(ctx, access.Grace); err != nil {
			return err
		}
	}
	if st.ExactFrom == 0 {
		if err := s.setImages(ctx, true); err != nil {
			return err
		}
	}
	undone, err := s.admit(ctx, st)
	if err != nil {
		return err
	}
	untold := s.added.With(s.routers).Reopen(ctx, access.Logins(st.Users)...)
	_, err = s.changeState(ctx, func(now *state) error {
		now.Block.noteLifted(undone)
		now.Granted, now.Untold = true, untold
		return now.at(s.config.Migration, st.fence())
	})
	return err
}

// admit lifts the shutters and the block while it makes the roles. It grants those last, so that the application meets
// no new error, unless the lifting is slow: MongoDB answers that only once a majority has it. It returns what sendLift does.
func (s *Side) admit(ctx context.Context, st *state) (undone int64, err error) {
	group, ctx := errgroup.WithContext(ctx)
	lifting, lifted := context.WithTimeout(ctx, blockTime)
	defer lifted()
	group.Go(func() error {
		var both errgroup.Group
		both.Go(func() (err error) {
			undone, err = s.unblockInPause(ctx, st)
			return err
		})
		if st.Served && s.shutsInPause() {
			both.Go(func() error { return s.fitShutters(ctx) })
		}
		err := both.Wait()
		if err == nil {
			lifted()
		}
		return err
	})
	group.Go(func() error {
		return s.accessBy(st, func(ctx context.Context) (*view, error) {
			v, err := s.viewAfterOwnWrites(ctx)
			<-lifting.Done()
			return v, err
		}).Open(ctx)
	})
	err = group.Wait()
	return undone, err
}

// viewAfterOwnWrites shows every fence that was stored before this process's latest write. On a replica set that needs no
// majority: the roles are in the same log as the fence, and the driver never goes back to an earlier primary, as a proxy may.
func (s *Side) viewAfterOwnWrites(ctx context.Context) (*view, error) {
	if s.sharded() || s.server.direct {
		return s.view(ctx)
	}
	return s.readView(ctx)
}

// restrict takes away the rights that the state's fence does not give.
func (s *Side) restrict(ctx context.Context, st *state) error {
	level := access.At(st.Step, s.routers)
	if st.Access <= level {
		return nil
	}
	return s.access(st).Close(ctx, level, st.lastClosed(), st.Access == access.Write)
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
func (s *Side) recordFence(ctx context.Context, fence side.Fence) (side.Position, error) {
	facts := doc("quiet", fence.Step != side.Standby)
	if fence.Step == side.Frozen || fence.Step == side.Sealed {
		// Reading the clock takes the shard that stores the note past all the others.
		now, err := s.clock.now(ctx)
		if err != nil {
			return side.Position{}, err
		}
		if fence.Step == side.Sealed {
			facts = append(facts, doc("exactFrom", int64(now))...)
		}
	}
	note := doc("$inc", doc("revision", int64(1)), "$min", doc("access", access.At(fence.Step, s.routers)), "$set", facts)
	unmoved := doc("_id", stateID, "migration", s.config.Migration, "attempt", int64(fence.Attempt), "step", fence.Step, "ended", false)
	reply, err := durably(ctx, s.db, doc("update", s.control.Name(), "updates", bson.A{doc("q", unmoved, "u", note), doc("q", unmoved, "u", note)}))
	if err != nil {
		return side.Position{}, err
	}
	if matched, _ := reply.Lookup("n").AsInt64OK(); matched != 2 {
		return side.Position{}, cmp.Or(s.confirmFence(ctx, fence), errConflict)
	}
	at, err := operationTime(reply)
	switch {
	case err != nil || !s.sharded():
	case fence.Step == side.Frozen:
		_, err = s.note(ctx)
	case fence.Step == side.Sealed:
		// This also fails the switch, while it can still be given up, if the config servers could not open the side.
		err = s.advanceOplogs(ctx)
	}
	return side.EndOf(at - 1), err
}
