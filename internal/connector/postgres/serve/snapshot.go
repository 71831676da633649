package serve

import (
	"fmt"

	"github.com/tidemark/tidemark/internal/connector/postgres/catalog"
	"github.com/tidemark/tidemark/internal/connector/postgres/store"
	"github.com/tidemark/tidemark/internal/connector/postgres/value"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// Several reads share a snapshot, as do the ops of a serializable write, and it is taken before they wait for their tables' locks. A table that is
// rewritten, reloaded or replaced meanwhile is empty to that snapshot. Each such change also replaces its row in pg_class.

var errOvertaken = fmt.Errorf("%w: a table changed while it was being read", side.ErrUnavailable)

const (
	// changedSince finds the relations whose row in pg_class is newer than the snapshot, or gone. currtid2 follows a row to its latest version.
	changedSince = `WITH named (relation) AS (` + tablesByName + `), locked AS (` + lockedBeyond + `)
		SELECT FROM (TABLE named UNION ALL TABLE locked UNION ALL ` + formerPartitions + `) AS held WHERE NOT EXISTS (
		SELECT FROM pg_catalog.pg_class AS c WHERE c.oid = held.relation
		AND c.ctid = pg_catalog.currtid2('pg_catalog.pg_class', c.ctid) AND pg_catalog.pg_table_is_visible(c.oid) IS NOT NULL)`
	// tablesByName gives a null for a table whose schema has changed, since its name may now be another's.
	tablesByName = `SELECT (SELECT c.oid FROM pg_catalog.pg_class AS c JOIN pg_catalog.pg_namespace AS n ON n.oid = relnamespace
		WHERE (nspname, relname) = (part[1]::name, part[2]::name) AND n.ctid = pg_catalog.currtid2('pg_catalog.pg_namespace', n.ctid))
		FROM pg_catalog.unnest($1::text[]) AS name, pg_catalog.parse_ident(name) AS part`
	// lockedBeyond lists what was read for partitions or policies, which only the locks tell.
	lockedBeyond = `SELECT relation FROM pg_catalog.pg_locks WHERE pid = pg_catalog.pg_backend_pid() AND locktype = 'relation'
		AND EXISTS (SELECT FROM pg_catalog.pg_class WHERE oid = ANY (ARRAY(TABLE named)) AND (relkind = 'p' OR relrowsecurity))`
	// formerPartitions lists any that may have left those tables since the snapshot.
	formerPartitions = `SELECT inhrelid FROM pg_catalog.pg_inherits WHERE EXISTS (TABLE locked)
		AND xmax <> 0 AND pg_catalog.pg_partition_root(inhparent)::oid IN (SELECT pg_catalog.pg_partition_root(relation)::oid FROM locked)`
)

// checkSnapshot returns the statements that end a snapshot's reads of some tables, and fail if they do not hold.
func checkSnapshot(tables []*catalog.Relation) []store.Query {
	return []store.Query{
		{SQL: "SET LOCAL ROLE NONE"}, // The application need not be able to read the catalog.
		{SQL: changedSince, ArgFormat: value.BinaryFormat, Args: [][]byte{namesOf(tables)}, IfAny: errOvertaken},
	}
}

// holdTables returns the statements by which a serializable write waits for its tables, and fails if its snapshot is
// from before a change to them. They precede the ops, whose refusals would be as wrong as their rows.
func (t *transaction) holdTables() (queries []store.Query, _ error) {
	if t.onlookers == nil {
		return nil, nil
	}
	for i, op := range t.Txn {
		// Any other op that finds no row brings a try with probes.
		if t.probes || onlyReads(op) || op.Kind == record.Delete {
			look, err := ifFound(store.Query{}, t.relations[i], op.Key, func(bool) error { return nil })
			if queries = append(queries, look); err != nil {
				return nil, err
			}
		}
	}
	if queries == nil {
		return nil, nil
	}
	return append(queries, checkSnapshot(t.tables())...), nil
}

// doubtMiss has a lone read that found no row run again in a snapshot. Such a read takes its own once it has its
// locks, but picks its partition before that, and the row may have gone to one that was attached meanwhile.
func (t *transaction) doubtMiss() error {
	if t.missed = t.rows[0] == nil; t.missed {
		return errOvertaken
	}
	return nil
}
