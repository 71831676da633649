package raftlog

import (
	"bytes"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"sync"
)

// ledger is an engine whose state is the data of every entry. Like the real
// ones, it keeps across a crash only what it has flushed.
type ledger struct {
	path string

	mu          sync.Mutex
	entries     []string
	leads       []uint64
	restores    int
	failRestore bool
}

func (m *ledger) Apply(entries []Entry) ([]any, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	var results []any
	for _, e := range entries {
		if e.Index != uint64(len(m.entries))+1 {
			return nil, fmt.Errorf("entry %d came after entry %d", e.Index, len(m.entries))
		}
		m.entries = append(m.entries, string(e.Data))
		results = append(results, e.Index)
	}
	return results, nil
}

func (m *ledger) Lead(term uint64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.leads = append(m.leads, term)
}

type ledgerSnapshot []string

func (s ledgerSnapshot) Write(w io.Writer) error { return gob.NewEncoder(w).Encode(s) }
func (ledgerSnapshot) Close() error              { return nil }

func (m *ledger) Snapshot() (Snapshot, error) { return ledgerSnapshot(m.state()), nil }

func (m *ledger) Restore(index uint64, r io.Reader) error {
	if m.failRestore {
		return errors.Join(errors.New("crash during restore"), os.RemoveAll(m.path))
	}
	var entries []string
	if err := gob.NewDecoder(r).Decode(&entries); err != nil {
		return err
	}
	if uint64(len(entries)) != index {
		return fmt.Errorf("a snapshot at %d holds %d entries", index, len(entries))
	}
	m.mu.Lock()
	m.entries = entries
	m.restores++
	m.mu.Unlock()
	_, err := m.flush()
	return err
}

func (m *ledger) state() []string {
	m.mu.Lock()
	defer m.mu.Unlock()
	return slices.Clone(m.entries)
}

func (m *ledger) flush() (uint64, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	var b bytes.Buffer
	err := ledgerSnapshot(m.entries).Write(&b)
	return uint64(len(m.entries)), errors.Join(err, os.WriteFile(m.path, b.Bytes(), 0o600))
}
