package state

import (
	"cmp"
	"context"
	"encoding/json"
	"maps"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark/tidemark/internal/core/side"
)

// A backup from before a migration's start has none of its state, and nor has a database whose tables were reopened on purpose.
// But closing a table for good changes its row in pg_class, and only a restore gives that row an older writer again.

// sighting is a side.Sighting.
type sighting struct {
	// Every transaction before Oldest had ended.
	Oldest uint64 `json:"oldest"`
	// Tables goes by both name and OID, since another server gives an OID to other tables.
	Tables map[string]sightedTable `json:"tables"`
}

type sightedTable struct {
	Closed bool `json:"closed"`
	// Writer is the transaction that last changed the table's row in pg_class, without its epoch.
	Writer uint32 `json:"writer"`
}

// Sight is side.Recloser's. It needs no state to be installed.
func (s State) Sight(ctx context.Context, p Planned, earlier side.Sighting) (_ side.Sighting, undone bool, _ error) {
	var before sighting
	if err := json.Unmarshal([]byte(cmp.Or(earlier, "{}")), &before); err != nil {
		return earlier, false, err
	}
	rows, _ := s.Pool.Query(ctx, `
		SELECT pg_snapshot_xmin(now)::text::int8, pg_snapshot_xmax(now)::text::int8, concat_ws(' ', c.oid, nspname, relname), c.oid IN (`+MovedTables+`), c.xmin
		FROM pg_current_snapshot() AS now, `+namedTables, p.Schemas, p.Names)
	seen := sighting{Tables: map[string]sightedTable{}}
	var next uint64
	var id string
	var t sightedTable
	_, err := pgx.ForEachRow(rows, []any{&seen.Oldest, &next, &id, &t.Closed, &t.Writer}, func() error {
		// In one history, whatever has changed a row since the earlier sighting had not ended by then.
		was, changedSince := before.Tables[id], next >= before.Oldest && uint64(t.Writer-uint32(before.Oldest)) < next-before.Oldest
		undone = undone || was.Closed && !t.Closed && t.Writer != was.Writer && !changedSince
		seen.Tables[id] = sightedTable{t.Closed || s.Migration != "", t.Writer}
		return nil
	})
	if err != nil || maps.Equal(seen.Tables, before.Tables) {
		return earlier, false, err
	}
	text, err := json.Marshal(seen)
	return side.Sighting(text), undone, err
}
