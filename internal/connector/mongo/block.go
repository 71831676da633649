package mongo

import (
	"context"
	"errors"
	"fmt"
	"time"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"

	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/connector/mongo/access"
	"github.com/tidemark/tidemark/internal/connector/mongo/call"
	"github.com/tidemark/tidemark/internal/core/side"
)

// This file works MongoDB's write block, with which the data nodes refuse every write of anyone but Tidemark and
// the administrators. It covers the whole cluster, so it takes the shutters' place only where the migration has that to itself.
//
// It is set after the roles have closed and lifted before they open, so whoever obeys those never meets it.
// It stays until a cutover is decided, and calls off any index build in its way.
// Under `fence: gateway` no role closes first, so there it stands from the start to the end, and the application writes through the gateway.
// Its command takes no condition. So each one is counted in the state before it is sent, its sender looks at the
// fence again afterwards, and the leader keeps looking for as long as one is unanswered.

const (
	blockCommand = "setUserWriteBlockMode"
	// blockRecords is the collection of config in which MongoDB keeps the block.
	blockRecords = "user_writes_critical_sections"
	// blockTime is how long a replica set works on one command, or an opening waits behind routers, and
	// blockRound how long a keeper waits for it.
	blockTime, blockRound = 2 * time.Second, 3 * time.Second
	// lastCall is the least time in which a freeze sets the block, and its switch is then decided.
	lastCall = 300 * time.Millisecond
	// reliftInterval is how often the shards of a live side are told again. One that is restored alone brings its old block back.
	reliftInterval = time.Minute

	// codeIllegal has many causes. One is a block that someone has set with a reason, where Tidemark gives none.
	codeIllegal   = 20
	codeOutOfTime = 50
	// codeUnderWay says that the shards are still carrying out the opposite command, which cannot be called off.
	codeUnderWay = 117
)

// writeBlock is what the state knows of the block.
type writeBlock struct {
	// Sole says that the migration had the cluster to itself at the last look, and Tidemark the rights.
	Sole bool `bson:"sole"`
	// Standing says that it stays on while the side is live. A migration that an earlier release began lifts it then, for its plain drivers.
	Standing bool `bson:"standing,omitempty"`
	// Sent counts the commands that set it, and Answered those that can no longer come late.
	// Lifted is what Answered was before the latest lifting.
	Sent     int64 `bson:"sent"`
	Answered int64 `bson:"answered"`
	Lifted   int64 `bson:"lifted"`
}

// ours reports whether a block of Tidemark's may be on, or on its way. Any other is left alone.
func (b writeBlock) ours() bool { return b.Sent > b.Lifted }

func (b *writeBlock) noteLifted(undone int64) { b.Lifted = max(b.Lifted, min(undone, b.Answered)) }

func (st *state) wantsBlock() bool {
	return st.Block.Sole && !st.Ended && (st.Step != side.Live || st.Block.Standing)
}

type blockRecord struct {
	On     bool          `bson:"blockUserWrites"`
	Reason bson.RawValue `bson:"blockUserWritesReason"`
}

// reasoned reports whether someone else has set the block, and said why.
func (r blockRecord) reasoned() bool {
	text, _ := r.Reason.StringValueOK()
	number, _ := r.Reason.AsInt64OK()
	return number != 0 || text != "" && text != "Unspecified"
}

func (f *fence) readBlock(ctx context.Context) (r blockRecord, err error) {
	err = f.client.Database("config").Collection(blockRecords).FindOne(ctx, doc()).Decode(&r)
	return r, ignoringErr(err, mongo.ErrNoDocuments)
}

// keepBlock has the block follow the fence of a side that is in no switch, and the cluster's other users.
func (f *fence) keepBlock(ctx context.Context, st *state) error {
	ctx, cancel := context.WithTimeout(ctx, blockRound)
	defer cancel()
	return f.fitBlock(ctx, st)
}

func (f *fence) fitBlock(ctx context.Context, st *state) (err error) {
	switch {
	case st.Step == side.Live && !st.wantsBlock():
		return f.keepLifted(ctx, st)
	case st.Step == side.Live || st.Step == side.Standby:
		if st, err = f.noteNeighbors(ctx, st); err != nil {
			return err
		}
	default:
		return nil
	}
	if !st.wantsBlock() {
		return f.unblock(ctx, st)
	}
	r, err := f.readBlock(ctx)
	switch {
	case err != nil || r.On && (st.Block.ours() || r.reasoned()):
		return err
	case r.On: // The state has been restored, or dropped, without it.
		return f.countBlock(ctx, st, 1)
	}
	if st.Step == side.Live && f.sharded() { // Payments would stop for a minute behind a command that nobody can call off.
		if login, err := access.ReadLogin(ctx, f.admin); err != nil || len(login.Users) > 0 && !login.Allows("", "", "killop") {
			return err
		}
	}
	if f.config.GatewayFence { // Nobody can end a transaction in the way.
		if found, err := call.Commands(ctx, f.admin, false, openFor(lockTime)); err != nil || len(found) > 0 {
			return err
		}
	}
	return f.block(ctx, st)
}

