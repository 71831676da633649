package shard

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tidemark/tidemark/internal/engine/docstore/pagefiles"
	"github.com/tidemark/tidemark/internal/engine/lsm"
)

const pagesDir = "pages"

// store is all that a replica stores: Pebble, and the files that its index of pages names.
type store struct {
	*lsm.DB
	files *pagefiles.Files
	// fault is the first failure to read a page or a blob.
	fault atomic.Pointer[error]
}

func openStore(dir string) (*store, error) {
	db, err := lsm.Open(dir, pebbleOptions(), byte(documentSpace))
	if err != nil {
		return nil, err
	}
	files, err := pagefiles.Open(filepath.Join(dir, pagesDir))
	if err != nil {
		return nil, errors.Join(err, db.Close())
	}
	return &store{DB: db, files: files}, nil
}

func (s *store) Close() error { return errors.Join(s.DB.Close(), s.files.Close()) }

// patrol is lsm.DB.Patrol, and also sees that no file of pages has gone from under its open handle.
func (s *store) patrol(bytes int64, begin bool) error {
	if !begin {
		return s.Patrol(bytes, false)
	}
	if err := s.files.CheckNames(); err != nil {
		return s.damaged(err)
	}
	return s.Patrol(bytes, true)
}

// damaged notes a failure to read pages or a blob. One that may pass is no damage, but stops the replica too.
func (s *store) damaged(err error) error {
	if lsm.IsDamage(err) || errors.Is(err, os.ErrNotExist) || errors.Is(err, errPageSum) {
		err = fmt.Errorf("%w: %w", lsm.ErrDamaged, err)
	}
	s.fault.CompareAndSwap(nil, &err)
	return err
}

func (s *store) stored() *store { return s }

// moment is a store at one moment.
type moment struct {
	*lsm.Snapshot
	store *store
	lease *pagefiles.Lease
}

// NewSnapshot returns a moment, for the caller to close.
func (s *store) NewSnapshot() *moment {
	lease := s.files.Lease()
	return &moment{Snapshot: s.DB.NewSnapshot(), store: s, lease: lease}
}

func (m *moment) stored() *store { return m.store }

func (m *moment) Close() error {
	defer m.lease.End()
	return m.Snapshot.Close()
}

// source is a moment, or the store itself under Shard.mu.
type source interface {
	pebble.Reader
	lsm.Source
	stored() *store
}
