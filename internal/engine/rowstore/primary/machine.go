package primary

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/zeebo/xxh3"
	"google.golang.org/protobuf/proto"

	"github.com/tidemark/tidemark/internal/base/transport/bulk"
	"github.com/tidemark/tidemark/internal/engine/raftlog"
	"github.com/tidemark/tidemark/internal/engine/rowstore/rowpb"
)

const formatVersion = 1

func encode(m proto.Message) ([]byte, error) {
	return proto.MarshalOptions{}.MarshalAppend([]byte{formatVersion}, m)
}

// encodeEntry puts the changes last, where decode does not copy them.
func encodeEntry(entry *rowpb.Entry) ([]byte, error) {
	head, changes, err := bulk.Marshal(entry)
	return bytes.Join([][]byte{{formatVersion}, head, changes}, nil), err
}

func decode(data []byte, m proto.Message) error {
	if len(data) == 0 || data[0] != formatVersion {
		return fmt.Errorf("the data is in the primary's format %x, and this program reads %02x", data[:min(1, len(data))], formatVersion)
	}
	if entry, ok := m.(*rowpb.Entry); ok {
		_, err := bulk.Unmarshal(data[1:], entry)
		return err
	}
	return proto.Unmarshal(data[1:], m)
}

// machine is the node as the log drives it.
type machine struct{ *node }

func (m machine) Apply(entries []raftlog.Entry) ([]any, error) {
	next := *m.state.Load()
	for _, raw := range entries {
		e, err := m.feed.add(raw)
		if err == nil {
			err = next.apply(raw.Index, e.Entry, len(m.storage))
		}
		if err != nil {
			return nil, fmt.Errorf("log entry %d: %w", raw.Index, err)
		}
		if len(e.GetChanges()) > 0 {
			m.lastWritten.Store(raw.Index)
		}
	}
	m.publish(&next)
	return nil, nil
}

func (n *node) publish(next *state) {
	previous := n.state.Load()
	urgent := next.urgent == nil || next.urgentIndex != previous.urgentIndex
	if next.replaced = make(chan struct{}); urgent {
		next.urgent = make(chan struct{})
	}
	if n.state.Store(next); previous == nil {
		return
	}
	if close(previous.replaced); urgent {
		close(previous.urgent)
	}
}

func (m machine) Lead(term uint64) {
	select {
	case <-m.terms:
	default:
	}
	m.terms <- term
}

// snapshot is the content of a state file.
type snapshot []byte

func (s snapshot) Write(w io.Writer) error {
	_, err := w.Write(s)
	return err
}

func (snapshot) Close() error { return nil }

func (m machine) Snapshot() (raftlog.Snapshot, error) { return m.snapshotOf(m.state.Load()) }

func (n *node) snapshotOf(s *state) (snapshot, error) {
	data, err := encode(s.message(len(n.storage)))
	return binary.BigEndian.AppendUint64(data, xxh3.Hash(data)), err
}

func (s snapshot) state(groups int) (*state, error) {
	end := len(s) - 8
	if end < 0 || xxh3.Hash(s[:end]) != binary.BigEndian.Uint64(s[end:]) {
		return nil, fmt.Errorf("%w: the primary's state fails its checksum", raftlog.ErrCorrupt)
	}
	stored := new(rowpb.State)
	if err := decode(s[:end], stored); err != nil {
		return nil, err
	}
	return stateOf(stored, groups)
}

func (m machine) Restore(_ uint64, r io.Reader) error {
	data, err := io.ReadAll(r)
	if err != nil {
		return err
	}
	s, err := snapshot(data).state(len(m.storage))
	if err != nil {
		return err
	}
	m.publish(s)
	_, err = m.saveState()
	return err
}

func (n *node) loadState() error {
	data, err := os.ReadFile(n.config.statePath())
	if errors.Is(err, fs.ErrNotExist) {
		data, err = n.snapshotOf(new(state))
	}
	if err != nil {
		return err
	}
	s, err := snapshot(data).state(len(n.storage))
	if err != nil {
		return fmt.Errorf("%s: %w", n.config.statePath(), err)
	}
	n.publish(s)
	n.saved = s.index
	return nil
}

// saveState makes the current state durable, and returns it.
func (n *node) saveState() (*state, error) {
	n.saving.Lock()
	defer n.saving.Unlock()
	s := n.state.Load()
	if s.index == n.saved {
		return s, nil
	}
	data, err := n.snapshotOf(s)
	if err == nil {
		err = replaceFile(n.config.statePath(), data)
	}
	if err != nil {
		return nil, err
	}
	n.saved = s.index
	return s, nil
}

func replaceFile(path string, data []byte) error {
	file, err := os.OpenFile(path+".new", os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := os.Rename(file.Name(), path); err != nil {
		return err
	}
	dir, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}
