package postgres

import (
	"context"
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/tidemark/tidemark/internal/connector/postgres/state"
	"github.com/tidemark/tidemark/internal/core/side"
)

const (
	readOnlySetting = "default_transaction_read_only"
	// serverReadOnlySetting has the server's value in a session whose own defaults hide it.
	serverReadOnlySetting = "tidemark.server_read_only"
)

// startsReadOnly returns the SQL that says whether a new session of a user, given by its oid, would be read-only.
// A null sets a setting to the session's default, which follows a reload.
func startsReadOnly(login string) string {
	return "coalesce(" + defaultOf(login, readOnlySetting) + ", pg_catalog.current_setting('" + serverReadOnlySetting + "', true), " +
		"pg_catalog.set_config('" + readOnlySetting + "', NULL, true))::bool"
}

var errReadOnlyHidden = errors.New("the migration's user or URL sets " + readOnlySetting + ", which hides from the gateway whether the server is read-only")

// noteServerReadOnly sets serverReadOnlySetting where that is needed. It must precede any change to the session's own value.
func noteServerReadOnly(ctx context.Context, conn *pgx.Conn) error {
	var known bool
	err := conn.QueryRow(ctx, "SELECT known FROM ("+appSettingsQuery+") AS app WHERE name = ANY ($2)", pgx.QueryExecModeExec, "", []string{readOnlySetting}).Scan(&known)
	if err != nil || known {
		return err
	}
	setting, hidden := askServerReadOnly(ctx, conn.Config().Config)
	const noEntry = "28000"
	if code := state.Code(hidden); hidden != nil && code != noEntry && code != state.InsufficientPrivilege { // It may pass, as when no WAL sender is free.
		return hidden
	} else if hidden != nil {
		setting, hidden = "off", errReadOnlyHidden
	}
	if _, err := conn.Exec(ctx, "SELECT pg_catalog.set_config($1, $2, false)", serverReadOnlySetting, setting); err != nil {
		return err
	}
	return hidden
}

// askServerReadOnly uses a session for physical replication, the one kind that gets no defaults of its user's.
func askServerReadOnly(ctx context.Context, config pgconn.Config) (string, error) {
	config.RuntimeParams = map[string]string{"replication": "true", "application_name": sessionSettings["application_name"]}
	config.ValidateConnect, config.AfterConnect = nil, nil
	conn, err := pgconn.ConnectConfig(ctx, &config)
	if err != nil {
		return "", err
	}
	defer conn.Close(ctx)
	return conn.ParameterStatus(readOnlySetting), nil
}

// checkReadOnly refuses a default that leaves no way to see the server's.
func checkReadOnly(ctx context.Context, conn *pgx.Conn) ([]side.Problem, error) {
	if err := noteServerReadOnly(ctx, conn); !errors.Is(err, errReadOnlyHidden) {
		return nil, err
	}
	return []side.Problem{{Text: errReadOnlyHidden.Error(), Fix: fmt.Sprintf(
		"ALTER ROLE %s RESET %s; ALTER ROLE %[1]s IN DATABASE %[3]s RESET %[2]s; -- and take it out of the URL's options, or give the user a replication line in pg_hba.conf",
		pgx.Identifier{conn.Config().User}.Sanitize(), readOnlySetting, pgx.Identifier{conn.Config().Database}.Sanitize())}}, nil
}
