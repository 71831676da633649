package store

import (
	"sync/atomic"
	"time"
)

const (
	// LoadRows is about the most rows in one of the equal transactions that a load is cut into.
	LoadRows = 4000
	// LoadBytes is about the most bytes in one transaction of a load.
	LoadBytes = 4 << 20
	// LoadsInFlight and RowsInFlight bound what one process has in flight at home. All
	// inserts meet at the collection's last page, where more of them only spin.
	LoadsInFlight = 16
	// RowsInFlight counts the rows of those transactions.
	RowsInFlight = 32_000
	// ShardLoadsInFlight is the same for each shard that has lanes of its own.
	ShardLoadsInFlight = 6
	// LeastLoadWeight is what even the smallest transaction counts as.
	LeastLoadWeight = RowsInFlight / LoadsInFlight
	// CalmLooks is how many loads in a row must find their keys free before the next ones stop looking.
	CalmLooks = 16
	// minLoadRows is the size below which smaller transactions cost more than their conflicts.
	minLoadRows = 100
	// ConflictsBeforeHalving is how often a transaction of any size loses to replay before it is cut in two.
	ConflictsBeforeHalving = 3
	// FirstYieldStep begins the growing steps in which a load waits for a lane, each of which has a query. It outwaits even a batch over hundreds of tables on
	// a starved server, which any load that went ahead would send back to its start. It does not wait for good: the lane's worker may be dead.
	FirstYieldStep = 10 * time.Millisecond
	// LongestYieldStep bounds one step.
	LongestYieldStep = 200 * time.Millisecond
	// LongestYield bounds the whole wait.
	LongestYield = RetryLimit / 2
)

// LoadSize is how many rows a transaction should load. The more it has, the
// likelier it is to meet one of replay's, and so to be wasted.
type LoadSize struct{ cut atomic.Int64 }

// Rows returns how many rows a load's transaction should now have.
func (s *LoadSize) Rows() int { return LoadRows - int(s.cut.Load()) }

// Weight is what so many rows count as among those in flight. The conflicts in each second go by the
// rows in flight, so transactions that have shrunk must not make room for more of their kind.
func (s *LoadSize) Weight(rows int) int64 {
	return int64(min(max(rows*LoadRows/s.Rows(), LeastLoadWeight), LoadRows))
}

// Restore is for loads that have their shard to themselves.
func (s *LoadSize) Restore() { s.cut.Store(0) }

// Adapt settles where about one transaction in six has a conflict.
func (s *LoadSize) Adapt(conflict bool) {
	rows := s.Rows()
	if conflict {
		rows = max(rows-rows/6, minLoadRows)
	} else {
		rows = min(rows+rows/28, LoadRows)
	}
	s.cut.Store(int64(LoadRows - rows))
}
