package fence

import (
	"context"
	"errors"
	"fmt"
	"github.com/tidemark/tidemark/internal/base/knob"
	"time"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"

	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/connector/mongo/access"
	"github.com/tidemark/tidemark/internal/connector/mongo/call"
	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/core/side"
)

// This file works MongoDB's write block, with which the data nodes refuse every write of anyone but Tidemark and
// the administrators. It covers the whole cluster, so whoever else writes there holds a pass.
//
// It is set after the roles have closed and lifted before they open, so whoever obeys those never meets it.
// It stays until a cutover is decided, and calls off any index build in its way.
// Under `fence: gateway` no role closes first, so there it stands from the start to the end, and the application writes through the gateway.
// Its command takes no condition. So each one is counted in the state before it is sent, its sender looks at the
// fence again afterwards, and the leader keeps looking for as long as one is unanswered.

const (
	// BlockCommand sets and lifts the write block.
	BlockCommand = "setUserWriteBlockMode"
	// BlockRecords is the collection of config in which MongoDB keeps the block.
	BlockRecords = "user_writes_critical_sections"
	// BlockTime is how long a replica set works on one command, or an opening waits behind routers, and
	// blockRound how long a keeper waits for it.
	BlockTime, blockRound = 2 * time.Second, 3 * time.Second
	// lockTime is how long the command may hold up others behind a transaction that nobody can end.
	lockTime = 300 * time.Millisecond
	// expelAfter is how long it waits before it ends the transactions in its way.
	expelAfter = 100 * time.Millisecond
	// LastCall is the least time in which a freeze sets the block, and its switch is then decided.
	LastCall = 300 * time.Millisecond
	// reliftInterval is how often the shards of a live side are told again. One that is restored alone brings its old block back.
	reliftInterval = time.Minute

	// codeIllegal has many causes. One is a block that someone has set with a reason, where Tidemark gives none.
	codeIllegal   = 20
	codeOutOfTime = 50
	// codeUnderWay says that the shards are still carrying out the opposite command, which cannot be called off.
	codeUnderWay = 117
)

// WantsBlock reports whether the write block should be on in this state.
func WantsBlock(st *store.State) bool {
	return st.Block.Used && !st.Ended && (st.Step != side.Live || st.Block.Standing)
}

// BlockRecord is MongoDB's own record of the write block.
type BlockRecord struct {
	On     bool          `bson:"blockUserWrites"`
	Reason bson.RawValue `bson:"blockUserWritesReason"`
	// Begun is set as soon as the config servers turn to the shards, and On only once all of those are done.
	Begun bool `bson:"blockNewUserShardedDDL"`
}

// Reasoned reports whether someone else has set the block, and said why.
func (r BlockRecord) Reasoned() bool {
	text, _ := r.Reason.StringValueOK()
	number, _ := r.Reason.AsInt64OK()
	return number != 0 || text != "" && text != "Unspecified"
}

// ReadBlock reads MongoDB's record of the write block.
func (s *Keeper) ReadBlock(ctx context.Context) (r BlockRecord, err error) {
	err = s.Client.Database("config").Collection(BlockRecords).FindOne(ctx, store.Doc()).Decode(&r)
	return r, store.IgnoringErr(err, mongo.ErrNoDocuments)
}

// KeepBlock has the block follow the fence of a side that is in no switch, and the cluster's other users.
func (s *Keeper) KeepBlock(ctx context.Context, st *store.State) error {
	ctx, cancel := context.WithTimeout(ctx, blockRound)
	defer cancel()
	return s.FitBlock(ctx, st)
}

// FitBlock sets or lifts the write block, as the state asks.
func (s *Keeper) FitBlock(ctx context.Context, st *store.State) (err error) {
	switch {
	case st.Step == side.Live && !WantsBlock(st):
		return s.keepLifted(ctx, st)
	case st.Step == side.Live || st.Step == side.Standby:
		if st, err = s.noteNeighbors(ctx, st); err != nil {
			return err
		}
	default:
		return nil
	}
	if !WantsBlock(st) {
		return s.Unblock(ctx, st)
	}
	r, err := s.ReadBlock(ctx)
	switch {
	case err != nil || r.On && (st.Block.Ours() || r.Reasoned()):
		return err
	case r.On: // The state has been restored, or dropped, without it.
		return s.CountBlock(ctx, st, 1)
	}
	if st.Step == side.Live && s.Sharded() { // Payments would stop for a minute behind a command that nobody can call off.
		if login, err := access.ReadLogin(ctx, s.Admin); err != nil || len(login.Users) > 0 && !login.Allows("", "", "killop") {
			return err
		}
	}
	if s.Config.GatewayFence { // Nobody can end a transaction in the way.
		if found, err := call.Commands(ctx, s.Admin, false, openFor(lockTime)); err != nil || len(found) > 0 {
			return err
		}
	}
	return s.Block(ctx, st)
}

