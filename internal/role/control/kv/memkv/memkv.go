// Package memkv is an in-memory kv.Store, for tests of the control plane. It is
// safe for concurrent use, and never waits.
package memkv

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/tidemark/tidemark/internal/role/control/kv"
)

// Store is a kv.Store. The zero Store is empty.
type Store struct {
	mu       sync.Mutex
	items    map[string]kv.Item
	revision int64
}

// Get implements kv.Store.
func (s *Store) Get(_ context.Context, key string) (kv.Item, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	item := s.items[key]
	item.Key = key
	return item, nil
}

func (s *Store) withPrefix(prefix string) (items []kv.Item) {
	for key, item := range s.items {
		if strings.HasPrefix(key, prefix) {
			items = append(items, item)
		}
	}
	return items
}

// List implements kv.Store.
func (s *Store) List(_ context.Context, prefix, after string, limit int) ([]kv.Item, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	items := slices.DeleteFunc(s.withPrefix(prefix), func(item kv.Item) bool { return item.Key <= after })
	slices.SortFunc(items, func(a, b kv.Item) int { return strings.Compare(a.Key, b.Key) })
	return items[:min(len(items), limit)], nil
}

// Count implements kv.Store.
func (s *Store) Count(_ context.Context, prefix string) (int64, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return int64(len(s.withPrefix(prefix))), nil
}

// Commit implements kv.Store.
func (s *Store) Commit(_ context.Context, txn kv.Txn) (int64, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if ops := len(txn.Put) + len(txn.Delete); ops > kv.MaxOps {
		return 0, fmt.Errorf("%w: a transaction has %d operations", kv.ErrUnavailable, ops)
	}
	for key, revision := range txn.Unchanged {
		if s.items[key].Revision != revision {
			return 0, kv.ErrConflict
		}
	}
	if slices.ContainsFunc(txn.Empty, func(prefix string) bool { return len(s.withPrefix(prefix)) > 0 }) {
		return 0, kv.ErrConflict
	}
	if s.items == nil {
		s.items = map[string]kv.Item{}
	}
	s.revision++
	for key, value := range txn.Put {
		s.items[key] = kv.Item{Key: key, Value: value, Revision: s.revision, Created: cmp.Or(s.items[key].Created, s.revision)}
	}
	for _, key := range txn.Delete {
		delete(s.items, key)
	}
	if r := txn.DeleteRange; r != nil {
		maps.DeleteFunc(s.items, func(key string, _ kv.Item) bool { return r.First <= key && key <= r.Last })
	}
	return s.revision, nil
}

// NoSeal is a records.Sealer that leaves the plan in clear.
type NoSeal struct{}

// Seal returns plain as it is.
func (NoSeal) Seal(plain []byte) []byte { return plain }

// Open returns sealed as it is.
func (NoSeal) Open(sealed []byte) ([]byte, error) { return sealed, nil }
