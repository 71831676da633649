package leader

import (
	"fmt"
	"slices"

	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/side"
)

// doubtError says that a store has an earlier migration's tables, while that migration's own URL gives no answer.
// Nothing in it tells a store that has moved from a copy of one that is down.
type doubtError struct {
	role    side.Role
	silence error
}

// unlessVouchedFor returns a doubtError, unless the file says that the store has moved.
func unlessVouchedFor(p *plan.Plan, role side.Role, silence error) error {
	if doubt := (doubtError{role, silence}); !slices.Contains(p.File.AcceptLost, doubt.name()) {
		return doubt
	}
	return nil
}

func (e doubtError) name() string { return fmt.Sprintf("earlier_%s", e.role) }

func (e doubtError) Error() string {
	return fmt.Sprintf("the %s has an earlier migration's tables, but may be a copy: that migration's own URL does not answer (%v)", e.role, e.silence)
}

func (e doubtError) problem() side.Problem {
	return side.Problem{Text: e.Error(), Fix: fmt.Sprintf(
		"try again once it answers; or, if that %s has moved here for good and the gateways are to follow it, name %q in accept_lost", e.role, e.name())}
}
