package verify

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidemark/tidemark/internal/base/chansync"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/replay"
	"github.com/tidemark/tidemark/internal/core/side"
)

// Follower reads back every version that one lane writes, and judges the lane's
// suspects. It works from the changes as the log gave them, not from the
// lane's batches, so it also checks the coalescing.
//
// Most reads run beside the lane. It waits only for those of the versions that
// its next batch would replace unread, which are mostly those of hot keys.
type Follower struct {
	checker   Checker
	stream    int
	cadence   cadence
	unsettled func(table string) bool
	wake      chansync.Signal
	timer     *time.Timer
	asked     chan *trial
	proven    atomic.Pointer[side.Position]
	hurry     hurry

	// The rest belongs to the lane's goroutine.
	through      side.Position
	pending      *versions
	pendingBytes int
	// families has those for the next inquiry.
	families map[side.RowID]belief
	inquiry  *inquiry
	audit    *audit
	trials   []*trial
	// waiting has the trials that have yet to start, and parts those that come first, of one whose rows were too large.
	waiting, parts []*trial
	// taken is what take has marked for the next readBack.
	taken []*version
	// unsure is the position up to which an earlier owner may have applied other changes than this one is shown.
	unsure side.Position
	// inherited is the position up to which an earlier owner applied the changes.
	inherited side.Position
}

// audit is a read-back under way. Its outcome is valid once done is closed.
type audit struct {
	*versions
	through side.Position
	// room is how many bytes may gather before the lane waits for it.
	room    int
	done    chan struct{}
	doubted []belief
	inquiry inquiry
	err     error
}

// NewFollower returns the follower of a lane of stream that is proven up to a
// position. It leaves unsettled tables to the sweep that will follow their copy.
func NewFollower(checker Checker, stream, auditBytes int, proven side.Position, unsettled func(table string) bool) *Follower {
	checker.sizes, checker.own = new(sync.Map), true
	f := &Follower{
		checker: checker, stream: stream, unsettled: unsettled,
		wake: chansync.NewSignal(), asked: make(chan *trial, MaxWaitingTrials), pending: newVersions(0), families: map[side.RowID]belief{},
	}
	f.cadence.bound(checker.Direction, auditBytes)
	f.timer = time.AfterFunc(0, f.wake.Raise)
	f.proven.Store(&proven)
	return f
}

// Proven is the position up to which every change has been read back.
func (f *Follower) Proven() side.Position { return *f.proven.Load() }

// Wake implements replay.Follower.
func (f *Follower) Wake() <-chan struct{} { return f.wake }

// Inherit implements replay.Follower.
func (f *Follower) Inherit(through side.Position) {
	f.inherited = through
	if _, skips := f.checker.skippedFor(); skips {
		f.unsure = through
	}
}

// Replacing implements replay.Follower.
func (f *Follower) Replacing(ctx context.Context, writes []side.Change, rewrite replay.Rewrite) error {
	var due []version
	for i := range writes {
		if v, unread := f.take(side.IDOf(writes[i].Table, writes[i].Key)); unread {
			due = append(due, v)
		}
	}
	_, err := f.readBack(ctx, due, true, rewrite)
	return err
}

// Hurry implements replay.Follower.
func (f *Follower) Hurry(through side.Position) { f.hurry.to(through) }

// take returns all that has yet to be read of a key, for the caller to read.
func (f *Follower) take(id side.RowID) (taken version, unread bool) {
	if f.audit != nil {
		if v := f.audit.unread(id); v != nil {
			taken, unread, v.read, f.taken = *v, true, true, append(f.taken, v)
		}
	}
	if v := f.pending.unread(id); v != nil {
		if unread {
			taken = taken.then(*v)
		} else {
			taken = *v
		}
		unread, v.read, f.taken = true, true, append(f.taken, v)
	}
	return taken, unread
}

