package gateway

import (
	"context"
	"hash/maphash"
	"slices"
	"sync"
	"time"

	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// A key is hot if it has met itself so often in the last one to two hotTimes. Under load, any key does so once by chance.
const (
	hotMeetings = 2
	hotTime     = 10 * time.Second
)

// hotKeys finds the keys that several transactions which write have lately named at once. It knows them by their hashes.
type hotKeys struct {
	seed maphash.Seed

	mu sync.Mutex
	// open counts the transactions that the side has.
	open map[uint64]int
	// now counts each key's meetings since turned, and before those of the hotTime until then.
	now, before map[uint64]int
	turned      time.Time
}

func newHotKeys() *hotKeys {
	return &hotKeys{seed: maphash.MakeSeed(), open: map[uint64]int{}, now: map[uint64]int{}, turned: time.Now()}
}

// appendKeys appends each of a transaction's keys once. An embedded row goes by its parent, if the op names that.
func (h *hotKeys) appendKeys(keys []uint64, txn side.Txn) []uint64 {
	first := len(keys)
	for _, op := range txn {
		key := op.Key
		if m := op.Table.Member; m.IsChild() {
			if parent := m.ParentKey(m.Own.RowOfKey(key)); parent != nil {
				key = parent
			} else if op.Row != nil && op.Kind != record.Add && m.ParentKey(op.Row) != nil {
				key = m.ParentKey(op.Row)
			}
		}
		keys = append(keys, maphash.Bytes(h.seed, key)+maphash.String(h.seed, op.Table.Collection))
	}
	slices.Sort(keys[first:])
	return keys[:first+len(slices.Compact(keys[first:]))]
}

// anyIn reports whether a transaction has a hot key.
func (h *hotKeys) anyIn(txn side.Txn) bool {
	keys := h.appendKeys(make([]uint64, 0, 8), txn)
	h.mu.Lock()
	defer h.mu.Unlock()
	if age := time.Since(h.turned); age > hotTime {
		if h.before, h.now, h.turned = h.now, map[uint64]int{}, time.Now(); age > 2*hotTime {
			h.before = nil
		}
	}
	return slices.ContainsFunc(keys, func(key uint64) bool { return h.now[key]+h.before[key] >= hotMeetings })
}

// watching returns an executor whose keys are open during each call.
func (h *hotKeys) watching(execute executor) executor {
	return func(ctx context.Context, knownAttempt uint64, txns []side.Txn) []side.Outcome {
		var keys []uint64
		for _, txn := range txns {
			keys = h.appendKeys(keys, txn)
		}
		h.count(keys, 1)
		defer h.count(keys, -1)
		return execute(ctx, knownAttempt, txns)
	}
}

func (h *hotKeys) count(keys []uint64, step int) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, key := range keys {
		if h.open[key] += step; h.open[key] == 0 {
			delete(h.open, key)
		} else if step > 0 && h.open[key] > 1 {
			h.now[key]++
		}
	}
}
