package mongo

import (
	"fmt"
	"slices"

	"github.com/tidemark/tidemark/internal/base/human"
	"github.com/tidemark/tidemark/internal/core/placement"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/core/spec"
)

// wholeTables names each table that would stay on one shard. The file has to decide about a large one.
func (s *Side) wholeTables(sizes []side.Size) (problems []side.Problem) {
	for i, t := range s.config.Tables {
		if s.collectionOf(t).place.ShardKey != nil {
			continue
		}
		var rules []string
		for _, index := range t.Indexes {
			if index.Unique && !slices.Contains(rules, index.Name) {
				rules = append(rules, index.Name)
			}
		}
		problem := side.Problem{
			Table: t.Name, Warning: t.Unclaimed || sizes[i].Bytes < placement.MovedBytes,
			Text: fmt.Sprintf("its %s would stay on one shard, because no shard key lets MongoDB keep both its primary key and the rules %q", human.Size(sizes[i].Bytes), rules),
			Fix:  fmt.Sprintf("to shard it, add `%s` under mapping, and have each plain driver claim the values that it writes, as docs/claims.md shows", spec.ClaimsLine(t.Name, true)),
		}
		if t.Embeds() {
			problem.Fix = "embed nothing in it; then, " + problem.Fix
		}
		if !problem.Warning {
			problem.Fix += fmt.Sprintf("; or keep it whole with `%s`", spec.ClaimsLine(t.Name, false))
		}
		problems = append(problems, problem)
	}
	return problems
}
