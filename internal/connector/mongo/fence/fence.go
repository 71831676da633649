package fence

import (
	"cmp"
	"context"
	"errors"
	"github.com/tidemark/tidemark/internal/base/knob"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"
	"go.mongodb.org/mongo-driver/v2/mongo/options"
	"go.mongodb.org/mongo-driver/v2/mongo/writeconcern"
	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/internal/connector/mongo/access"
	"github.com/tidemark/tidemark/internal/connector/mongo/call"
	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/core/side"
)

// Fence implements side.Fencer.
func (s *Keeper) Fence(ctx context.Context, _ int) (side.Fence, error) {
	return s.stored(ctx)
}

// KeepFence implements side.Keeper.
func (s *Keeper) KeepFence(ctx context.Context) error {
	defer knob.Span("mongo/fence.KeepFence")()
	return s.keep(ctx)
}

// OpenSealed implements side.SealedOpener.
func (s *Keeper) OpenSealed(ctx context.Context, _ int, attempt uint64) error {
	return s.goLive(ctx, attempt, attempt)
}

// errOpeningUndone is no refusal, so the caller tries again.
var errOpeningUndone = errors.New("a failover has undone the opening of the fence")

// stored returns the stored fence.
func (s *Keeper) stored(ctx context.Context) (side.Fence, error) {
	v, err := call.Hedged(ctx, func(ctx context.Context) (*store.View, error) { return s.View(ctx) })
	if err != nil {
		return side.Fence{}, err
	}
	return v.Fence(), v.Knows(s.Config.Migration)
}

func (s *Keeper) confirmFence(ctx context.Context, fence side.Fence) error {
	v, err := s.View(ctx)
	if err != nil {
		return err
	}
	return v.At(s.Config.Migration, fence)
}

// Move stores the fence and then makes it hold.
func (s *Keeper) Move(ctx context.Context, to side.Fence) (side.Position, error) {
	if to.Step == side.Live {
		return side.Position{}, s.goLive(ctx, to.Attempt, 0)
	}
	st, err := s.storeFence(ctx, s.Control, to, 0)
	if err != nil {
		return side.Position{}, err
	}
	return s.close(ctx, st)
}

// goLive opens the side, if its fence has reached an attempt. Only an opening is hedged,
// since the application waits for it without limit, and only behind a router. Hedges
// would pile up through a replica set's election, and then each make its own roles.
func (s *Keeper) goLive(ctx context.Context, attempt, reached uint64) error {
	to := side.Fence{Attempt: attempt, Step: side.Live}
	// Just after an election each wait for a majority can take 2 s. An opening waits as late as it can.
	control := s.Control.Clone(options.Collection().SetWriteConcern(writeconcern.W1()))
	try := func(ctx context.Context) (*store.State, error) {
		st, err := s.storeFence(ctx, control, to, reached)
		if err != nil {
			return nil, err
		}
		call.Advanced(ctx)
		err = s.open(ctx, st)
		if fenced, ok := errors.AsType[*side.FencedError](err); ok && fenced.Fence.Admits(to) && fenced.Fence != to {
			err = errOpeningUndone
		}
		return st, err
	}
	var err error
	if s.Sharded() {
		_, err = call.Hedged(ctx, try)
	} else {
		_, err = try(ctx)
	}
	return err
}

