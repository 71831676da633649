package gateway

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidemark/tidemark/internal/core/record"
)

// valve counts the ops that write, and limits them while a rollback waits for replay to catch up.
type valve struct {
	offered, refused atomic.Int64
	// cost is the time that one op uses up, or 0 while there is no limit.
	cost atomic.Int64

	mu sync.Mutex
	// used is the time up to which the admitted ops have used it up.
	used time.Time
}

// limit takes 0 for none.
func (v *valve) limit(opsPerSecond float64) {
	if opsPerSecond <= 0 {
		v.cost.Store(0)
	} else {
		v.cost.Store(int64(float64(time.Second) / max(opsPerSecond, 1)))
	}
}

// admits is asked once for each transaction. A large one passes like any other, and those after it pay.
func (v *valve) admits(t *txn) bool {
	var ops int64
	for _, op := range t.ops {
		if op.Kind != record.Get {
			ops++
		}
	}
	v.offered.Add(ops)
	cost := v.cost.Load()
	if cost == 0 {
		return true
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	now := time.Now()
	if v.used.After(now) {
		v.refused.Add(ops)
		return false
	}
	v.used = now.Add(time.Duration(ops*cost) - min(now.Sub(v.used), reportPeriod))
	return true
}

// drain returns the counts since the last call.
func (v *valve) drain() (offered, admitted int64) {
	refused := v.refused.Swap(0)
	offered = v.offered.Swap(0)
	return offered, offered - refused
}