func openFor(d time.Duration) bson.D {
	return doc("transaction.timeOpenMicros", doc("$gte", d.Microseconds()))
}

func (f *fence) keepLifted(ctx context.Context, st *state) error {
	due := f.sharded() && !f.readied(st) && time.Since(time.Unix(f.relifted.Load(), 0)) > reliftInterval
	if st.Block.Sent == 0 || !st.Block.ours() && !due {
		return nil
	}
	if r, err := f.readBlock(ctx); err != nil || r.On && !st.Block.ours() || !r.On && !due && st.Block.Lifted == st.Block.Answered {
		return err
	}
	f.relifted.Store(time.Now().Unix())
	return f.lift(ctx, st.fence())
}

// blockInPause completes a freeze, but for a hasty one: a block that meets a dying shard sticks, and would outlast an attempt that is given up.
// Behind routers the command cannot be called off, so there it also needs the right to end transactions.
func (f *fence) blockInPause(ctx context.Context, st *state) error {
	if !st.wantsBlock() || side.Hasty(ctx) || f.config.GatewayFence && f.sharded() {
		return nil
	}
	if deadline, ok := ctx.Deadline(); ok && f.sharded() && time.Until(deadline) < lastCall { // The reopening would wait for it, and then for its lifting.
		<-ctx.Done()
		return fmt.Errorf("no time is left to set MongoDB's write block: %w", ctx.Err())
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	done := make(chan error, 1)
	go func() {
		r, err := f.readBlock(ctx)
		if err == nil && !r.On {
			err = f.block(ctx, st)
		}
		done <- err
	}()
	for {
		select {
		case err := <-done:
			if f.config.GatewayFence { // The keeper sets it once the transaction in its way has ended.
				return ignoring(err, codeOutOfTime)
			}
			return ignoring(err, codeUnderWay)
		case <-time.After(usersTime):
		}
		// No rollback waits for an earlier command, which a frozen server may hold. Nor for config servers
		// that are silent: they make no user, and a rollback that was given up could not open the side.
		if f.sharded() && (st.Block.Sent > st.Block.Answered || f.configIsSilent(ctx)) {
			return ctx.Err()
		}
	}
}

func (f *fence) configIsSilent(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, usersTime)
	defer cancel()
	_, err := f.readBlock(ctx)
	return err != nil
}

// awaitPrimaries comes before each command. The config servers wait for a shard's primary that has frozen until it wakes, whoever has been elected meanwhile.
func (f *fence) awaitPrimaries(ctx context.Context) error {
	if !f.sharded() {
		return ctx.Err()
	}
	_, err := call.Hedged(ctx, f.note)
	return err
}

// countBlock records one more command, if the fence still stands as a state has it.
func (f *fence) countBlock(ctx context.Context, st *state, answered int64) error {
	_, err := f.changeState(ctx, func(now *state) error {
		now.Block.Sent, now.Block.Answered = now.Block.Sent+1, now.Block.Answered+answered
		if err := now.at(f.config.Migration, st.fence()); err != nil || now.Block.Sole {
			return err
		}
		return errors.New("the cluster has just got other users")
	})
	return err
}

// block sets the block. That goes on to its end when ctx ends, since only an answer shows that the command cannot come late.
func (f *fence) block(ctx context.Context, st *state) error {
	if err := f.awaitPrimaries(ctx); err != nil {
		return err
	}
	done := make(chan error, 1)
	go func() {
		done <- call.Limited(context.WithoutCancel(ctx), func(ctx context.Context) error { return f.blockAndMend(ctx, st) })
	}()
	select {
	case err := <-done:
		return err
	case <-ctx.Done():
		return fmt.Errorf("set MongoDB's write block: %w", ctx.Err())
	}
}

func (f *fence) blockAndMend(ctx context.Context, st *state) error {
	if err := f.countBlock(ctx, st, 0); err != nil {
		return err
	}
	stop := f.prodConfigServers(ctx)
	sending := f.sendBlock(ctx, true)
	stop()
	refused, _ := errors.AsType[mongo.CommandError](sending)
	now, err := f.changeState(ctx, func(now *state) error {
		if now.Block.Answered >= now.Block.Sent { // The state is no longer the one that counted it.
			return side.ErrNotPrepared
		}
		// A router that has given up may still have its request on the way.
		if sending == nil || refused.Code == codeUnderWay || refused.Code != 0 && !f.sharded() {
			now.Block.Answered++
		}
		return nil
	})
	if errors.Is(err, side.ErrNotPrepared) || err == nil && !now.wantsBlock() {
		err = errors.Join(err, f.lift(ctx, side.Fence{Step: side.Retired}))
	}
	return errors.Join(sending, err)
}

// unblock lifts the block, if a state shows that it may be Tidemark's.
func (f *fence) unblock(ctx context.Context, st *state) error {
	if !st.Block.ours() {
		return nil
	}
	return f.lift(ctx, st.fence())
}