func openFor(d time.Duration) bson.D {
	return store.Doc("transaction.timeOpenMicros", store.Doc("$gte", d.Microseconds()))
}

func (s *Keeper) keepLifted(ctx context.Context, st *store.State) error {
	due := s.Sharded() && !s.readied(st) && time.Since(time.Unix(s.relifted.Load(), 0)) > reliftInterval
	if st.Block.Sent == 0 || !st.Block.Ours() && !due {
		return nil
	}
	r, err := s.ReadBlock(ctx)
	unfinished := s.Sharded() && r.Begun && !r.On && st.Block.Sent > st.Block.Answered
	if err != nil || r.On && !st.Block.Ours() || !r.On && !due && !unfinished && st.Block.Lifted == st.Block.Answered {
		return err
	}
	if unfinished { // It has outlasted its rollback, and must end before it can be lifted.
		if err := s.AwaitPrimaries(ctx); err != nil { // Stopping the work is no help with a shard that is down.
			return err
		}
		resume, err := s.hush(ctx, st)
		defer resume()
		if err != nil {
			return err
		}
	}
	s.relifted.Store(time.Now().Unix())
	return s.Lift(ctx, st.Fence())
}

// RehearseBlock has status tell early of what would refuse a rollback. Before a cutover Risks does that.
func (s *Keeper) RehearseBlock(ctx context.Context, st *store.State) error {
	if st.Step != side.Live {
		return nil
	}
	return s.refuseNewNeighbors(ctx, st)
}

// ReadyToLift comes before a cutover. If Tidemark has lost the right to lift the block, the opening would fail after the decision.
func (s *Keeper) ReadyToLift(ctx context.Context, st *store.State) (err error) {
	defer knob.Span("mongo/fence.ReadyToLift")()
	if err := s.refuseNewNeighbors(ctx, st); err != nil {
		return err
	}
	if st, err = s.noteNeighbors(ctx, st); err != nil {
		return err
	} else if WantsBlock(st) {
		return s.awaitShards(ctx, st)
	}
	return s.Unblock(ctx, st)
}

// awaitShards waits out a command that the shards are still carrying out, since an opening could not lift the block before its end.
func (s *Keeper) awaitShards(ctx context.Context, st *store.State) error {
	if !s.Sharded() || !st.Block.Ours() {
		return nil
	}
	return retry.Until(ctx, func() (bool, error) {
		r, err := s.ReadBlock(ctx)
		if err == nil && r.Begun && !r.On {
			return false, errors.New("MongoDB's shards are still changing the write block; see that each of them answers, and try again")
		}
		return true, store.Ignoring(err, store.CodeUnauthorized)
	})
}

// ReadyToBlock comes before a rollback. A block that stands cannot be left to the pause, so one that is missing is set now.
func (s *Keeper) ReadyToBlock(ctx context.Context, st *store.State) error {
	defer knob.Span("mongo/fence.ReadyToBlock")()
	if err := s.refuseNewNeighbors(ctx, st); err != nil {
		return err
	}
	st, err := s.noteNeighbors(ctx, st)
	if err != nil || st.Step != side.Live || !WantsBlock(st) {
		return err
	}
	if err := s.FitBlock(ctx, st); err != nil {
		return err
	}
	if r, err := s.ReadBlock(ctx); err != nil || r.On {
		return err
	}
	return errors.New("MongoDB's write block is off. Setting it needs a moment with no long transaction open, and on a sharded cluster the privilege killop")
}

// BlockInPause completes a freeze, but for a hasty one: a block that meets a dying shard sticks, and would outlast an attempt that is given up.
// Behind routers the command cannot be called off, so there it also needs the right to end transactions.
func (s *Keeper) BlockInPause(ctx context.Context, st *store.State) error {
	if !WantsBlock(st) || side.Hasty(ctx) || s.Config.GatewayFence && s.Sharded() {
		return nil
	}
	if deadline, ok := ctx.Deadline(); ok && s.Sharded() && time.Until(deadline) < LastCall { // The reopening would wait for it, and then for its lifting.
		<-ctx.Done()
		return fmt.Errorf("no time is left to set MongoDB's write block: %w", ctx.Err())
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	done := make(chan error, 1)
	go func() {
		r, err := s.ReadBlock(ctx)
		if err == nil && !r.On {
			err = s.Block(ctx, st)
		}
		done <- err
	}()
	for {
		select {
		case err := <-done:
			if s.Config.GatewayFence { // The keeper sets it once the transaction in its way has ended.
				return store.Ignoring(err, codeOutOfTime)
			}
			return store.Ignoring(err, codeUnderWay)
		case <-time.After(usersTime):
		}
		// No rollback waits for an earlier command, which a frozen server may hold. Nor for config servers
		// that are silent: they make no user, and a rollback that was given up could not open the side.
		if s.Sharded() && (st.Block.Sent > st.Block.Answered || s.configIsSilent(ctx)) {
			return ctx.Err()
		}
	}
}

func (s *Keeper) configIsSilent(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, usersTime)
	defer cancel()
	_, err := s.ReadBlock(ctx)
	return err != nil
}

