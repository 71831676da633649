package lsm

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
)

// ErrDamaged says that a file does not hold what was written to it.
var ErrDamaged = errors.New("a stored file is damaged")

// ErrOwnRecords says that a node cannot do without what was damaged.
var ErrOwnRecords = errors.New("the damage has struck the node's own records, and not only rows")

var errNoFile = os.ErrNotExist

// IsDamage tells a read that failed for what is on the disk from one that may work next time.
func IsDamage(err error) bool {
	return errors.Is(err, ErrDamaged) || pebble.IsCorruptionError(err) ||
		errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, syscall.EIO)
}

// openUnchecked opens a database for reading, whatever files it lacks, and notes those that it should have.
func openUnchecked(dir string, options *pebble.Options, fs *files) (*pebble.DB, error) {
	options = options.Clone()
	options.FS, options.ReadOnly, options.DisableConsistencyCheck = fs, true, true
	options.EventListener = &pebble.EventListener{DataCorruption: func(pebble.DataCorruptionInfo) {}}
	db, err := pebble.Open(dir, options)
	if IsDamage(err) {
		return nil, fs.damaged(dir, err)
	} else if err != nil {
		return nil, err
	}
	version := db.DebugCurrentVersion()
	for _, level := range version.Levels {
		for table := range level.All() {
			fs.remember(filepath.Join(dir, table.TableBacking.DiskFileNum.String()+".sst"), content{bytes: int64(table.TableBacking.Size)})
		}
	}
	for file := range version.BlobFiles.All() {
		fs.remember(filepath.Join(dir, file.Physical.FileNum.String()+".blob"), content{bytes: int64(file.Physical.Size)})
	}
	return db, nil
}

// list notes the files that a database should have, if there is one.
func (fs *files) list(dir string, options *pebble.Options) error {
	found, err := pebble.Peek(dir, fs)
	if errors.Is(err, errNoFile) || err == nil && !found.Exists {
		return nil
	}
	db, err := openUnchecked(dir, options, fs)
	if err != nil {
		return err
	}
	return db.Close()
}

// Wreck is a damaged database, open for reading.
type Wreck struct{ *pebble.DB }

// OpenWreck opens a database that has failed with ErrDamaged. It fails so too if the list of files cannot be read.
func OpenWreck(dir string, options *pebble.Options) (Wreck, error) {
	fs := newFiles()
	if err := fs.list(dir, options); err != nil {
		return Wreck{}, err
	}
	// Pebble panics on a blob file that was not there when it opened, and takes an empty one for damage.
	for name := range fs.known {
		if _, err := os.Stat(name); errors.Is(err, errNoFile) {
			if err := os.WriteFile(name, nil, 0o600); err != nil {
				return Wreck{}, err
			}
		}
	}
	db, err := openUnchecked(dir, options, fs)
	return Wreck{db}, err
}

// Survey visits every key of a space that can be read, in order, and returns the
// ranges of those that cannot, without the space's byte. A range runs from one
// readable key to the next. No older version shows through it.
func (w Wreck) Survey(space byte, visit func(key, value []byte) error) (lost Ranges, err error) {
	s := surveyor{db: w.DB, upper: []byte{space + 1}, visit: visit}
	for from := []byte{space}; from != nil && err == nil; {
		if from, err = s.walk(from); from != nil {
			var next []byte
			next, err = s.resumeAfter(from)
			s.lose(from, next)
			from = next
		}
	}
	return s.lost, err
}

type surveyor struct {
	db    *pebble.DB
	upper []byte
	visit func(key, value []byte) error
	lost  Ranges
}

// lose adds a range. A nil end is that of the space.
func (s *surveyor) lose(from, to []byte) {
	r := Range{From: bytes.Clone(from[1:])}
	if to != nil {
		r.To = bytes.Clone(to[1:])
	}
	s.lost = append(s.lost, r)
}

