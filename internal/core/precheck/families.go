package precheck

import (
	"slices"

	"github.com/tidemark/tidemark/internal/core/record"
)

// answerForChildren gives each root the lost rules and the takeovers of the tables under it, since only roots are asked for theirs.
func answerForChildren(roots []*record.Table) {
	for _, root := range roots {
		for _, child := range root.Family()[1:] {
			root.OtherRules, root.Takeovers = slices.Clip(root.OtherRules), slices.Clip(root.Takeovers)
			for _, rule := range child.OtherRules {
				rule.Collides = false // which would decide where the root's documents go
				root.Lose(rule)
			}
			for _, takeover := range child.Takeovers {
				takeover.Column = "" // it is none of the root's
				root.Takeovers = append(root.Takeovers, takeover)
			}
		}
	}
}
