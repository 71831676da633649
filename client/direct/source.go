package direct

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"regexp"
	"strings"

	"github.com/google/uuid"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/tidemark/tidemark/internal/core/mapping"
	"github.com/tidemark/tidemark/internal/core/models"
	"github.com/tidemark/tidemark/internal/core/side"
)

var (
	// passingState matches the fence's refusal, a conflict, a standby, a full server, a lost connection and a shutdown.
	passingState = regexp.MustCompile(`^(42501|40001|40P01|25006|53300|08|57P)`)
	// refusedState says that the server has refused the commit itself.
	refusedState = regexp.MustCompile(`^(22|23|40001|40P01|42|P0)`)
)

func stateOf(err error) string {
	if failure, ok := errors.AsType[*pgconn.PgError](err); ok {
		return failure.Code
	}
	return ""
}

func (db *DB) onSource(ctx context.Context, body func(context.Context, *Tx) error) (verdict, error) {
	conn, err := db.config.Postgres.Acquire(ctx)
	if state := stateOf(err); state != "" && !passingState.MatchString(state) {
		return stop, err
	} else if err != nil {
		return again, err
	}
	defer conn.Release()
	tx, err := conn.Begin(ctx)
	if err != nil {
		return again, err
	}
	defer func() { _ = tx.Rollback(ctx) }() // If it fails, the driver closes the connection.
	err = body(ctx, &Tx{SQL: tx, writer: source{tx}})
	committing := err == nil
	if committing {
		err = tx.Commit(ctx)
	}
	switch state := stateOf(err); {
	case err == nil || errors.Is(err, pgx.ErrTxCommitRollback):
		return stop, err
	case committing && !refusedState.MatchString(state):
		return unknown, err
	case state == "25006":
		_ = conn.Conn().Close(ctx) // The next may reach the primary.
		return again, err
	case conn.Conn().IsClosed() || passingState.MatchString(state) || pgconn.Timeout(err):
		return again, err
	}
	return judgeOwn(err), err
}

// source writes rows on PostgreSQL.
type source struct{ pgx.Tx }

func quote(c models.Column) string { return pgx.Identifier{c.Name}.Sanitize() }

// statement gathers the parameters of one.
type statement struct {
	args []any
	err  error
}

// bind returns a format's text for each column, given its name and its parameter, joined by a separator.
func (s *statement) bind(columns []models.Column, row Row, format, separator string) string {
	texts := make([]string, len(columns))
	for i, c := range columns {
		value := row[c.Name]
		if c.Kind == mapping.KindJSON && plain(value) != nil {
			text, err := json.Marshal(value)
			value, s.err = string(text), errors.Join(s.err, err)
		}
		s.args = append(s.args, value)
		texts[i] = fmt.Sprintf(format, quote(c), len(s.args))
	}
	return strings.Join(texts, separator)
}

func names(columns []models.Column) string {
	quoted := make([]string, len(columns))
	for i, c := range columns {
		quoted[i] = quote(c)
	}
	return strings.Join(quoted, ", ")
}

func (s source) insert(ctx context.Context, _ string, t models.Table, row Row) (Row, error) {
	return s.insertWith(ctx, t, row, "")
}

func (s source) insertOnce(ctx context.Context, _ string, t models.Table, row Row) (Row, error) {
	filled, err := s.insertWith(ctx, t, row, "ON CONFLICT ("+names(keyOf(t))+") DO NOTHING")
	if filled == nil && err == nil { // A commit waits for a synchronous standby only if it has logged something.
		_, err = s.Exec(ctx, "SELECT pg_logical_emit_message(true, 'tidemark answer', '')")
	}
	return filled, err
}

func (s source) insertWith(ctx context.Context, t models.Table, row Row, clause string) (Row, error) {
	var q statement
	values, returning := "DEFAULT VALUES", []string{"true"}
	if columns := given(t, row); len(columns) > 0 {
		values = fmt.Sprintf("(%s) OVERRIDING SYSTEM VALUE VALUES (%s)", names(columns), q.bind(columns, row, "$%[2]d", ", "))
	}
	var drawn []string
	for _, c := range t.Columns {
		cast := map[side.DefaultKind]string{side.DefaultNumber: "::int8", side.DefaultUUID: "::uuid"}[c.Default]
		if _, ok := row[c.Name]; !ok && cast != "" {
			drawn, returning = append(drawn, c.Name), append(returning, quote(c)+cast)
		}
	}
	if q.err != nil {
		return nil, q.err
	}
	rows, _ := s.Query(ctx, fmt.Sprintf("INSERT INTO %s %s %s RETURNING %s", t.SQL, values, clause, strings.Join(returning, ", ")), q.args...)
	found, err := pgx.CollectRows(rows, pgx.CollectableRow.Values)
	if err != nil || len(found) == 0 {
		return nil, err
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

func (s source) update(ctx context.Context, t models.Table, key, values Row) (bool, error) {
	var q statement
	sql := fmt.Sprintf("UPDATE %s SET %s WHERE %s", t.SQL, q.bind(given(t, values), values, "%s = $%d", ", "), q.bind(keyOf(t), key, "%s = $%d", " AND "))
	if q.err != nil {
		return false, q.err
	}
	tag, err := s.Exec(ctx, sql, q.args...)
	return tag.RowsAffected() > 0, err
}
