package fence

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark/tidemark/internal/connector/postgres/catalog"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// publicationsQuery names the others' publications that carry deletes of the tables $1. It takes no lock, as pg_publication_tables would.
const publicationsQuery = `
	WITH RECURSIVE tree (member) AS (SELECT pg_catalog.unnest($1::oid[]) UNION SELECT inhrelid FROM pg_catalog.pg_inherits JOIN tree ON inhparent = member)
	SELECT pubname::text FROM pg_catalog.pg_publication p WHERE pubname <> 'tidemark' AND pubdelete AND (puballtables
		OR EXISTS (SELECT FROM pg_catalog.pg_publication_rel JOIN tree ON prrelid = member WHERE prpubid = p.oid)
		OR EXISTS (SELECT FROM pg_catalog.pg_publication_namespace JOIN pg_catalog.pg_class c ON c.relnamespace = pnnspid JOIN tree ON c.oid = member WHERE pnpubid = p.oid))
	ORDER BY 1`

// SubscriberRisks names each publication that would show a swap of unique values as a delete and an insert.
func (s *Keeper) SubscriberRisks(ctx context.Context, tables map[uint32]*catalog.Relation) ([]side.Problem, error) {
	var contested []uint32
	for oid, r := range tables {
		if r.Table.MayCollide() {
			contested = append(contested, oid)
		}
	}
	if len(contested) == 0 {
		return nil, nil
	}
	duty := record.SubscriberTakeover.Duty()
	rows, _ := s.Pools.Control.Query(ctx, publicationsQuery, contested)
	return pgx.CollectRows(rows, func(row pgx.CollectableRow) (side.Problem, error) {
		var name string
		err := row.Scan(&name)
		return side.Problem{
			Text: fmt.Sprintf("the publication %q has a table with a uniqueness rule: %s", name, duty.Harm), Fix: duty.Task,
			Lost: "publication." + name, Takeover: duty.Kind,
		}, err
	})
}

// allTablesQuery names the publications of all tables, if any publication has a reader and the state has yet to be made. No catalog says who reads which.
const allTablesQuery = `
	SELECT pubname::text FROM pg_catalog.pg_publication WHERE puballtables AND to_regnamespace('_tidemark') IS NULL
	AND EXISTS (SELECT FROM pg_catalog.pg_replication_slots WHERE (database, plugin) = (current_database(), 'pgoutput') AND NOT slot_name ^@ 'tidemark_')
	ORDER BY 1`

// AllTablesRisks names each publication that would send its readers the migration's own tables.
func (s *Keeper) AllTablesRisks(ctx context.Context) ([]side.Problem, error) {
	rows, _ := s.Pools.Control.Query(ctx, allTablesQuery)
	return pgx.CollectRows(rows, func(row pgx.CollectableRow) (side.Problem, error) {
		var name string
		err := row.Scan(&name)
		return side.Problem{
			Text: fmt.Sprintf("the publication %q is for all tables, so it would send those of the schema _tidemark, at which a subscription stops", name),
			Fix:  "in one transaction, drop it and make it again FOR TABLES IN SCHEMA with your own schemas", Lost: "publication." + name + ".all_tables",
		}, err
	})
}
