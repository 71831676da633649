package postgres

import (
	"context"
	_ "embed" // for the query
	"errors"
	"fmt"
	"log/slog"
	"regexp"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark/tidemark/internal/connector/postgres/catalog"
	"github.com/tidemark/tidemark/internal/connector/postgres/confine"
	"github.com/tidemark/tidemark/internal/connector/postgres/state"
	"github.com/tidemark/tidemark/internal/connector/postgres/value"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

//go:embed sql/confinement_checks.sql
var confinementChecks string

// confinement says how to run the statements that may reach a table's own functions. The zero value runs them as they are.
type confinement struct {
	owner string
	// table is the SQL by which they name the table, if they do.
	table string
}

// confinementOf returns that of the statements which only work out a table's expressions.
func confinementOf(ctx context.Context, db confine.Querier, r *catalog.Relation) (confinement, error) {
	owner, err := confine.Owner(ctx, db, r.OID, false)
	return confinement{owner: owner}, err
}

func (t *replayed) within() confinement {
	if t.ConfinedTo == "" {
		return confinement{}
	}
	return confinement{t.ConfinedTo, t.SQL}
}

// unconfine reports whether a batch has failed because a table's functions met the fence, and will now run with this user's rights.
func (s *Side) unconfine(ctx context.Context, err error) bool {
	failure, ok := errors.AsType[*side.MigrationError](err)
	if !ok || !confine.MetFence(ctx, s.pools.control, err) {
		return false
	}
	if _, known := s.pools.unconfined.LoadOrStore(failure.Table, true); !known {
		slog.WarnContext(ctx, "a table's functions read a closed table, so replay runs them as the migration's user", "table", failure.Table)
	}
	return true
}

func (s *Side) confines(t *record.Table) bool {
	_, unconfined := s.pools.unconfined.Load(t.Name)
	return !unconfined
}

// requireUnexposed returns a statement that fails with state.RulesChanged if a table has come to need confinement.
func (s *Side) requireUnexposed(tables []*catalog.Relation) query {
	var oids []int64
	for _, r := range tables {
		if r.ConfinedTo == "" && s.confines(r.Table) {
			oids = append(oids, int64(r.OID))
		}
	}
	return query{sql: "SELECT _tidemark.require_unexposed($1)", args: [][]byte{[]byte(state.ArrayText(oids))}}
}

// confined returns queries as they are to be sent.
func confined(queries []query) (sent []query) {
	if !slices.ContainsFunc(queries, func(q query) bool { return q.within.owner != "" }) {
		return queries
	}
	var within confinement
	move := func(to confinement, table string) {
		var statements []string
		if within != to && within.owner != "" {
			statements = append(statements, confine.Leave...)
		}
		if within != to && to.owner != "" {
			statements = append(statements, confine.Enter(to.owner, to.table)...)
		}
		for _, sql := range statements {
			sent = append(sent, query{sql: sql, table: table})
		}
		within = to
	}
	for _, q := range queries {
		if move(q.within, q.table); within.owner != "" {
			q.confine()
		}
		sent = append(sent, q)
	}
	move(confinement{}, "")
	return sent
}

var quoted = regexp.MustCompile(`"[^"]*"|'[^']*'`)

func (q *query) confine() {
	var arguments, replacements, columnTypes []string
	for i, typ := range q.argTypes {
		replacements = append(replacements, fmt.Sprintf("$%d::%s", i+1, typ), value.FromText(fmt.Sprintf("$1[%d]", i+1), typ))
		if q.argFormat == value.BinaryFormat {
			arguments = append(arguments, value.ToText(fmt.Sprintf("$%d::%s", i+1, typ)))
		} else {
			arguments = append(arguments, fmt.Sprintf("$%d::text", i+1))
		}
	}
	if q.within.table != "" {
		replacements = append(replacements, " "+q.within.table+" AS ", " "+confine.Rows+" AS ")
	}
	for _, text := range quoted.FindAllString(q.sql, -1) { // so that nothing within a name is replaced
		replacements = append(replacements, text, text)
	}
	for _, i := range q.returns.chosen {
		if column := q.returns.Columns[i]; styledText(column) {
			columnTypes = append(columnTypes, "text")
		} else {
			columnTypes = append(columnTypes, column.BaseSQL)
		}
	}
	q.args = append(q.args[:len(q.args):len(q.args)], []byte(confine.Marked(strings.NewReplacer(replacements...).Replace(q.sql))))
	q.sql = confine.Call(len(q.args), arguments, columnTypes)
}

// Confining gives a function to the table's owner, and from PostgreSQL 16 on that takes more than inheriting the owner's rights.
const ownersOutOfReach = `
	SELECT DISTINCT format('the functions of the tables of %s are run with its rights, and the migration''s user may not set that role', relowner::regrole),
	       format('GRANT %s TO %I WITH SET TRUE', relowner::regrole, current_user)
	FROM exposed JOIN pg_class ON oid = root WHERE pg_has_role(relowner, 'USAGE') AND NOT pg_has_role(relowner, ` + mayTake + `) ORDER BY 1`

// checkOwners refuses what would halt the way back at its first write.
func (s *Side) checkOwners(ctx context.Context, tables []uint32) ([]side.Problem, error) {
	return s.exposedProblems(ctx, ownersOutOfReach, tables, true)
}

// checkConfinement refuses what would keep a table's functions from running as its owner.
func (s *Side) checkConfinement(ctx context.Context, tables []uint32) ([]side.Problem, error) {
	problems, err := s.exposedProblems(ctx, confinementChecks, tables, nil)
	if err != nil {
		return nil, err
	}
	owners, err := s.checkOwners(ctx, tables)
	return append(problems, owners...), err
}

// exposedProblems runs a query of problems and fixes over confine.ExposedQuery, with that one's parameters.
func (s *Side) exposedProblems(ctx context.Context, query string, tables []uint32, defaults any) ([]side.Problem, error) {
	rows, _ := s.pools.control.Query(ctx, "WITH exposed (root, routine) AS ("+confine.ExposedQuery+")"+query, tables, defaults)
	return pgx.CollectRows(rows, func(row pgx.CollectableRow) (p side.Problem, err error) {
		err = row.Scan(&p.Text, &p.Fix)
		return p, err
	})
}