// storeFence refuses unless the stored fence admits the move, and has reached an attempt.
func (s *Keeper) storeFence(ctx context.Context, control *mongo.Collection, to side.Fence, reached uint64) (*store.State, error) {
	return s.ChangeStateIn(ctx, control, func(st *store.State) error {
		if err := st.In(s.Config.Migration); err != nil {
			return err
		}
		if !st.Fence().Admits(to) || st.Fence().Attempt < reached {
			return &side.FencedError{Fence: st.Fence()}
		}
		st.Granted = st.Granted && st.Fence() == to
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
func (s *Keeper) close(ctx context.Context, st *store.State) (side.Position, error) {
	to := st.Fence()
	group, closing := errgroup.WithContext(ctx)
	// After a freeze that held, only reads are under way, each of a snapshot from before the close.
	if held := st.Quiet && to.Step == side.Closed && st.Access < access.Write; !held {
		group.Go(func() error { return s.Barrier(closing, access.Grace) })
	}
	group.Go(func() error { return s.Restrict(closing, st) })
	if to.Step == side.Sealed {
		group.Go(func() error { return s.shaper.SetImages(closing, true) })
		group.Go(func() error { return s.noteEnds(closing, to) })
	}
	if err := group.Wait(); err != nil {
		return side.Position{}, err
	}
	switch to.Step {
	case side.Frozen:
		if err := s.BlockInPause(ctx, st); err != nil {
			return side.Position{}, err
		}
	case side.Closed:
		if !s.Sharded() || !WantsBlock(st) { // Routers ask a config secondary only once its primary is lost, and the shards still refuse writes.
			if err := s.awaitSecondaries(ctx, lagInPause, usersTime); err != nil {
				return side.Position{}, err
			}
		}
	case side.Standby:
		_, _ = s.KeepBlock(ctx, st), s.keepBypass(ctx, st) // Replay need not wait. KeepFence goes on with them, and tells of a failure.
	default:
	}
	if to.Step == side.Frozen || to.Step == side.Sealed {
		if err := s.AwaitCommits(ctx); err != nil {
			return side.Position{}, err
		}
	}
	if to.Step == side.Sealed {
		if err := s.Access(st).EndSnapshots(ctx); err != nil {
			return side.Position{}, err
		}
	}
	return s.recordFence(ctx, to)
}

// AwaitCommits waits until every shard has stored its part of the transactions that can still commit.
// A guard shows only that its own shard has. By then the others have prepared, and their commits may be late.
func (s *Keeper) AwaitCommits(ctx context.Context) error {
	if !s.Sharded() {
		return nil
	}
	if err := call.Await(ctx, s.Admin, call.Committing); err != nil {
		return err
	}
	// A majority then has those commits. One that a failover has undone is prepared again, and the
	// second listing finds it, as it does one that the first missed because its commit was just starting.
	if _, err := s.Note(ctx); err != nil {
		return err
	}
	return call.Await(ctx, s.Admin, call.Committing)
}

// open gives the application its rights.
func (s *Keeper) open(ctx context.Context, st *store.State) error {
	if st.Granted {
		return s.confirmFence(ctx, st.Fence())
	}
	if !st.Quiet {
		if err := s.Barrier(ctx, access.Grace); err != nil {
			return err
		}
	}
	if st.ExactFrom == 0 {
		if err := s.shaper.SetImages(ctx, true); err != nil {
			return err
		}
	}
	undone, err := s.admit(ctx, st)
	if err != nil {
		return err
	}
	call.Advanced(ctx)
	untold := s.Added.With(s.Routers).Reopen(ctx, access.Logins(st.Users)...)
	call.Advanced(ctx)
	_, err = s.ChangeState(ctx, func(now *store.State) error {
		now.Block.NoteLifted(undone)
		now.Granted, now.Untold, now.Routers = true, untold, s.Routers.Aliases(now.Routers)
		return now.At(s.Config.Migration, st.Fence())
	})
	return err
}

// admit lifts the block while it makes the roles. It grants those last, so that the application meets
// no new error, unless the lifting is slow: MongoDB answers that only once a majority has it. It returns what sendLift does.
func (s *Keeper) admit(ctx context.Context, st *store.State) (undone int64, err error) {
	group, ctx := errgroup.WithContext(ctx)
	lifting, lifted := context.WithTimeout(ctx, BlockTime)
	defer lifted()
	group.Go(func() (err error) {
		if undone, err = s.unblockInPause(ctx, st); err == nil {
			lifted()
		}
		return err
	})
	group.Go(func() error {
		return s.accessBy(st, func(ctx context.Context) (*store.View, error) {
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
func (s *Keeper) viewAfterOwnWrites(ctx context.Context) (*store.View, error) {
	if s.Sharded() || s.Hello.Direct {
		return s.View(ctx)
	}
	return s.ReadView(ctx)
}

// Restrict takes away the rights that the state's fence does not give.
func (s *Keeper) Restrict(ctx context.Context, st *store.State) error {
	level := access.At(st.Step, s.Routers)
	if st.Access <= level {
		return nil
	}
	return s.Access(st).Close(ctx, level, lastClosed(st), st.Access == access.Write)
}

// lastClosed is the last attempt whose openings may be dropped. A late caller must not drop those of a Live that has ended this attempt.
func lastClosed(st *store.State) uint64 {
	if st.Step < side.Live && st.Attempt > 0 {
		return uint64(st.Attempt) - 1
	}
	return uint64(st.Attempt)
}

// recordFence notes that the fence holds, in the only two updates of the state
// that are no replacement. They are the log's fence records, and the fence's
// position lies between them. A log that has reached it has then read the first,
// and reading the second takes a log there without waiting for a later write.
func (s *Keeper) recordFence(ctx context.Context, fence side.Fence) (side.Position, error) {
	facts := store.Doc("quiet", fence.Step != side.Standby)
	if fence.Step == side.Frozen || fence.Step == side.Sealed {
		// Reading the clock takes the shard that stores the note past all the others.
		now, err := s.Clock.Now(ctx)
		if err != nil {
			return side.Position{}, err
		}
		if fence.Step == side.Sealed {
			facts = append(facts, store.Doc("exactFrom", int64(now))...)
		}
	}
	note := store.Doc("$inc", store.Doc("revision", int64(1)), "$min", store.Doc("access", access.At(fence.Step, s.Routers)), "$set", facts)
	unmoved := store.Doc("_id", store.StateID, "migration", s.Config.Migration, "attempt", int64(fence.Attempt), "step", fence.Step, "ended", false)
	reply, err := store.Durably(ctx, s.DB, store.Doc("update", s.Control.Name(), "updates", bson.A{store.Doc("q", unmoved, "u", note), store.Doc("q", unmoved, "u", note)}))
	if err != nil {
		return side.Position{}, err
	}
	if matched, _ := reply.Lookup("n").AsInt64OK(); matched != 2 {
		return side.Position{}, cmp.Or(s.confirmFence(ctx, fence), store.ErrConflict)
	}
	at, err := store.OperationTime(reply)
	switch {
	case err != nil || !s.Sharded():
	case fence.Step == side.Frozen:
		_, err = s.Note(ctx)
	case fence.Step == side.Sealed:
		// This also fails the switch, while it can still be given up, if the config servers could not open the side.
		err = s.AdvanceOplogs(ctx)
	}
	return side.EndOf(at - 1), err
}
