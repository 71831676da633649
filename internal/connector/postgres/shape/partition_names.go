package shape

import (
	"context"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark/tidemark/internal/connector/postgres/catalog"
	"github.com/tidemark/tidemark/internal/core/side"
)

// Partitions implements side.TableFencer.
func (s *Shaper) Partitions(ctx context.Context) (partitions []side.Partition, err error) {
	rows, _ := s.Pools.Control.Query(ctx, `
		SELECT c.oid, n.nspname, c.relname, rn.nspname, r.relname
		FROM pg_catalog.pg_class c JOIN pg_catalog.pg_namespace n ON n.oid = c.relnamespace
		JOIN pg_catalog.pg_class r ON r.oid = pg_catalog.pg_partition_root(c.oid) JOIN pg_catalog.pg_namespace rn ON rn.oid = r.relnamespace
		WHERE c.relispartition AND c.relkind IN ('r', 'p')`)
	var oid uint32
	var schema, name, rootSchema, root string
	_, err = pgx.ForEachRow(rows, []any{&oid, &schema, &name, &rootSchema, &root}, func() error {
		partitions = append(partitions, side.Partition{Name: catalog.Name(schema, name), Identity: catalog.Identity(oid), Table: catalog.Name(rootSchema, root)})
		return nil
	})
	return partitions, err
}
