package store

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/tidemark/tidemark/internal/connector/postgres/catalog"
	"github.com/tidemark/tidemark/internal/connector/postgres/state"
	"github.com/tidemark/tidemark/internal/connector/postgres/value"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// PrivilegesOf has what each op's statement needs. All of them name the key, and so read.
var PrivilegesOf = [...][]string{
	record.Get: {"SELECT"}, record.Put: {"SELECT", "INSERT", "UPDATE"}, record.Insert: {"SELECT", "INSERT"},
	record.Update: {"SELECT", "UPDATE"}, record.Add: {"SELECT", "UPDATE"}, record.Delete: {"SELECT", "DELETE"}, record.Expect: {"SELECT"},
}

// actAsApplication has the rest of the transaction run as the first of the users
// $1 who has the privileges $3 on the tables $2, or else as the first. The server
// then judges each statement, with column grants and row security. One that writes passes over a user who is read-only, or else is so too.
//
// Tidemark's user need not be a member of that role. If it is not, it stays itself
// only where the catalog proves that the role could do the same, and no trigger would run as it. Anywhere else
// it tries to take the role, and the server refuses. It does so too with the role "", if none of the users may log in.
//
// No role changes session_user, so where a policy goes by that it tries the role policyOnLogin.
//
// Planning it takes longer than the rest of a transaction. Its subqueries hide the arguments from the planner, which then keeps one plan.
var actAsApplication = `
	SELECT pg_catalog.set_config('row_security', 'on', true), pg_catalog.set_config('role', CASE
		WHEN by_login THEN '` + policyOnLogin + `'
		WHEN entitled AND NOT secured AND NOT pg_catalog.pg_has_role(name, ` + mayTake + `) AND NOT EXISTS (` + triggersOnWrites + `)
		THEN 'none' ELSE coalesce(name, '') END, true),
		pg_catalog.set_config('` + strictSetting + `', (is_strict IS TRUE)::text, true),
		CASE WHEN read_only THEN pg_catalog.set_config('transaction_read_only', 'on', true) END,
		CASE WHEN place > 1 THEN (
			SELECT count(pg_catalog.set_config(key, value, true))
			FROM pg_catalog.json_each_text(pg_catalog.current_setting('` + laterUserPrefix + `'::text || place::text, true)::json)) END
	FROM (SELECT) AS always LEFT JOIN (
		SELECT r.rolname::text AS name, place, needs.*,
		       CASE WHEN writes THEN ` + startsReadOnly("login.oid") + ` END AS read_only, CASE WHEN writes THEN ` + startsStrict("login.oid") + ` END AS is_strict
		FROM pg_catalog.unnest((SELECT $1::text[])) WITH ORDINALITY AS users (name, place)
		JOIN pg_catalog.pg_roles login ON rolname = name::name AND rolcanlogin AND rolconnlimit <> 0 AND (rolvaliduntil < pg_catalog.now()) IS NOT TRUE
		                              AND pg_catalog.has_database_privilege(login.oid, pg_catalog.current_database(), 'CONNECT')
		JOIN pg_catalog.pg_roles r ON r.oid = ` + startingRole + `, LATERAL (
			SELECT bool_and(pg_catalog.has_table_privilege(r.oid, c.oid, privilege) AND pg_catalog.has_schema_privilege(r.oid, c.relnamespace, 'USAGE')),
			       bool_and(CASE privilege WHEN 'DELETE' THEN pg_catalog.has_table_privilege(r.oid, c.oid, privilege)
			                ELSE pg_catalog.has_any_column_privilege(r.oid, c.oid, privilege) END),
			       bool_or(privilege <> 'SELECT'::text), bool_or(c.relrowsecurity),
			       bool_or(CASE WHEN c.relrowsecurity AND NOT r.rolbypassrls AND (c.relforcerowsecurity OR NOT pg_catalog.pg_has_role(r.oid, c.relowner, 'USAGE'))
			               THEN (` + policiesOnLogin + `) END)
			FROM ROWS FROM (pg_catalog.unnest((SELECT $2::text[])), pg_catalog.unnest((SELECT $3::text[]))) AS need (relation, privilege)
			JOIN pg_catalog.pg_class c ON c.oid = relation::oid
		) AS needs (entitled, on_columns, writes, secured, by_login)
		ORDER BY entitled DESC NULLS LAST, on_columns DESC NULLS LAST, read_only, place LIMIT 1
	) AS chosen ON true`