// unblockInPause is sendLift for an opening. Behind routers it leaves to the keeper what takes long, so that the gateway and the other shards serve meanwhile.
func (f *fence) unblockInPause(ctx context.Context, st *state) (undone int64, err error) {
	if !st.Block.ours() || st.wantsBlock() {
		return 0, nil
	} else if !f.sharded() {
		return f.sendLift(ctx, st.fence())
	}
	brief, cancel := context.WithTimeout(ctx, blockTime)
	defer cancel()
	if undone, err = f.sendLift(brief, st.fence()); mongo.IsTimeout(err) {
		err = ctx.Err()
	}
	return undone, err
}

// lift does nothing if the fence has left the one that its caller saw for one that wants the block.
func (f *fence) lift(ctx context.Context, seen side.Fence) error {
	undone, err := f.sendLift(ctx, seen)
	if undone == 0 {
		return err
	}
	_, err = f.changeState(ctx, func(now *state) error {
		if now.Revision == 0 {
			return side.ErrNotPrepared
		}
		now.Block.noteLifted(undone)
		return nil
	})
	return ignoringErr(err, side.ErrNotPrepared)
}

// sendLift is lift, but for storing how many commands it has undone. That number is zero if there is nothing new to store.
func (f *fence) sendLift(ctx context.Context, seen side.Fence) (undone int64, err error) {
	if err := f.awaitPrimaries(ctx); err != nil {
		return 0, err
	}
	before, err := f.readScope(ctx, scope{})
	if err != nil || before.wantsBlock() && before.fence() != seen {
		return 0, err
	}
	defer f.prodConfigServers(ctx)()
	if err := retry.Until(ctx, func() (bool, error) {
		err := f.sendBlock(ctx, false)
		if hasCode(err, codeUnderWay) {
			call.Advanced(ctx) // The config servers do answer.
			f.clearWay(ctx)
		}
		return !hasCode(err, codeUnderWay), err
	}); err != nil || before.Block.Lifted == before.Block.Answered {
		return 0, err
	}
	return before.Block.Answered, nil
}

func (f *fence) sendBlock(ctx context.Context, on bool) error {
	command, verb := doc(blockCommand, 1, "global", on), "lift"
	if on {
		if verb = "set"; f.config.GatewayFence && !f.sharded() {
			command = append(command, doc("maxTimeMS", lockTime.Milliseconds())...)
		} else if !f.sharded() {
			command = append(command, doc("maxTimeMS", blockTime.Milliseconds())...)
		}
		defer meanwhile(ctx, expelAfter, f.clearWay)()
	}
	err := f.admin.RunCommand(ctx, command).Err()
	if hasCode(err, codeIllegal) {
		if r, _ := f.readBlock(ctx); r.On && r.reasoned() {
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
func (f *fence) clearWay(ctx context.Context) {
	exists := doc("$exists", true)
	queued := doc("waitingForLock", true, "$or", bson.A{doc("command."+blockCommand, exists), doc("command._shardsvrSetUserWriteBlockMode", exists)})
	if f.config.GatewayFence && !f.sharded() {
		return
	}
	if waiting, _ := call.Commands(ctx, f.admin, false, queued); len(waiting) == 0 {
		return
	}
	open, _ := call.Operations(ctx, f.admin, false, append(openFor(expelAfter), doc("$nor", bson.A{call.Prepared})...))
	var sessions bson.A
	for _, op := range open {
		sessions = append(sessions, op.Session)
	}
	if len(sessions) > 0 && !f.config.GatewayFence { // An empty list would mean all of Tidemark's own.
		_ = call.Kill(ctx, f.admin, doc("killSessions", sessions))
	}
	if !f.sharded() {
		return
	}
	// An abort, or the commit of what has prepared, can itself be queued behind the block. A shard whose wait is killed lets those pass, and is asked again.
	waiting, _ := call.Commands(ctx, f.admin, false, append(queued, doc("microsecs_running", doc("$gte", lockTime.Microseconds()))...))
	_ = call.KillOperations(ctx, f.admin, waiting)
}

// liftForgotten lifts the block of a migration whose state has been dropped, with its database perhaps.
func (f *fence) liftForgotten(ctx context.Context) error {
	v, err := f.readView(ctx)
	if err != nil || v.Revision > 0 || f.config.NeverRan {
		return err
	}
	if sole, err := f.sole(ctx, &v.state); err != nil || !sole {
		return err
	}
	if r, err := f.readBlock(ctx); err != nil || !r.On {
		return err
	}
	return f.lift(ctx, v.fence())
}

// refuseOthersBlock keeps a cutover from opening a side on which only Tidemark could write.
func (f *fence) refuseOthersBlock(ctx context.Context, st *state) error {
	r, err := f.readBlock(ctx)
	if err == nil && r.On && (!st.Block.ours() || r.reasoned()) {
		return fmt.Errorf("MongoDB blocks all users' writes, and not for this migration. Find out why, and lift that with %s", blockCommand)
	}
	return ignoring(err, codeUnauthorized) // Without that right Tidemark does not bypass it either, and replay halts.
}