// readBack reads and judges versions while the lane stands still. If a switch
// has waited too long for the lane, it leaves them unread and is not done.
func (f *Follower) readBack(ctx context.Context, due []version, glance bool, rewrite replay.Rewrite) (done bool, err error) {
	taken := f.taken
	if f.taken = nil; len(due) == 0 {
		return true, nil
	}
	readCtx, cancel := f.hurry.cutShort(ctx, f.through)
	defer cancel()
	var stored []finding
	if err = readCtx.Err(); err == nil {
		due, stored, err = f.readDoubted(readCtx, due, glance)
	}
	if err == nil {
		return true, f.judgeVersions(ctx, due, stored, rewrite)
	}
	if readCtx.Err() == nil {
		return false, err
	}
	for _, v := range taken {
		v.read = false
	}
	return false, ctx.Err()
}

// finding is how what the standby stores differs from a version, and whether that is only because it predatesNotNull.
type finding struct {
	kind  plan.MismatchKind
	early bool
}

// readDoubted returns the versions that a first read does not clear, and what a
// second finds for each. That read is a glance only for versions that are about to go.
func (f *Follower) readDoubted(ctx context.Context, due []version, glance bool) ([]version, []finding, error) {
	first := f.checker
	first.glance = glance
	doubted, err := first.doubt(ctx, beliefsOf(due))
	if len(doubted) == 0 {
		return nil, nil, err
	}
	index := indexOf(doubted)
	due = slices.DeleteFunc(due, func(v version) bool { _, kept := index[v.id()]; return !kept })
	stored := make([]finding, len(due))
	err = f.checker.readEach(ctx, f.checker.Direction.Standby, beliefsOf(due), lookupLimit(doubted), func(i int, entry side.Entry) {
		stored[i] = finding{f.checker.mismatch(due[i].belief, entry), due[i].predatesNotNull(entry)}
	})
	return due, stored, err
}

// judgeVersions accuses the versions that the standby does not hold. If rewrite
// then shows that the lane was where it believed, they are wrong for certain,
// whatever becomes of their keys.
func (f *Follower) judgeVersions(ctx context.Context, due []version, stored []finding, rewrite replay.Rewrite) error {
	var doubted []belief
	var wrong []plan.WrongVersion
	for i, v := range due {
		kind := stored[i].kind
		if kind == plan.Equal || kind == plan.Missing && f.checker.onlyMarked(v.belief) {
			continue
		}
		doubted = append(doubted, v.belief)
		// A row that the standby cannot hold is no silent fault: it blocks the switch by name.
		// Nor is a partial row that found none, which follows such a row.
		if !v.refused && !v.reread && v.Problem == "" && (kind != plan.Missing || !v.Row.Partial()) && !stored[i].early &&
			f.unsure.Before(v.position) && len(wrong) < plan.MaxWrongVersions {
			found := plan.WrongVersion{Table: v.table.Name, Key: v.table.AppendKeyJSON(nil, v.Key), Kind: kind, Stream: f.stream, Position: v.position}
			if v.inherited {
				found.Inherited = v.Key
			}
			wrong = append(wrong, found)
		}
	}
	if err := f.checker.accuse(ctx, doubted, false); err != nil || len(wrong) == 0 || rewrite == nil {
		return err
	}
	if _, err := rewrite(ctx, nil); err != nil {
		return err
	}
	return f.checker.Convict(ctx, wrong)
}

// Applied implements replay.Follower.
func (f *Follower) Applied(changes []side.Change, refused []side.Rejection, through side.Position) {
	f.through = through
	for i := range changes {
		change := &changes[i]
		if f.unsettled(change.Table.Name) {
			continue
		}
		inherited := !f.inherited.Before(change.Position)
		if b := beliefOf(change); inherited && f.checker.marks(change.Table) {
			f.families[b.id()] = b
		} else {
			f.pending.add(version{belief: b, position: change.Position, inherited: inherited, reread: change.Reread && inherited})
		}
		f.pendingBytes += change.Weight()
		for _, t := range f.trials {
			t.note(change)
		}
	}
	for _, row := range refused {
		if v := f.pending.unread(side.IDOf(row.Table, row.Key)); v != nil {
			v.refused = true
		}
	}
}

