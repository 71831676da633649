package postgres

import (
	"errors"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/tidemark/tidemark/internal/connector/postgres/catalog"
	"github.com/tidemark/tidemark/internal/connector/postgres/state"
	"github.com/tidemark/tidemark/internal/connector/postgres/value"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// privilegesOf has what each op's statement needs. All of them name the key, and so read.
var privilegesOf = [...][]string{
	record.Get: {"SELECT"}, record.Put: {"SELECT", "INSERT", "UPDATE"}, record.Insert: {"SELECT", "INSERT"},
	record.Update: {"SELECT", "UPDATE"}, record.Add: {"SELECT", "UPDATE"}, record.Delete: {"SELECT", "DELETE"},
}

// actAsApplication has the rest of the transaction run as the first of the users
// $1 who has the privileges $3 on the tables $2, or else as the first. The server
// then judges each statement, with column grants and row security.
//
// Tidemark's user need not be a member of that role. If it is not, it stays itself
// only where the catalog proves that the role could do the same. Anywhere else
// it tries to take the role, and the server refuses. It does so too with the role "", if none of the users may log in.
const actAsApplication = `
	SELECT pg_catalog.set_config('row_security', 'on', true), pg_catalog.set_config('role', CASE
		WHEN entitled AND NOT secured AND NOT pg_catalog.pg_has_role(name,
			CASE WHEN pg_catalog.current_setting('server_version_num')::int >= 160000 THEN 'SET' ELSE 'MEMBER' END)
		THEN 'none' ELSE coalesce(name, '') END, true)
	FROM (SELECT) AS always LEFT JOIN (
		SELECT name, needs.* FROM pg_catalog.unnest($1::text[]) WITH ORDINALITY AS users (name, place)
		JOIN pg_catalog.pg_roles r ON rolname = name::name AND rolcanlogin AND pg_catalog.has_database_privilege(r.oid, pg_catalog.current_database(), 'CONNECT'), LATERAL (
			SELECT bool_and(pg_catalog.has_table_privilege(r.oid, c.oid, privilege) AND pg_catalog.has_schema_privilege(r.oid, c.relnamespace, 'USAGE')),
			       bool_or(c.relrowsecurity)
			FROM ROWS FROM (pg_catalog.unnest($2::text[]), pg_catalog.unnest($3::text[])) AS need (relation, privilege)
			JOIN pg_catalog.pg_class c ON c.oid = relation::oid
		) AS needs (entitled, secured)
		ORDER BY entitled DESC NULLS LAST, place LIMIT 1
	) AS chosen ON true`

// need is a privilege on a table.
type need struct {
	table     uint32
	privilege string
}

// needs are the distinct privileges that a transaction uses.
type needs []need

func (n needs) with(r *catalog.Relation, kind record.OpKind) needs {
	for _, privilege := range privilegesOf[kind] {
		if wanted := (need{r.OID, privilege}); !slices.Contains(n, wanted) {
			n = append(n, wanted)
		}
	}
	return n
}

// actAs returns the statement that leaves a transaction with the rights of one of the users.
func (n needs) actAs(users []string) query {
	var tables, privileges []string
	for _, wanted := range n {
		tables, privileges = append(tables, fmt.Sprint(wanted.table)), append(privileges, wanted.privilege)
	}
	return query{sql: actAsApplication, argFormat: value.BinaryFormat, args: [][]byte{textVector(users), textVector(tables), textVector(privileges)}}
}

func textVector(texts []string) (vector value.Vector) {
	for _, text := range texts {
		vector = vector.AppendText(text)
	}
	return vector
}

// settingRefused is the routine in which the server refuses a setting's value, such as a role.
const settingRefused = "call_string_check_hook"

func isUnknownRole(failure *pgconn.PgError) bool {
	const invalidParameter = "22023"
	return failure.Code == invalidParameter && failure.Routine == settingRefused && failure.Where == ""
}

// forbidden names the server's refusal of the application's role, and returns nil for any other error.
func forbidden(err error) error {
	failure, ok := errors.AsType[*pgconn.PgError](err)
	if ok && isUnknownRole(failure) {
		return fmt.Errorf("%w: none of app_users may log in to the database", side.ErrForbidden)
	} else if !ok || failure.Code != state.InsufficientPrivilege {
		return nil
	}
	if failure.Routine == settingRefused {
		return fmt.Errorf("%w: it lacks a privilege on a whole table, or a table has row security; "+
			"to have PostgreSQL judge such cases, GRANT the application's user TO Tidemark's", side.ErrForbidden)
	}
	return fmt.Errorf("%w: %s", side.ErrForbidden, failure.Message)
}
