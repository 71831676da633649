package postgres_test

import (
	"github.com/tidemark/tidemark/internal/base/amp"
	"bytes"
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark/tidemark/internal/connector/postgres"
	"github.com/tidemark/tidemark/internal/connector/postgres/state"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

const acct = `CREATE TABLE acct (id bigint PRIMARY KEY, bal bigint, note text);
	INSERT INTO acct SELECT g, 0, 'x' FROM generate_series(1, 1000) g;`

// fixture is a database whose every table is in a migration.
type fixture struct {
	testing.TB
	database
	ctx     context.Context
	config  side.Config
	side    *postgres.Side
	start   side.Position
	attempt uint64
}

// unprepared makes the tables as the application, and opens the side.
func unprepared(t testing.TB, d database, schema string) *fixture {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	t.Cleanup(cancel)
	f := &fixture{TB: t, database: d, ctx: ctx}
	f.config = side.Config{URL: d.url(pgtest.Migrator), AppUsers: []string{pgtest.App}, Migration: "m1"}
	f.exec(schema)
	f.side = f.open()
	f.replan()
	return f
}

func prepared(t testing.TB, d database, schema string) *fixture {
	t.Helper()
	f := unprepared(t, d, schema)
	f.prepare()
	return f
}

// parallel runs a test beside the others, in a prepared database of the shared server.
func parallel(t *testing.T, schema string) *fixture {
	t.Helper()
	t.Parallel()
	return prepared(t, sharedDatabase(t), schema)
}

func (f *fixture) prepare() {
	f.Helper()
	f.ok(f.side.Prepare(f.ctx))
	f.start = f.head()
}

// replan opens the side again with the tables as they now are.
func (f *fixture) replan() {
	f.Helper()
	var err error
	f.config.Tables, _, err = f.side.Describe(f.ctx, nil)
	f.ok(err)
	f.side.Close()
	f.side = f.open()
}

func (f *fixture) open() *postgres.Side {
	f.Helper()
	s, err := postgres.Open(f.ctx, f.config)
	f.ok(err)
	f.Cleanup(s.Close)
	return s
}

func (f *fixture) ok(err error) {
	amp.Dawdle(f.TB, 0.1)
	f.Helper()
	if err != nil {
		f.Fatal(err)
	}
}

func (f *fixture) require(holds bool, format string, args ...any) {
	f.Helper()
	if !holds {
		f.Fatalf(format, args...)
	}
}

func (f *fixture) fails(err, want error) {
	f.Helper()
	f.require(errors.Is(err, want), "got error %v, want %v", err, want)
}

func (f *fixture) exec(sql string)  { f.Helper(); f.ok(f.run(f.ctx, pgtest.App, sql)) }
func (f *fixture) admin(sql string) { f.Helper(); f.ok(f.run(f.ctx, pgtest.Admin, sql)) }

// session is a connection that stays open.
type session struct {
	*fixture
	conn *pgx.Conn
}

func (f *fixture) session(user string) session {
	f.Helper()
	conn, err := pgtest.Dial(f.ctx, f.url(user))
	f.ok(err)
	f.Cleanup(func() { conn.Close(context.Background()) })
	return session{f, conn}
}

func (s session) try(sql string) error {
	_, err := s.conn.Exec(s.ctx, sql)
	return err
}

func (s session) do(sql string) session { s.Helper(); s.ok(s.try(sql)); return s }

func (s session) refused(code, sql string) {
	s.Helper()
	err := s.try(sql)
	s.require(state.Code(err) == code, "%s: got error %v, want SQLSTATE %s", sql, err, code)
}

// text returns a query's one value.
func (f *fixture) text(sql string) (text string) {
	f.Helper()
	conn, err := pgx.Connect(f.ctx, f.url(pgtest.Admin))
	f.ok(err)
	defer conn.Close(f.ctx)
	f.ok(conn.QueryRow(f.ctx, "SELECT coalesce(("+sql+")::text, '')").Scan(&text))
	return text
}

func (f *fixture) want(sql, want string) {
	f.Helper()
	got := f.text(sql)
	f.require(got == want, "%s: got %s, want %s", sql, got, want)
}

func (f *fixture) eventually(holds func() bool) {
	f.Helper()
	f.ok(state.Poll(f.ctx, 50*time.Millisecond, func() (bool, error) { return holds(), nil }))
}

func (f *fixture) await(condition string) {
	f.Helper()
	f.eventually(func() bool { return f.text(condition) == "true" })
}

func (f *fixture) table(name string) *record.Table {
	f.Helper()
	i := slices.IndexFunc(f.config.Tables, func(t *record.Table) bool { return t.Name == name })
	f.require(i >= 0, "no table %q was described", name)
	return f.config.Tables[i]
}

func (f *fixture) head() side.Position {
	f.Helper()
	head, err := f.side.Head(f.ctx, 0)
	f.ok(err)
	return head
}

func (f *fixture) openLog(after side.Position) side.Log {
	f.Helper()
	log, err := f.side.OpenLog(f.ctx, side.LogRequest{After: after})
	f.ok(err)
	f.Cleanup(log.Close)
	return log
}

// drain reads a log up to a position.
func (f *fixture) drain(log side.Log, to side.Position) (changes []side.Change) {
	f.Helper()
	for {
		batch, err := log.Next(f.ctx)
		f.ok(err)
		if changes = append(changes, batch.Changes...); !batch.Through.Before(to) {
			return changes
		}
	}
}

// changes returns all that was logged after a position.
func (f *fixture) changes(after side.Position) []side.Change {
	f.Helper()
	f.admin("SELECT pg_logical_emit_message(true, 'test', '')") // so that the head is past after
	log := f.openLog(after)
	defer log.Close()
	return f.drain(log, f.head())
}

// content is a table's rows by key.
type content map[string]record.Row

func (f *fixture) scanRange(into content, request side.ScanRequest) (chunks []side.Chunk) {
	f.Helper()
	for {
		chunk, err := f.side.Scan(f.ctx, request)
		f.ok(err)
		for _, entry := range chunk.Entries {
			f.require(into[string(entry.Key)] == nil, "key %q was scanned twice", entry.Key)
			into[string(entry.Key)] = entry.Row
		}
		if chunks, request.Range = append(chunks, chunk), chunk.Rest; chunk.Last {
			return chunks
		}
	}
}

func (f *fixture) scan(table string) content {
	f.Helper()
	rows := content{}
	f.scanRange(rows, side.ScanRequest{Table: f.table(table), MaxBytes: 1 << 20})
	return rows
}

// replay applies a table's changes as a target would.
func (f *fixture) replay(rows content, table string, changes []side.Change) content {
	f.Helper()
	for _, c := range changes {
		if c.Table.Name != table {
			continue
		}
		f.require(c.Kind != side.Reshape, "unexpected Reshape: %s", c.Problem)
		if c.Kind == side.Truncate {
			clear(rows)
		} else if rows[string(c.Key)] = record.Merge(rows[string(c.Key)], c.Row); rows[string(c.Key)] == nil {
			delete(rows, string(c.Key))
		}
	}
	return rows
}

func (f *fixture) same(what string, got, want content) {
	f.Helper()
	for key, row := range want {
		f.require(bytes.Equal(got[key], row), "%s: key %q has %.200q, want %.200q", what, key, got[key], row)
	}
	f.require(len(got) == len(want), "%s: got %d rows, want %d", what, len(got), len(want))
}

// move starts an attempt and takes the fence through its steps.
func (f *fixture) move(steps ...side.FenceStep) side.Position {
	f.Helper()
	f.attempt++
	return f.moveOn(steps...)
}

func (f *fixture) moveOn(steps ...side.FenceStep) (at side.Position) {
	f.Helper()
	for _, step := range steps {
		var err error
		at, err = f.side.MoveFence(f.ctx, 0, side.Fence{Attempt: f.attempt, Step: step})
		f.ok(err)
	}
	return at
}

func (f *fixture) cutOver() {
	f.Helper()
	f.move(side.Frozen, side.Closed, side.Standby)
	f.ok(f.side.SetCursors(f.ctx, 0, side.Cursors{{}: {Generation: f.attempt}}))
}

func (f *fixture) apply(changes ...side.Change) error {
	f.Helper()
	cursors, err := f.side.Cursors(f.ctx, 0)
	f.ok(err)
	batch := side.Batch{From: cursors[side.Lane{}], To: cursors[side.Lane{}], Changes: changes}
	batch.To.Batches++
	return f.side.Apply(f.ctx, batch)
}

// row packs integers, strings and nils.
func row(values ...any) (r record.Row) {
	for _, v := range values {
		switch v := v.(type) {
		case int:
			r = r.Append(record.IntValue(int64(v)))
		case string:
			r = r.Append(record.TextValue(v))
		default:
			r = r.Append(record.Value{})
		}
	}
	return r
}

func (f *fixture) put(table string, values ...any) side.Change {
	t, r := f.table(table), row(values...)
	return side.Change{Kind: side.Put, Table: t, Key: t.AppendKeyOf(nil, r), Row: r}
}

func (f *fixture) remove(table string, key ...any) side.Change {
	change := f.put(table, key...)
	change.Kind, change.Row = side.Delete, nil
	return change
}

// problem returns the first problem, not a warning, whose text has these words.
func (f *fixture) problem(problems []side.Problem, words string) side.Problem {
	f.Helper()
	i := slices.IndexFunc(problems, func(p side.Problem) bool { return !p.Warning && strings.Contains(p.Text, words) })
	f.require(i >= 0 && problems[i].Fix != "", "no problem with a fix says %q: %+v", words, problems)
	return problems[i]
}
