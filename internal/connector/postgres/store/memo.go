package store

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/base/chansync"
	"github.com/tidemark/tidemark/internal/connector/postgres/catalog"
	"github.com/tidemark/tidemark/internal/connector/postgres/state"
	"github.com/tidemark/tidemark/internal/core/side"
)

const (
	// MemoLife bounds how long a change goes unseen that no catalog shows, such as that of a collation's library.
	MemoLife = time.Minute
	memoKeys = 16
)

// Memo remembers what has been worked out from the catalogs, for as long as they stay the same. A migration
// asks every few seconds, and with hundreds of tables each answer costs the server a good part of a second.
type Memo[T any] struct {
	mu      chansync.Lock
	version string
	since   time.Time
	known   map[string]T
}

// NewMemo returns an empty Memo.
func NewMemo[T any]() *Memo[T] { return &Memo[T]{mu: chansync.NewLock()} }

// Get returns work's result, which its callers share. It keeps no failure.
func (m *Memo[T]) Get(ctx context.Context, db state.State, key string, work func() (T, error)) (result T, err error) {
	if err := m.mu.Acquire(ctx); err != nil {
		return result, err
	}
	defer m.mu.Release()
	version, err := db.CatalogVersion(ctx)
	if err != nil {
		return result, err
	}
	if version != m.version || time.Since(m.since) > MemoLife || len(m.known) > memoKeys {
		m.version, m.since, m.known = version, time.Now(), map[string]T{}
	}
	if result, found := m.known[key]; found {
		return result, nil
	}
	if result, err = work(); err != nil {
		return result, err
	}
	// Work may have seen a table that is dropped next, which would bring the old version back.
	if after, err := db.CatalogVersion(ctx); err == nil && after == version {
		m.known[key] = result
	}
	return result, nil
}

// Once runs work unless it has succeeded under the present catalogs.
func Once(ctx context.Context, m *Memo[bool], db state.State, key string, work func() error) error {
	_, err := m.Get(ctx, db, key, func() (bool, error) { return true, work() })
	return err
}

type description struct {
	relations []*catalog.Relation
	problems  []side.Problem
}

// Load is catalog.Load, less the tables that an earlier wave has moved. The caller must not change the relations.
func (s *Store) Load(ctx context.Context, names []string) ([]*catalog.Relation, []side.Problem, error) {
	d, err := s.described.Get(ctx, s.State, fmt.Sprintf("%q", names), func() (d description, err error) {
		if d.relations, d.problems, err = catalog.Load(ctx, s.Pools.Control, names); err == nil && !s.Config.DescribeMoved {
			err = s.refuseMoved(ctx, &d)
		}
		return d, err
	})
	return d.relations, slices.Clone(d.problems), err
}
