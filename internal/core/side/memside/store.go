// Package memside is an in-memory side, for tests of the migration core.
//
// A Store is one database, and each side opened on it stands for one process's
// connection. One mutex guards the Store and is never held while waiting. Calls
// wait only on channels and timers, so a Store that is made inside a
// testing/synctest bubble runs on the bubble's clock.
//
// A Store is stricter than a real database where that shows a caller's mistake:
// it forgets its log as soon as it is released, and refuses malformed batches.
package memside

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// Rule is a set of the rules that a store enforces.
type Rule uint8

// The rules that Options.Without can take out.
const (
	CursorCheck  Rule = 1 << iota // a batch must start from the stored cursor
	Discard                       // a load leaves an existing row alone
	Marker                        // a replayed delete leaves a marker during the copy
	GateClose                     // a closed gate refuses loads
	ForwardFence                  // a fence only moves forward
	Seal                          // replay and loads need a Standby fence
)

// Options describe a Store. Only Role is needed.
type Options struct {
	Role side.Role
	Kind Kind
	// Shards is 1 by default, and Lanes is Shards.
	Shards, Lanes int
	// Sliced lets many logs be open on a stream. Otherwise the newest takes over.
	Sliced bool
	// BatchChanges, if set, is the most changes in a LogBatch.
	BatchChanges int
	// MostVersions is that of its layout.
	MostVersions int
	// ChunkRows, if set, is the most rows in a Chunk.
	ChunkRows int
	// Gap is how long an application's commit is in the log before scans see
	// it and it is acknowledged.
	Gap time.Duration
	// Partial leaves the columns that a write did not change out of the log.
	Partial bool
	// UniqueIndexes enforces the tables' unique indexes. It needs one shard.
	UniqueIndexes bool
	// Reject, if set, says why the store cannot hold a row, or returns "".
	Reject func(t *record.Table, row record.Row) string
	// Risks, if set, lists the risks of the setup.
	Risks func() []side.Problem
	// Observer, if set, is told of each change as it happens.
	Observer Observer
	// Without breaks the store, so that a test can show that a rule matters.
	Without Rule
}

// Observer sees a store's changes in order. It is called under the store's
// mutex, and must not call the store.
type Observer interface {
	Wrote(shard int, table string, key record.Key, version Version)
	Fenced(shard int, fence side.Fence)
}

type noObserver struct{}

func (noObserver) Wrote(int, string, record.Key, Version) {}
func (noObserver) Fenced(int, side.Fence)                 {}

// Store is one database.
type Store struct {
	options Options

	mu       sync.Mutex
	hook     Hook
	tables   map[string]*record.Table // a source's catalog
	shards   []*shard
	restores uint64
	clock    side.Stamp    // of the latest transaction
	changed  chan struct{} // closed and replaced whenever a log may have news
}

// New returns an empty database.
func New(options Options) *Store {
	options.Shards = max(options.Shards, 1)
	options.Lanes = max(options.Lanes, options.Shards)
	if options.Observer == nil {
		options.Observer = noObserver{}
	}
	s := &Store{options: options, tables: map[string]*record.Table{}, changed: make(chan struct{})}
	for index := range options.Shards {
		s.shards = append(s.shards, newShard(index, options.Observer))
	}
	return s
}

// Open is a side.Opener. It ignores the URL. A source is also a side.Catalog
// and a side.TableCreator, and a target a side.Loader.
func (s *Store) Open(ctx context.Context, config side.Config) (side.Side, error) {
	return s.Opener("")(ctx, config)
}

// Opener is Open for one process, whose name the Hook sees in each Call.
func (s *Store) Opener(process string) side.Opener {
	return func(_ context.Context, config side.Config) (side.Side, error) {
		o := s.options
		if o.Lanes%o.Shards != 0 || o.UniqueIndexes && o.Shards > 1 {
			return side.Side{}, fmt.Errorf("memside: %d shards need a multiple of lanes, and no unique indexes", o.Shards)
		}
		config.Tables = slices.Clone(config.Tables)
		return (&conn{store: s, process: process, config: config}).side(), nil
	}
}

func (s *Store) enforces(rule Rule) bool { return s.options.Without&rule == 0 }

func (s *Store) shardOf(t *record.Table, key record.Key) int {
	return record.PartOf(t.Slot(key), s.options.Shards)
}

// width is the number of columns that a table has now.
func (s *Store) width(t *record.Table) int {
	if known := s.tables[t.Name]; known != nil {
		return len(known.Columns)
	}
	return len(t.Columns)
}

func (s *Store) wake() {
	close(s.changed)
	s.changed = make(chan struct{})
}

// settle waits until all that is in the log now is visible.
func (s *Store) settle(ctx context.Context) error {
	s.mu.Lock()
	var wait time.Duration
	for _, sh := range s.shards {
		wait = max(wait, time.Until(sh.visibleAt))
	}
	s.mu.Unlock()
	if wait == 0 {
		return nil
	}
	return retry.Sleep(ctx, wait)
}

// conn is one process's connection.
type conn struct {
	store   *Store
	process string
	config  side.Config
}

type (
	source struct{ *conn }
	target struct{ *conn }
)

func (c *conn) Layout() side.Layout {
	o := c.store.options
	return side.Layout{Shards: o.Shards, Lanes: o.Lanes, Sliced: o.Sliced, Direct: o.Kind == Direct, Stamped: o.Role == side.Target, MostVersions: o.MostVersions}
}

func (c *conn) Close() {}

// prepared returns a shard that has a record of this migration.
func (c *conn) prepared(index int) (*shard, error) {
	if index < 0 || index >= len(c.store.shards) {
		return nil, fmt.Errorf("memside: there is no shard %d", index)
	}
	sh := c.store.shards[index]
	if sh.migration == "" || sh.migration != c.config.Migration {
		return nil, side.ErrNotPrepared
	}
	return sh, nil
}
