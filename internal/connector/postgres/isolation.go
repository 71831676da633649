package postgres

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/tidemark/tidemark/internal/connector/postgres/state"
)

// The application's triggers may count on its transactions' isolation, and its readers on their commits' wait for a standby.
// So the gateway's are at least as strict as those of any of app_users.

const (
	isolationSetting = "default_transaction_isolation"
	readOnlySetting  = "default_transaction_read_only"
	// serializes marks a connection whose writes are to be SERIALIZABLE.
	serializes           = "serializes"
	serializationFailure = "40001"
	// fireTriggers undoes a default that the user of a migration tool often has.
	fireTriggers = "SELECT pg_catalog.set_config('session_replication_role', 'origin', false) WHERE pg_catalog.current_setting('session_replication_role') = 'replica'"
)

// adoptReadOnly makes a session read-only if those of all the users $1 are. It sets nothing needlessly, so that a reload still counts.
var adoptReadOnly = `
	SELECT pg_catalog.set_config(name, pg_catalog.bool_and(known AND setting::bool)::text, false)
	FROM pg_catalog.unnest(CASE pg_catalog.cardinality($1::text[]) WHEN 0 THEN '{""}' ELSE $1::text[] END) AS login, LATERAL (` + strings.ReplaceAll(appSettingsQuery, "$1::text", "login") + `) AS app
	WHERE name = ANY ($2) GROUP BY name HAVING pg_catalog.bool_and(known AND setting::bool) <> pg_catalog.current_setting(name)::bool`

// asStrictAs returns the configuration of sessions that learn how some users' transactions run.
func asStrictAs(config *pgxpool.Config, users []string) *pgxpool.Config {
	config = config.Copy()
	unpin(config, isolationSetting, readOnlySetting)
	pin(config, map[string]string{"client_min_messages": "notice"})
	config.ConnConfig.OnNotice = noteCancelledWait
	next := config.AfterConnect
	config.AfterConnect = func(ctx context.Context, conn *pgx.Conn) error {
		batch, settle := &pgx.Batch{}, "SET "+isolationSetting+" = 'read committed'; "+fireTriggers
		batch.Queue(adoptReadOnly, users, []string{readOnlySetting})
		for _, user := range users {
			batch.Queue("SELECT lower(setting) FROM ("+appSettingsQuery+") AS app WHERE name = ANY ($2)", user, []string{isolationSetting, "synchronous_commit"}).Query(func(rows pgx.Rows) error {
				settings, err := pgx.CollectRows(rows, pgx.RowTo[string])
				if slices.Contains(settings, "serializable") || slices.Contains(settings, "repeatable read") {
					conn.PgConn().CustomData()[serializes] = true
				}
				if slices.Contains(settings, "remote_apply") {
					settle += "; SET synchronous_commit = remote_apply"
				}
				return err
			})
		}
		if err := conn.SendBatch(ctx, batch).Close(); err != nil {
			return err
		} else if err := conn.PgConn().Exec(ctx, settle).Close(); err != nil {
			return err
		}
		return next(ctx, conn)
	}
	return config
}

// lockStripes returns the statement that takes some stripes by one of the server's functions.
func lockStripes(function string, stripes []int64) query {
	return query{
		sql:  fmt.Sprintf("SELECT pg_catalog.%s(%d, stripe) FROM pg_catalog.unnest($1::int[]) AS stripe", function, stripeLockClass),
		args: [][]byte{[]byte(state.ArrayText(stripes))},
	}
}

var unlockSession = query{sql: "SELECT pg_catalog.pg_advisory_unlock_all()"}

// beginSerializable stands for BEGIN. The snapshot must be younger than the wait for the stripes, so the session holds those until the transaction does.
func beginSerializable(stripes []int64) []query {
	return []query{
		{sql: "BEGIN"}, lockStripes("pg_advisory_lock", stripes), {sql: "COMMIT"},
		{sql: "BEGIN ISOLATION LEVEL SERIALIZABLE"}, lockStripes("pg_advisory_xact_lock", stripes), unlockSession,
	}
}

// abandonSerializable frees the stripes of a transaction that may have failed within beginSerializable.
func abandonSerializable(ctx context.Context, conn *pgxpool.Conn) {
	if conn.Conn().PgConn().TxStatus() != 'I' && run(ctx, conn, query{sql: "ROLLBACK"}, unlockSession) != nil {
		_ = conn.Conn().Close(ctx) // That frees them too.
	}
}

// lostRace tells the server's own serialization failure from one that the fence or a function raises.
func lostRace(err error) bool {
	failure, ok := errors.AsType[*pgconn.PgError](err)
	return ok && failure.Code == serializationFailure && failure.Routine != "exec_stmt_raise"
}
