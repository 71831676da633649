package records

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"math"
	"sync"
	"time"

	"github.com/tidemark/tidemark/internal/base/chansync"
	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/role/control/kv"
	"github.com/tidemark/tidemark/internal/role/control/migration"
)

const (
	stateKey    = "state"
	planKey     = "plan"
	eventPrefix = "event/"
)

// Sealer keeps the plan's passwords out of etcd.
type Sealer interface {
	Seal(plain []byte) []byte
	Open(sealed []byte) ([]byte, error)
}

// Records is one control node's access to the store. It remembers the latest
// state that it has seen.
type Records struct {
	store  kv.Store
	sealer Sealer

	mu     sync.Mutex
	latest Snapshot
	// heard is the highest serial that another node has had from a record which is lost.
	heard int64

	planText planText
}

// Snapshot is the state at one revision. Nobody changes it.
type Snapshot struct {
	*plan.State
	Revision int64
	// Serial numbers the state for other nodes. It is the time of the change, and so goes on rising once the store has been put back.
	Serial int64
	// Outdated is closed once this node has seen a later revision.
	Outdated chan struct{}

	token string
}

// New returns the records in a store.
func New(store kv.Store, sealer Sealer) *Records {
	return &Records{store: store, sealer: sealer, planText: planText{lock: chansync.NewLock()}, latest: Snapshot{State: &plan.State{Live: side.Source}, Outdated: make(chan struct{})}}
}

// Latest returns the latest state that this node has seen.
func (r *Records) Latest() Snapshot {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.latest
}

// Refresh reads the current state.
func (r *Records) Refresh(ctx context.Context) (Snapshot, error) {
	item, err := r.store.Get(ctx, stateKey)
	if err != nil {
		return Snapshot{}, err
	}
	return r.learn(item.Value, item.Revision)
}

func (r *Records) learn(value []byte, revision int64) (Snapshot, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if revision > r.latest.Revision {
		stored, err := decodeState(value)
		if err != nil {
			return Snapshot{}, err
		}
		close(r.latest.Outdated)
		r.latest = Snapshot{State: &stored.State, Revision: revision, Serial: max(stored.Serial, revision), Outdated: make(chan struct{}), token: stored.Token}
	}
	return r.latest, nil
}

var (
	// ErrUnproven is the failure of migration.Change.IfProven.
	ErrUnproven = errors.New("some keys differ, or may")
	// ErrDeposed fails a term's change once another node has taken over. To
	// callers it is a store that they should look for elsewhere.
	ErrDeposed = fmt.Errorf("%w: another control node took over", kv.ErrUnavailable)
)

// Apply applies an event to the current state and stores the result, trying
// again until that succeeds, the event is refused or ctx ends. It returns the
// latest state, which may be later still.
func (r *Records) Apply(ctx context.Context, event migration.Event) (Snapshot, error) {
	return r.apply(ctx, 0, event)
}

// Outnumber has a node follow a store that was put back to before the state which it last heard of.
// One that is in another migration keeps to that until the next change.
func (r *Records) Outnumber(ctx context.Context, serial int64, itsMigration string) error {
	if serial <= r.Latest().Serial {
		return nil
	}
	state, err := r.Refresh(ctx)
	if err != nil || serial <= state.Serial {
		return err
	}
	r.mu.Lock()
	r.heard = max(r.heard, serial)
	r.mu.Unlock()
	if itsMigration == state.Migration && state.Stage != plan.None {
		_, err = r.Apply(ctx, migration.Noted{Text: "a node has heard of a later record than this one, so the control nodes' disks were put back"})
	}
	return err
}

// apply is Apply within a term, or by any node if term is 0.
func (r *Records) apply(ctx context.Context, term int64, event migration.Event) (Snapshot, error) {
	token := rand.Text()
	base, fresh := r.Latest(), false
	err := retry.Until(ctx, func() (bool, error) {
		var txn kv.Txn
		change, err := migration.Apply(base.State, event)
		if change != nil {
			txn, err = r.prepare(base, token, api.Operator(ctx), change)
		}
		if change != nil && err == nil {
			if term != 0 {
				txn.Unchanged[leaderKey] = term
			}
			var revision int64
			if revision, err = r.store.Commit(ctx, txn); err == nil {
				_, err = r.learn(txn.Put[stateKey], revision)
				return true, err
			}
		} else if fresh {
			return true, err
		}
		current, readErr := r.Refresh(ctx)
		switch {
		case readErr != nil:
			return false, readErr
		case current.token == token:
			return true, nil
		case errors.Is(err, kv.ErrConflict) && current.Revision == base.Revision && term != 0:
			return true, ErrDeposed
		case errors.Is(err, kv.ErrConflict) && current.Revision == base.Revision:
			return true, ErrUnproven
		}
		base, fresh = current, true
		return false, err
	})
	return r.Latest(), err
}

func (r *Records) prepare(base Snapshot, token, by string, e *migration.Change) (_ kv.Txn, err error) {
	r.mu.Lock()
	serial := max(base.Serial+1, r.heard+1, time.Now().UnixMicro())
	r.mu.Unlock()
	values := map[string]any{stateKey: storedState{State: *e.State, Token: token, Serial: serial, Version: stateVersion}}
	if e.Plan != nil {
		values[planKey] = e.Plan
	}
	if len(e.Stranded) > 0 {
		values[strandedPrefix+e.Stranded[0]] = e.Stranded
	}
	if e.Note != "" {
		values[fmt.Sprintf("%s%016x", eventPrefix, math.MaxInt64-base.Revision)] = api.Event{Time: time.Now().UTC(), By: cmp.Or(e.By, by), Text: e.Note}
	}
	txn := kv.Txn{Unchanged: map[string]int64{stateKey: base.Revision}, Put: map[string][]byte{}}
	for key, value := range values {
		if txn.Put[key], err = encode(value); err != nil {
			return kv.Txn{}, err
		}
	}
	if e.Plan != nil {
		if txn.Put[planKey] = r.sealer.Seal(txn.Put[planKey]); len(txn.Put[planKey]) > maxPlanBytes {
			return kv.Txn{}, fmt.Errorf("the tables' definitions take more than %d bytes compressed; migrate fewer at a time", maxPlanBytes)
		}
	}
	if e.IfProven {
		txn.Empty = []string{suspectPrefix, driftPrefix}
	}
	return txn, nil
}

// maxPlanBytes keeps the plan within etcd's default limit on a request.
const maxPlanBytes = 1 << 20

// History returns the latest events, newest first.
func (r *Records) History(ctx context.Context, limit int) ([]api.Event, error) {
	items, err := r.store.List(ctx, eventPrefix, "", limit)
	events := make([]api.Event, len(items))
	for i, item := range items {
		err = errors.Join(err, decode(item.Key, item.Value, &events[i]))
	}
	return events, err
}
