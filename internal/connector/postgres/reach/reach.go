// Package reach finds which of a database's objects use some tables, through any chain of functions, views, operators and types.
//
// The catalogs show most links. A function's text is all that shows the rest, so a name that it puts together is missed.
// Each catalog is read once, and each link is followed backwards, so objects that lead to none of the tables cost only that reading.
package reach

import (
	"context"
	_ "embed" // for the query
	"maps"
	"slices"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"
)

//go:embed needs.sql
var needsQuery string

const (
	relationsQuery = `
		SELECT c.tableoid, c.oid, nspname::text, relname::text, relkind = 'v', coalesce(pg_partition_root(c.oid), c.oid) = ANY ($1::oid[])
		FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE c.oid >= 16384 AND relkind IN ('r', 'p', 'v', 'm', 'f')`
	// A body that the server has parsed has its links in the catalogs, and no text.
	functionsQuery = `
		SELECT p.tableoid, p.oid, nspname::text, proname::text, CASE WHEN lanname IN ('c', 'internal') THEN '' ELSE prosrc END
		FROM pg_proc p JOIN pg_namespace n ON n.oid = pronamespace JOIN pg_language l ON l.oid = prolang
		WHERE p.oid >= 16384 AND NOT nspname ^@ '_tidemark'`
)

// Object is a row of a catalog.
type Object struct{ Catalog, OID uint32 }

// Table is one of those that were asked about, or a partition of one.
type Table struct{ Schema, Name string }

// node is an object, or else a name that functions call or have statements on.
type node struct {
	Object
	function, relation name
}

// use is a table that an object leads to. If bare, a text on the way names it without its schema.
type use struct {
	Table
	bare bool
}

// Graph has the uses of some tables.
type Graph struct {
	users     map[node][]node
	relations map[name]bool
	uses      map[node]map[use]bool
}

// Load reads the graph of the tables with these OIDs.
func Load(ctx context.Context, pool *pgxpool.Pool, tables []uint32) (*Graph, error) {
	g := &Graph{users: map[node][]node{}, relations: map[name]bool{}, uses: map[node]map[use]bool{}}
	var user, used Object
	rows, _ := pool.Query(ctx, needsQuery)
	if _, err := pgx.ForEachRow(rows, []any{&user.Catalog, &user.OID, &used.Catalog, &used.OID}, func() error {
		g.link(node{Object: user}, node{Object: used})
		return nil
	}); err != nil {
		return nil, err
	}
	wanted, err := g.loadRelations(ctx, pool, tables)
	if err == nil {
		err = g.loadFunctions(ctx, pool)
	}
	for object, table := range wanted {
		g.spread(node{Object: object}, use{Table: table})
		g.spread(node{relation: name{fold(table.Schema), fold(table.Name)}}, use{Table: table})
		g.spread(node{relation: name{name: fold(table.Name)}}, use{Table: table, bare: true})
	}
	return g, err
}

func (g *Graph) link(user, used node) { g.users[used] = append(g.users[used], user) }

func (g *Graph) loadRelations(ctx context.Context, pool *pgxpool.Pool, tables []uint32) (map[Object]Table, error) {
	wanted := map[Object]Table{}
	var object Object
	var t Table
	var isView, isWanted bool
	rows, _ := pool.Query(ctx, relationsQuery, tables)
	_, err := pgx.ForEachRow(rows, []any{&object.Catalog, &object.OID, &t.Schema, &t.Name, &isView, &isWanted}, func() error {
		full := name{fold(t.Schema), fold(t.Name)}
		if g.relations[full] = true; isWanted {
			wanted[object] = t
		} else if isView {
			g.link(node{relation: full}, node{Object: object})
			g.link(node{relation: name{name: full.name}}, node{Object: object})
		}
		return nil
	})
	return wanted, err
}

func (g *Graph) loadFunctions(ctx context.Context, pool *pgxpool.Pool) error {
	var function node
	var own name
	var text string
	rows, _ := pool.Query(ctx, functionsQuery)
	_, err := pgx.ForEachRow(rows, []any{&function.Catalog, &function.OID, &own.schema, &own.name, &text}, func() error {
		g.link(node{function: name{fold(own.schema), fold(own.name)}}, function)
		g.link(node{function: name{name: fold(own.name)}}, function)
		functions, relations := namesIn(text)
		for _, called := range functions {
			g.link(function, node{function: called})
		}
		for _, used := range relations {
			g.link(function, node{relation: used})
		}
		return nil
	})
	return err
}

// spread gives a use to a node, and to all that lead to it.
func (g *Graph) spread(from node, u use) {
	for queue := []node{from}; len(queue) > 0; queue = queue[1:] {
		at := queue[0]
		if g.uses[at] == nil {
			g.uses[at] = map[use]bool{}
		}
		if !g.uses[at][u] {
			g.uses[at][u] = true
			queue = append(queue, g.users[at]...)
		}
	}
}

// Used returns, in order, the tables that an object of a table in some schema leads to. A name with no schema means that schema's table, if it has one.
func (g *Graph) Used(object Object, schema string) []Table {
	tables := map[Table]bool{}
	for u := range g.uses[node{Object: object}] {
		if !u.bare || u.Schema == schema || !g.relations[name{fold(schema), fold(u.Name)}] {
			tables[u.Table] = true
		}
	}
	return slices.SortedFunc(maps.Keys(tables), func(a, b Table) int {
		return slices.Compare([]string{a.Schema, a.Name}, []string{b.Schema, b.Name})
	})
}
