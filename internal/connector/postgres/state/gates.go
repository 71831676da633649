package state

import (
	"context"
	_ "embed" // for the SQL
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/core/side"
)

// The work of closing or opening is counted in grants, of about 40 µs each.
const (
	// tableWork is what a table costs beside its grants.
	tableWork = 2
	// From gatedWork on, the rights go to gates. A pause has no room for refusedWork.
	gatedWork, refusedWork = 20_000, 60_000
	// stepWork is the most for one transaction, during which the fence cannot move.
	stepWork  = 4000
	stepTries = 5
)

const (
	// gateHolders are the roles that would have the rights of a gate as its members. PUBLIC and the server's own cannot be members.
	gateHolders = "SELECT oid FROM pg_catalog.pg_roles WHERE oid >= 16384 AND (rolinherit OR current_setting('server_version_num')::int >= 160000)"
	makesRoles  = "(SELECT rolcreaterole OR rolsuper FROM pg_catalog.pg_roles WHERE rolname = current_user)"
)

//go:embed sql/gates.sql
var gateFunctions string

var gatesScript = "CREATE OR REPLACE FUNCTION _tidemark.gate_holders() RETURNS TABLE (oid oid) LANGUAGE sql STABLE AS $$" + gateHolders + "$$;" + gateFunctions

// GrantedTable is a table, and about how many grants it has.
type GrantedTable struct {
	OID    uint32
	Grants int
}

func (s State) grantedTables(ctx context.Context, sql string, args ...any) ([]GrantedTable, error) {
	rows, _ := s.Pool.Query(ctx, sql, args...)
	tables, err := pgx.CollectRows(rows, pgx.RowToStructByPos[GrantedTable])
	return tables, Translate(err)
}

// Gateable returns the tables whose rights should go to gates: none, unless they are too many for a pause and this user can make roles.
func (s State) Gateable(ctx context.Context) ([]GrantedTable, error) {
	return s.grantedTables(ctx, `
		WITH due AS (SELECT g.* FROM _tidemark.current($1) AS m, _tidemark.gateable(m, ARRAY(SELECT member FROM _tidemark.members)) AS g)
		SELECT * FROM due WHERE `+makesRoles+` AND (SELECT sum(grants + $2) >= $3 OR _tidemark.gates() <> '{}' FROM due) ORDER BY 1`,
		s.Migration, tableWork, gatedWork)
}

// Gate moves them, on a side that is live or stands by.
func (s State) Gate(ctx context.Context, tables []GrantedTable) error {
	return s.inSteps(ctx, "gate", tables, func() bool { return true })
}

// Ungate undoes that on a side that is live or retired, for as long as it is wanted.
func (s State) Ungate(ctx context.Context, wanted func() bool) error {
	gates, err := collect[uint32](ctx, s, "SELECT oid FROM pg_catalog.pg_roles WHERE rolname::text ^@ 'tidemark_gate_' LIMIT 1")
	if len(gates) > 0 { // They may be another database's.
		gates, err = collect[uint32](ctx, s, "SELECT unnest(_tidemark.gates())")
	}
	if len(gates) == 0 || !wanted() {
		return err
	}
	tables, err := s.grantedTables(ctx, `
		SELECT oid, coalesce(cardinality(relacl), 0) FROM pg_catalog.pg_class WHERE oid IN (SELECT unnest(_tidemark.gated($1)))
		UNION ALL SELECT 0, 0`, gates) // With no table left, a step still drops the gates.
	if err != nil {
		return err
	}
	return s.inSteps(ctx, "ungate", tables, wanted)
}

// inSteps calls a function for a few of the tables at a time.
func (s State) inSteps(ctx context.Context, function string, tables []GrantedTable, wanted func() bool) (err error) {
	for len(tables) > 0 && err == nil && wanted() {
		var step []uint32
		for work := 0; len(tables) > 0 && work < stepWork; tables = tables[1:] {
			step, work = append(step, tables[0].OID), work+tables[0].Grants+tableWork
		}
		err = retry.Quick.Times(ctx, stepTries, func() error { return s.exec(ctx, "SELECT _tidemark."+function+"($1, $2)", s.Migration, step) })
	}
	return err
}

// GrantRisks says if more grants would have to change in a switch's pause than it has time for. It needs no state to be installed.
func (s State) GrantRisks(ctx context.Context, tables []uint32, readers []string) ([]side.Problem, error) {
	members, err := collect[uint32](ctx, s, "SELECT member FROM ("+membersQuery+") AS members", tables)
	if err != nil {
		return nil, err
	}
	var all, fixed int
	var user string
	var gates bool
	err = s.Pool.QueryRow(ctx, `
		SELECT coalesce(sum(work), 0), coalesce(sum(work) FILTER (WHERE NOT gateable), 0), quote_ident(current_user), `+makesRoles+`
		FROM (SELECT count(*) + $3, bool_and(NOT grantable AND grantee IN (`+gateHolders+`)) FROM (`+fencedGrantsQuery+`) AS g GROUP BY object) AS tables (work, gateable)`,
		members, append([]string{}, readers...), tableWork).Scan(&all, &fixed, &user, &gates)
	risk := side.Problem{Lost: "many_grants", Warning: true, Text: "the tables have more grants than a switch can change within its pause"}
	switch {
	case err != nil:
		return nil, err
	case fixed >= refusedWork:
		risk.Fix = "grant fewer of them to PUBLIC, to the server's own roles, WITH GRANT OPTION, or on PostgreSQL 15 to a role with NOINHERIT"
	case all >= refusedWork && !gates:
		risk.Fix = fmt.Sprintf("run `ALTER ROLE %s CREATEROLE`, so that they can be moved beforehand, or give the users their rights through one role", user)
	default:
		return nil, nil
	}
	return []side.Problem{risk}, nil
}
