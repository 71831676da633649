package store

import (
	"context"
	"fmt"
	"regexp"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"
)

// The gateway reads the server's defaults for a transaction from its own session, so nothing of Tidemark's may override them there.

const readOnlySetting = "default_transaction_read_only"

// startsReadOnly returns the SQL that says whether a new session of a user, given by its oid, would be read-only.
// A null sets a setting to the session's default, which follows a reload.
func startsReadOnly(login string) string {
	return "coalesce(" + defaultOf(login, readOnlySetting) + ", pg_catalog.set_config('" + readOnlySetting + "', NULL, true))::bool"
}

// transactionOption matches what sets either default in a URL's options, where a backslash escapes a space.
var transactionOption = regexp.MustCompile(`(?i)(^|\s)(-c\s*|--)default[-_]transaction[-_](read[-_]only|isolation)=(\\.|\S)*`)

// dropGivenDefaults takes those defaults out of what a session is started with.
func dropGivenDefaults(config *pgxpool.Config) {
	unpin(config, isolationSetting, readOnlySetting)
	if options, given := config.ConnConfig.RuntimeParams["options"]; given {
		config.ConnConfig.RuntimeParams["options"] = transactionOption.ReplaceAllString(options, "")
	}
}

// dropOwnDefaults takes them from the session's user, which needs no privilege, and reports whether the session began with any.
// Tidemark has no use for them, since it sets both for all its other work. It must precede any change to the session's own values.
func dropOwnDefaults(ctx context.Context, conn *pgx.Conn, users []string) (had bool, err error) {
	var database string
	var names []string
	err = conn.QueryRow(ctx, `
		SELECT pg_catalog.current_database()::text, ARRAY(
			SELECT name FROM pg_catalog.pg_settings WHERE name = ANY ($1::text[]) AND source IN ('user', 'database user') AND session_user::text <> ALL ($2::text[]))`,
		pgx.QueryExecModeExec, []string{readOnlySetting, isolationSetting}, append([]string{}, users...)).Scan(&database, &names)
	if err != nil || len(names) == 0 {
		return false, err
	}
	// Two sessions that alter one role at once would fail. No standby is waited for, since a read may be waiting for this.
	var sql strings.Builder
	sql.WriteString(`BEGIN READ WRITE, ISOLATION LEVEL READ COMMITTED; SET LOCAL ROLE NONE; SET LOCAL synchronous_commit = local;
		SELECT pg_catalog.pg_advisory_xact_lock(pg_catalog.hashtextextended('tidemark defaults', 0));`)
	for _, name := range names {
		fmt.Fprintf(&sql, "ALTER ROLE SESSION_USER RESET %s; ALTER ROLE SESSION_USER IN DATABASE %s RESET %[1]s;", name, pgx.Identifier{database}.Sanitize())
	}
	if err := conn.PgConn().Exec(ctx, sql.String()+"COMMIT").Close(); err != nil {
		return true, fmt.Errorf("reset the %s of the migration's user, which hides the server's from the gateway: %w", List(names), err)
	}
	return true, nil
}