// AwaitPrimaries comes before each command. The config servers wait for a shard's primary that has frozen until it wakes, whoever has been elected meanwhile.
func (s *Keeper) AwaitPrimaries(ctx context.Context) error {
	if !s.Sharded() {
		return ctx.Err()
	}
	_, err := call.Hedged(ctx, s.Note)
	return err
}

// CountBlock records one more command, if the fence still stands as a state has it.
func (s *Keeper) CountBlock(ctx context.Context, st *store.State, answered int64) error {
	_, err := s.ChangeState(ctx, func(now *store.State) error {
		now.Block.Sent, now.Block.Answered = now.Block.Sent+1, now.Block.Answered+answered
		if err := now.At(s.Config.Migration, st.Fence()); err != nil || now.Block.Used {
			return err
		}
		return errors.New("the write block has just been given up")
	})
	return err
}

// Block sets the block. That goes on to its end when ctx ends, since only an answer shows that the command cannot come late.
func (s *Keeper) Block(ctx context.Context, st *store.State) error {
	if err := s.AwaitPrimaries(ctx); err != nil {
		return err
	}
	done := make(chan error, 1)
	go func() {
		done <- call.Limited(context.WithoutCancel(ctx), func(ctx context.Context) error { return s.blockAndMend(ctx, st) })
	}()
	select {
	case err := <-done:
		return err
	case <-ctx.Done():
		return fmt.Errorf("set MongoDB's write block: %w", ctx.Err())
	}
}

func (s *Keeper) blockAndMend(ctx context.Context, st *store.State) error {
	resume, err := s.hush(ctx, st)
	if err == nil {
		err = s.CountBlock(ctx, st, 0)
	}
	if err != nil {
		resume()
		return err
	}
	stop := s.prodConfigServers(ctx)
	sending := s.SendBlock(ctx, true)
	stop()
	resume()
	refused, _ := errors.AsType[mongo.CommandError](sending)
	now, err := s.ChangeState(ctx, func(now *store.State) error {
		if now.Block.Answered >= now.Block.Sent { // The state is no longer the one that counted it.
			return side.ErrNotPrepared
		}
		// A router that has given up may still have its request on the way.
		if sending == nil || refused.Code == codeUnderWay || refused.Code != 0 && !s.Sharded() {
			now.Block.Answered++
		}
		return nil
	})
	if errors.Is(err, side.ErrNotPrepared) || err == nil && !WantsBlock(now) {
		err = errors.Join(err, s.Lift(ctx, side.Fence{Step: side.Retired}))
	}
	return errors.Join(sending, err)
}

// Unblock lifts the block, if a state shows that it may be Tidemark's.
func (s *Keeper) Unblock(ctx context.Context, st *store.State) error {
	if !st.Block.Ours() {
		return nil
	}
	return s.Lift(ctx, st.Fence())
}

// unblockInPause is sendLift for an opening. Behind routers it leaves to the keeper what takes long, so that the gateway and the other shards serve meanwhile.
func (s *Keeper) unblockInPause(ctx context.Context, st *store.State) (undone int64, err error) {
	if !st.Block.Ours() || WantsBlock(st) {
		return 0, nil
	} else if !s.Sharded() {
		return s.sendLift(ctx, st.Fence())
	}
	brief, cancel := context.WithTimeout(ctx, BlockTime)
	defer cancel()
	if undone, err = s.sendLift(brief, st.Fence()); mongo.IsTimeout(err) {
		err = ctx.Err()
	}
	return undone, err
}

// Lift does nothing if the fence has left the one that its caller saw for one that wants the block.
func (s *Keeper) Lift(ctx context.Context, seen side.Fence) error {
	undone, err := s.sendLift(ctx, seen)
	if undone == 0 {
		return err
	}
	_, err = s.ChangeState(ctx, func(now *store.State) error {
		if now.Revision == 0 {
			return side.ErrNotPrepared
		}
		now.Block.NoteLifted(undone)
		return nil
	})
	return store.IgnoringErr(err, side.ErrNotPrepared)
}

