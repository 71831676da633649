package state

import (
	"context"
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark/tidemark/internal/core/side"
)

// A restore may bring a finished migration's tables back open, and in a form that could not be migrated. The functions here close them by their names alone.

// namedTables ends a query for the tables c, in the schemas n, whose names are its two parameters.
const namedTables = `
	ROWS FROM (pg_catalog.unnest($1::text[]), pg_catalog.unnest($2::text[])) WITH ORDINALITY AS p (schema, name, place)
	JOIN (pg_class c JOIN pg_namespace n ON n.oid = relnamespace) ON (nspname, relname) = (schema::name, p.name::name)
	WHERE relkind IN ('r', 'p')`

// OpenTable is a table that no finished migration has closed.
type OpenTable struct {
	// Place is that of its name among those that were asked for.
	Place int
	OID   uint32
	// Grant, unless it is empty, is a statement without which this user cannot close the table.
	Grant string
}

// OpenTables returns those that have some names. It needs no state to be installed.
func (s State) OpenTables(ctx context.Context, p Planned) ([]OpenTable, error) {
	rows, _ := s.Pool.Query(ctx, `
		SELECT place - 1, c.oid, CASE
			WHEN NOT pg_has_role(relowner, 'USAGE') THEN format('GRANT %s TO %I', relowner::regrole, current_user)
			WHEN NOT has_schema_privilege(n.oid, 'USAGE') THEN format('GRANT USAGE ON SCHEMA %I TO %I', nspname, current_user) ELSE '' END
		FROM `+namedTables+` AND c.oid NOT IN (`+MovedTables+`) ORDER BY 1`, p.Schemas, p.Names)
	return pgx.CollectRows(rows, pgx.RowToStructByPos[OpenTable])
}

// CloseForGood is side.TableFencer's, for the tables with some names.
func (s State) CloseForGood(ctx context.Context, config side.Config, p Planned) error {
	open, err := s.OpenTables(ctx, p)
	if err != nil {
		return err
	}
	var own bool
	err = s.Pool.QueryRow(ctx, "SELECT count(*) > 0, count(*) FILTER (WHERE pg_has_role(nspowner, 'USAGE')) > 0 FROM pg_namespace WHERE nspname = $1",
		s.asideName()).Scan(&s.aside, &own)
	if err != nil || len(open) == 0 && !own { // in a state that is set aside, no Retire finishes an earlier try
		return err
	}
	if !s.aside {
		// This comes first even if no table can be closed yet: a later migration may take the schema's name meanwhile.
		if err := s.Install(ctx, config); err != nil && !errors.Is(err, errLeft) {
			return err
		}
		if err := s.Retire(ctx, false, func() error { return nil }); err != nil {
			return err
		}
	}
	if err := s.addToFinished(ctx, open, p); err != nil {
		return fmt.Errorf("%w: %w", side.ErrLeftOpen, err)
	}
	return nil
}

// addToFinished goes on past a table that it cannot close.
func (s State) addToFinished(ctx context.Context, tables []OpenTable, p Planned) (failure error) {
	var numbers []uint32
	for _, t := range tables {
		numbers = append(numbers, t.OID)
	}
	if err := s.exec(ctx, "SELECT _tidemark.forget_strangers()"); err != nil {
		return err
	}
	failure = s.Ousting().closeAheadOfGuards(ctx, numbers)
	for _, t := range tables {
		var err error
		if t.Grant != "" {
			err = fmt.Errorf("the migration's user may not close it (fix: %s)", t.Grant)
		} else {
			err = s.Ousting().eachTable(ctx, []uint32{t.OID}, writers, "SELECT _tidemark.add_to_finished($1, $2::oid, $3)")
		}
		if err != nil && failure == nil {
			failure = fmt.Errorf("table %q: %w", p.Names[t.Place], err)
		}
	}
	failure = errors.Join(failure, s.exec(ctx, "SELECT _tidemark.close_grants(readers) FROM _tidemark.current($1)", s.Migration))
	last, err := s.Fence(ctx)
	if err == nil {
		err = s.closeForGood(ctx, last)
	}
	return errors.Join(failure, err)
}

// ReaderGrants is side.TableFencer's.
func (s State) ReaderGrants(ctx context.Context) ([]string, error) {
	return collect[string](ctx, s, `
		SELECT format('GRANT SELECT%s ON %s TO %s', columns, string_agg(object::text, ', ' ORDER BY object::text), grantee) FROM (
			SELECT object, grantee, ' (' || string_agg(quote_ident(attname), ', ' ORDER BY a.attnum) FILTER (WHERE NOT attisdropped) || ')', bool_or(due.attnum = 0)
			FROM _tidemark.current($1) AS m, unnest(_tidemark.loans_due(m.readers)) AS due LEFT JOIN pg_attribute a ON (attrelid, a.attnum) = (object, due.attnum)
			WHERE (object::oid, due.attnum, grantee::oid) IN (SELECT g.object::oid, g.attnum, g.grantee::oid FROM _tidemark.grants g WHERE g.lent AND g.grantee IS NOT NULL)
			   OR NOT CASE due.attnum WHEN 0 THEN has_table_privilege(grantee, object, 'SELECT') ELSE has_column_privilege(grantee, object, due.attnum, 'SELECT') END
			GROUP BY object, grantee) AS lacked (object, grantee, listed, whole),
		LATERAL (SELECT CASE WHEN NOT whole THEN listed END) AS only_some (columns)
		GROUP BY grantee, columns ORDER BY 1`, s.Migration)
}
