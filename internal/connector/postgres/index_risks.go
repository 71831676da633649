package postgres

import (
	"context"
	"fmt"
	"slices"

	"github.com/tidemark/tidemark/internal/base/fanout"
	"github.com/tidemark/tidemark/internal/connector/postgres/catalog"
	"github.com/tidemark/tidemark/internal/core/mapping"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// usedIndexes lists those of the indexes $1 of which the server has counted a search, in any partition.
const usedIndexes = `
	WITH RECURSIVE tree (root, member) AS (
		SELECT root, root FROM unnest($1::oid[]) AS root
		UNION ALL
		SELECT tree.root, i.inhrelid FROM tree JOIN pg_catalog.pg_inherits i ON i.inhparent = tree.member)
	SELECT ARRAY(SELECT DISTINCT root FROM tree WHERE pg_catalog.pg_stat_get_numscans(member) > 0)`

// unserved is an index for which the target gets none.
type unserved struct {
	catalog.Searched
	table string
	used  bool
}

func (u unserved) text() string {
	why := "starts with an expression"
	switch {
	case u.As != "":
		why = "is on an excluded column, or past MongoDB's limits"
	case u.OfKey:
		why = "picks rows by a condition that MongoDB cannot index"
	case u.Method != "btree" && u.Method != "hash":
		why = "is of the type " + u.Method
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
	used, err := s.usedAmong(ctx, oids)
	for i := range found {
		found[i].used = slices.Contains(used, found[i].OID)
	}
	return found, err
}

// usedAmong asks the primary, and each standby that keeps up, since every server counts only its own searches.
func (s *Side) usedAmong(ctx context.Context, indexes []uint32) (used []uint32, err error) {
	if err := s.Pools.Control.QueryRow(ctx, usedIndexes, indexes).Scan(&used); err != nil {
		return nil, err
	}
	standbys := s.Pools.Standbys.Fit(ctx)
	answers := make([][]uint32, len(standbys))
	// One that fails holds up no cutover.
	fanout.All(len(standbys), fanout.NoLimit, func(i int) error { return standbys[i].Ask(ctx, usedIndexes, indexes, &answers[i]) })
	return append(used, slices.Concat(answers...)...), nil
}

// indexRisks finds the indexes that queries use, and for which the target gets none.
func (s *Side) indexRisks(ctx context.Context) (risks []side.Problem, _ error) {
	found, err := s.unservedIndexes(ctx)
	for _, u := range found {
		if u.used {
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
		if !u.used && !u.IsRule {
			warnings = append(warnings, side.Problem{Table: u.table, Text: u.text(), Fix: fmt.Sprintf("if queries need it, declare one under mapping.%s.indexes", u.table), Warning: true})
		}
	}
	return warnings, err
}
