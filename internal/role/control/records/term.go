package records

import (
	"context"
	"errors"
	"maps"
	"sync/atomic"

	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/core/witness"
	"github.com/tidemark/tidemark/internal/role/control/kv"
	"github.com/tidemark/tidemark/internal/role/control/migration"
)

const (
	leaderKey   = "leader"
	pulseKey    = "pulse"
	progressKey = "progress"
	marksKey    = "marks"
	sightingKey = "sighting"
	turnPrefix  = "turn/"
)

// Pulse is the leader's latest sign of life.
type Pulse struct {
	// Address is where the leader serves, and is empty if there never was one.
	Address string `json:"address"`
	// CutOff says that the leader cannot reach a side, and gives way to a node that can.
	CutOff bool `json:"cut_off,omitempty"`
	// Releasing says that the leader is taking tables out, which no side serves until it has done so.
	Releasing bool  `json:"releasing,omitempty"`
	Revision  int64 `json:"-"`
}

// Pulse reads the pulse.
func (r *Records) Pulse(ctx context.Context) (Pulse, error) {
	item, err := r.store.Get(ctx, pulseKey)
	pulse := Pulse{Revision: item.Revision}
	return pulse, errors.Join(err, decode(pulseKey, item.Value, &pulse))
}

// Term is one control node's time as leader. Its writes fail with
// kv.ErrConflict once another has taken over.
type Term struct {
	*Records
	// Number is higher than that of every earlier term.
	Number   int64
	address  string
	batches  atomic.Uint32
	releases atomic.Int32
}

// TakeOver starts a term, if the pulse is still the one given.
func (r *Records) TakeOver(ctx context.Context, last Pulse, address string) (*Term, error) {
	pulse, err := encode(Pulse{Address: address})
	if err != nil {
		return nil, err
	}
	number, err := r.store.Commit(ctx, kv.Txn{
		Unchanged: map[string]int64{pulseKey: last.Revision},
		Put:       map[string][]byte{leaderKey: pulse, pulseKey: pulse},
	})
	return &Term{Records: r, Number: number, address: address}, err
}

func (t *Term) commit(ctx context.Context, txn kv.Txn) error {
	if txn.Unchanged == nil {
		txn.Unchanged = map[string]int64{}
	}
	txn.Unchanged[leaderKey] = t.Number
	_, err := t.store.Commit(ctx, txn)
	return err
}

// Apply is Records.Apply for as long as the term lasts, for any event but a switch's commit.
// A leader that has been replaced would decide from a board that is out of date.
func (t *Term) Apply(ctx context.Context, event migration.Event) (Snapshot, error) {
	return t.apply(ctx, t.Number, event)
}

// takeTurn returns the condition for one round of writes to a kind of record.
// A write whose answer was lost may still be on its way, and must not land on
// top of a later round.
func (t *Term) takeTurn(ctx context.Context, kind string) (map[string]int64, error) {
	key := turnPrefix + kind
	revision, err := t.store.Commit(ctx, kv.Txn{Unchanged: map[string]int64{leaderKey: t.Number}, Put: map[string][]byte{key: {plainFormat}}})
	return map[string]int64{key: revision}, err
}

// Beat shows that the leader is alive.
func (t *Term) Beat(ctx context.Context, cutOff bool) error {
	pulse, err := encode(Pulse{Address: t.address, CutOff: cutOff, Releasing: t.releases.Load() > 0})
	if err != nil {
		return err
	}
	return t.commit(ctx, kv.Txn{Put: map[string][]byte{pulseKey: pulse}})
}

// Releasing has the pulse say so while do runs, so that no control node stops meanwhile.
func (t *Term) Releasing(ctx context.Context, do func() error) error {
	t.releases.Add(1)
	defer t.releases.Add(-1)
	if err := t.Beat(ctx, false); err != nil {
		return err
	}
	return do()
}

// LoadProgress reads the saved progress, if there is any.
func (t *Term) LoadProgress(ctx context.Context, progress any) error {
	item, err := t.store.Get(ctx, progressKey)
	return errors.Join(err, decode(progressKey, item.Value, progress))
}

// SaveProgress stores progress, if the state still has this revision. Calls must
// not overlap.
func (t *Term) SaveProgress(ctx context.Context, stateRevision int64, progress any) error {
	return t.saveInTurn(ctx, progressKey, progress, map[string]int64{stateKey: stateRevision})
}

// LoadMarks reads the saved marks.
func (r *Records) LoadMarks(ctx context.Context) (witness.Knowledge, error) {
	marks := witness.Knowledge{}
	item, err := r.store.Get(ctx, marksKey)
	err = errors.Join(err, decode(marksKey, item.Value, &marks))
	return marks, err
}

// SaveMarks stores marks. Calls must not overlap.
func (t *Term) SaveMarks(ctx context.Context, marks witness.Knowledge) error {
	return t.saveInTurn(ctx, marksKey, marks, nil)
}

// LoadSighting reads how the source's closed tables were last seen: on its primary, or on a former one after the named migration.
func (t *Term) LoadSighting(ctx context.Context, after string) (seen side.Sighting, err error) {
	item, err := t.store.Get(ctx, sightingKey+after)
	err = errors.Join(err, decode(sightingKey, item.Value, &seen))
	return seen, err
}

// SaveSighting stores that. Calls must not overlap.
func (t *Term) SaveSighting(ctx context.Context, after string, seen side.Sighting) error {
	return t.saveInTurn(ctx, sightingKey+after, seen, nil)
}

func (t *Term) saveInTurn(ctx context.Context, key string, v any, unchanged map[string]int64) error {
	value, err := encode(v)
	if err != nil {
		return err
	}
	turn, err := t.takeTurn(ctx, key)
	if err != nil {
		return err
	}
	maps.Copy(turn, unchanged)
	return t.commit(ctx, kv.Txn{Unchanged: turn, Put: map[string][]byte{key: value}})
}
