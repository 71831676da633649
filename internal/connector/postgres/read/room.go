package read

import (
	"context"
	"fmt"
	"time"

	"github.com/tidemark/tidemark/internal/connector/postgres/catalog"
	"github.com/tidemark/tidemark/internal/connector/postgres/rules"
	"github.com/tidemark/tidemark/internal/connector/postgres/state"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// mayFill takes the migration's tables and a sequence. Among those and the tables that have moved, it picks out the ones whose defaults and triggers are worth reading.
const mayFill = `
	WITH naming AS (
		SELECT p.oid FROM pg_catalog.pg_proc p, pg_catalog.pg_class s
		WHERE p.oid >= 16384 AND s.oid = $3::oid AND strpos(lower(coalesce(pg_get_function_sqlbody(p.oid), prosrc)), lower(relname)) > 0
	), dependents AS (
		SELECT classid, objid FROM pg_catalog.pg_depend WHERE (refclassid, refobjid) = ('pg_class'::regclass, $3::oid)
		UNION ALL SELECT classid, objid FROM naming JOIN pg_catalog.pg_depend ON (refclassid, refobjid) = ('pg_proc'::regclass, naming.oid)
	)
	SELECT ARRAY((` + plannedTables + ` UNION SELECT oid FROM pg_catalog.pg_class WHERE NOT relispartition AND oid IN (` + state.MovedTables + `)) INTERSECT (
		SELECT refobjid FROM pg_catalog.pg_depend WHERE (classid, objid, refclassid) = ('pg_class'::regclass, $3::oid, 'pg_class'::regclass)
		UNION ALL SELECT adrelid FROM dependents JOIN pg_catalog.pg_attrdef d ON (classid, objid) = (d.tableoid, d.oid)
		UNION ALL SELECT tgrelid FROM dependents JOIN pg_catalog.pg_trigger t ON (classid, objid) = (t.tableoid, t.oid)
		UNION ALL SELECT typed.objid FROM dependents domain
		JOIN pg_catalog.pg_depend typed ON (typed.classid, typed.refclassid, typed.refobjid) = ('pg_class'::regclass, domain.classid, domain.objid)))`

// fitPatience is short, since a live side's inserts may be waiting for the numbers.
const fitPatience = 10 * time.Millisecond

// fitted returns a sequence's counter with its Fit.
func (s *Reader) fitted(ctx context.Context, q sequence) (side.Counter, error) {
	var tables []uint32
	schemas, names := catalog.SplitNames(record.Names(record.Apart(s.Config.Tables)))
	narrowed := q.Counter
	err := s.Pools.Control.QueryRow(ctx, mayFill, schemas, names, q.oid).Scan(&tables)
	if err == nil && len(tables) > 0 {
		err = rules.Narrow(ctx, s.Pools.Control, tables, map[uint32]*side.Counter{q.oid: &narrowed}, fitPatience)
	}
	if q.FitUnknown = state.Code(err) == state.LockNotAvailable; q.FitUnknown {
		return q.Counter, nil
	} else if err != nil {
		return side.Counter{}, fmt.Errorf("see how many numbers the sequence's columns hold: %w", state.Translate(err))
	}
	if narrowed.End != q.End {
		q.Fit = &narrowed.End
	}
	return q.Counter, nil
}
