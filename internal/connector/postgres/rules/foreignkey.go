package rules

import (
	"context"
	_ "embed" // for the query
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"
	"github.com/zeebo/xxh3"

	"github.com/tidemark/tidemark/internal/connector/postgres/catalog"
)

//go:embed sql/foreign_keys.sql
var foreignKeysQuery string

// ForeignKey is one constraint. Either of its tables may be outside the migration.
type ForeignKey struct {
	OID  uint32
	Name string
	// MatchFull says that a reference with only some nulls breaks it.
	MatchFull bool
	// Period says that its last column is a range, which the parents have to cover between them.
	Period        bool
	Child, Parent End
	// Operators take a parent's value and then a child's.
	Operators []string
	// ChildKey is the child's primary key, if it has one.
	ChildKey []string
	// Anchors are hashes of the numbers of its tables, columns and types, which a rename, a widening
	// with no rewrite and pg_upgrade all keep. The first is its own, and the rest are its partitions'.
	Anchors []int64
}

// End is the child or the parent of a foreign key.
type End struct {
	// Table is never a partition. From gives the rows that the foreign key applies to.
	Table      uint32
	Name, From string
	// Types are what the Columns are compared as.
	Columns, Types []string
	// Readable says that this user can see all of its rows.
	Readable bool
}

// ForeignKeys returns those that lead from or to any of the tables.
// Their SQL has every name in full, so it holds under any search path.
func ForeignKeys(ctx context.Context, pool *pgxpool.Pool, tables []uint32) (keys []*ForeignKey, err error) {
	batch := &pgx.Batch{}
	batch.Queue("SELECT pg_catalog.set_config('search_path', 'pg_catalog', true)")
	batch.Queue(foreignKeysQuery, tables).Query(func(rows pgx.Rows) (err error) {
		keys, err = pgx.CollectRows(rows, pgx.RowToAddrOfStructByPos[ForeignKey])
		return err
	})
	err = pool.SendBatch(ctx, batch).Close()
	return keys, err
}

// Signature is a hash of the constraint's name and columns, which holds no object's number.
func (k *ForeignKey) Signature() int64 {
	return int64(xxh3.HashString(fmt.Sprintf("%q", []any{k.Name, k.Child.Name, k.Child.Columns, k.Child.Types, k.Parent.Name, k.Parent.Columns})))
}

// End returns the parent or the child.
func (k *ForeignKey) End(parent bool) End {
	if parent {
		return k.Parent
	}
	return k.Child
}

// Cast returns SQL for values of this end as the types that they are compared as.
func (e End) Cast(values []string) []string {
	cast := make([]string, len(values))
	for i, v := range values {
		cast[i] = v + "::" + e.Types[i]
	}
	return cast
}

func qualify(alias string, columns []string) []string {
	qualified := make([]string, len(columns))
	for i, column := range columns {
		qualified[i] = alias + "." + catalog.Quote(column)
	}
	return qualified
}

// HasParent returns the condition that some parent has these values.
func (k *ForeignKey) HasParent(values []string) string {
	terms := k.Parent.Cast(qualify("parent", k.Parent.Columns))
	for i := range terms {
		terms[i] = fmt.Sprintf("%s %s %s", terms[i], k.Operators[i], values[i])
	}
	cover := ""
	if last := len(terms) - 1; k.Period {
		cover = fmt.Sprintf(" HAVING %s OPERATOR(pg_catalog.<@) pg_catalog.range_agg(%s)", values[last], k.Parent.Cast(qualify("parent", k.Parent.Columns))[last])
	}
	return fmt.Sprintf("EXISTS (SELECT FROM %s AS parent WHERE %s%s)", k.Parent.From, strings.Join(terms, " AND "), cover)
}

// Children returns the FROM and WHERE clauses for the rows, named child, that refer to these values.
// Unless some of the values may be null, the condition is one that the server can join by.
func (k *ForeignKey) Children(values []string, nullable bool) string {
	terms := k.Child.Cast(qualify("child", k.Child.Columns))
	for i, column := range terms {
		terms[i] = fmt.Sprintf("%s %s %s", values[i], k.Operators[i], column)
		if k.MatchFull && nullable {
			terms[i] = fmt.Sprintf("(%s OR %s IS NULL AND %s IS NULL)", terms[i], values[i], column)
		}
	}
	if k.Period { // one that only overlaps these values may be covered all the same
		terms = append(terms, "NOT "+k.HasParent(k.Child.Cast(qualify("child", k.Child.Columns))))
	}
	return fmt.Sprintf("FROM %s AS child WHERE %s", k.Child.From, strings.Join(terms, " AND "))
}

// ChildName returns SQL for the JSON that tells the row named child from the others.
func (k *ForeignKey) ChildName() string {
	columns := k.ChildKey
	if len(columns) == 0 {
		columns = k.Child.Columns
	}
	return "pg_catalog.jsonb_build_array(" + strings.Join(qualify("child", columns), ", ") + ")::text"
}

// ChildKeyColumns lists the primary key's columns of the row named child.
func (k *ForeignKey) ChildKeyColumns() string {
	return strings.Join(qualify("child", k.ChildKey), ", ")
}
