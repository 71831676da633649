package shard

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/tidemark/tidemark/internal/engine/lsm"
	"github.com/tidemark/tidemark/internal/engine/raftlog"
)

const (
	restoreBatchBytes = 4 << 20
	maxStoredBytes    = 2 * raftlog.MaxEntryBytes
)

// snapshot writes the format's version, then each key and value in order, each
// after its length as a uvarint, and last an empty key. It has no pages: their
// documents are written as if Pebble held them. Nor has it a roll, but a note for each document that has vanished.
type snapshot struct {
	*moment
	mayCopyDamage func(collections []string) error
}

// Snapshot captures the whole state, checksums and sums included, so that a
// replica made from a damaged one knows of the damage too.
func (s *Shard) Snapshot() (raftlog.Snapshot, error) {
	return snapshot{s.db.NewSnapshot(), s.MayCopyDamage}, nil
}

func (s snapshot) Write(w io.Writer) error {
	c, err := readControl(s)
	if err != nil {
		return err
	}
	seen := census{}
	for name := range c.collections {
		seen[name] = new(checked)
	}
	out := bufio.NewWriterSize(w, 1<<20)
	err = out.WriteByte(formatVersion)
	write := func(key, value []byte) bool {
		if space(key[0]) == progressSpace {
			value = append([]byte{formatVersion}, value[1:]...)
		}
		for _, b := range [...][]byte{key, value} {
			_, _ = out.Write(binary.AppendUvarint(out.AvailableBuffer(), uint64(len(b)))) // the next call repeats its error
			_, err = out.Write(b)
		}
		return err == nil
	}
	var value []byte
	documents := documentSpace.all()
	_, before := bounds{[]byte{0}, documents.lower}.walk(s, true, write)
	_, within := documents.holdings(s, true, func(key []byte, f found) bool {
		seen.add(key, f, c.brand())
		value = f.appendValue(value[:0], key)
		return write(key, value)
	})
	_, between := bounds{documents.upper, pageSpace.first()}.walk(s, true, write)
	_, after := bounds{rollSpace.all().upper, lsm.End}.walk(s, true, write)
	if err = errors.Join(err, before, within, between, after); err != nil {
		return err
	}
	if err := s.vet(seen); err != nil {
		return err
	}
	return errors.Join(out.WriteByte(0), out.Flush())
}

// census is what a walk over all documents has found of each declared collection.
type census map[string]*checked

type checked struct {
	sum     uint64
	changed bool
}

func (c census) add(storedKey []byte, f found, brand uint64) {
	name, _, _ := bytes.Cut(storedKey[1:], []byte{0})
	if of := c[string(name)]; of != nil {
		sum, untold := f.audit(storedKey, brand)
		of.sum, of.changed = of.sum+sum, of.changed || untold
	}
}

// vet asks mayCopyDamage if the documents are not what the checksums and the sums say.
func (s snapshot) vet(seen census) error {
	for name, of := range seen {
		overwritten, sound, err := finishScrub(s, &scrubPlace{Collection: name, Sum: of.sum}, nil)
		if err != nil {
			return err
		} else if (of.changed || !sound || len(overwritten) > 0) && s.mayCopyDamage != nil {
			return s.mayCopyDamage(slices.Collect(maps.Keys(seen)))
		}
	}
	return nil
}

// Restore replaces the whole state. Progress is the last key, so a restore that
// is cut short leaves a shard that has applied nothing.
func (s *Shard) Restore(index uint64, r io.Reader) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.control.Store(nil)
	in := bufio.NewReaderSize(r, 1<<20)
	if version, err := in.ReadByte(); err != nil {
		return err
	} else if version != formatVersion {
		return fmt.Errorf("the snapshot has format version %d, and this program reads only version %d", version, formatVersion)
	}
	if err := s.db.Erase(); err != nil {
		return err
	}
	for more := true; more; {
		var err error
		if more, err = s.restoreBatch(in); err != nil {
			return err
		}
	}
	if err := errors.Join(s.db.Flush(), s.reload()); err != nil {
		return err
	}
	s.wiped.Raise()
	if s.progress.Applied != index {
		return fmt.Errorf("the snapshot for command %d holds the state at command %d", index, s.progress.Applied)
	}
	return nil
}

func (s *Shard) restoreBatch(in *bufio.Reader) (more bool, err error) {
	batch := s.db.NewBatch(restoreBatchBytes)
	defer batch.Close()
	var key, value []byte
	for batch.Len() < restoreBatchBytes {
		if key, err = readString(in, key); err != nil {
			return false, err
		} else if len(key) == 0 {
			break
		}
		if value, err = readString(in, value); err != nil {
			return false, err
		}
		if err := batch.Set(key, value, nil); err != nil {
			return false, err
		}
	}
	return len(key) > 0, batch.Commit()
}

func readString(in *bufio.Reader, space []byte) ([]byte, error) {
	size, err := binary.ReadUvarint(in)
	if err != nil {
		return nil, err
	}
	if size > maxStoredBytes {
		return nil, fmt.Errorf("the snapshot has a value of %d bytes", size)
	}
	b := slices.Grow(space[:0], int(size))[:size]
	_, err = io.ReadFull(in, b)
	return b, err
}
