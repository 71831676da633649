package serve

import (
	"context"
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/tidemark/tidemark/internal/connector/postgres/store"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// A commit whose wait for a synchronous standby is cut short becomes visible, and a failover can still undo it.
// So an answer that rests on rows is given only after a commit has waited for that standby.

// logSomething makes its transaction's commit wait, which that of one with no write would not.
// It waits whatever the server's setting is, since a client may ask for that unseen. A null goes back to that setting, which may have become remote_apply.
var logSomething = store.Query{SQL: `SELECT FROM pg_catalog.pg_logical_emit_message(true, 'tidemark answer', ''),
	pg_catalog.set_config('synchronous_commit', CASE 'remote_apply' WHEN pg_catalog.current_setting('synchronous_commit') THEN 'remote_apply'
		WHEN pg_catalog.set_config('synchronous_commit', NULL, true) THEN 'remote_apply' ELSE 'on' END, true)
	WHERE pg_catalog.current_setting('synchronous_standby_names') <> ''`}

var errUnreplicated = errors.New("the wait for the synchronous standby was cancelled")

// requireReplicated fails if a commit's wait has been cancelled since it was last called.
func requireReplicated(conn *pgxpool.Conn) error {
	notes := conn.Conn().PgConn().CustomData()
	defer delete(notes, store.Unreplicated)
	return store.ErrIf(notes[store.Unreplicated] != nil, errUnreplicated)
}

// confirm returns a transaction's refusal once no failover can undo the rows that it met.
func confirm(ctx context.Context, conn *pgxpool.Conn, refusal error) error {
	if !errors.Is(refusal, side.ErrInvalid) && !errors.Is(refusal, record.ErrExists) && !errors.Is(refusal, record.ErrNotFound) && !errors.Is(refusal, record.ErrOverflow) {
		return refusal
	}
	queries := []store.Query{{SQL: "ROLLBACK"}, logSomething}
	if conn.Conn().PgConn().TxStatus() == 'I' { // its commit failed
		queries = queries[1:]
	}
	if err := errors.Join(store.Run(ctx, conn, queries...), requireReplicated(conn)); err != nil {
		return fmt.Errorf("%w: confirm a refusal: %s", side.ErrUnavailable, err.Error())
	}
	return refusal
}
