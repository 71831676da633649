// Package confine runs a table's own functions with its owner's rights, and not with Tidemark's.
//
// Taking the owner's role would not do, since a function can give that back. So a statement runs within a
// temporary SECURITY DEFINER function of the owner's, where no role can be set. The package writes SQL, and keeps no state.
package confine

import (
	"context"
	_ "embed" // for the query
	"errors"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"
)

// ExposedQuery gives a table and a function for each that has to be confined.
//
//go:embed exposed.sql
var ExposedQuery string

const (
	// Rows stands for the table in a confined statement. The fence has taken the owner's rights to the table itself.
	Rows = "pg_temp.tidemark_rows"

	frame  = "tidemark_as_owner"
	marker = "/* as the owner */ "
)

// Querier is a pool or a connection.
type Querier interface {
	QueryRow(ctx context.Context, sql string, args ...any) pgx.Row
}

// Owner returns a table's owner, quoted, if its rules have to be confined, or its defaults where those count. Otherwise it returns "".
func Owner(ctx context.Context, db Querier, table uint32, defaults bool) (string, error) {
	owners, err := Owners(ctx, db, []uint32{table}, defaults)
	return owners[table], err
}

// Owners is Owner for many tables.
func Owners(ctx context.Context, db Querier, tables []uint32, defaults bool) (owners map[uint32]string, err error) {
	err = db.QueryRow(ctx, "SELECT pg_catalog.jsonb_object_agg(oid::text, relowner::regrole::text) FROM pg_class WHERE oid = ANY (ARRAY(SELECT root FROM ("+ExposedQuery+") AS exposed))",
		tables, defaults).Scan(&owners)
	return owners, err
}

// Enter returns the statements that must come before a Call in its transaction. If a table is given, they make Rows.
func Enter(owner, table string) []string {
	statements := []string{
		"SELECT pg_catalog.set_config('session_replication_role', 'replica', true)", // which fires no event trigger
		`CREATE FUNCTION pg_temp.` + frame + `(text, text[], boolean) RETURNS SETOF record LANGUAGE plpgsql SECURITY DEFINER AS $$
		DECLARE written bigint;
		BEGIN
			IF $3 THEN
				RETURN QUERY EXECUTE $1 USING $2;
			ELSE
				EXECUTE $1 USING $2;
				GET DIAGNOSTICS written = ROW_COUNT;
				RETURN QUERY SELECT pg_catalog.generate_series(1::bigint, written);
			END IF;
			SET CONSTRAINTS ALL IMMEDIATE; -- or a deferred trigger would run outside
		END $$`,
		"ALTER FUNCTION pg_temp." + frame + " OWNER TO " + owner,
	}
	if table != "" {
		statements = append(statements, "CREATE VIEW "+Rows+" AS SELECT *, tableoid, ctid FROM "+table, "GRANT SELECT, INSERT, UPDATE, DELETE ON "+Rows+" TO "+owner)
	}
	return statements
}

// Leave has the statements that follow the last Call. They also remove any cursor or temporary object that a function has left to be run later.
var Leave = []string{"CLOSE ALL", "DISCARD TEMP"}

// Call returns the SQL that runs a statement whose text, which Marked has made, is a parameter. The statement has its arguments as the text array $1.
// Without the types of its columns, the result has one row of no meaning for each that the statement has written or found.
func Call(parameter int, arguments, columnTypes []string) string {
	columns := []string{"n bigint"}
	for i, typ := range columnTypes {
		columns = append(columns[:i], fmt.Sprint("c", i, " ", typ))
	}
	return fmt.Sprintf("SELECT * FROM pg_temp.%s($%d::text, ARRAY[%s]::text[], %t) AS confined (%s)",
		frame, parameter, strings.Join(arguments, ", "), len(columnTypes) > 0, strings.Join(columns, ", "))
}

// Marked returns a statement's text for Call.
func Marked(statement string) string { return marker + statement }

// Evaluate returns the one text that a query gives, as an owner unless that is "", in a transaction that can change nothing.
func Evaluate(ctx context.Context, pool *pgxpool.Pool, owner, query string) (text string, err error) {
	begin, arguments, plain := []string{"BEGIN", "SELECT " + OwnPath}, []any{pgx.QueryExecModeExec}, query
	if owner != "" {
		begin, arguments, query = append(begin, Enter(owner, "")...), append(arguments, Marked(query)), Call(1, nil, []string{"text"})
	}
	tx, err := pool.BeginTx(ctx, pgx.TxOptions{BeginQuery: strings.Join(append(begin, "SET TRANSACTION READ ONLY"), ";")})
	if err != nil {
		return "", err
	}
	err = tx.QueryRow(ctx, query, arguments...).Scan(&text)
	if err = errors.Join(err, tx.Rollback(ctx)); owner != "" && MetFence(ctx, pool, err) {
		return Evaluate(ctx, pool, "", plain)
	}
	return text, err
}

// MetFence reports whether a confined function has failed for lack of a right to a fenced table, such as one that it looks values up in.
// The fence has taken that right from the owner, and only Tidemark's user still has it. So the statement is then run unconfined.
func MetFence(ctx context.Context, db Querier, err error) (met bool) {
	failure, ok := errors.AsType[*pgconn.PgError](err)
	return ok && failure.Routine == "aclcheck_error" && failure.Where != "" && db.QueryRow(ctx, `
		SELECT EXISTS (SELECT FROM pg_trigger JOIN pg_class c ON c.oid = tgrelid
		               WHERE tgname = 'tidemark_fence' AND strpos($1::text || ' ', concat(' ', relname, ' ')) > 0)`, failure.Message).Scan(&met) == nil && met
}

// Unframe makes the server's error read as if the statement had been sent by itself.
func Unframe(err error) {
	failure, ok := errors.AsType[*pgconn.PgError](err)
	if !ok || !strings.Contains(failure.Where, frame) {
		return
	}
	end := strings.Index(failure.Where, marker)
	if end < 0 {
		end = strings.LastIndex(failure.Where, frame)
	}
	failure.Where = failure.Where[:max(strings.LastIndexByte(failure.Where[:end], '\n'), 0)]
	if strings.HasPrefix(failure.InternalQuery, marker) {
		failure.Position = failure.InternalPosition
	}
}
