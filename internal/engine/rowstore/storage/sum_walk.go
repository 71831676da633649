package storage

import (
	"bytes"

	"github.com/cockroachdb/pebble/v2"
)

// sumWalk goes through the sums beside a scan of their rows.
type sumWalk struct {
	*pebble.Iterator
	// vanished has the keys that it has passed with no row, as far as a reply has room.
	vanished      [][]byte
	vanishedBytes int
}

// passTo goes on to a key, or with nil to the end.
func (w *sumWalk) passTo(key []byte) {
	for ; w.Valid() && (key == nil || bytes.Compare(w.Key()[prefixBytes:], key) < 0); w.NextPrefix() {
		if w.vanishedBytes += len(w.Key()); w.vanishedBytes < maxReplyBytes {
			w.vanished = append(w.vanished, bytes.Clone(w.Key()[prefixBytes:]))
		}
	}
}

func (w *sumWalk) vouchesFor(key, row []byte) bool {
	if w.passTo(key); !w.Valid() || !bytes.Equal(w.Key()[prefixBytes:], key) {
		return false
	}
	defer w.NextPrefix()
	return matches(row, w.Value())
}