// sendLift is lift, but for storing how many commands it has undone. That number is zero if there is nothing new to store.
func (s *Keeper) sendLift(ctx context.Context, seen side.Fence) (undone int64, err error) {
	if err := s.AwaitPrimaries(ctx); err != nil {
		return 0, err
	}
	before, err := s.ReadScope(ctx, store.Scope{})
	if err != nil || WantsBlock(&before.State) && before.Fence() != seen {
		return 0, err
	}
	defer s.prodConfigServers(ctx)()
	if err := retry.Until(ctx, func() (bool, error) {
		err := s.SendBlock(ctx, false)
		if store.HasCode(err, codeUnderWay) {
			call.Advanced(ctx) // The config servers do answer.
			s.clearWay(ctx)
		}
		return !store.HasCode(err, codeUnderWay), err
	}); err != nil || before.Block.Lifted == before.Block.Answered {
		return 0, err
	}
	return before.Block.Answered, nil
}

// SendBlock sends the command that sets or lifts the write block.
func (s *Keeper) SendBlock(ctx context.Context, on bool) error {
	command, verb := store.Doc(BlockCommand, 1, "global", on), "lift"
	if on {
		if verb = "set"; s.Config.GatewayFence && !s.Sharded() {
			command = append(command, store.Doc("maxTimeMS", lockTime.Milliseconds())...)
		} else if !s.Sharded() {
			command = append(command, store.Doc("maxTimeMS", BlockTime.Milliseconds())...)
		}
		defer store.Meanwhile(ctx, expelAfter, s.clearWay)()
	}
	err := s.Admin.RunCommand(ctx, command).Err()
	if store.HasCode(err, codeIllegal) {
		if r, _ := s.ReadBlock(ctx); r.On && r.Reasoned() {
			return nil
		}
	}
	if err != nil {
		return fmt.Errorf("%s MongoDB's write block: %w", verb, call.Lasting(err))
	}
	return nil
}

// clearWay ends the transactions that a block waits for, since every other write waits behind it. Its caller tries again.
// Under `fence: gateway` it ends none, and has the block make way for them.
func (s *Keeper) clearWay(ctx context.Context) {
	exists := store.Doc("$exists", true)
	queued := store.Doc("waitingForLock", true, "$or", bson.A{store.Doc("command."+BlockCommand, exists), store.Doc("command._shardsvrSetUserWriteBlockMode", exists)})
	if s.Config.GatewayFence && !s.Sharded() {
		return
	}
	if waiting, _ := call.Commands(ctx, s.Admin, false, queued); len(waiting) == 0 {
		return
	}
	open, _ := call.Operations(ctx, s.Admin, false, append(openFor(expelAfter), store.Doc("$nor", bson.A{call.Prepared})...))
	var sessions bson.A
	for _, op := range open {
		sessions = append(sessions, op.Session)
	}
	if len(sessions) > 0 && !s.Config.GatewayFence { // An empty list would mean all of Tidemark's own.
		_ = call.Kill(ctx, s.Admin, store.Doc("killSessions", sessions))
	}
	if !s.Sharded() {
		return
	}
	// An abort, or the commit of what has prepared, can itself be queued behind the block. A shard whose wait is killed lets those pass, and is asked again.
	waiting, _ := call.Commands(ctx, s.Admin, false, append(queued, store.Doc("microsecs_running", store.Doc("$gte", lockTime.Microseconds()))...))
	_ = call.KillOperations(ctx, s.Admin, waiting)
}

// LiftForgotten lifts the block of a migration whose state has been dropped, with its database perhaps.
func (s *Keeper) LiftForgotten(ctx context.Context) error {
	v, err := s.ReadView(ctx)
	if err != nil || v.Revision > 0 || s.Config.NeverRan {
		return err
	}
	if usable, err := s.usable(ctx, &v.State); err != nil || !usable {
		return err
	}
	if r, err := s.ReadBlock(ctx); err != nil || !r.On {
		return err
	}
	return s.Lift(ctx, v.Fence())
}

// RefuseOthersBlock keeps a cutover from opening a side on which only Tidemark could write.
func (s *Keeper) RefuseOthersBlock(ctx context.Context, st *store.State) error {
	r, err := s.ReadBlock(ctx)
	if err == nil && r.On && (!st.Block.Ours() || r.Reasoned()) {
		return fmt.Errorf("MongoDB blocks all users' writes, and not for this migration. Find out why, and lift that with %s", BlockCommand)
	}
	return store.Ignoring(err, store.CodeUnauthorized) // Without that right Tidemark does not bypass it either, and replay halts.
}
