package lsm

import (
	"bytes"
	"errors"
	"io"

	"github.com/cockroachdb/pebble/v2"
	"github.com/zeebo/xxh3"
)

const (
	// maxSteps is how many keys a Stepper passes one by one before it seeks.
	maxSteps = 16
	// RunKeys or more keys that a client asks for in rising order are taken for neighbours.
	RunKeys = 16
)

// Stepper says which of some rising keys are stored. It moves only when it has
// fallen behind, so keys that meet nothing stored cost one seek in all.
type Stepper struct {
	*pebble.Iterator
	started bool
}

// Has leaves the iterator at the key if it is stored.
func (s *Stepper) Has(key []byte) bool {
	if !s.started {
		s.started = true
		s.SeekGE(key)
	}
	for steps := 0; s.Valid(); steps++ {
		if order := bytes.Compare(s.Key(), key); order >= 0 {
			return order == 0
		} else if steps < maxSteps {
			s.NextPrefix() // Next would pass each old version of a hot key
		} else {
			s.SeekGE(key)
		}
	}
	return false
}

// Source is a Snapshot, or a DB that takes no commit while its Finders are open.
type Source interface{ NewFinder() *Finder }

// Finder reads keys of the DB's key space. Keys in rising order cost the least.
type Finder struct {
	// Run says that the keys rise and are mostly neighbours, so that it pays to step.
	Run bool
	// Quick lets a recent write answer from its copy in memory. A check of what is stored leaves it unset.
	Quick bool

	db       *DB
	reader   pebble.Reader
	snapshot *Snapshot
	// commits is a number of commits that reader holds at least.
	commits uint64
	// A key last written up to the commit settled is the same in reader and in files.
	settled uint64
	files   *pebble.Iterator
	stepper Stepper
	// lent ends the life of the last value that reader gave.
	lent io.Closer
}

// NewFinder implements Source.
func (db *DB) NewFinder() *Finder {
	return &Finder{db: db, reader: db, commits: db.commits.Load(), settled: db.filed.Load()}
}

// NewFinder returns a finder that keeps the snapshot until it is closed itself.
func (s *Snapshot) NewFinder() *Finder {
	s.users.Add(1)
	return &Finder{db: s.db, reader: s, snapshot: s, commits: s.commits, settled: min(s.commits, s.db.filed.Load())}
}

// Find returns a key's value, which lasts until the next call.
func (f *Finder) Find(key []byte) (value []byte, found bool, err error) {
	if f.Run {
		return f.step(key)
	}
	hash := xxh3.Hash(key)
	if f.Quick {
		if write := f.recentWrite(hash, key); write != nil {
			return write.value, write.value != nil, nil
		}
	}
	if f.files == nil && f.isSettled(hash) {
		if f.files, err = f.db.NewIter(f.options(true)); err != nil {
			return nil, false, err
		}
	}
	// The check must follow the making of files, which may hold later commits than the snapshot.
	if f.files != nil && f.isSettled(hash) {
		return valueAt(f.files, f.files.SeekPrefixGE(key))
	}
	// Unlike a seek, this stops at the first memtable or level that has the key.
	if err := f.giveBack(); err != nil {
		return nil, false, err
	}
	if value, f.lent, err = f.reader.Get(key); errors.Is(err, pebble.ErrNotFound) {
		return nil, false, nil
	}
	return value, err == nil, err
}

// Holds reports whether a key of any space has a value, or has none if that is nil. The last value found stays valid.
func (f *Finder) Holds(key, want []byte) (bool, error) {
	value, closer, err := f.reader.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return want == nil, nil
	} else if err != nil {
		return false, err
	}
	return want != nil && bytes.Equal(value, want), closer.Close()
}

func (f *Finder) step(key []byte) (value []byte, found bool, err error) {
	if f.stepper.Iterator == nil {
		if f.stepper.Iterator, err = f.reader.NewIter(f.options(false)); err != nil {
			return nil, false, err
		}
	}
	return valueAt(f.stepper.Iterator, f.stepper.Has(key))
}

func (f *Finder) options(filesOnly bool) *pebble.IterOptions {
	return &pebble.IterOptions{LowerBound: []byte{f.db.space}, UpperBound: []byte{f.db.space + 1}, OnlyReadGuaranteedDurable: filesOnly}
}

func (f *Finder) isSettled(hash uint64) bool { return f.db.unchanged(hash, f.settled) }

func valueAt(it *pebble.Iterator, found bool) ([]byte, bool, error) {
	if !found {
		return nil, false, it.Error()
	}
	value, err := it.ValueAndErr()
	return value, err == nil, err
}

func (f *Finder) giveBack() (err error) {
	if f.lent != nil {
		err, f.lent = f.lent.Close(), nil
	}
	return err
}

// Close ends the life of the last value.
func (f *Finder) Close() error {
	err := f.giveBack()
	for _, it := range [...]*pebble.Iterator{f.files, f.stepper.Iterator} {
		if it != nil {
			err = errors.Join(err, it.Close())
		}
	}
	if f.snapshot != nil {
		err = errors.Join(err, f.snapshot.Close())
	}
	return err
}
