package precheck

import (
	"context"

	"github.com/tidemark/tidemark/internal/core/side"
)

// arrange decides the plan's placement.
func (c *checker) arrange(ctx context.Context, target side.Side) error {
	arranger := target.As.Arranger
	for _, t := range c.plan.Tables {
		if t.Embeds() && c.plan.File.Target.BuiltIn() {
			c.Problems = append(c.Problems, side.Problem{Table: t.Name, Text: "the built-in document store takes no embedded tables", Fix: "remove each embed from the mapping"})
		}
		if t.Claimed && target.As.Claimer == nil {
			c.Problems = append(c.Problems, side.Problem{Table: t.Name, Text: "this target cannot keep a rule by claims", Fix: "remove claims from the mapping"})
		} else if t.HasClaims() {
			c.Problems = append(c.Problems, side.Problem{
				Table: t.Name, Text: "mongorestore 100.11 brings back no document of a table with claims, and reports no failure",
				Fix: "restore with MongoDB's tools 100.13 or later, or as \"Backups\" in docs/claims.md shows", Warning: true,
			})
		}
		if arranger == nil && !t.KeyHolds(t.ShardKey) {
			c.Problems = append(c.Problems, side.Problem{
				Table: t.Name, Text: "the built-in document store shards only on columns of the primary key", Fix: "list only those in shard_key",
			})
		}
	}
	if arranger == nil || len(c.sizes) != len(c.plan.Tables) {
		return nil
	}
	placement, problems, err := arranger.Arrange(ctx, c.sizes)
	c.plan.Placement, c.Problems = placement, append(c.Problems, problems...)
	return err
}
