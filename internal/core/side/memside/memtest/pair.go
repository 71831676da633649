// Package memtest sets the stage for scripted stories about the migration core:
// two in-memory sides with one table, and short verbs to act on them. Use it
// inside a testing/synctest bubble.
package memtest

import (
	"context"
	"slices"
	"sync"
	"testing"

	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/replay"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/core/side/memside"
)

// NoRow is the value of a key that holds nothing.
const NoRow = -1

// Pair is a prepared source and target. The source is live.
type Pair struct {
	plan.Direction
	Source, Target *memside.Store
	// Table has the columns id, value and note.
	Table *record.Table
	// Start is where StartReplay put the cursors.
	Start side.Positions

	t       *testing.T
	mu      sync.Mutex
	stalls  map[stall]chan struct{}
	accused []plan.Suspect
}

type stall struct {
	store  *memside.Store
	method string
}

// NewPair returns two empty sides.
func NewPair(t *testing.T, source, target memside.Options) *Pair {
	source.Role, target.Role = side.Source, side.Target
	p := &Pair{
		t: t, Source: memside.New(source), Target: memside.New(target), stalls: map[stall]chan struct{}{},
		Table: &record.Table{Name: "accounts", Key: []int{0}, Columns: []record.Column{
			{Name: "id", Type: record.Int64}, {Name: "value", Type: record.Int64}, {Name: "note", Type: record.Text},
		}},
	}
	p.Live, p.Standby = p.open(p.Source, p.Table), p.open(p.Target, p.Table)
	return p
}

// Add opens the sides again, with more tables.
func (p *Pair) Add(tables ...*record.Table) {
	tables = append(slices.Clip(tables), p.Table)
	p.Live, p.Standby = p.open(p.Source, tables...), p.open(p.Target, tables...)
}

func (p *Pair) open(store *memside.Store, tables ...*record.Table) side.Side {
	s, err := store.Open(p.t.Context(), side.Config{Migration: "story", Tables: tables, Placement: side.Placement{ByKey: true}})
	p.Must(err)
	if creator := s.As.TableCreator; creator != nil {
		for _, table := range tables {
			p.Must(creator.CreateTable(p.t.Context(), table))
		}
	}
	p.Must(s.Prepare(p.t.Context()))
	store.Intercept(func(ctx context.Context, call memside.Call, deliver func(context.Context) error) error {
		p.mu.Lock()
		resumed := p.stalls[stall{store, call.Method}]
		p.mu.Unlock()
		if resumed != nil {
			select {
			case <-resumed:
			case <-ctx.Done():
				return ctx.Err()
			}
		}
		return deliver(ctx)
	})
	return s
}

// Must fails the test on an error.
func (p *Pair) Must(err error) {
	p.t.Helper()
	if err != nil {
		p.t.Error(err)
	}
}

// Stall holds every call of one method on its way to a store, until resume.
func (p *Pair) Stall(store *memside.Store, method string) (resume func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	resumed := make(chan struct{})
	p.stalls[stall{store, method}] = resumed
	return func() { close(resumed) }
}

// Key returns a row's key.
func (p *Pair) Key(id int64) record.Key { return p.Table.AppendKey(nil, record.IntValue(id)) }

// Row returns a whole row.
func (*Pair) Row(id, value int64) record.Row {
	return record.NewRow(record.IntValue(id), record.IntValue(value), record.TextValue("note"))
}

// PutOp returns the op that writes a row.
func (p *Pair) PutOp(id, value int64) record.Op {
	return record.Op{Kind: record.Put, Table: p.Table, Key: p.Key(id), Row: p.Row(id, value)}
}

// GetOp returns the op that reads a row.
func (p *Pair) GetOp(id int64) record.Op {
	return record.Op{Kind: record.Get, Table: p.Table, Key: p.Key(id)}
}

// DeleteOp returns the op that deletes a row.
func (p *Pair) DeleteOp(id int64) record.Op {
	return record.Op{Kind: record.Delete, Table: p.Table, Key: p.Key(id)}
}

// Try runs a transaction on a side.
func (p *Pair) Try(s side.Side, ops ...record.Op) error {
	return s.Execute(p.t.Context(), 0, []side.Txn{ops})[0].Err
}

// Do commits a transaction on the source.
func (p *Pair) Do(ops ...record.Op) {
	p.t.Helper()
	p.Must(p.Try(p.Live, ops...))
}

