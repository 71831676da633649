package main

import (
	"context"
	"errors"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"
)

type postgresLedger struct{ pool *pgxpool.Pool }

func openPostgres(ctx context.Context, url string, clients int) (ledger, error) {
	config, err := pgxpool.ParseConfig(url)
	if err != nil {
		return nil, err
	}
	// With connections ready on both sides, a switch does not wait for logins.
	config.MinConns, config.MaxConns = int32(clients), int32(clients)
	pool, err := pgxpool.NewWithConfig(ctx, config)
	return postgresLedger{pool}, err
}

func (p postgresLedger) record(ctx context.Context, t transfer) error {
	return pgx.BeginFunc(ctx, p.pool, func(tx pgx.Tx) error {
		inserted, err := tx.Exec(ctx, "INSERT INTO transfers VALUES ($1, $2, $3, $4) ON CONFLICT (id) DO NOTHING", t.ID, t.Payer, t.Payee, t.Amount)
		if err != nil {
			return err
		}
		if inserted.RowsAffected() == 0 {
			// An earlier try that gave up in its commit is visible before a synchronous standby has it.
			// Locking its row is a write to the log, so this commit waits for that standby.
			_, err := tx.Exec(ctx, "SELECT FROM transfers WHERE id = $1 FOR UPDATE", t.ID)
			return err
		}
		const add = "UPDATE accounts SET balance = balance + $2 WHERE id = $1"
		if _, err := tx.Exec(ctx, add, t.Payer, -t.Amount); err != nil {
			return err
		}
		_, err = tx.Exec(ctx, add, t.Payee, t.Amount)
		return err
	})
}

func (postgresLedger) retryable(err error) bool {
	failure, answered := errors.AsType[*pgconn.PgError](err)
	if !answered {
		return true // the connection was lost
	}
	switch failure.Code {
	case "40001", "42501": // the fence refuses
		return true
	case "40P01": // a deadlock between two transfers
		return true
	}
	return strings.HasPrefix(failure.Code, "57P") // the fence ended the session, or the server is restarting
}
