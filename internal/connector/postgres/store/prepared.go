package store

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/tidemark/tidemark/internal/core/side"
)

const (
	// ManyStatements in a round trip mean that each has few rows, and planning it takes longer than running it.
	ManyStatements = 32
	// A connection prepares at most mostPrepared, since each keeps a plan in the server's memory.
	mostPrepared = 3000

	// RepeatedName is the name of the one statement that a connection keeps prepared for scans.
	RepeatedName = "tidemark_repeated"
)

// KeepPlans lasts for one transaction. Without it the server plans a prepared statement again for each length of its arrays.
var KeepPlans = Query{SQL: "SELECT pg_catalog.set_config('plan_cache_mode', 'force_generic_plan', true)"}

// ErrStalePlan has a call sent again once its statements are prepared anew.
var ErrStalePlan = fmt.Errorf("%w: a column has got another type since its statement was prepared", side.ErrUnavailable)

// IsStalePlan reports whether a prepared statement has failed because its result's type changed.
func IsStalePlan(err error) bool {
	failure, ok := errors.AsType[*pgconn.PgError](err)
	return ok && failure.Routine == "RevalidateCachedQuery"
}

// Prepared has the names of a connection's prepared statements, by their SQL.
type Prepared struct {
	names map[string]string
	made  int
	// Repeated is the SQL of repeatedName, or empty.
	Repeated string
	// shared says that a table's owner has run a function in the session, and so may have put any statement under any name.
	shared bool
}

// PreparedOn returns the statements that a connection has prepared.
func PreparedOn(conn *pgconn.PgConn) *Prepared {
	p, ok := conn.CustomData()["prepared"].(*Prepared)
	if !ok {
		p = &Prepared{names: map[string]string{}}
		conn.CustomData()["prepared"] = p
	}
	return p
}

// name has the recurring ones of many queries run as prepared statements, and adds what prepares those that are new.
// It takes no round trip of its own. A name is kept only once the server has taken it, and is never given twice.
func (p *Prepared) name(queries []Query) (named []Query) {
	p.shared = p.shared || slices.ContainsFunc(queries, func(q Query) bool { return q.Within.Owner != "" })
	if len(queries) < ManyStatements || p.shared {
		return queries
	}
	for _, q := range queries {
		if q.kept = p.names[q.SQL]; q.kept == "" && q.Recurs && p.made < mostPrepared {
			p.made++
			q.kept = fmt.Sprint("tidemark_", p.made)
			named = append(named, Query{SQL: "PREPARE " + q.kept + " AS " + q.SQL, Table: q.Table, Judge: func() error {
				p.names[q.SQL] = q.kept
				return nil
			}})
		}
		named = append(named, q)
	}
	return named
}

// Repeat prepares a statement as repeatedName, in place of the last. It is for one that is about to run many times in a row.
func (p *Prepared) Repeat(ctx context.Context, conn *pgconn.PgConn, sql string) error {
	if p.Repeated == sql {
		return nil
	}
	p.Repeated = ""
	if err := conn.Deallocate(ctx, RepeatedName); err != nil {
		return err
	}
	if _, err := conn.Prepare(ctx, RepeatedName, sql, nil); err != nil {
		return err
	}
	p.Repeated = sql
	return nil
}
