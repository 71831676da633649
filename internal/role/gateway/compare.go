package gateway

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/tidemark/tidemark/internal/base/latency"
	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

const (
	comparisonsInFlight = 16
	maxWaitingSamples   = 1024
	// maxDoubted bounds the keys in one report.
	maxDoubted = 16
)

// comparer repeats a share of the reads on the side that is not live, off their path.
type comparer struct {
	// percent has the bits of a float64.
	percent atomic.Uint64
	samples chan sample
	latency map[side.Role]*latency.Histogram

	mu     sync.Mutex
	counts api.Comparisons
}

// sample is one key that the live side has answered.
type sample struct {
	standby *backend
	table   *record.Table
	key     record.Key
	rowHash uint64
	took    time.Duration
}

func newComparer() *comparer {
	return &comparer{samples: make(chan sample, maxWaitingSamples), latency: map[side.Role]*latency.Histogram{side.Source: {}, side.Target: {}}}
}

// consider may queue one key of a transaction that has been served. It never waits.
func (c *comparer) consider(t *txn, took time.Duration) {
	if percent := math.Float64frombits(c.percent.Load()); percent == 0 || t.writes || !t.migrated || rand.Float64()*100 >= percent {
		return
	}
	i := rand.N(len(t.ops))
	op, standby := t.ops[i], t.view.sides[t.side.Other()]
	if standby == nil || op.By != nil || !t.view.migrates(op.Table) || op.Table.Member.IsChild() { // Only a transaction can find an embedded row.
		return
	}
	select {
	case c.samples <- sample{standby, t.view.tables[op.Table.Name], slices.Clone(op.Key), hashOf(op.Table, t.outcome.Rows[i]), took}:
	default:
		c.mu.Lock()
		defer c.mu.Unlock()
		c.counts.Dropped++
	}
}

func (c *comparer) work(ctx context.Context) {
	for {
		select {
		case s := <-c.samples:
			c.compare(s)
		case <-ctx.Done():
			return
		}
	}
}

func (c *comparer) compare(s sample) {
	began := time.Now()
	entry, answered := s.standby.peek(s.table, s.key)
	took := time.Since(began)
	c.mu.Lock()
	defer c.mu.Unlock()
	if !answered {
		c.counts.Dropped++
		return
	}
	c.latency[s.standby.role].Record(took)
	c.latency[s.standby.role.Other()].Record(s.took)
	if entry.Problem == "" && hashOf(s.table, entry.Row) == s.rowHash {
		c.counts.Equal++
	} else if c.counts.Unequal++; len(c.counts.Doubted) < maxDoubted {
		c.counts.Doubted = append(c.counts.Doubted, plan.Suspect{Table: s.table.Name, Key: s.key})
	}
}

// hashOf leaves out the columns that the two sides need not agree in.
func hashOf(t *record.Table, row record.Row) uint64 {
	if row == nil {
		return 0
	}
	values := row.Values(nil, len(t.Columns))
	for i, column := range t.Columns {
		if values[i] = column.Respelled(values[i]); column.Excluded || column.Generated {
			values[i] = record.Value{}
		}
	}
	return xxh3.Hash(record.NewRow(values...))
}

// peek reads a key past the fence.
func (b *backend) peek(t *record.Table, key record.Key) (_ side.Entry, answered bool) {
	b.inUse.RLock()
	defer b.inUse.RUnlock()
	if !b.isOpen() || b.closed {
		return side.Entry{}, false
	}
	if t.Member != nil {
		t = t.Member.Whole
	}
	ctx, cancel := context.WithTimeout(b.life, executeTimeout)
	defer cancel()
	entries, _, err := b.side.Lookup(ctx, side.LookupRequest{Table: t, Keys: []record.Key{key}, Glance: true, Sample: true})
	if err != nil {
		return side.Entry{}, false
	}
	return entries[0], true
}

// drain returns what has become of the samples since the last call.
func (c *comparer) drain() (counts api.Comparisons) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if counts, c.counts = c.counts, (api.Comparisons{}); counts.Equal+counts.Unequal > 0 {
		counts.Latency = map[side.Role]map[int]int64{side.Source: c.latency[side.Source].Drain(), side.Target: c.latency[side.Target].Drain()}
	}
	return counts
}

func (c *comparer) setPercent(percent float64) { c.percent.Store(math.Float64bits(percent)) }
