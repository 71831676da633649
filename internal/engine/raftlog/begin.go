package raftlog

import (
	"path/filepath"

	"github.com/tidemark/tidemark/internal/engine/raftlog/disk"
)

// Begin makes an empty log that follows an entry of a term. It is for a group of
// one whose engine durably holds every entry that was acknowledged.
func Begin(dir string, term, index uint64) error {
	store, err := disk.Open(filepath.Join(dir, segmentsDir), disk.Mark{Term: term, Index: index}, disk.Options{})
	if err != nil {
		return err
	}
	return store.Close()
}
