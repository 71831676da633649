package store

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/tidemark/tidemark/internal/connector/mongo/access"
	"github.com/tidemark/tidemark/internal/core/side"
)

// Need is some actions that Tidemark must have: on the cluster if db is empty.
type Need struct {
	DB, Collection string
	Actions        []string
}

// RightsProblems names the needed rights that a login lacks, with the statement that grants them.
func (s *Store) RightsProblems(login access.Login, needs ...Need) []side.Problem {
	var lacking, grants []string
	for _, n := range needs {
		var quoted []string
		for _, action := range n.Actions {
			if !login.Allows(n.DB, n.Collection, action) {
				lacking, quoted = append(lacking, action), append(quoted, fmt.Sprintf("%q", action))
			}
		}
		resource := fmt.Sprintf("{db: %q, collection: %q}", n.DB, n.Collection)
		if n.DB == "" {
			resource = "{cluster: true}"
		}
		if len(quoted) > 0 {
			grants = append(grants, fmt.Sprintf("{resource: %s, actions: [%s]}", resource, strings.Join(quoted, ", ")))
		}
	}
	if len(grants) == 0 {
		return nil
	}
	problem := side.Problem{
		Text: fmt.Sprintf("user %s lacks the privileges %s", login.Users[0], strings.Join(lacking, ", ")),
		Fix:  login.Grant("tidemark_rights_"+s.DB.Name(), strings.Join(grants, ", ")),
	}
	if slices.Contains(lacking, "createRole") {
		problem.Text += "; on a service that allows no role commands, such as Atlas from M10 up, set `fence: gateway` for the target instead"
	} else if s.Config.GatewayFence && len(s.GatewayUsers()) == 0 {
		problem.Fix = s.managedFix(login, lacking)
	}
	return []side.Problem{problem}
}

// managedFix advises a user of a service that may allow no role commands. Atlas's built-in roles are narrower than
// MongoDB's of the same names, so this never advises a role that the user has.
func (s *Store) managedFix(login access.Login, lacking []string) string {
	var roles []string
	for _, role := range []access.RoleName{
		{Role: "readWrite", DB: s.DB.Name()}, {Role: "dbAdmin", DB: s.DB.Name()},
		{Role: "clusterMonitor", DB: "admin"}, {Role: "backup", DB: "admin"}, {Role: "enableSharding", DB: "admin"},
	} {
		if !slices.Contains(login.Roles, role) {
			roles = append(roles, fmt.Sprintf("%s on %q", role.Role, role.DB))
		}
	}
	fix := "give it a custom role with " + strings.Join(lacking, ", ")
	if len(roles) > 0 {
		fix = fmt.Sprintf("give it %s; if it then still lacks a privilege, add a custom role with that", strings.Join(roles, ", "))
	}
	return fix + ". On Atlas the cluster must be M10 or larger"
}

// GatewayUsers lists the application's users, in this wave and the earlier ones.
func (s *Store) GatewayUsers() []string {
	return slices.Concat(append(slices.Collect(maps.Values(s.Config.MovedUsers)), s.Config.GatewayUsers())...)
}
