package mongo

import (
	"context"
	"fmt"

	"github.com/tidemark/tidemark/internal/core/side"
)

// This file has the mappings whose way back needs evidence that a sharded cluster may have let go of.

// reusedKeys lists the tables in which only the log tells a new row from the one that had its key, and its excluded values.
// A loose one has the risk of that name from movingDocuments.
func (s *Side) reusedKeys(context.Context) (risks []side.Problem, _ error) {
	for _, t := range s.Config.Tables {
		if place := s.CollectionOf(t).Place; t.Excludes() && !t.DrawnKey && place.ShardKey != nil && !place.Loose {
			risks = append(risks, side.Problem{
				Table: t.Name, Lost: t.Name + ".inherited_values",
				Text: fmt.Sprintf("a new row of %s can have a deleted one's key, and if a shard loses its log, nothing shows whether the excluded values under that key are its own", t.Name),
				Fix:  "exclude no column of it, or have a sequence or a random UUID as the default of its key",
			})
		}
	}
	return risks, nil
}

// piecemealVersions lists the tables with every version whose events may lack a part of a value. Shards keep a snapshot that has the rest for minutes only.
func (s *Side) piecemealVersions(context.Context) (risks []side.Problem, _ error) {
	for _, t := range s.Config.Tables {
		if !s.Sharded() || !t.EveryVersion {
			continue
		}
		if columns := s.CollectionOf(t).Codec.Piecemeal(); len(columns) > 0 {
			risks = append(risks, side.Problem{
				Table: t.Name, Lost: t.Name + ".late_versions",
				Text: fmt.Sprintf("every_version may lose versions of %s if the way back is minutes behind, because a shard's log can have only a part of a value of %q", t.Name, columns),
				Fix:  "map jsonb `as: string` and times `as: micros`, and exclude the arrays",
			})
		}
	}
	return risks, nil
}
