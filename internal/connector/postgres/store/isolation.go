package store

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"
	"github.com/zeebo/xxh3"

	"github.com/tidemark/tidemark/internal/connector/postgres/state"
	"github.com/tidemark/tidemark/internal/connector/postgres/value"
	"github.com/tidemark/tidemark/internal/core/side"
)

// The application's triggers may count on its transactions' isolation, and its readers on their commits' wait for a standby.
// So each of the gateway's writes has the defaults of the user that it acts as, and its commit waits as long as any user's.

const (
	isolationSetting     = "default_transaction_isolation"
	serializationFailure = "40001"
	// settleSession leaves read-only mode to each transaction, and undoes the replica role, a default that the user of a migration tool often has.
	settleSession = `SELECT pg_catalog.set_config('` + readOnlySetting + `', 'off', false),
		CASE WHEN pg_catalog.current_setting('session_replication_role') = 'replica' THEN pg_catalog.set_config('session_replication_role', 'origin', false) END`
	// strictSetting says whether the user that a transaction acts as defaults to more than READ COMMITTED.
	strictSetting = "tidemark.strict"
	// defaultsSetting has the defaultsDigest of a session's start.
	defaultsSetting = "tidemark.defaults"
	inThisDatabase  = "setdatabase IN ((SELECT d.oid FROM pg_catalog.pg_database d WHERE datname = pg_catalog.current_database()), 0::oid)"
)

// defaultsDigest changes with anything that a session learns of the users $1 only as it starts.
const defaultsDigest = `pg_catalog.concat(ARRAY(
		SELECT pg_catalog.concat(setrole, ' ', setdatabase, setconfig) FROM pg_catalog.pg_db_role_setting
		WHERE ` + inThisDatabase + ` AND (setrole = 0::oid OR pg_catalog.pg_get_userbyid(setrole)::text = ANY ((SELECT $1::text[])::text[])) ORDER BY setrole, setdatabase))`

// defaultOf returns the SQL for the value that the database or a user, given by its oid, has for a setting. It is null if neither has one.
func defaultOf(login, setting string) string {
	return `(SELECT pg_catalog.substr(entry, pg_catalog.strpos(entry, '=') + 1) FROM pg_catalog.pg_db_role_setting, pg_catalog.unnest(setconfig) AS entry
		WHERE pg_catalog.starts_with(entry, '` + setting + `=') AND setrole IN (` + login + `, 0::oid) AND ` + inThisDatabase + `
		ORDER BY setrole DESC, setdatabase DESC LIMIT 1)`
}

// startsStrict is startsReadOnly for an isolation above READ COMMITTED.
func startsStrict(login string) string {
	return "pg_catalog.lower(coalesce(" + defaultOf(login, isolationSetting) + ", pg_catalog.set_config('" + isolationSetting + "', NULL, true))) " +
		"IN ('repeatable read'::text, 'serializable'::text)"
}

// asStrictAs returns the configuration of sessions that learn how some users' transactions run.
func asStrictAs(config *pgxpool.Config, users []string) *pgxpool.Config {
	config = config.Copy()
	dropGivenDefaults(config)
	pin(config, map[string]string{"client_min_messages": "notice"})
	config.ConnConfig.OnNotice = noteCancelledWait
	next := config.AfterConnect
	config.AfterConnect = func(ctx context.Context, conn *pgx.Conn) error {
		outdated, err := dropOwnDefaults(ctx, conn, users)
		if err != nil {
			return err
		}
		batch := &pgx.Batch{}
		// A session that began with defaults of its own user's is replaced by its first transaction.
		batch.Queue("SELECT pg_catalog.set_config('"+defaultsSetting+"', CASE WHEN $2 THEN 'outdated' ELSE "+defaultsDigest+" END, false)", users, outdated)
		for _, user := range users {
			batch.Queue("SELECT pg_catalog.set_config(name, setting, false) FROM ("+appSettingsQuery+") AS app WHERE name = ANY ($2) AND lower(setting) = 'remote_apply'",
				user, []string{"synchronous_commit"})
		}
		batch.Queue("SET " + isolationSetting + " = 'read committed'")
		batch.Queue(settleSession)
		if err := conn.SendBatch(ctx, batch).Close(); err != nil {
			return err
		}
		return next(ctx, conn)
	}
	return config
}

