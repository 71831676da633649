package sim

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/core/side/memside"
	"github.com/tidemark/tidemark/internal/role/control/kv/memkv"
)

var roles = []side.Role{side.Source, side.Target}

// world is one run of one seed.
type world struct {
	seed uint64
	settings
	// ctx ends with the run, or at its first violation.
	ctx     context.Context
	stop    context.CancelFunc
	running sync.WaitGroup
	began   time.Time

	stores map[side.Role]*memside.Store
	etcd   memkv.Store
	oracle *oracle

	// stormy is set while messages and processes may fail.
	stormy atomic.Bool
	// ambush, if set, sees each message before it is sent.
	ambush atomic.Pointer[func(message)]
	// severed, if set, picks messages that are lost.
	severed atomic.Pointer[func(message) bool]
	// refuse, if set, sees each call to a side first, and may hold it or fail it.
	refuse atomic.Pointer[func(context.Context, message) error]
	// fingerprint sums up the time and the name of every message.
	fingerprint atomic.Uint64

	mu        sync.Mutex
	processes map[string]*process
	etcdDown  time.Time // until when
	// milestone is closed and replaced when a side opens or leaves the migration.
	milestone chan struct{}
	guests    map[string]guestState
	story     []string
	counts    map[string]int64
	violation string
}

// settings are what a seed makes of the world.
type settings struct {
	// claimer, if set, keeps the target's claims, and the file asks for them.
	claimer side.Claimer
	// arranger, if set, places the target's tables.
	arranger side.Arranger
	// tableBytes, if set, is the size that each table seems to have.
	tableBytes int64

	options map[side.Role]memside.Options
	workers int
	// faultRate is the share of messages that something happens to in a storm.
	faultRate float64
	// oneLoss makes the run calm but for the loss of one node in each switch.
	oneLoss bool
	// poison lets the application write rows that the other side rejects.
	poison bool
	// bytesPerSecond, if set, slows copy and sweep so that their ranges are split.
	bytesPerSecond int64
	// retainedBytes, if set, is a cap on the log that a long stall runs into.
	retainedBytes int64
	hazards       []hazard
	// changesSchema has tables made, dropped and changed throughout the storm.
	changesSchema bool
	// families embeds items in accounts.
	families bool
}

func newSettings(seed uint64) settings {
	d := newDice(seed, "settings")
	source := memside.Options{
		Role: side.Source, Lanes: pick(d, 1, 2), Sliced: d.chance(0.5), Partial: d.chance(0.5), Reject: rejects(side.Source),
		BatchChanges: pick(d, 0, 0, 1, 3), ChunkRows: pick(d, 2, 5, 0), Gap: pick(d, 0, 2*time.Millisecond, 40*time.Millisecond, 150*time.Millisecond),
	}
	target := memside.Options{
		Role: side.Target, Shards: pick(d, 1, 1, 2, 2, 3), Sliced: d.chance(0.5), Reject: rejects(side.Target),
		BatchChanges: pick(d, 0, 0, 1, 3), ChunkRows: pick(d, 5, 0),
	}
	target.Lanes = target.Shards * pick(d, 1, 1, 2)
	source.UniqueIndexes = target.Shards == 1 && d.chance(0.6)
	target.UniqueIndexes = source.UniqueIndexes
	s := settings{
		options: map[side.Role]memside.Options{side.Source: source, side.Target: target},
		workers: pick(d, 2, 2, 3), oneLoss: d.chance(0.2),
	}
	if !s.oneLoss {
		s.faultRate, s.poison = pick(d, 0, 0.003, 0.01, 0.03), d.chance(0.15)
		s.bytesPerSecond, s.hazards = pick[int64](d, 0, 0, 0, 0, 0, 600), someHazards(d)
		if d.chance(0.03) {
			s.retainedBytes = 4000
		}
		s.changesSchema = d.chance(0.3)
	}
	return s
}

func newWorld(seed uint64, s settings) *world {
	w := &world{
		seed: seed, settings: s, began: time.Now(), milestone: make(chan struct{}),
		stores: map[side.Role]*memside.Store{}, processes: map[string]*process{}, counts: map[string]int64{}, guests: map[string]guestState{},
	}
	w.ctx, w.stop = context.WithCancel(context.Background())
	w.oracle = newOracle(w)
	for _, role := range roles {
		options := w.options[role]
		options.Observer = w.oracle.sides[role]
		w.stores[role] = memside.New(options)
		w.stores[role].Intercept(w.sideHook(role))
	}
	return w
}

// run plays the seed to its end, with an operator who acts by a script.
func (w *world) run(script func(*operator)) {
	w.tell("source %+v", w.options[side.Source])
	w.tell("target %+v", w.options[side.Target])
	w.tell("%d workers, fault rate %v, cap %d bytes a second", w.workers, w.faultRate, w.bytesPerSecond)
	for _, name := range w.tables() {
		w.create(name, "")
	}
	if w.families {
		w.createItems()
	}
	if w.retainedBytes > 0 {
		w.oracle.allow(halts | recopies)
	}
	for _, name := range w.names() {
		w.launch(name)
	}
	script(newOperator(w))
	w.stop()
	w.running.Wait()
	w.count("virtual ms", time.Since(w.began).Milliseconds())
	// Reads that a lane had started may still be on their way.
	time.Sleep(time.Second)
}

// sleep reports whether the run is still on after d.
func (w *world) sleep(d time.Duration) bool { return retry.Sleep(w.ctx, d) == nil }

// tell adds a line to the story that a failure prints.
func (w *world) tell(format string, args ...any) {
	line := fmt.Sprintf("%10.6f ", time.Since(w.began).Seconds()) + fmt.Sprintf(format, args...)
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.violation == "" {
		w.story = append(w.story, line)
	}
}

func (w *world) count(what string, n int64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.counts[what] += n
}

// violate ends the run with a broken promise.
func (w *world) violate(promise, format string, args ...any) {
	if w.ctx.Err() != nil {
		return
	}
	violation := promise + ": " + fmt.Sprintf(format, args...)
	w.tell("%s", violation)
	w.stop()
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.violation == "" {
		w.violation = violation
	}
}

func (w *world) nextMilestone() <-chan struct{} {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.milestone
}

func (w *world) passMilestone() {
	w.mu.Lock()
	defer w.mu.Unlock()
	close(w.milestone)
	w.milestone = make(chan struct{})
}
