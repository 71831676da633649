// Package read reads PostgreSQL: its rows, by scans, lookups and audits, and its log, over package wal.
package read

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/tidemark/tidemark/internal/connector/postgres/store"
)

// Reader reads one database. It may be used from many goroutines.
type Reader struct {
	*store.Store

	lockShares sync.Map    // of a table's OID to its lockShare
	crowded    atomic.Bool // whether the server has run out of room for locks

	sizing   sync.Mutex
	rowBytes map[scanKind]int // the mean size of the rows last scanned, under sizing
}

// New returns the Reader of a database.
func New(db *store.Store) *Reader {
	return &Reader{Store: db, rowBytes: map[scanKind]int{}}
}

// Settle implements side.Reader.
func (s *Reader) Settle(ctx context.Context) error {
	relations, _, err := s.DescribeConfigured(ctx)
	if err != nil {
		return err
	}
	return s.State.Settle(ctx, store.OIDsOf(relations))
}
