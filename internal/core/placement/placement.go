// Package placement says where a row goes on MongoDB, and does no I/O.
//
// Four things are kept apart. A document's id comes from the row's primary key.
// Its shard key is some of the row's columns. Its shard is the run of hashes
// that the shard key falls in, numbered from 0. Its lane follows from the id
// alone, since a delete tells no more, and is one of that shard's lanes wherever
// the id holds the shard key.
//
// Only lanes bear on correctness, and stored cursors rest on them: for a given
// side.Placement they must never change, but as a cursor's side.Wide says. A shard is a guess at where MongoDB
// keeps the document. A wrong one makes a transaction span two shards.
//
// The lanes of the shards come first, in order, and then the home lanes. Home is
// the database's primary shard, which has the collections that are not sharded.
package placement

import (
	"strings"

	"github.com/zeebo/xxh3"
	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/core/mapping"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

const (
	// Home stands for a shard where the place is the primary shard, or unknown.
	Home = -1
	// homeLanes is the number of lanes unless a placement has shards.
	homeLanes = 16
)

// Lanes returns the number of lanes.
func Lanes(p side.Placement) int {
	if p.Shards == 0 {
		return homeLanes
	}
	return p.Shards*p.ShardLanes + p.HomeLanes
}

// ShardOfLane returns the shard that keeps a lane's cursor.
func ShardOfLane(p side.Placement, lane int) int {
	if lane >= p.Shards*p.ShardLanes {
		return Home
	}
	return lane / p.ShardLanes
}

// Table places the rows of one table. It may be used from many goroutines.
type Table struct {
	// ShardKey is nil for a table that stays whole.
	ShardKey ShardKey
	// Loose says that the id does not hold the shard key, so that a document can
	// change shards, and only a search of them all finds it.
	Loose bool

	table     *record.Table
	codec     *mapping.Codec
	placement side.Placement
	// hashed is the path of the shard key's hashed field, if lanes follow it.
	hashed []string
	// shard is that of all the rows, if hashed is nil.
	shard   int
	oneLane bool
	// quiet says that the table keeps to the lane of number turn on each shard.
	quiet bool
	turn  int
}

// Of returns the placement of a mapped table, on a target that is sharded or not.
func Of(t *record.Table, codec *mapping.Codec, p side.Placement, sharded bool) *Table {
	pin := PinOf(t, p)
	placed := &Table{table: t, codec: codec, placement: p, shard: Home, oneLane: p.OneLane(t, pin.Unique)}
	if sharded && len(pin.ShardKey) > 0 {
		placed.ShardKey = pin.ShardKey
		placed.Loose = placed.ShardKey.isLoose(t)
	}
	placed.turn, placed.quiet = p.Quiet[t.Name]
	if shard, moved := p.Moved[t.Name]; moved && placed.ShardKey == nil {
		placed.shard = shard
	} else if shard, small := p.Small[t.Name]; small && placed.ShardKey != nil && !placed.Loose {
		placed.shard, placed.turn = shard, placed.turn/p.Shards
	} else if placed.ShardKey != nil && !placed.Loose && p.Shards > 0 {
		placed.hashed = strings.Split(placed.ShardKey.Paths(codec)[0], ".")
	}
	return placed
}

// Spread reports whether the table's lanes are those of every shard.
func (t *Table) Spread() bool { return t.hashed != nil }

// Shard returns the shard that a key's document is likely to be on, or Home.
func (t *Table) Shard(key record.Key) int {
	if t.hashed == nil {
		return t.shard
	}
	if _, foreign := key.Foreign(); foreign {
		return Home
	}
	var space [96]byte
	id, err := t.codec.AppendIDDocument(space[:0], key)
	if err != nil {
		return Home // the write will say what is wrong with the key
	}
	return HashOf(bson.Raw(id).Lookup(t.hashed...)).Part(t.placement.Shards)
}

// Lane returns the index of a key's lane.
func (t *Table) Lane(key record.Key) int {
	p := t.placement
	if !p.ByKey && !t.oneLane {
		return record.PartOf(t.table.Slot(key), homeLanes)
	}
	first, count := p.Shards*p.ShardLanes, p.HomeLanes
	if shard := t.Shard(key); shard != Home {
		first, count = shard*p.ShardLanes, p.ShardLanes
	} else if count == 0 {
		first, count = 0, Lanes(p)
	}
	if t.quiet {
		return first + t.turn%count
	} else if t.oneLane {
		return first + int(xxh3.HashString(t.table.Name)%uint64(count))
	}
	return first + int(xxh3.Hash(key)%uint64(count))
}
