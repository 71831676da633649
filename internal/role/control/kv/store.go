// Package kv is the little of etcd that the control plane uses.
package kv

import (
	"context"
	"errors"
)

// MaxOps is the most puts and deletes in one Txn.
const MaxOps = 120

var (
	// ErrConflict says that a Txn's conditions did not hold, and nothing was written.
	ErrConflict = errors.New("the control state changed meanwhile")
	// ErrUnavailable marks every other failure of a Store.
	ErrUnavailable = errors.New("etcd failed")
)

// Item is a key's value, and the revision that wrote it: 0 if there is none.
type Item struct {
	Key      string
	Value    []byte
	Revision int64
	// Created is the revision since which the key has been there.
	Created int64
}

// Txn is an atomic, conditional write.
type Txn struct {
	// Unchanged has the revision that each key must have, and Empty the
	// prefixes that must have no keys.
	Unchanged map[string]int64
	Empty     []string

	Put    map[string][]byte
	Delete []string
	// DeleteRange removes the keys from First to Last. It holds up the store in
	// proportion to their number.
	DeleteRange *Range
}

// Range is the keys from First to Last, both included.
type Range struct{ First, Last string }

// Store is a durable, linearizable map. Its calls give up within seconds.
type Store interface {
	Get(ctx context.Context, key string) (Item, error)
	// List returns, in order, up to limit items with a prefix whose keys follow after.
	List(ctx context.Context, prefix, after string, limit int) ([]Item, error)
	Count(ctx context.Context, prefix string) (int64, error)
	// Commit returns the revision that it wrote. After an error other than
	// ErrConflict, the Txn may yet commit.
	Commit(ctx context.Context, txn Txn) (int64, error)
}