var (
	// ErrNewDefaults has a call sent again on a connection with the present settings.
	ErrNewDefaults = fmt.Errorf("%w: the application's settings have changed", side.ErrUnavailable)
	// ErrOtherIsolation has a call sent again at the application's isolation level.
	ErrOtherIsolation = fmt.Errorf("%w: the application's user has another isolation level", side.ErrUnavailable)
)

// KeepToDefaults returns the statements that follow actAs. They fail a try whose session or isolation is not what the user's would be now.
func KeepToDefaults(users []string, writes bool) []Query {
	queries := []Query{{
		SQL:  "SELECT WHERE pg_catalog.current_setting('" + defaultsSetting + "') <> " + defaultsDigest,
		name: "new_defaults", ArgFormat: value.BinaryFormat, Args: [][]byte{textVector(users)}, IfAny: ErrNewDefaults,
	}}
	switch {
	case !writes:
		return queries
	case len(users) == 0:
		return append(queries, Query{name: "read_only", SQL: "SELECT pg_catalog.set_config('transaction_read_only', 'on', true) WHERE " + startsReadOnly("0::oid")})
	}
	return append(queries, Query{
		SQL:  "SELECT WHERE pg_catalog.current_setting('" + strictSetting + "')::bool <> (pg_catalog.current_setting('transaction_isolation') = 'serializable'::text)",
		name: "other_isolation", IfAny: ErrOtherIsolation,
	})
}

// IsolationHints remembers, by a hash of their needs, which writes were last SERIALIZABLE. That must be chosen before
// the server says as whom a transaction runs, and a wrong guess costs one try.
type IsolationHints [4096]atomic.Bool

// Of returns the hint for transactions that need these rights.
func (h *IsolationHints) Of(used Needs) *atomic.Bool {
	var sum uint64
	for _, wanted := range used {
		sum += xxh3.HashStringSeed(wanted.privilege, uint64(wanted.table))
	}
	return &h[sum%uint64(len(h))]
}

// LockStripes returns the statement that takes some stripes by one of the server's functions.
func LockStripes(function string, stripes []int64) Query {
	return Query{
		SQL:  fmt.Sprintf("SELECT pg_catalog.%s(%d, stripe) FROM pg_catalog.unnest($1::int[]) AS stripe", function, StripeLockClass),
		Args: [][]byte{[]byte(state.ArrayText(stripes))},
	}
}

var unlockSession = Query{SQL: "SELECT pg_catalog.pg_advisory_unlock_all()"}

// BeginSerializable stands for BEGIN. The snapshot must be younger than the wait for the stripes, so the session holds those until the transaction does.
func BeginSerializable(stripes []int64) []Query {
	return []Query{
		{SQL: "BEGIN"}, LockStripes("pg_advisory_lock", stripes), {SQL: "COMMIT"},
		{SQL: "BEGIN ISOLATION LEVEL SERIALIZABLE"}, LockStripes("pg_advisory_xact_lock", stripes), unlockSession,
	}
}

// AbandonSerializable frees the stripes of a transaction that may have failed within beginSerializable.
func AbandonSerializable(ctx context.Context, conn *pgxpool.Conn) {
	if conn.Conn().PgConn().TxStatus() != 'I' && Run(ctx, conn, Query{SQL: "ROLLBACK"}, unlockSession) != nil {
		_ = conn.Conn().Close(ctx) // That frees them too.
	}
}

// LostRace tells the server's own serialization failure from one that the fence or a function raises.
func LostRace(err error) bool {
	failure, ok := errors.AsType[*pgconn.PgError](err)
	return ok && failure.Code == serializationFailure && failure.Routine != "exec_stmt_raise"
}
