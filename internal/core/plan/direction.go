package plan

import (
	"fmt"

	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// Direction is the two sides as replay sees them: it runs from Live to Standby.
type Direction struct {
	Live, Standby side.Side
	// plan is nil outside a migration.
	plan *Plan
}

// Feed is one reader of one stream, which is the unit in which streams are
// spread over workers.
type Feed struct {
	// Watch marks a reader of the standby side, which looks for foreign writes.
	// Any other feed replays the live side.
	Watch  bool `json:"watch,omitempty"`
	Stream int  `json:"stream"`
	// Slice is set if the feed has only the lanes that land on shard Slice.Part.
	Slice side.Slice `json:"slice,omitzero"`
}

// Name is what the operator calls the feed while a side is live.
func (f Feed) Name(live side.Role) string {
	switch {
	case f.Watch:
		return fmt.Sprintf("the watch of stream %d of the %s", f.Stream, live.Other())
	case f.Slice.Of > 0:
		return fmt.Sprintf("replay of stream %d of the %s to shard %d", f.Stream, live, f.Slice.Part)
	}
	return fmt.Sprintf("replay of stream %d of the %s", f.Stream, live)
}

// sliced reports whether each standby shard has a feed of its own, so that a
// stalled shard delays no other.
func (d Direction) sliced() bool { return d.Live.Layout().Sliced && d.Standby.Layout().Shards > 1 }

// Feeds lists the readers of both sides' streams.
func (d Direction) Feeds() []Feed {
	var feeds []Feed
	shards := d.Standby.Layout().Shards
	for stream := range d.Live.Layout().Shards {
		if !d.sliced() {
			feeds = append(feeds, Feed{Stream: stream})
			continue
		}
		for shard := range shards {
			feeds = append(feeds, Feed{Stream: stream, Slice: side.Slice{Part: shard, Of: shards}})
		}
	}
	for stream := range shards {
		feeds = append(feeds, Feed{Watch: true, Stream: stream})
	}
	return feeds
}

// Lanes lists a feed's lanes in order. A watch has none.
func (d Direction) Lanes(feed Feed) []side.Lane {
	if feed.Watch {
		return nil
	}
	layout := d.Standby.Layout()
	count := layout.Lanes / max(feed.Slice.Of, 1)
	lanes := make([]side.Lane, count)
	for i := range lanes {
		lanes[i] = side.Lane{Stream: feed.Stream, Index: feed.Slice.Part*count + i}
	}
	return lanes
}

// LanesOn lists the lanes of one stream that land on a standby shard.
func (d Direction) LanesOn(stream, shard int) []side.Lane {
	return d.Lanes(Feed{Stream: stream, Slice: side.Slice{Part: shard, Of: d.Standby.Layout().Shards}})
}

// Quiet is that of the placement.
func (d Direction) Quiet() map[string]int {
	if d.plan == nil {
		return nil
	}
	return d.plan.Placement.Quiet
}

// LaneOf returns the lane that a key is placed in. Another of the same feed may have it now: see side.Wide.
func (d Direction) LaneOf(t *record.Table, key record.Key) side.Lane {
	return side.Lane{Stream: record.PartOf(t.Slot(key), d.Live.Layout().Shards), Index: d.Standby.LaneOf(t, key)}
}

// FeedOf returns the feed that a lane belongs to.
func (d Direction) FeedOf(lane side.Lane) Feed {
	feed := Feed{Stream: lane.Stream}
	if layout := d.Standby.Layout(); d.sliced() {
		feed.Slice = side.Slice{Part: layout.ShardOf(lane.Index), Of: layout.Shards}
	}
	return feed
}

// Reached reports whether every lane that lands on a shard has a cursor of at
// least this generation, at or after its stream's position in high.
func (d Direction) Reached(shard int, cursors side.Cursors, generation uint64, high side.Positions) bool {
	layout := d.Standby.Layout()
	each := layout.Lanes / layout.Shards
	return cursors.Reach(shard*each, (shard+1)*each, generation, high)
}

// StartCursors returns a shard's cursors for replay that starts after these positions.
func (d Direction) StartCursors(shard int, generation uint64, after side.Positions) side.Cursors {
	cursors := side.Cursors{}
	for stream, position := range after {
		for _, lane := range d.LanesOn(stream, shard) {
			cursors[lane] = side.Cursor{Generation: generation, Position: position}
		}
	}
	return cursors
}

// ReadsSpans is ComparesRanges for one table, between sides that agree on the order of some keys.
func (d Direction) ReadsSpans(t *record.Table) bool {
	reader := d.Standby.As.SpanReader
	return reader != nil && d.Live.Layout().KeyBounds && reader.ReadsSpans(t)
}

// Hash reports whether a scan of the source and a lookup on the target can hash long values alike.
func (s *Sides) Hash() bool { return s.Source.Layout().KeyBounds && s.Target.As.SpanReader != nil }

// ComparesRanges reports whether one pass over the live side's rows can also
// find the standby's extra keys.
func (d Direction) ComparesRanges() bool {
	compares := d.Standby.As.Comparer != nil
	return compares && d.Live.Layout().Keyed
}
