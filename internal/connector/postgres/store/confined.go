package store

import (
	"context"
	_ "embed"
	"errors"
	"fmt"
	"log/slog"
	"regexp"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/tidemark/tidemark/internal/connector/postgres/catalog"
	"github.com/tidemark/tidemark/internal/connector/postgres/confine"
	"github.com/tidemark/tidemark/internal/connector/postgres/state"
	"github.com/tidemark/tidemark/internal/connector/postgres/value"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

//go:embed sql/confinement_checks.sql
var confinementChecks string

// Confinement says how to run the statements that may reach a table's own functions. The zero value runs them as they are.
type Confinement struct {
	Owner string
	// Table is the SQL by which they name the table, if they do.
	Table string
}

// ConfinementOf returns that of the statements which only work out a table's expressions.
func ConfinementOf(ctx context.Context, conn *pgxpool.Conn, r *catalog.Relation) (Confinement, error) {
	if IsRowsLogin(conn) {
		return Confinement{}, nil
	}
	owner, err := confine.Owner(ctx, conn, r.OID, false)
	return Confinement{Owner: owner}, err
}

// Unconfine reports whether a batch has failed because a table's functions met the fence, and will now run with this user's rights.
func (s *Store) Unconfine(ctx context.Context, err error) bool {
	failure, ok := errors.AsType[*side.MigrationError](err)
	if !ok || !confine.MetFence(ctx, s.Pools.Control, err) {
		return false
	}
	if _, known := s.Pools.unconfined.LoadOrStore(failure.Table, true); !known {
		slog.WarnContext(ctx, "a table's functions read a closed table, so replay runs them as the migration's user", "table", failure.Table)
	}
	return true
}

// Confines reports whether statements on a table may have to run with its owner's rights.
func (s *Store) Confines(t *record.Table) bool {
	_, unconfined := s.Pools.unconfined.Load(t.Name)
	return !unconfined && s.Pools.RowsUser == ""
}

// RequireUnexposed returns a statement that fails with state.RulesChanged if a table has come to need confinement.
func (s *Store) RequireUnexposed(tables []*catalog.Relation) Query {
	var oids []int64
	for _, r := range tables {
		if r.ConfinedTo == "" && s.Confines(r.Table) {
			oids = append(oids, int64(r.OID))
		}
	}
	return Query{SQL: "SELECT _tidemark.require_unexposed($1)", Args: [][]byte{[]byte(state.ArrayText(oids))}}
}

// confined returns queries as they are to be sent.
func confined(queries []Query) (sent []Query) {
	if !slices.ContainsFunc(queries, func(q Query) bool { return q.Within.Owner != "" }) {
		return queries
	}
	var within Confinement
	move := func(to Confinement, table string) {
		var statements []string
		if within != to && within.Owner != "" {
			statements = append(statements, confine.Leave...)
		}
		if within != to && to.Owner != "" {
			statements = append(statements, confine.Enter(to.Owner, to.Table)...)
		}
		for _, sql := range statements {
			sent = append(sent, Query{SQL: sql, Table: table})
		}
		within = to
	}
	for _, q := range queries {
		if move(q.Within, q.Table); within.Owner != "" {
			q.confine()
		}
		sent = append(sent, q)
	}
	move(Confinement{}, "")
	return sent
}

var quoted = regexp.MustCompile(`"[^"]*"|'[^']*'`)

func (q *Query) confine() {
	var arguments, replacements, columnTypes []string
	for i, typ := range q.ArgTypes {
		replacements = append(replacements, fmt.Sprintf("$%d::%s", i+1, typ), value.FromText(fmt.Sprintf("$1[%d]", i+1), typ))
		if q.ArgFormat == value.BinaryFormat {
			arguments = append(arguments, value.ToText(fmt.Sprintf("$%d::%s", i+1, typ)))
		} else {
			arguments = append(arguments, fmt.Sprintf("$%d::text", i+1))
		}
	}
	if q.Within.Table != "" {
		replacements = append(replacements, " "+q.Within.Table+" AS ", " "+confine.Rows+" AS ")
	}
	for _, text := range quoted.FindAllString(q.SQL, -1) { // so that nothing within a name is replaced
		replacements = append(replacements, text, text)
	}
	for _, i := range q.Returns.Chosen {
		if column := q.Returns.Columns[i]; styledText(column) {
			columnTypes = append(columnTypes, "text")
		} else {
			columnTypes = append(columnTypes, column.BaseSQL)
		}
	}
	q.Args = append(q.Args[:len(q.Args):len(q.Args)], []byte(confine.Marked(strings.NewReplacer(replacements...).Replace(q.SQL))))
	q.SQL = confine.Call(len(q.Args), arguments, columnTypes)
}

// Confining gives a function to the table's owner, and from PostgreSQL 16 on that takes more than inheriting the owner's rights.
const ownersOutOfReach = `
	SELECT DISTINCT format('the functions of the tables of %s are run with its rights, and the migration''s user may not set that role', relowner::regrole),
	       format('GRANT %s TO %I WITH SET TRUE', relowner::regrole, current_user)
	FROM exposed JOIN pg_class ON oid = root WHERE pg_has_role(relowner, 'USAGE') AND NOT pg_has_role(relowner, ` + mayTake + `) ORDER BY 1`

// CheckOwners refuses what would halt the way back at its first write.
func (s *Store) CheckOwners(ctx context.Context, tables []uint32) ([]side.Problem, error) {
	return s.exposedProblems(ctx, ownersOutOfReach, tables, true)
}

// CheckConfinement refuses what would keep a table's functions from running as its owner.
func (s *Store) CheckConfinement(ctx context.Context, tables []uint32) ([]side.Problem, error) {
	problems, err := s.exposedProblems(ctx, confinementChecks, tables, nil)
	if err != nil {
		return nil, err
	}
	owners, err := s.CheckOwners(ctx, tables)
	return append(problems, owners...), err
}

// exposedProblems runs a query of problems and fixes over confine.ExposedQuery, with that one's parameters.
func (s *Store) exposedProblems(ctx context.Context, query string, tables []uint32, defaults any) ([]side.Problem, error) {
	rows, _ := s.Pools.Control.Query(ctx, "WITH exposed (root, routine) AS ("+confine.ExposedQuery+")"+query, tables, defaults)
	return pgx.CollectRows(rows, func(row pgx.CollectableRow) (p side.Problem, err error) {
		err = row.Scan(&p.Text, &p.Fix)
		return p, err
	})
}