// triggersOnWrites finds those that run as their caller, and that the writes $3 to the tables $2 can fire, also through a foreign key.
// An event is a bit of tgtype. No update changes a primary key.
const triggersOnWrites = `
	WITH RECURSIVE written (oid, event) AS (
		SELECT relation::oid, CASE privilege WHEN 'INSERT' THEN 4 WHEN 'DELETE' THEN 8 WHEN 'UPDATE' THEN 16 END
		FROM ROWS FROM (pg_catalog.unnest((SELECT $2::text[])), pg_catalog.unnest((SELECT $3::text[]))) AS need (relation, privilege) WHERE privilege <> 'SELECT'::text
		UNION
		SELECT reached.* FROM written w, LATERAL (
			SELECT inhrelid, event FROM pg_catalog.pg_inherits WHERE inhparent = w.oid
			UNION ALL
			SELECT tgconstrrelid, CASE proname WHEN 'RI_FKey_cascade_del' THEN 8 ELSE 16 END FROM pg_catalog.pg_trigger JOIN pg_catalog.pg_proc f ON f.oid = tgfoid
			WHERE tgrelid = w.oid AND tgtype::int & event <> 0 AND proname ~ '^RI_FKey_(cascade|set)'::text
			  AND (event = 8 OR NOT (SELECT indisprimary FROM pg_catalog.pg_index WHERE indexrelid = tgconstrindid))) AS reached)
	SELECT FROM written w JOIN pg_catalog.pg_trigger ON tgrelid = w.oid WHERE tgtype::int & event <> 0 AND NOT tgisinternal AND tgenabled IN ('O', 'A')
	AND NOT (SELECT prosecdef FROM pg_catalog.pg_proc f WHERE f.oid = tgfoid)`

// policiesOnLogin says whether a policy of the table c for the user r asks who has logged in, itself or through the functions, views and tables that it names.
// Comments and quoted text do not count, unless a function executes some.
const policiesOnLogin = `
	WITH RECURSIVE parts (code) AS (
		SELECT pg_catalog.concat_ws(' ', pg_catalog.pg_get_expr(polqual, polrelid), pg_catalog.pg_get_expr(polwithcheck, polrelid)) COLLATE "C"
		FROM pg_catalog.pg_policy WHERE polrelid = c.oid AND ` + bindsUser + `
		UNION
		SELECT more FROM parts, LATERAL (
			SELECT coalesce(pg_catalog.pg_get_function_sqlbody(f.oid), prosrc) COLLATE "C" FROM pg_catalog.pg_proc f
			WHERE pronamespace <> 'pg_catalog'::regnamespace::oid AND proname = ANY (ARRAY(
				SELECT pg_catalog.unnest(ARRAY[word[1], pg_catalog.lower(word[1])])::name
				FROM pg_catalog.regexp_matches(code, '([[:alnum:]_]+)"?[[:space:]]*[(]', 'g') AS word))
			UNION ALL
			SELECT CASE WHEN t.relkind = 'v' THEN pg_catalog.pg_get_viewdef(t.oid) WHEN t.relrowsecurity AND t.oid <> c.oid THEN (
				SELECT pg_catalog.string_agg(pg_catalog.pg_get_expr(polqual, polrelid), ' ') FROM pg_catalog.pg_policy
				WHERE polrelid = t.oid AND polcmd IN ('r', '*') AND ` + bindsUser + `) END
			FROM pg_catalog.pg_class t WHERE t.relname = ANY (ARRAY(
				SELECT pg_catalog.unnest(ARRAY[word[1], pg_catalog.lower(word[1])])::name
				FROM pg_catalog.regexp_matches(code, '(?:from|join|table|,)[[:space:](]+(?:"?[[:alnum:]_]+"?[.])?"?([[:alnum:]_]+)', 'gi') AS word))
		) AS named (more))
	SELECT bool_or(code ~* 'current_setting[[:space:](]+''session_authorization|show[[:space:]]+session[_ ]authorization'::text OR pg_catalog.regexp_replace(code,
		CASE WHEN code ~* '[[:<:]]execute[[:>:]]'::text THEN '^$' ELSE '''[^'']*''|--[^[.newline.]]*|/[*]([^*]|[*]+[^*/])*[*]+/|"[^"]*"' END, ' ', 'g'
	) ~* '[[:<:]](session_user|system_user)[[:>:]]'::text) FROM parts`

