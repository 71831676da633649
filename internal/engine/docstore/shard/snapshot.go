package shard

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/tidemark/tidemark/internal/engine/lsm"
	"github.com/tidemark/tidemark/internal/engine/raftlog"
)

const (
	restoreBatchBytes = 4 << 20
	maxStoredBytes    = 2 * raftlog.MaxEntryBytes
)

var everything = bounds{[]byte{0}, lsm.End}

// snapshot writes the format's version, then each key and value in order, each
// after its length as a uvarint, and last an empty key.
type snapshot struct{ *lsm.Snapshot }

// Snapshot captures the whole state, checksums and sums included, so that a
// replica made from a damaged one knows of the damage too.
func (s *Shard) Snapshot() (raftlog.Snapshot, error) { return snapshot{s.db.NewSnapshot()}, nil }

func (s snapshot) Write(w io.Writer) error {
	buffer := []byte{formatVersion}
	var err error
	_, walkErr := everything.walk(s, true, func(key, value []byte) bool {
		for _, b := range [...][]byte{key, value} {
			buffer = append(binary.AppendUvarint(buffer, uint64(len(b))), b...)
		}
		if len(buffer) >= 1<<20 {
			_, err = w.Write(buffer)
			buffer = buffer[:0]
		}
		return err == nil
	})
	if err = errors.Join(err, walkErr); err == nil {
		_, err = w.Write(append(buffer, 0))
	}
	return err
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
