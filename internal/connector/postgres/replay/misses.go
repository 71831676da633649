package replay

import (
	"context"
	"fmt"
	"slices"

	"github.com/tidemark/tidemark/internal/connector/postgres/catalog"
	"github.com/tidemark/tidemark/internal/connector/postgres/store"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// Replay and its read-back find rows through the same index. Where that hides a row, a
// delete leaves it and a put doubles it, and neither shows. So a batch first looks for the
// rows that the log says were there, and notes a miss, which only an audit settles.

// expectRows returns the steps that look for the rows which some changes replace or delete.
func (s *Receiver) expectRows(ctx context.Context, changes []side.Change) (steps []step, err error) {
	places := map[*record.Table]int{}
	seen := map[side.RowID]bool{}
	for _, change := range changes {
		if id := side.IDOf(change.Table, change.Key); seen[id] {
			continue
		} else if change.Table.EveryVersion {
			seen[id] = true
		}
		if _, foreign := change.Key.Foreign(); foreign || !change.Existed {
			continue
		}
		i, known := places[change.Table]
		if !known {
			table, err := s.replayedAs(ctx, change.Table)
			if err != nil {
				return nil, err
			}
			i, places[change.Table] = len(steps), len(steps)
			steps = append(steps, step{table: table, expects: true})
		}
		steps[i].changes = append(steps[i].changes, change)
	}
	return steps, nil
}

func noteMiss(r *catalog.Relation, keys []record.Key) store.Query {
	q := store.Query{Table: r.Table.Name}
	from, values := q.BindKeys(r, keys)
	q.SQL = fmt.Sprintf("INSERT INTO _tidemark.misses (root, index_files) SELECT %d, %s FROM %s WHERE NOT EXISTS (SELECT FROM %s AS t WHERE %s) LIMIT 1",
		r.OID, indexFiles(r), from, r.SQL, store.KeyJoins(r, values))
	return q
}

// indexFiles returns an expression that lists the files of a table's indexes. A rebuilt index has another.
func indexFiles(r *catalog.Relation) string {
	return fmt.Sprintf(`ARRAY(SELECT pg_catalog.pg_relation_filenode(indexrelid) FROM pg_catalog.pg_index
		WHERE indisvalid AND indrelid IN (SELECT member FROM _tidemark.members_of(ARRAY[%d::oid])) AND pg_catalog.pg_relation_filenode(indexrelid) IS NOT NULL)`, r.OID)
}

// rebuiltSinceMiss returns a problem if an index that may have hidden a row is no longer there to be audited.
func (s *Receiver) rebuiltSinceMiss(ctx context.Context, r *catalog.Relation) (problem string, err error) {
	var rebuilt bool
	err = s.Pools.Control.QueryRow(ctx, "SELECT EXISTS (SELECT FROM _tidemark.misses WHERE root = $1 AND NOT index_files <@ "+indexFiles(r)+")", r.OID).Scan(&rebuilt)
	if rebuilt {
		problem = "replay did not find one of its rows, and an index that may have been damaged was rebuilt or dropped before it could be audited"
	}
	return problem, err
}

// Misses implements side.Auditor.
func (s *Receiver) Misses(ctx context.Context) (misses []side.Miss, err error) {
	var snapshot string
	var roots []uint32
	err = s.Pools.Control.QueryRow(ctx, "SELECT pg_current_snapshot()::text, ARRAY(SELECT DISTINCT root FROM _tidemark.misses)").Scan(&snapshot, &roots)
	if err != nil || len(roots) == 0 {
		return nil, err
	}
	var root *record.Table // whose audit covers the tables that follow it
	for _, t := range s.Config.Tables {
		if slices.Contains(s.Roots, t) {
			root = t
		}
		// A table that cannot be described keeps its notes, and must not hold up the others.
		if r, err := s.Relation(ctx, t); err == nil && slices.Contains(roots, r.OID) {
			rebuilt := func(ctx context.Context) (string, error) { return s.rebuiltSinceMiss(ctx, r) }
			misses = append(misses, side.Miss{Table: root, Rebuilt: rebuilt, Forget: func(ctx context.Context) error {
				_, err := s.Pools.Control.Exec(ctx,
					"DELETE FROM _tidemark.misses WHERE root = $1 AND pg_visible_in_snapshot(noted_by, $2::text::pg_snapshot)", r.OID, snapshot)
				return err
			}})
		}
	}
	return misses, nil
}