// Put commits one row on the source.
func (p *Pair) Put(id, value int64) {
	p.t.Helper()
	p.Do(p.PutOp(id, value))
}

// SkipTo fills the source's log with commits to another table, up to a position.
func (p *Pair) SkipTo(commit int64) {
	head, err := p.Live.Head(p.t.Context(), 0)
	p.Must(err)
	other := &record.Table{Name: "other", Key: p.Table.Key, Columns: p.Table.Columns}
	for range commit - int64(head.Commit) {
		p.Source.Write(other, p.Key(0), nil)
	}
}

// StartReplay sets the target's cursors, of generation 1, to the source's heads.
func (p *Pair) StartReplay() {
	p.Start = side.Positions{}
	for stream := range p.Live.Layout().Shards {
		head, err := p.Live.Head(p.t.Context(), stream)
		p.Must(err)
		p.Start[stream] = head
	}
	for shard := range p.Standby.Layout().Shards {
		p.Must(p.Standby.SetCursors(p.t.Context(), shard, p.StartCursors(shard, 1, p.Start)))
	}
}

// MoveGates takes the table through steps of generation 1, on every target shard.
func (p *Pair) MoveGates(steps ...side.GateStep) {
	loader := p.Standby.As.Loader
	for _, step := range steps {
		for shard := range p.Standby.Layout().Shards {
			p.Must(loader.MoveGates(p.t.Context(), shard, []*record.Table{p.Table}, side.Gate{Generation: 1, Step: step}))
		}
	}
}

// FeedConfig describes a feed of the source's first stream, from Start.
func (p *Pair) FeedConfig() replay.Config {
	config := replay.Config{
		Direction: p.Direction, State: &plan.State{Live: side.Source, Generation: 1},
		Accuse: p.Accuse, Lag: &replay.Gauge{}, Counts: &replay.Counts{},
	}
	for range p.Lanes(config.Feed) {
		config.Checkpoints = append(config.Checkpoints, plan.Checkpoint{Cursor: side.Cursor{Generation: 1, Position: p.Start[0]}, Proven: p.Start[0]})
		config.Followers = append(config.Followers, noFollower{})
	}
	return config
}

// Replay runs the feed of FeedConfig until it fails.
func (p *Pair) Replay(ctx context.Context) error { return p.Run(ctx, replay.NewFeed(p.FeedConfig())) }

// Run runs a feed until it fails.
func (p *Pair) Run(ctx context.Context, feed *replay.Feed) error {
	log, err := p.Live.OpenLog(ctx, side.LogRequest{After: feed.Start()})
	if err != nil {
		return err
	}
	defer log.Close()
	return feed.Run(ctx, log)
}

type noFollower struct{}

func (noFollower) Inherit(side.Position)                                          {}
func (noFollower) Hurry(side.Position)                                            {}
func (noFollower) Replacing(context.Context, []side.Change, replay.Rewrite) error { return nil }
func (noFollower) Applied([]side.Change, []side.Rejection, side.Position)         {}
func (noFollower) Turn(context.Context, replay.Rewrite) error                     { return nil }
func (noFollower) Prove(context.Context, replay.Rewrite) error                    { return nil }
func (noFollower) Wake() <-chan struct{}                                          { return nil }

// Accuse is a plan.Accuser that keeps the suspects for Accused.
func (p *Pair) Accuse(_ context.Context, suspects []plan.Suspect) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.accused = append(p.accused, suspects...)
	return nil
}

// Accused returns every suspect so far.
func (p *Pair) Accused() []plan.Suspect {
	p.mu.Lock()
	defer p.mu.Unlock()
	return slices.Clone(p.accused)
}

// History returns the values that a row has held in a store, oldest first.
func (p *Pair) History(store *memside.Store, id int64) []int64 {
	var values []int64
	for _, version := range store.History(p.Table, p.Key(id)) {
		value := int64(NoRow)
		if version.Row != nil {
			value = version.Row.Values(nil, 2)[1].Int()
		}
		values = append(values, value)
	}
	return values
}

// Value returns the value that a row holds in a store.
func (p *Pair) Value(store *memside.Store, id int64) int64 {
	history := append([]int64{NoRow}, p.History(store, id)...)
	return history[len(history)-1]
}
