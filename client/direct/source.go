package direct

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"regexp"
	"strings"

	"github.com/google/uuid"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/tidemark/tidemark/internal/core/models"
	"github.com/tidemark/tidemark/internal/core/side"
)

var (
	// passingState matches the fence's refusal, a conflict, a standby, a full server, a lost connection and a shutdown.
	passingState = regexp.MustCompile(`^(42501|40001|40P01|25006|53300|08|57P)`)
	// doubtfulState matches none, a lost connection, and a server that is failing. Any other is a refusal of the commit, as a deferred trigger's can be.
	doubtfulState = regexp.MustCompile(`^($|08|40003|53|57|58|XX)`)
)

func stateOf(err error) string {
	if failure, ok := errors.AsType[*pgconn.PgError](err); ok {
		return failure.Code
	}
	return ""
}

func inStep(ctx context.Context, step func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, stepTime)
	defer cancel()
	return step(ctx)
}

func (db *DB) onSource(ctx context.Context, body func(context.Context, *Tx) error) (verdict, error) {
	beginning, cancel := context.WithTimeout(ctx, stepTime)
	defer cancel()
	conn, err := db.config.Postgres.Acquire(beginning)
	if state := stateOf(err); state != "" && !passingState.MatchString(state) {
		return stop, err
	} else if err != nil {
		return again, err
	}
	defer conn.Release()
	tx, err := conn.Begin(beginning)
	if err != nil {
		return again, err
	}
	defer func() { _ = inStep(ctx, tx.Rollback) }() // If it fails, the driver closes the connection.
	writer := source{tx, new(error)}
	err = body(ctx, &Tx{SQL: tx, writer: writer})
	if err == nil && conn.Conn().PgConn().TxStatus() == 'E' { // The work has gone on after a failed statement.
		return stop, cmp.Or(*writer.taken, pgx.ErrTxCommitRollback)
	}
	committing := err == nil
	if committing {
		err = writer.written(inStep(ctx, tx.Commit))
	}
	switch state := stateOf(err); {
	case err == nil:
		return stop, err
	case committing && doubtfulState.MatchString(state):
		return unknown, err
	case state == "25006":
		_ = conn.Conn().Close(ctx) // The next may reach the primary.
		return again, err
	case conn.Conn().IsClosed() || passingState.MatchString(state) || pgconn.Timeout(err):
		return again, err
	}
	return judgeOwn(err), err
}

// requireFence fails unless the login may write, which shows that the source is open. A reader may also read it when it is closed.
func requireFence(ctx context.Context, tx pgx.Tx, tables map[string]models.Table) error {
	var names []string
	for _, t := range tables {
		names = append(names, t.SQL)
	}
	var open bool
	err := inStep(ctx, func(ctx context.Context) error {
		return tx.QueryRow(ctx, "SELECT bool_or(has_table_privilege(t, 'INSERT, UPDATE, DELETE')) FROM unnest($1::text[]) t", names).Scan(&open)
	})
	if err == nil && !open {
		return errNoRoute
	}
	return err
}

// source writes rows on PostgreSQL.
type source struct {
	pgx.Tx
	// taken keeps an ErrValueTaken, in case the work goes on.
	taken *error
}

// written returns a write's error, with a duplicate as ErrValueTaken.
func (s source) written(err error) error {
	if stateOf(err) == "23505" {
		*s.taken = fmt.Errorf("%w: %w", ErrValueTaken, err)
		return *s.taken
	}
	return err
}

func quote(c models.Column) string { return pgx.Identifier{c.Name}.Sanitize() }

// statement gathers the parameters of one.
type statement struct{ args []any }

// bind returns a format's text for each column, given its name and its parameter, joined by a separator.
func (s *statement) bind(row cells, format, separator string) string {
	texts := make([]string, len(row))
	for i, c := range row {
		s.args = append(s.args, c.text)
		texts[i] = fmt.Sprintf(format, quote(c.Column), len(s.args))
	}
	return strings.Join(texts, separator)
}

func names(row cells) string {
	quoted := make([]string, len(row))
	for i, c := range row {
		quoted[i] = quote(c.Column)
	}
	return strings.Join(quoted, ", ")
}

func (s source) insert(ctx context.Context, _ string, t models.Table, row cells) (Row, error) {
	return s.insertWith(ctx, t, row, "")
}

func (s source) insertOnce(ctx context.Context, _ string, t models.Table, row cells) (Row, error) {
	filled, err := s.insertWith(ctx, t, row, "ON CONFLICT ("+names(row.key())+") DO NOTHING")
	if state := stateOf(err); filled != nil || err != nil && (state == "" || passingState.MatchString(state)) {
		return filled, err
	}
	// The table's triggers have run before the key was met. They may have written, or have refused what was applied before.
	if _, err := s.Exec(ctx, "ROLLBACK AND CHAIN"); err != nil {
		return nil, err
	}
	// A commit waits for a synchronous standby only if it has logged something.
	var q statement
	sql := fmt.Sprintf("SELECT pg_logical_emit_message(true, 'tidemark answer', '') FROM %s WHERE %s", t.SQL, q.bind(row.key(), "%s = $%d", " AND "))
	if tag, failure := s.Exec(ctx, sql, q.args...); failure != nil || tag.RowsAffected() > 0 {
		return nil, failure
	}
	return nil, cmp.Or(err, fmt.Errorf("%s neither took the row of Once nor shows its key, as if a trigger or a policy were in the way", t.SQL))
}

func (s source) insertWith(ctx context.Context, t models.Table, row cells, clause string) (Row, error) {
	var q statement
	values, returning := "DEFAULT VALUES", []string{"true"}
	if columns := row.stored(); len(columns) > 0 {
		values = fmt.Sprintf("(%s) OVERRIDING SYSTEM VALUE VALUES (%s)", names(columns), q.bind(columns, "$%[2]d", ", "))
	}
	var drawn []string
	for _, c := range t.Columns {
		cast := map[side.DefaultKind]string{side.DefaultNumber: "::int8", side.DefaultUUID: "::text::uuid"}[c.Default]
		if _, ok := row.find(c.Name); !ok && cast != "" {
			drawn, returning = append(drawn, c.Name), append(returning, quote(c)+cast)
		}
	}
	rows, _ := s.Query(ctx, fmt.Sprintf("INSERT INTO %s %s %s RETURNING %s", t.SQL, values, clause, strings.Join(returning, ", ")), q.args...)
	found, err := pgx.CollectRows(rows, pgx.CollectableRow.Values)
	if err != nil || len(found) == 0 {
		return nil, s.written(err)
	}
	filled := Row{}
	for i, name := range drawn {
		filled[name] = found[0][i+1]
		if id, ok := filled[name].([16]byte); ok {
			filled[name] = uuid.UUID(id)
		}
	}
	return filled, nil
}

func (s source) update(ctx context.Context, t models.Table, key, values cells) (bool, error) {
	var q statement
	sql := fmt.Sprintf("UPDATE %s SET %s WHERE %s", t.SQL, q.bind(values.stored(), "%s = $%d", ", "), q.bind(key, "%s = $%d", " AND "))
	tag, err := s.Exec(ctx, sql, q.args...)
	return tag.RowsAffected() > 0, s.written(err)
}
