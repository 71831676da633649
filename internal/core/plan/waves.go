package plan

import (
	"slices"

	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/core/spec"
)

// Follow has p take over what the migration before it, and those before that, have moved to the same target.
func (p *Plan) Follow(earlier *Plan, finished bool) {
	if spec.Redact(earlier.File.Target.URL) != spec.Redact(p.File.Target.URL) {
		return
	}
	if p.Moved = earlier.Moved; finished {
		p.Moved = slices.Concat(earlier.Moved, earlier.Tables)
	}
	if len(p.Moved) > 0 {
		p.TargetPlace = earlier.Config(side.Target).Place
	}
}
