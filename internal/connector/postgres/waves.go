package postgres

import (
	"context"
	_ "embed"
	"fmt"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark/tidemark/internal/connector/postgres/catalog"
	"github.com/tidemark/tidemark/internal/connector/postgres/state"
	"github.com/tidemark/tidemark/internal/connector/postgres/store"
	"github.com/tidemark/tidemark/internal/core/side"
)

// A database may be moved in waves: one migration after another, each of other tables.

//go:embed sql/crossings.sql
var crossingsQuery string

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
	rows, _ := s.Pools.Control.Query(ctx, fmt.Sprintf(crossingsQuery, state.MovedTables), tables)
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
	c.Child, c.Parent = store.InPublic.ReplaceAllString(c.Child, ""), store.InPublic.ReplaceAllString(c.Parent, "")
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
