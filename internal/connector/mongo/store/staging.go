package store

import (
	"context"
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"
	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/core/mapping"
)

// Stage is how far a staged table has come. It only moves forward, and a barrier follows each move.
type Stage int

// The stages. Their numbers are stored.
const (
	// Loading has loads go to the staging collection, and replay note the keys that change.
	Loading Stage = iota + 1
	// Renamed has both write to the table's own collection.
	Renamed
	// Landed says that no more notes can come, so that the lanes may take them.
	Landed
)

// Staging is the record of one copy of a table that is staged: see side.Stager.
type Staging struct {
	Table      string `bson:"table"`
	Generation int64  `bson:"generation"`
	Stage      Stage  `bson:"stage"`
	// UUID is the staging collection's, and Replaces that of the one which has the table's name until the rename.
	UUID     bson.Binary `bson:"uuid"`
	Replaces bson.Binary `bson:"replaces"`
	// Indexed says that its notes can be found by their keys, under NotedField. An earlier release's cannot.
	Indexed bool `bson:"indexed,omitempty"`
}

// NotedField lists the keys in a page of notes, for an index.
const NotedField = "noted"

// Label tells the copy from all others of its migration. It is short, whatever the table's name.
func (g Staging) Label() string { return fmt.Sprint(TableLabel(g.Table), g.Generation) }

// TableLabel starts the Label of each copy of a table.
func TableLabel(table string) string { return fmt.Sprintf("%016x.", xxh3.HashString(table)) }

// StagingOf returns a table's record, or the zero Staging.
func (v *View) StagingOf(table string) Staging {
	if i := slices.IndexFunc(v.Staged, func(g Staging) bool { return g.Table == table }); i >= 0 {
		return v.Staged[i]
	}
	return Staging{}
}

// StagingPrefix starts the names of the migration's staging collections. A Label follows.
func (s *Store) StagingPrefix() string {
	return mapping.ReservedPrefix + ".staged." + s.Config.Migration + "."
}

// NotesName names the collection for the notes of the lanes that have a shard.
func (s *Store) NotesName() string { return mapping.ReservedPrefix + ".notes." + s.Config.Migration }

// RecentView returns the latest view that the process has, with every table's gate. It reads another unless that one will do.
func (s *Store) RecentView(ctx context.Context, willDo func(*View) bool) (*View, error) {
	if v := s.known.Load(); v != nil && willDo(v) {
		return v, nil
	}
	return s.refresh(ctx)
}
