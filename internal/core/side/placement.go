package side

import (
	"context"

	"github.com/tidemark/tidemark/internal/core/record"
)

// Placement is how a migration's rows are dealt to lanes. It is decided at the start, and never changes,
// because each cursor stands for the keys of its lane. A cursor lists the exceptions itself: see Wide.
// The zero Placement is that of migrations that began before there was a choice.
type Placement struct {
	// ByKey says that a table whose rows can collide is dealt out by key like any
	// other. Otherwise it has one lane.
	ByKey bool `json:"by_key,omitempty"`
	// Ordered says that a table with EveryVersion has one lane even if its rows cannot collide, since a rule may come at any time.
	Ordered bool `json:"ordered,omitempty"`
	// AsNamed says that a shard key of all the primary key's columns is taken as the file names it. Up to v0.4.0 it became a hash of _id.
	AsNamed bool `json:"as_named,omitempty"`
	// Shards is how many shards the target has within its one Layout shard, if
	// lanes are to follow them. Each has ShardLanes lanes of its own.
	Shards     int `json:"shards,omitempty"`
	ShardLanes int `json:"shard_lanes,omitempty"`
	// HomeLanes is how many further lanes there are, for the tables that are not spread.
	HomeLanes int `json:"home_lanes,omitempty"`
	// Moved has the shard, from 0, of each whole table that does not stay at home.
	Moved map[string]int `json:"moved,omitempty"`
	// Quiet has the tables that keep to one lane on each shard of either side, until they turn busy. Each has its turn, by which they are dealt to the lanes.
	Quiet map[string]int `json:"quiet,omitempty"`
	// Small has the shard of each sharded table that begins as one chunk. Its lane stays there if MongoDB later splits it.
	Small map[string]int `json:"small,omitempty"`
	// IndexedLate lists the tables whose shard key gets its index only after their first copy.
	IndexedLate []string `json:"indexed_late,omitempty"`
	// Staged has the tables that may be loaded where replay does not meet them, each with the most notes that it may have: see Stager.
	Staged map[string]int64 `json:"staged,omitempty"`
}

// NewPlacement returns that of a migration that begins now, before any shards have lanes of their own.
func NewPlacement() Placement { return Placement{ByKey: true, Ordered: true, AsNamed: true} }

// OneLane reports whether a table must keep to one lane, given whether its rows could collide when it was placed.
// The versions that a row passes through are free of collisions only in the log's own order.
func (p Placement) OneLane(t *record.Table, collides bool) bool {
	return t.EveryVersion && (p.Ordered || collides) || collides && !p.ByKey
}

// Arranger is a target that has shards within one Layout shard.
type Arranger interface {
	Stager
	Pruner
	// KeepStaged puts what is still staged of some tables where only the operator drops it, and returns those places' names.
	KeepStaged(ctx context.Context, tables []*record.Table, aborting bool) ([]string, error)
	// Arrange changes nothing. It returns a placement for Config.Tables, which
	// have these sizes, and the problems of those that it cannot place.
	Arrange(ctx context.Context, sizes []Size) (Placement, []Problem, error)
	// LostRules returns the rules of a table that do not hold under its shard key. It does no I/O.
	LostRules(t *record.Table) []record.Rule
	// PartCursors returns at least the cursors of one part, as Layout.PartOf numbers them. It needs no other part to answer.
	PartCursors(ctx context.Context, part int) (Cursors, error)
}

// LandOrKeep is Land for tables whose copy is being given up. The rows of one that cannot land escape every comparison, so it keeps them, and says where.
func (s Side) LandOrKeep(ctx context.Context, aborting bool, tables ...*record.Table) (kept []string, _ error) {
	if err := s.Land(ctx, tables...); err != nil || s.As.Arranger == nil {
		return nil, err
	}
	return s.As.Arranger.KeepStaged(ctx, tables, aborting)
}

// PartCursors is Arranger.PartCursors for any side.
func (s Side) PartCursors(ctx context.Context, part int) (Cursors, error) {
	if s.Layout().PartLanes == 0 {
		return s.Cursors(ctx, part)
	}
	return s.As.Arranger.PartCursors(ctx, part)
}