// bindsUser says whether a policy is for the user r.
const bindsUser = `EXISTS (SELECT FROM pg_catalog.unnest(polroles) AS bound WHERE CASE bound WHEN 0::oid THEN true ELSE pg_catalog.pg_has_role(r.oid, bound, 'USAGE') END)`

// startingRole is the role that a session of the user login starts in.
var startingRole = `coalesce((
	SELECT CASE WHEN pg_catalog.pg_has_role(login.oid, wanted.oid, ` + mayTake + `) THEN wanted.oid END
	FROM pg_catalog.pg_roles wanted WHERE wanted.rolname = ` + defaultOf("login.oid", "role") + `::name), login.oid)`

// mayTake is the kind of membership that SET ROLE needs.
const mayTake = `CASE WHEN pg_catalog.current_setting('server_version_num')::int >= 160000 THEN 'SET' ELSE 'MEMBER' END`

// policyOnLogin is a name that no role can have.
const policyOnLogin = "pg_tidemark_policy_on_login"

// need is a privilege on a table.
type need struct {
	table     uint32
	privilege string
}

// Needs are the distinct privileges that a transaction uses.
type Needs []need

// With adds the rights that an operation on a table needs.
func (n Needs) With(r *catalog.Relation, kind record.OpKind) Needs {
	for _, privilege := range PrivilegesOf[kind] {
		if wanted := (need{r.OID, privilege}); !slices.Contains(n, wanted) {
			n = append(n, wanted)
		}
	}
	return n
}

// ActAs returns the statement that leaves a transaction with the rights of one of the users.
func (n Needs) ActAs(users []string) Query {
	var tables, privileges []string
	for _, wanted := range n {
		tables, privileges = append(tables, fmt.Sprint(wanted.table)), append(privileges, wanted.privilege)
	}
	return Query{SQL: actAsApplication, name: "act_as", ArgFormat: value.BinaryFormat, Args: [][]byte{textVector(users), textVector(tables), textVector(privileges)}}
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

// Forbidden names the server's refusal of the application's role, and returns nil for any other error.
func Forbidden(err error) error {
	failure, ok := errors.AsType[*pgconn.PgError](err)
	switch {
	case !ok:
		return nil
	case isUnknownRole(failure) && strings.Contains(failure.Message, policyOnLogin):
		return fmt.Errorf("%w: a row-security policy goes by session_user, which in the gateway is Tidemark's user; have it go by current_user", side.ErrForbidden)
	case isUnknownRole(failure):
		return fmt.Errorf("%w: none of app_users may log in to the database", side.ErrForbidden)
	case failure.Code != state.InsufficientPrivilege:
		return nil
	case failure.Routine == settingRefused:
		return fmt.Errorf("%w: it lacks a privilege on a whole table, or a table has row security or a trigger; "+
			"to have PostgreSQL judge such cases, GRANT the application's user TO Tidemark's", side.ErrForbidden)
	}
	return fmt.Errorf("%w: %s", side.ErrForbidden, failure.Message)
}
