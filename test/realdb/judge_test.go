package realdb

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

// sql runs statements as the application, in one transaction.
func (m *migration) sql(statements string) {
	m.Helper()
	m.pg.MustExec(m, pgtest.App, statements)
}

// asAdmin runs each statement by itself, as a superuser.
func (m *migration) asAdmin(statements ...string) {
	m.Helper()
	for _, statement := range statements {
		m.pg.MustExec(m, pgtest.Admin, statement)
	}
}

// keepWriting runs the statements in turn until stop, with the round's number in place of #.
func (m *migration) keepWriting(statements ...string) (stop func() int) {
	conn := m.pg.Connect(m, pgtest.App)
	return m.repeat(func(ctx context.Context, round int) error {
		for _, statement := range statements {
			if _, err := conn.Exec(ctx, strings.ReplaceAll(statement, "#", strconv.Itoa(round))); err != nil {
				return err
			}
		}
		time.Sleep(2 * time.Millisecond)
		return nil
	})
}

// judge connects past the fence, with settings under which text output loses nothing.
func (m *migration) judge() *pgx.Conn {
	m.Helper()
	conn, err := pgx.Connect(m.Context(), m.pg.URL(pgtest.Admin)+"&extra_float_digits=3&TimeZone=UTC&DateStyle=ISO&client_encoding=UTF8&IntervalStyle=postgres&bytea_output=hex")
	m.ok(err)
	return conn
}

func (m *migration) column(conn *pgx.Conn, query string) []string {
	m.Helper()
	rows, _ := conn.Query(m.Context(), query)
	values, err := pgx.CollectRows(rows, pgx.RowTo[string])
	m.ok(err)
	return values
}

// text returns a query's rows as PostgreSQL prints them, with spaces between.
func (m *migration) text(query string) string {
	m.Helper()
	conn := m.judge()
	defer conn.Close(m.Context())
	return strings.Join(m.column(conn, "SELECT whole::text FROM ("+query+") AS whole"), " ")
}

func (m *migration) wantRows(query, want string) {
	m.Helper()
	if got := m.text(query); got != want {
		m.Fatalf("%s gives %.500s, want %.500s", query, got, want)
	}
}

func (m *migration) awaitTrue(condition string) {
	m.Helper()
	clitest.Eventually(m, condition, func() bool { return m.text("SELECT "+condition) == "(t)" })
}

// rows returns every row of the migrated tables, sorted, in PostgreSQL's own text.
func (m *migration) rows() (all []string) {
	m.Helper()
	conn := m.judge()
	defer conn.Close(m.Context())
	for _, table := range m.column(conn, `
		SELECT oid::regclass::text FROM pg_class WHERE relkind IN ('r', 'p') AND NOT relispartition
		AND relnamespace::regnamespace::text NOT IN ('pg_catalog', 'information_schema', '_tidemark')`) {
		if !slices.Contains(m.leftOut, table) {
			for _, row := range m.column(conn, "SELECT ROW(whole.*)::text FROM "+table+" AS whole") {
				all = append(all, table+" "+row)
			}
		}
	}
	slices.Sort(all)
	return all
}

// difference describes how two sorted lists differ, or is empty if they do not.
func difference(got, want []string) string {
	if slices.Equal(got, want) {
		return ""
	}
	only := func(these, others []string) (lines []string) {
		for _, line := range these {
			if _, found := slices.BinarySearch(others, line); !found && len(lines) < 8 {
				lines = append(lines, fmt.Sprintf("\n\t%.400s", line))
			}
		}
		return lines
	}
	return fmt.Sprintf("%d rows, want %d\nunexpected: %s\nmissing: %s", len(got), len(want), only(got, want), only(want, got))
}

// prove cuts over and shows that the documents hold exactly the rows.
func (m *migration) prove() {
	m.Helper()
	m.cutover()
	m.proveByTheWayBack()
}

func (m *migration) proveByTheWayBack() {
	m.Helper()
	want := m.rows()
	m.rewriteDocuments()
	m.rollback()
	if text := difference(m.rows(), want); text != "" {
		m.Fatalf("rebuilt from the documents, the source has %s", text)
	}
}

// rewriteDocuments has the application delete every document, which empties the
// source, and then write it again. The source then holds only what they held.
func (m *migration) rewriteDocuments() {
	m.Helper()
	names, err := m.app.ListCollectionNames(m.Context(), bson.M{"name": bson.M{"$not": bson.M{"$regex": `^(_tidemark($|\.|_locks$)|system\.views$)`}}})
	m.ok(err)
	saved := map[string][]bson.Raw{}
	for _, name := range names {
		if !slices.Contains(m.leftOut, name) {
			saved[name] = m.find(name, bson.M{})
			m.did(m.app.Collection(name).DeleteMany(m.Context(), bson.M{}))
		}
	}
	clitest.Eventually(m, "the deletes to empty the source", func() bool { return len(m.rows()) == 0 })
	for name, documents := range saved {
		if len(documents) > 0 {
			m.did(m.app.Collection(name).InsertMany(m.Context(), documents))
		}
	}
}

func (m *migration) find(collection string, filter bson.M) (documents []bson.Raw) {
	m.Helper()
	cursor, err := m.admin.Collection(collection).Find(m.Context(), filter)
	m.ok(err)
	m.ok(cursor.All(m.Context(), &documents))
	return documents
}

func (m *migration) count(collection string, filter bson.M) int64 {
	m.Helper()
	count, err := m.admin.Collection(collection).CountDocuments(m.Context(), filter)
	m.ok(err)
	return count
}

func (m *migration) wantDocuments(want int64, collection string, filter bson.M) {
	m.Helper()
	if got := m.count(collection, filter); got != want {
		m.Fatalf("%d documents of %s match %.300v, want %d", got, collection, filter, want)
	}
}

func (m *migration) awaitDocuments(want int64, collection string, filter bson.M) {
	m.Helper()
	clitest.Eventually(m, fmt.Sprint(want, " documents of ", collection, " to match"), func() bool { return m.count(collection, filter) == want })
}

func (m *migration) insert(collection string, documents ...bson.M) {
	m.Helper()
	m.did(m.app.Collection(collection).InsertMany(m.Context(), documents))
}

func (m *migration) set(collection string, id any, fields bson.M) {
	m.Helper()
	result, err := m.app.Collection(collection).UpdateByID(m.Context(), id, bson.M{"$set": fields})
	if m.ok(err); result.MatchedCount != 1 {
		m.Fatalf("%s has no document %v", collection, id)
	}
}

func (m *migration) remove(collection string, id any) {
	m.Helper()
	m.did(m.app.Collection(collection).DeleteOne(m.Context(), bson.M{"_id": id}))
}
