package postgres

import (
	"context"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark/tidemark/internal/connector/postgres/catalog"
	"github.com/tidemark/tidemark/internal/core/mapping"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// indexScans counts the searches of each of the indexes $1, with those of its partitions.
const indexScans = `
	WITH RECURSIVE tree (root, member) AS (
		SELECT root, root FROM unnest($1::oid[]) AS root
		UNION ALL
		SELECT tree.root, i.inhrelid FROM tree JOIN pg_catalog.pg_inherits i ON i.inhparent = tree.member)
	SELECT root, sum(pg_catalog.pg_stat_get_numscans(member))::int8 FROM tree GROUP BY root`

// unserved is an index for which the target gets none.
type unserved struct {
	catalog.Searched
	table string
	scans int64
}

func (u unserved) text() string {
	why := "is on an excluded column, or past MongoDB's limits"
	if u.As == "" && u.Method != "btree" && u.Method != "hash" {
		why = "is of the type " + u.Method
	} else if u.As == "" {
		why = "starts with an expression"
	}
	return fmt.Sprintf("the index %s on %s %s, so the target will not have it", u.Name, u.table, why)
}

func (s *Side) unservedIndexes(ctx context.Context) (found []unserved, _ error) {
	if len(s.Config.Tables) == 0 {
		return nil, nil
	}
	relations, _, err := s.Load(ctx, record.Names(record.WithEmbedded(s.Config.Tables)))
	searched := map[string][]catalog.Searched{}
	for _, r := range relations {
		searched[r.Table.Name] = r.Searched
	}
	var oids []uint32
	for _, root := range s.Config.Tables {
		if root.Collection == "" { // It is not mapped.
			continue
		}
		plan := mapping.NewCodec(root).PlanIndexes()
		for _, t := range root.Family() {
			for _, index := range searched[t.Name] {
				if !plan.Serves(t, index.As, index.Reads) {
					found, oids = append(found, unserved{Searched: index, table: t.Name}), append(oids, index.OID)
				}
			}
		}
	}
	if err != nil || found == nil {
		return nil, err
	}
	var oid uint32
	var scans int64
	rows, _ := s.Pools.Control.Query(ctx, indexScans, oids)
	_, err = pgx.ForEachRow(rows, []any{&oid, &scans}, func() error {
		found[slices.Index(oids, oid)].scans = scans
		return nil
	})
	return found, err
}

// indexRisks finds the indexes that queries use, and for which the target gets none.
func (s *Side) indexRisks(ctx context.Context) (risks []side.Problem, _ error) {
	found, err := s.unservedIndexes(ctx)
	for _, u := range found {
		if u.scans > 0 {
			risks = append(risks, side.Problem{
				Table: u.table, Lost: u.Name, Warning: true, OfQueries: true,
				Text: u.text() + ", and PostgreSQL's statistics show it in use: its queries would read the whole collection",
				Fix:  fmt.Sprintf("before the start, declare one on the fields of %q under mapping.%s.indexes; after it, make one on the collection, and then accept the risk", u.Reads, u.table),
			})
		}
	}
	return risks, err
}

// indexWarnings names those that no query has used so far. A rule among them is named as a rule.
func (s *Side) indexWarnings(ctx context.Context) (warnings []side.Problem, _ error) {
	found, err := s.unservedIndexes(ctx)
	for _, u := range found {
		if u.scans == 0 && !u.IsRule {
			warnings = append(warnings, side.Problem{Table: u.table, Text: u.text(), Fix: fmt.Sprintf("if queries need it, declare one under mapping.%s.indexes", u.table), Warning: true})
		}
	}
	return warnings, err
}
