package verify_test

import (
	"context"
	"encoding/json"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/replay"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/core/side/memside"
	"github.com/tidemark/tidemark/internal/core/side/memside/memtest"
	"github.com/tidemark/tidemark/internal/core/snapshot"
	"github.com/tidemark/tidemark/internal/core/verify"
)

// promise is how soon drift that goes through a write path must be reported.
const promise = 10 * time.Second

type drift = map[int64]plan.MismatchKind

// rig runs replay with its followers and the target's watch, and stands in for
// the control plane by taking each suspect to its lane.
type rig struct {
	*memtest.Pair
	t         *testing.T
	checker   verify.Checker
	followers []*verify.Follower
	// sabotage, if set, edits each batch on its way to the target.
	sabotage atomic.Pointer[func([]side.Change) []side.Change]
	glances  atomic.Int64
	// skippedFor is the commit for which the source says that its log has left a change out.
	skippedFor atomic.Uint64
	// mayFail is an error that the story brings about.
	mayFail error

	mu       sync.Mutex
	suspects map[int64]plan.Suspect
	drift    drift
	// reported has every key that was ever drift.
	reported drift
	// wrong has every key that had a wrong version.
	wrong drift
}

type saboteur struct {
	side.Store
	side.Loader
	rig *rig
}

func (s saboteur) Apply(ctx context.Context, batch side.Batch) error {
	if edit := s.rig.sabotage.Load(); edit != nil {
		batch.Changes = (*edit)(slices.Clone(batch.Changes))
	}
	return s.Store.Apply(ctx, batch)
}

// Lookup gives a glance the worst that it may: nothing, every other time.
func (s saboteur) Lookup(ctx context.Context, request side.LookupRequest) ([]side.Entry, side.Positions, error) {
	if request.Glance && s.rig.glances.Add(1)%2 == 0 {
		return make([]side.Entry, len(request.Keys)), nil, nil
	}
	return s.Store.Lookup(ctx, request)
}

type skipper struct {
	side.Store
	rig *rig
}

func (s skipper) SkippedFor() (side.Position, bool) {
	commit := s.rig.skippedFor.Load()
	return side.EndOf(commit), commit > 0
}

// run tells a story about two sides on which each id under rows holds its own value.
func run(t *testing.T, rows int64, story func(*rig)) {
	synctest.Test(t, func(t *testing.T) {
		// The source logs a commit before reads can see it, and leaves unchanged columns out.
		p := memtest.NewPair(t, memside.Options{Gap: 5 * time.Millisecond, Partial: true}, memside.Options{})
		r := &rig{Pair: p, t: t, suspects: map[int64]plan.Suspect{}, drift: drift{}, reported: drift{}, wrong: drift{}}
		for id := range rows {
			p.Source.Corrupt(p.Table, p.Key(id), p.Row(id, id))
			p.Target.Corrupt(p.Table, p.Key(id), p.Row(id, id))
		}
		r.start()
		story(r)
	})
}

func (r *rig) start() {
	r.StartReplay()
	r.checker = verify.Checker{Direction: r.Direction, Accuse: r.accuse, Convict: r.convict, Bytes: new(atomic.Int64)}
	config := r.FeedConfig()
	loader := r.Standby.As.Loader
	config.Direction.Standby = side.Of(saboteur{r.Standby, loader, r})
	r.checker.Direction = plan.Direction{Live: side.Of(skipper{r.Live, r}), Standby: config.Direction.Standby}
	for i := range config.Followers {
		r.followers = append(r.followers, verify.NewFollower(r.checker, 0, replay.BatchBytes(1), r.Start[0], config.State.Unsettled()))
		config.Followers[i] = r.followers[i]
	}
	r.background(func(ctx context.Context) error { return r.Run(ctx, replay.NewFeed(config)) })
	head, err := r.Standby.Head(r.t.Context(), 0)
	r.Must(err)
	r.background(func(ctx context.Context) error {
		log, err := r.Standby.OpenLog(ctx, side.LogRequest{After: head})
		if err != nil {
			return err
		}
		defer log.Close()
		return verify.NewWatch(r.checker, config.State, 0, head).Run(ctx, log)
	})
	r.background(func(ctx context.Context) error {
		for retry.Sleep(ctx, 100*time.Millisecond) == nil {
			r.askLanes()
		}
		return nil
	})
}

