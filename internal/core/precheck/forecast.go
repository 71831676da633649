package precheck

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/core/side"
)

// A check writes nothing, so it cannot measure MongoDB. These are the seconds of a core that the
// copy, the indexes and the proof take there: see journal/an-estimate-from-mapped-rows.md.
const (
	documentSeconds, indexEntrySeconds, byteSeconds = 26e-6, 5e-6, 10e-9
	// A shard puts at most so many cores to use, and is taken to have no more than the workers.
	shardCores = 8
	// However small a table is, it takes collectionSeconds, and as long as tableTrips to the source.
	collectionSeconds, tableTrips = 0.018, 5
	// CollectionBytes is the disk that it takes.
	CollectionBytes = 40 << 10
	// Behind routers a write takes routedWrite times as long, a table routedTable times, and a start routedStartSeconds more.
	routedWrite, routedTable, routedStartSeconds = 1.9, 4, 1.5
	// The shard key's hashed index takes so much disk for each document.
	shardKeyBytes = 30
	// A worker takes workPerMap times as long over a row as mapping it does, and sendSeconds for each byte of its document.
	workPerMap, sendSeconds = 2, 5e-9
	// The source keeps about so much of its log while replay keeps up, since a slot moves on only now and then.
	heldLogSeconds = 30
)

// sourcePace is what the source showed of itself during a check.
type sourcePace struct {
	roundTrip         time.Duration
	logBytesPerSecond float64
	// lone says that scans go to the server that takes the writes.
	lone bool
}

// watchPace returns a function that says how the source has fared since. A source that does not say has no pace.
func watchPace(ctx context.Context, source side.Side) func() sourcePace {
	prober := source.As.Prober
	if prober == nil {
		return func() sourcePace { return sourcePace{} }
	}
	before, failure := prober.Activity(ctx)
	began := time.Now()
	return func() sourcePace {
		after, err := prober.Activity(ctx)
		ended := time.Now()
		if cmp.Or(failure, err, prober.Probe(ctx)) != nil {
			return sourcePace{}
		}
		return sourcePace{time.Since(ended), float64(after.LogBytes-before.LogBytes) / ended.Sub(began).Seconds(), !after.ScansApart}
	}
}

// forecast estimates a migration between two databases. The tables that were not sampled count as being like those that were.
func (c *checker) forecast(cluster Cluster) {
	s, whole := c.sample, float64(c.Bytes)/float64(max(c.sample.estimated.Bytes, 1))
	if s.estimated.Bytes == 0 { // With no sample, each byte of the source counts as one.
		s.documentBytes, s.diskBytes = 1, 1
	}
	cores, bytes := float64(cluster.Slots), whole*s.documentBytes
	stored := float64(c.Rows)*documentSeconds + whole*s.indexEntries*indexEntrySeconds + bytes*byteSeconds
	start, eachTable := startSeconds, collectionSeconds
	if c.plan.Placement.Shards > 1 {
		start, eachTable, stored = start+routedStartSeconds, eachTable*routedTable, stored*routedWrite
	}
	c.Limits = []api.Limit{
		{Name: "the target's writes", Seconds: stored / min(cores, float64(shardCores*max(c.plan.Placement.Shards, 1)))},
		{Name: "the source's reads", Seconds: 2 * whole * s.scanSeconds / cores},
		{Name: "the workers' cores", Seconds: (workPerMap*whole*s.mapSeconds + bytes*sendSeconds) / cores},
	}
	// These add up on one machine. On several they overlap, but the target's is most of the sum.
	var rows float64
	for _, limit := range c.Limits {
		rows += limit.Seconds
	}
	capped := 2 * c.cappedSeconds(float64(c.Bytes))
	tables := float64(len(c.plan.Tables)) * (eachTable + tableTrips*c.pace.roundTrip.Seconds())
	c.Seconds, c.SweepSeconds = start+tables+max(rows, capped), max(rows, capped)/2
	if c.Limits = append(c.Limits, api.Limit{Name: "the number of tables", Seconds: tables}); capped > 0 {
		c.Limits = append(c.Limits, api.Limit{Name: "max_rate", Seconds: capped})
	}
	slices.SortStableFunc(c.Limits, func(a, b api.Limit) int { return cmp.Compare(b.Seconds, a.Seconds) })
	c.DocumentBytes, c.DiskBytes = int64(bytes), int64(whole*s.diskBytes)+CollectionBytes*int64(len(c.plan.Tables))
	if shards := int64(c.plan.Placement.Shards); shards > 1 {
		c.DiskBytes += shardKeyBytes*c.Rows + (shards-1)*CollectionBytes*int64(len(c.plan.Tables))
	}
	c.LogBytesPerSecond, c.HeldLogBytes = int64(c.pace.logBytesPerSecond), int64(heldLogSeconds*c.pace.logBytesPerSecond)
}