// walk visits keys until the iterator fails, and returns the least key that it may have missed.
func (s *surveyor) walk(from []byte) (failedAt []byte, err error) {
	it, err := s.db.NewIter(&pebble.IterOptions{LowerBound: from, UpperBound: s.upper})
	if err != nil {
		return nil, err
	}
	next := bytes.Clone(from)
	for ok := it.First(); ok; ok = it.Next() {
		next = append(append(next[:0], it.Key()...), 0)
		// A value that lies apart from its key is lost alone, and leaves the iterator whole.
		lazy := it.LazyValue()
		value, _, err := lazy.Value(nil)
		if IsDamage(err) {
			s.lose(it.Key(), next)
			continue
		} else if err == nil {
			err = s.visit(it.Key(), value)
		}
		if err != nil {
			return nil, errors.Join(err, it.Close())
		}
	}
	if err = it.Close(); IsDamage(err) {
		return next, nil
	}
	return nil, err
}

// resumeAfter returns the first key from which a walk works again, or nil. It
// seeks ever further on, and then steps back to the damage.
func (s *surveyor) resumeAfter(failedAt []byte) ([]byte, error) {
	for _, probe := range probesAfter(failedAt) {
		first, err := s.stepBack(failedAt, probe)
		if first != nil || err != nil {
			return first, err
		}
	}
	return nil, nil
}

// probesAfter returns rising keys of the same space, each about twice as far on as the last.
func probesAfter(key []byte) (probes [][]byte) {
	const deepest = 256
	key = append(slices.Clip(key[:min(len(key), deepest)]), 0)
	for i := len(key) - 1; i > 0; i-- {
		for step := 1; int(key[i])+step <= 0xFF; step *= 2 {
			probes = append(probes, append(bytes.Clone(key[:i]), key[i]+byte(step)))
		}
	}
	return probes
}

// stepBack returns nil unless the keys from probe on can be read, and then the least key that is joined to them.
func (s *surveyor) stepBack(failedAt, probe []byte) (first []byte, err error) {
	it, err := s.db.NewIter(&pebble.IterOptions{LowerBound: failedAt, UpperBound: s.upper})
	if err != nil {
		return nil, err
	}
	if it.SeekGE(probe); it.Error() == nil && bytes.Compare(probe, failedAt) > 0 {
		first = probe
		for ok := it.SeekLT(probe); ok && bytes.Compare(it.Key(), failedAt) > 0; ok = it.Prev() {
			first = append(first[:0], it.Key()...)
		}
	}
	if err = it.Close(); IsDamage(err) {
		err = nil
	}
	return first, err
}

// Copier fills a new database with what a survey visits.
type Copier struct {
	*DB
	batch *Batch
}

// NewCopier creates a database, for the caller to Finish.
func NewCopier(dir string, options *pebble.Options, space byte) (*Copier, error) {
	db, err := Open(dir, options, space)
	if err != nil {
		return nil, err
	}
	return &Copier{DB: db, batch: db.NewBatch(0)}, nil
}

// Put adds a key.
func (c *Copier) Put(key, value []byte) error {
	const batchBytes = 4 << 20
	if err := c.batch.Set(key, value, nil); err != nil || c.batch.Len() < batchBytes {
		return err
	}
	return c.Commit()
}

// Commit makes the keys so far visible.
func (c *Copier) Commit() error {
	full := c.batch
	full.Bulk, c.batch = true, c.NewBatch(0)
	return errors.Join(full.Commit(), full.Close())
}

// Whole copies a space that the store cannot do without.
func (c *Copier) Whole(from Wreck, space byte) error {
	lost, err := from.Survey(space, c.Put)
	if err == nil && len(lost) > 0 {
		err = fmt.Errorf("%w (key space %q)", ErrOwnRecords, space)
	}
	return err
}

// Finish makes the database durable, and closes it.
func (c *Copier) Finish() error {
	return errors.Join(c.Commit(), c.batch.Close(), c.Flush(), c.Close())
}