// Turn implements replay.Follower.
func (f *Follower) Turn(ctx context.Context, rewrite replay.Rewrite) error {
	if rewrite != nil {
		if err := f.hearTrials(ctx, rewrite); err != nil {
			return err
		}
	}
	if err := f.endInquiry(ctx); err != nil {
		return err
	}
	if f.audit != nil && (closed(f.audit.done) || f.pendingBytes >= f.audit.room) {
		if err := f.endAudit(ctx, rewrite); err != nil {
			return err
		}
	}
	if f.audit != nil {
		return nil
	}
	// What an earlier owner applied has waited already, and would wait again under each new one.
	switch wait, bytes := f.cadence.next(len(f.pending.tables), f.Proven().Before(f.inherited)); {
	case len(f.pending.list)+len(f.families) == 0:
		f.prove(f.through)
	case f.pendingBytes >= bytes || wait <= 0 && rewrite != nil:
		f.startAudit(ctx)
	case wait > 0:
		f.timer.Reset(wait)
	}
	return nil
}

// Prove implements replay.Follower. It takes two audits at most: the one under way, and one of the rest.
func (f *Follower) Prove(ctx context.Context, rewrite replay.Rewrite) error {
	for i := 0; i < 2 && f.Proven().Before(f.through); i++ {
		if f.audit == nil {
			f.startAudit(ctx)
		}
		if err := f.endAudit(ctx, rewrite); err != nil {
			return err
		}
	}
	return nil
}

func closed(c <-chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}

func (f *Follower) prove(p side.Position) {
	if f.inquiry == nil {
		f.proven.Store(new(side.Later(f.Proven(), p)))
	}
}

func (f *Follower) startAudit(ctx context.Context) {
	a := &audit{versions: f.pending, through: f.through, room: f.cadence.begin(f.pendingBytes), done: make(chan struct{})}
	f.audit = a
	f.pending, f.pendingBytes = newVersions(len(a.list)), 0
	beliefs := make([]belief, 0, len(a.list))
	for i := range a.list {
		if !a.list[i].read {
			beliefs = append(beliefs, a.list[i].belief)
		}
	}
	families := slices.Collect(maps.Values(f.families))
	clear(f.families)
	proves := f.inquiry == nil
	go func() {
		defer f.wake.Raise()
		defer close(a.done)
		if a.err = f.checker.markWrites(ctx); a.err == nil {
			a.doubted, a.err = f.checker.doubt(ctx, beliefs)
		}
		if a.err == nil {
			a.inquiry, a.err = f.checker.inquire(ctx, families)
		}
		// The lane's next turn may be a whole batch away, and a new feed would read all this again.
		if proves && a.err == nil && len(a.doubted)+len(a.inquiry.suspects) == 0 {
			f.proven.Store(new(side.Later(f.Proven(), a.through)))
		}
	}()
}

func (c Checker) markWrites(ctx context.Context) error {
	return plan.Blame(c.Outlast.Do(ctx, c.Direction.Standby.MarkWrites), false, 0)
}

// endAudit brings the doubted keys up to the lane's cursor, and reads them there.
func (f *Follower) endAudit(ctx context.Context, rewrite replay.Rewrite) error {
	a := f.audit
	<-a.done
	if a.err != nil {
		return a.err
	}
	var due []version
	for _, b := range a.doubted {
		if a.unread(b.id()) != nil {
			v, _ := f.take(b.id())
			due = append(due, v)
		}
	}
	if done, err := f.readBack(ctx, due, false, rewrite); !done || err != nil {
		return err
	}
	if err := f.startInquiry(ctx, a.inquiry); err != nil {
		return err
	}
	f.audit = nil
	f.prove(a.through)
	return nil
}

func indexOf(beliefs []belief) map[side.RowID]int {
	index := make(map[side.RowID]int, len(beliefs))
	for i, b := range beliefs {
		index[b.id()] = i
	}
	return index
}
