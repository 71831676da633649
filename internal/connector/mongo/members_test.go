package mongo

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/knownbug"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
)

// holdBack locks a member, as for a backup.
func (f *fixture) holdBack(member *mongotest.Process) (release func()) {
	f.okay(member.Run(f.ctx, store.Doc("fsync", 1, "lock", true)))
	return func() { f.okay(member.Run(f.ctx, store.Doc("fsyncUnlock", 1))) }
}

// readerAt returns the application's read of one member.
func (f *fixture) readerAt(member *mongotest.Process) func() error {
	db := f.connect(f.database.URLThrough(mongotest.AppUser, member) + "?directConnection=true")
	read := func() error {
		_, err := db.Collection("accounts").CountDocuments(f.ctx, store.Doc())
		return err
	}
	f.ok(persist(f.ctx, read))
	return read
}

func (f *fixture) closeFence(ctx context.Context) error {
	_, err := f.side.MoveFence(ctx, 0, side.Fence{Attempt: f.attempt, Step: side.Closed})
	return err
}

// wantRefusedFor repeats a step, since on a busy machine a member can pass for one that is down.
func (f *fixture) wantRefusedFor(member *mongotest.Process, step func(context.Context) error) {
	f.Helper()
	var refusal error
	for try := 0; try < 10 && refusal == nil; try++ {
		refusal = step(f.ctx)
	}
	f.wantText(refusal, "Let "+member.Addr+" catch up")
}

func TestSecondaryThatIsBehindRefusesReadsOfAClosedSide(t *testing.T) {
	t.Parallel()
	f := newFixture(t, mongotest.New(t, mongotest.Options{Members: 3, CacheGiB: 0.25, Unchained: true})).live()
	behind := f.secondary()
	read := f.readerAt(behind)
	f.ok(persist(f.ctx, func() error { return f.side.ReadyToFreeze(f.ctx) }))
	release := f.holdBack(behind)
	f.wantRefusedFor(behind, f.side.ReadyToFreeze)
	f.moveFence(side.Frozen) // as if it had fallen behind just after that look
	f.wantRefusedFor(behind, f.closeFence)
	release()
	f.ok(persist(f.ctx, func() error { return errors.Join(f.closeFence(f.ctx), f.side.ReadyToFreeze(f.ctx)) }))
	err := read()
	f.require(store.HasCode(err, store.CodeUnauthorized), "a read of the closed side gave %v", err)
}

func TestSecondaryThatIsSlowerThanAPauseRefusesARollbackBeforeIt(t *testing.T) {
	t.Parallel()
	const lag = 3 * time.Second
	f := newFixture(t, mongotest.New(t, mongotest.Options{Members: 3, CacheGiB: 0.25, Unchained: true})).live()
	behind := f.secondary()
	release := f.holdBack(behind)
	f.wantRefusedFor(behind, func(ctx context.Context) error {
		refusal := f.side.ReadyToFreeze(ctx)
		if refusal != nil {
			f.wantText(refusal, "to within 2s")
		}
		return refusal
	})

	// A longer pause has room for it.
	looked := make(chan error, 1)
	go func() { looked <- f.side.ReadyToFreeze(side.WithOvertime(f.ctx, time.Minute)) }()
	time.Sleep(lag)
	release()
	f.ok(<-looked)
}

func TestSecondaryThatWasSilentInARollbackRefusesReads(t *testing.T) {
	t.Parallel()
	f := newFixture(t, mongotest.New(t, mongotest.Options{Members: 3, CacheGiB: 0.25, Unchained: true})).live()
	silent := f.secondary()
	read := f.readerAt(silent)
	f.holdBack(silent)
	f.ok(silent.Pause())
	f.ok(persist(f.ctx, func() error { return f.side.ReadyToFreeze(f.ctx) }))
	f.rolledBack()
	f.ok(silent.Resume())
	var verdict error
	f.ok(persist(f.ctx, func() error {
		err := read()
		if err == nil {
			verdict = errors.New("the read was served")
		}
		return store.Ignoring(err, store.CodeUnauthorized)
	}))
	knownbug.Expect(t, "a secondary that was out of reach in a rollback serves the closed side until it has caught up", "was served", verdict)
}

func TestConfigSecondaryThatFallsBehindInThePauseStopsARollback(t *testing.T) {
	t.Parallel()
	c := mongotest.New(t, mongotest.Options{Shards: 1, ConfigMembers: 3, CacheGiB: 0.25, Unchained: true})
	f := newFixture(t, c).live()
	primary, err := c.Config.Primary(f.ctx)
	f.ok(err)
	behind := c.Config.Members[(slices.Index(c.Config.Members, primary)+1)%3]
	f.moveFence(side.Frozen, side.Closed) // The routers have now looked up all that they need.
	release := f.holdBack(behind)
	f.run(f.admin, "createRole", "later", "roles", []string{}, "privileges", []string{})
	f.wantRefusedFor(behind, f.closeFence)
	release()
	f.ok(persist(f.ctx, func() error { return f.closeFence(f.ctx) }))
}
