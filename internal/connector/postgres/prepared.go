package postgres

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/tidemark/tidemark/internal/core/side"
)

const (
	// From manyStatements in a round trip on, each has few rows, and planning it takes longer than running it.
	manyStatements = 32
	// A connection prepares at most mostPrepared, since each keeps a plan in the server's memory.
	mostPrepared = 3000

	repeatedName = "tidemark_repeated"
)

// keepPlans lasts for one transaction. Without it the server plans a prepared statement again for each length of its arrays.
var keepPlans = query{sql: "SELECT pg_catalog.set_config('plan_cache_mode', 'force_generic_plan', true)"}

var errStalePlan = fmt.Errorf("%w: a column has got another type since its statement was prepared", side.ErrUnavailable)

func isStalePlan(err error) bool {
	failure, ok := errors.AsType[*pgconn.PgError](err)
	return ok && failure.Routine == "RevalidateCachedQuery"
}

// prepared has the names of a connection's prepared statements, by their SQL.
type prepared struct {
	names map[string]string
	made  int
	// repeated is the SQL of repeatedName, or empty.
	repeated string
	// shared says that a table's owner has run a function in the session, and so may have put any statement under any name.
	shared bool
}

func preparedOn(conn *pgconn.PgConn) *prepared {
	p, ok := conn.CustomData()["prepared"].(*prepared)
	if !ok {
		p = &prepared{names: map[string]string{}}
		conn.CustomData()["prepared"] = p
	}
	return p
}

// name has the recurring ones of many queries run as prepared statements, and adds what prepares those that are new.
// It takes no round trip of its own. A name is kept only once the server has taken it, and is never given twice.
func (p *prepared) name(queries []query) (named []query) {
	p.shared = p.shared || slices.ContainsFunc(queries, func(q query) bool { return q.within.owner != "" })
	if len(queries) < manyStatements || p.shared {
		return queries
	}
	for _, q := range queries {
		if q.kept = p.names[q.sql]; q.kept == "" && q.recurs && p.made < mostPrepared {
			p.made++
			q.kept = fmt.Sprint("tidemark_", p.made)
			named = append(named, query{sql: "PREPARE " + q.kept + " AS " + q.sql, table: q.table, judge: func() error {
				p.names[q.sql] = q.kept
				return nil
			}})
		}
		named = append(named, q)
	}
	return named
}

// repeat prepares a statement as repeatedName, in place of the last. It is for one that is about to run many times in a row.
func (p *prepared) repeat(ctx context.Context, conn *pgconn.PgConn, sql string) error {
	if p.repeated == sql {
		return nil
	}
	p.repeated = ""
	if err := conn.Deallocate(ctx, repeatedName); err != nil {
		return err
	}
	if _, err := conn.Prepare(ctx, repeatedName, sql, nil); err != nil {
		return err
	}
	p.repeated = sql
	return nil
}
