package access

import (
	"context"
	"slices"
	"strings"

	"github.com/tidemark/tidemark/internal/connector/mongo/call"
)

// regrantDropped gives the recorded users back the stand-ins that have been dropped under them, and reports whether there were any.
// Every migration has the same names for those, and MongoDB cannot refuse the late drop of an earlier one's Release. A revoke leaves the role itself.
func (s *survey) regrantDropped(ctx context.Context) (bool, error) {
	// An earlier release's record is of users who have yet to get stand-ins.
	if !s.Prepared || slices.ContainsFunc(s.roles.ours(), func(name string) bool { return strings.HasPrefix(name, recordedPrefix) }) {
		return false, nil
	}
	lacking := map[string][]UserName{}
	for _, user := range s.users {
		for _, name := range s.recordedRoles(user) {
			if !slices.Contains(user.rolesIn(s.db), standInPrefix+name) && !slices.Contains(s.held(user), name) {
				lacking[name] = append(lacking[name], user.Name)
			}
		}
	}
	if len(lacking) == 0 {
		return false, nil
	}
	// The survey may have listed the roles before a drop, and the users after it.
	var err error
	if s.roles, err = s.localRoles(ctx); err != nil {
		return false, err
	}
	regranted := false
	for name, users := range lacking {
		if s.roles.has(standInPrefix+name) || !s.roles.has(name) {
			continue
		}
		if err := s.Confirm(ctx); err != nil {
			return regranted, err
		}
		regranted = true
		if err := s.followStandIn(ctx, name); err != nil {
			return true, err
		}
		if err := call.InParallel(ctx, users, func(ctx context.Context, user UserName) error {
			return s.changeUser(ctx, "grantRolesToUser", user, []string{standInPrefix + name})
		}); err != nil {
			return true, err
		}
	}
	return regranted, nil
}
