package mongo

import "github.com/tidemark/tidemark/internal/core/side"

// lingers reports whether users still hold stand-ins although the migration has ended.
func (st *state) lingers() bool { return st.Ended && len(st.closed()) > 0 && len(st.Users) > 0 }

// lingeringProblem refuses to take over a fence through roles with one that could neither open nor lift it.
func (s *Side) lingeringProblem(st *state) []side.Problem {
	if !s.config.GatewayFence || !st.lingers() {
		return nil
	}
	return []side.Problem{{
		Text: "an earlier migration's fence still holds the users' roles, and with `fence: gateway` nothing would ever give them back",
		Fix:  "remove `fence: gateway`; or drop the collections that an abort left, and lift that fence by hand as docs/mongodb.md shows",
	}}
}
