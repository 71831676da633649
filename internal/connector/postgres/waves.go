package postgres

import (
	"context"
	_ "embed" // for the query
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark/tidemark/internal/connector/postgres/catalog"
	"github.com/tidemark/tidemark/internal/connector/postgres/state"
	"github.com/tidemark/tidemark/internal/core/side"
)

// A database may be moved in waves: one migration after another, each of other tables.

//go:embed sql/crossings.sql
var crossingsQuery string

// fenceOfMoved returns a fence's refusal if a refused transaction names a table that an earlier wave has moved.
// Outside a migration only the latest wave's fence is asked, and the others' refusals look like a lack of rights.
func (s *Side) fenceOfMoved(ctx context.Context, txn side.Txn) error {
	var tables []uint32
	for _, op := range txn {
		r, err := s.relation(ctx, op.Table)
		if err != nil {
			return s.refusal(err)
		}
		tables = append(tables, r.OID)
	}
	var moved bool
	if err := s.pools.gateway.QueryRow(ctx, "SELECT $1::oid[] && ARRAY("+state.MovedTables+")", tables).Scan(&moved); err != nil {
		return fmt.Errorf("%w: look for moved tables: %s", side.ErrUnavailable, err.Error())
	}
	if moved {
		return &side.FencedError{Fence: side.Fence{Step: side.Retired}}
	}
	return nil
}

// refuseMoved puts a problem in the place of each table that an earlier wave has moved.
func (s *Side) refuseMoved(ctx context.Context, d *description) error {
	relations, problems := d.relations, d.problems
	rows, _ := s.pools.control.Query(ctx, "SELECT nspname, relname FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE c.oid IN ("+state.MovedTables+")")
	var schema, table string
	moved := map[string]bool{}
	if _, err := pgx.ForEachRow(rows, []any{&schema, &table}, func() error { moved[catalog.Name(schema, table)] = true; return nil }); err != nil {
		return err
	}
	d.relations = slices.DeleteFunc(relations, func(r *catalog.Relation) bool {
		if moved[r.Table.Name] {
			problems = append(problems, side.Problem{Table: r.Table.Name})
		}
		return moved[r.Table.Name]
	})
	for i, p := range problems {
		if moved[p.Table] {
			problems[i] = side.Problem{
				Table: p.Table, Moved: true, Text: "a finished migration moved this table's rows elsewhere, and left them closed here",
				Fix: "leave it out: name the tables that are still to move under tables, or this one under exclude_tables",
			}
		}
	}
	d.problems = slices.Compact(problems)
	return nil
}

// crossing is a foreign key between a table of the migration and one that is not.
type crossing struct {
	Constraint, Child, Parent string
	// Inward says that the parent is the one that migrates, and Moved that an earlier wave took the other.
	Inward, Moved bool
	Drop          string
	// Schemas and Tables name what has to join the migration for no key to cross.
	Schemas, Tables []string
}

func (s *Side) crossings(ctx context.Context, tables []uint32) ([]crossing, error) {
	rows, _ := s.pools.control.Query(ctx, fmt.Sprintf(crossingsQuery, state.MovedTables), tables)
	return pgx.CollectRows(rows, pgx.RowToStructByPos[crossing])
}

// crossingProblems gives the tables that have to join only once, since they may be hundreds.
func crossingProblems(crossings []crossing) (problems []side.Problem) {
	listed := false
	for _, c := range crossings {
		p := c.problem()
		if listed && !c.Moved {
			p.Fix = "migrate the tables that are listed above, or do without the foreign key"
		}
		problems, listed = append(problems, p), listed || !c.Moved
	}
	return problems
}

func (c crossing) problem() side.Problem {
	c.Child, c.Parent = inPublic.ReplaceAllString(c.Child, ""), inPublic.ReplaceAllString(c.Parent, "")
	text := fmt.Sprintf("the foreign key %q leads from %s to %s, ", c.Constraint, c.Child, c.Parent)
	switch {
	case c.Moved:
		return side.Problem{Text: text + "and an earlier migration has moved one of them, so the key can no longer be checked", Fix: c.Drop}
	case c.Inward:
		text += fmt.Sprintf("and %s would stay: after a cutover no row could be added to it", c.Child)
	default:
		text += fmt.Sprintf("which would stay: after a cutover no row could be deleted from %s", c.Parent)
	}
	var lacks string
	names := make([]string, len(c.Tables))
	for i, table := range c.Tables {
		lacks = catalog.Name(c.Schemas[i], table)
		names[i] = strconv.Quote(lacks)
	}
	return side.Problem{Text: text, Lacks: lacks, Fix: fmt.Sprintf("migrate these tables too, or do without the foreign key: [%s]", strings.Join(names, ", "))}
}
