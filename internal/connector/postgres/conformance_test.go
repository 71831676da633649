package postgres_test

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/connector/postgres"
	"github.com/tidemark/tidemark/internal/connector/postgres/catalog"
	"github.com/tidemark/tidemark/internal/connector/postgres/value"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/core/side/sidetest"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

var sqlTypes = map[record.Type]string{
	record.Int64: "bigint", record.Float64: "float8", record.Bool: "bool", record.Decimal: "numeric", record.Text: "text",
	record.Bytes: "bytea", record.UUID: "uuid", record.Timestamp: "timestamptz", record.JSON: "json",
}

func TestConformance(t *testing.T) {
	t.Parallel()
	conform(t, func(t *testing.T) database { return sharedDatabase(t) })
}

func TestConformanceOnTheOldestVersion(t *testing.T) {
	t.Parallel()
	conform(t, func(t *testing.T) database { return oldestDatabase(t) })
}

func conform(t *testing.T, newDatabase func(*testing.T) database) {
	sidetest.Run(t, sidetest.Harness{
		Role: side.Source, Parallel: 8,
		Open: func(ctx context.Context, config side.Config) (side.Side, error) {
			return side.Opened(postgres.Open(ctx, config))
		},
		New: func(t *testing.T) sidetest.Database {
			d := newDatabase(t)
			return sidetest.Database{
				URL: d.url(pgtest.Migrator), AppUsers: []string{pgtest.App}, UniqueIndexes: true, Embeds: true, UnreadableOnceRetired: true,
				Create: d.create, Write: d.write,
				Truncate: func(ctx context.Context, t *record.Table) error {
					return d.run(ctx, pgtest.App, "TRUNCATE "+catalog.Quote(t.Name))
				},
				AddColumn: func(ctx context.Context, t *record.Table, c record.Column) error {
					return d.run(ctx, pgtest.App, fmt.Sprintf("ALTER TABLE %s ADD %s %s", catalog.Quote(t.Name), catalog.Quote(c.Name), sqlTypes[c.Type]))
				},
			}
		},
	})
}

func (d database) run(ctx context.Context, user, sql string, args ...any) error {
	conn, err := pgtest.Dial(ctx, d.url(user)+"&timezone=UTC")
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	_, err = conn.Exec(ctx, sql, args...)
	return err
}

func columnNames(t *record.Table, columns []int) string {
	var names []string
	for _, i := range columns {
		names = append(names, catalog.Quote(t.Columns[i].Name))
	}
	return strings.Join(names, ", ")
}

func (d database) create(ctx context.Context, t *record.Table) error {
	var columns []string
	for _, c := range t.Columns {
		columns = append(columns, catalog.Quote(c.Name)+" "+sqlTypes[c.Type])
	}
	for _, r := range t.References {
		columns = append(columns, "FOREIGN KEY ("+columnNames(t, r.Columns)+") REFERENCES "+catalog.Quote(r.Parent))
	}
	for _, index := range t.Indexes {
		columns = append(columns, "UNIQUE ("+columnNames(t, index.Columns)+")")
	}
	return d.run(ctx, pgtest.App, fmt.Sprintf("CREATE TABLE %s (%s, PRIMARY KEY (%s))",
		catalog.Quote(t.Name), strings.Join(columns, ", "), columnNames(t, t.Key)))
}

func (d database) write(ctx context.Context, t *record.Table, key record.Key, row record.Row) error {
	columns := t.Key
	values, err := t.KeyValues(nil, key)
	if row != nil {
		columns, values = nil, row.Values(nil, len(t.Columns))
		for i := range t.Columns {
			columns = append(columns, i)
		}
	}
	var args []any
	var parameters []string
	for i := 0; i < len(values) && err == nil; i++ {
		args, parameters = append(args, nil), append(parameters, fmt.Sprint("$", i+1))
		if values[i].State == record.Present {
			var text []byte
			text, err = value.Codec{Type: t.Columns[columns[i]].Type}.AppendText(nil, values[i])
			args[i] = string(text)
		}
	}
	if err != nil {
		return err
	}
	sql := "INSERT INTO %[1]s VALUES (%[3]s) ON CONFLICT (%[2]s) DO UPDATE SET (%[4]s) = ROW(%[3]s)"
	if row == nil {
		sql = "DELETE FROM %[1]s WHERE (%[4]s) = (%[3]s)"
	}
	return d.run(ctx, pgtest.Admin, fmt.Sprintf(sql, catalog.Quote(t.Name), columnNames(t, t.Key), strings.Join(parameters, ", "), columnNames(t, columns)), args...)
}