func (r *rig) background(do func(context.Context) error) {
	done := make(chan struct{})
	r.t.Cleanup(func() { <-done })
	go func() {
		defer close(done)
		if err := do(r.t.Context()); !errors.Is(err, context.Canceled) && !errors.Is(err, r.mayFail) {
			r.Must(err)
		}
	}()
}

func (r *rig) idOf(key record.Key) (id int64) {
	for string(r.Key(id)) != string(key) {
		id++
	}
	return id
}

func (r *rig) accuse(_ context.Context, suspects []plan.Suspect) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, s := range suspects {
		s.Repair = s.Repair || r.suspects[r.idOf(s.Key)].Repair
		r.suspects[r.idOf(s.Key)] = s
	}
	return nil
}

func (r *rig) convict(_ context.Context, versions []plan.WrongVersion) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, v := range versions {
		var key [1]int64
		r.Must(json.Unmarshal(v.Key, &key))
		r.wrong[key[0]] = v.Kind
	}
	return nil
}

func (r *rig) askLanes() {
	r.mu.Lock()
	defer r.mu.Unlock()
	byLane := map[int][]plan.Suspect{}
	for _, s := range r.suspects {
		lane := r.LaneOf(r.Table, s.Key).Index
		byLane[lane] = append(byLane[lane], s)
	}
	clear(r.suspects)
	for lane, suspects := range byLane {
		r.followers[lane].Try(suspects, func(string) *record.Table { return r.Table }, r.record)
	}
}

func (r *rig) record(verdicts []plan.Verdict) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, v := range verdicts {
		if id := r.idOf(v.Key); v.Kind == plan.Equal {
			delete(r.drift, id)
		} else {
			r.drift[id], r.reported[id] = v.Kind, v.Kind
		}
	}
}

func (r *rig) expect(got *drift, want drift) {
	r.t.Helper()
	r.mu.Lock()
	defer r.mu.Unlock()
	if !maps.Equal(*got, want) {
		r.t.Errorf("got %v, want %v", *got, want)
	}
}

func (r *rig) repair(ids ...int64) {
	for _, id := range ids {
		r.Must(r.accuse(r.t.Context(), []plan.Suspect{{Table: r.Table.Name, Key: r.Key(id), Repair: true}}))
	}
}

// hammer writes rising values to the hot key 10,000 times a second, until stop.
func (r *rig) hammer() (stop func()) {
	ctx, cancel := context.WithCancel(r.t.Context())
	var all sync.WaitGroup
	all.Go(func() {
		for value := int64(1000); retry.Sleep(ctx, 100*time.Microsecond) == nil; value++ {
			r.Source.Write(r.Table, r.Key(hot), r.Row(hot, value))
		}
	})
	return func() { cancel(); all.Wait() }
}

func (r *rig) sweeper() verify.Sweeper { return verify.Sweeper{Checker: r.checker, Table: r.Table} }

func (r *rig) walk(from side.Side, keysOnly bool, handle func(context.Context, side.Chunk) (plan.Tally, error)) {
	request := side.ScanRequest{Table: r.Table, MaxBytes: 256, KeysOnly: keysOnly}
	r.Must(snapshot.NewWalk(side.Range{}, 3).RunDivided(r.t.Context(), from, request, unpaced, func(ctx context.Context, chunk side.Chunk) ([]snapshot.Share, error) {
		_, err := handle(ctx, chunk)
		return nil, err
	}))
}

func unpaced(context.Context, int) error { return nil }

func (r *rig) sweep() {
	r.walk(r.Live, false, r.sweeper().LiveRows)
	r.walk(r.Standby, true, r.sweeper().StandbyKeys)
}
