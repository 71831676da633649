package load

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/test/faults/history"
)

// The unique indexes keep payments and seats whole, and let registers be sharded only by id.
const postgresSchema = `
	CREATE TABLE counters (id bigint, leg bigint, n bigint, value bigint, pad text, PRIMARY KEY (id, leg));
	CREATE TABLE registers (id bigint, leg bigint, n bigint, value bigint, pad text, PRIMARY KEY (id, leg));
	CREATE TABLE accounts (id bigint PRIMARY KEY, n bigint, value bigint, pad text);
	CREATE TABLE payments (id bigint PRIMARY KEY, n bigint NOT NULL UNIQUE, value bigint, pad text);
	CREATE TABLE seats (id bigint PRIMARY KEY, n bigint NOT NULL UNIQUE, value bigint, pad text);
	CREATE INDEX ON registers (value);
	CREATE UNIQUE INDEX ON registers (id, value);
	DO $$ BEGIN FOR i IN 1..110 LOOP EXECUTE format('CREATE TABLE filler%s (id bigint PRIMARY KEY, n bigint); INSERT INTO filler%1$s SELECT g, g FROM generate_series(1, 20) g', i); END LOOP; END $$;
	ALTER TABLE accounts ALTER pad SET STORAGE EXTERNAL`

const postgresConnections = 12

// postgres is one user's way to PostgreSQL, on the plain driver.
type postgres struct{ pool *pgxpool.Pool }

func openPostgres(ctx context.Context, url string) (postgres, error) {
	config, err := pgxpool.ParseConfig(url)
	if err != nil {
		return postgres{}, err
	}
	config.MaxConns = postgresConnections
	pool, err := pgxpool.NewWithConfig(ctx, config)
	return postgres{pool}, err
}

func (p postgres) fill(ctx context.Context, setup history.Setup) error {
	_, err := p.pool.Exec(ctx, postgresSchema)
	for _, table := range []string{history.Counters, history.Registers, history.Accounts, history.Seats} {
		var rows [][]any
		for _, step := range initialRows(setup, table) {
			rows = append(rows, slices.Concat(step.Key, []any{step.Values["n"], 0, step.Values["pad"]}))
		}
		if err == nil {
			_, err = p.pool.CopyFrom(ctx, pgx.Identifier{table}, append(keyColumns(table), "n", "value", "pad"), pgx.CopyFromRows(rows))
		}
	}
	return err
}

// execute takes a failure for a refusal as docs/postgres.md does.
func (p postgres) execute(ctx context.Context, steps []client.Op) (a answer) {
	var options pgx.TxOptions
	if steps[0].Kind == client.KindGet {
		options.IsoLevel = pgx.RepeatableRead
	}
	tx, err := p.pool.BeginTx(ctx, options)
	if err != nil {
		return answer{code: postgresCode(err), refused: true}
	}
	defer func() { _ = tx.Rollback(ctx) }()
	for _, step := range steps {
		row := &leg{}
		sql, args := statement(step)
		if err := tx.QueryRow(ctx, sql, args...).Scan(&row.N, &row.Value, &row.Pad); errors.Is(err, pgx.ErrNoRows) {
			row = nil
		} else if err != nil {
			return answer{code: postgresCode(err), refused: true}
		}
		if code := missed(step, row); code != "" {
			return answer{code: code, refused: true}
		}
		a.legs = append(a.legs, row)
	}
	beforeCommit(ctx)
	if err := tx.Commit(ctx); err != nil {
		code := postgresCode(err)
		return answer{code: code, refused: code == "40001" || code == "42501"}
	}
	a.side = side.Source
	return a
}

// missed returns the code of a step that needed to write a row, and wrote none.
func missed(step client.Op, written *leg) string {
	if written != nil {
		return ""
	}
	return map[client.Kind]string{client.KindInsert: client.CodeExists, client.KindUpdate: client.CodeNotFound, client.KindAdd: client.CodeNotFound}[step.Kind]
}

func postgresCode(err error) string {
	if failure, ok := errors.AsType[*pgconn.PgError](err); ok {
		return failure.Code
	}
	return NoAnswer
}

func statement(step client.Op) (sql string, args []any) {
	const columns = "n, value, pad"
	key := strings.Join(keyColumns(step.Table), ", ")
	args = slices.Clone(step.Key)
	list := func(values ...any) (marks string) {
		for _, value := range values {
			args = append(args, value)
			marks += fmt.Sprintf(", $%d", len(args))
		}
		return marks[len(", "):]
	}
	keyMarks := "$1, $2"[:4*len(step.Key)-2]
	where, v := fmt.Sprintf(" WHERE (%s) = (%s)", key, keyMarks), step.Values
	switch step.Kind {
	case client.KindGet:
		return "SELECT " + columns + " FROM " + step.Table + where, args
	case client.KindDelete:
		return "DELETE FROM " + step.Table + where, args
	case client.KindAdd:
		sql = fmt.Sprintf("UPDATE %s SET n = n + 1, value = value + %s%s", step.Table, list(v["value"]), where)
	case client.KindUpdate:
		sql = fmt.Sprintf("UPDATE %s SET (%s) = (%s)%s", step.Table, columns, list(v["n"], v["value"], v["pad"]), where)
	case client.KindInsert:
		sql = fmt.Sprintf("INSERT INTO %s VALUES (%s, %s) ON CONFLICT DO NOTHING", step.Table, keyMarks, list(v["n"], v["value"], v["pad"]))
	case client.KindPut:
		sql = fmt.Sprintf("INSERT INTO %s VALUES (%s, %s) ON CONFLICT (%s) DO UPDATE SET (%s) = (excluded.n, excluded.value, excluded.pad)",
			step.Table, keyMarks, list(v["n"], v["value"], v["pad"]), key, columns)
	}
	return sql + " RETURNING " + columns, args
}

func (p postgres) lookup(ctx context.Context, table string, ids []int64) ([]*leg, error) {
	legs := make([]*leg, len(ids))
	return legs, p.query(ctx, table, func(id, _ int64, row *leg) { legs[slices.Index(ids, id)] = row }, "WHERE leg = 0 AND id = ANY($1)", ids)
}

func (p postgres) scan(ctx context.Context, table string, found func(id, number int64, row *leg)) error {
	return p.query(ctx, table, found, "")
}

func (p postgres) query(ctx context.Context, table string, found func(id, number int64, row *leg), where string, args ...any) error {
	var id, number int64
	var row leg
	rows, _ := p.pool.Query(ctx, fmt.Sprintf("SELECT id, %s, coalesce(n, 0), coalesce(value, 0), coalesce(pad, '') FROM %s %s",
		append(keyColumns(table), "0")[1], table, where), args...)
	_, err := pgx.ForEachRow(rows, []any{&id, &number, &row.N, &row.Value, &row.Pad}, func() error {
		found(id, number, new(row))
		return nil
	})
	return err
}
