package shape

import (
	"fmt"
	"slices"

	"github.com/tidemark/tidemark/internal/base/human"
	"github.com/tidemark/tidemark/internal/core/mapping"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/core/spec"
)

// wholeTables warns of each table that would stay on one shard.
func (s *Shaper) wholeTables(sizes []side.Size) (problems []side.Problem) {
	for i, t := range s.Config.Tables {
		if s.CollectionOf(t).Place.ShardKey != nil {
			continue
		}
		var rules []string
		for _, index := range t.Indexes {
			if index.Unique && !slices.Contains(rules, index.Name) {
				rules = append(rules, index.Name)
			}
		}
		problems = append(problems, side.Problem{
			Table: t.Name, Warning: true, Fix: "that needs no change to the application. " + waysToShard(t),
			Text: fmt.Sprintf("the collection stays on one shard, with its %s, because no shard key lets MongoDB keep both its primary key and the rules %q", human.Size(sizes[i].Bytes), rules),
		})
	}
	return problems
}

// waysToShard offers first what needs no change to a table's writers.
func waysToShard(t *record.Table) string {
	claims := fmt.Sprintf("add `%s` under mapping, and change each plain driver to claim the values that it writes, as docs/claims.md shows", spec.ClaimsLine(t.Name))
	var names []string
	for _, column := range mapping.BusinessKey(t) {
		names = append(names, t.Columns[column].Name)
	}
	random := map[record.Type]string{record.UUID: "a generated UUID", record.Text: "generated at random, as a UUID or a ULID is"}[t.Columns[t.Key[0]].Type]
	if names == nil || len(t.Key) > 1 || random == "" {
		return "To shard it, " + claims
	}
	return fmt.Sprintf("If its primary key is %s, shard it with no change to its writers: add `%s` under mapping, and name %q in accept_lost, since MongoDB then compares keys only within a shard. Otherwise %s",
		random, spec.ShardKeyLine(t.Name, names), t.NameOfKey(), claims)
}
