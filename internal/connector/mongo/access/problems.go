package access

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/tidemark/tidemark/internal/connector/mongo/call"
	"github.com/tidemark/tidemark/internal/core/side"
)

// OwnDatabases are MongoDB's own.
var OwnDatabases = []string{"admin", "config", "local"}

// Problems lists whom the fence would not stop, and whom it would surprise. The
// file of a migration that is running cannot be changed, so what only a change
// to the file could mend is then a warning.
func (f Fence) Problems(ctx context.Context, running bool) ([]side.Problem, error) {
	s, err := f.survey(ctx)
	if err != nil {
		return nil, err
	}
	outer, err := listRoles(ctx, s.admin(), call.Doc("rolesInfo", 1))
	if err != nil {
		return nil, err
	}
	s.addGrants(outer)
	problems := slices.Concat(s.nameProblems(running), s.beyondReach(running), s.groupProblems(outer), s.sharingProblems(running), s.unnamed(), s.rightless())
	if !s.login.seesEveryUser() {
		problems = append(problems, side.Problem{
			Text: fmt.Sprintf("Tidemark may list only the users of %q and \"admin\", so the fence would miss any who is defined elsewhere", s.db),
			Fix:  s.login.Grant("tidemark_users_"+s.db, `{resource: {cluster: true}, actions: ["viewUser"]}`),
		})
	}
	return problems, nil
}

// Grant returns the commands that give Tidemark's user some privileges, in a new role.
func (l Login) Grant(role, privileges string) string {
	return fmt.Sprintf(`%s.createRole({role: %q, roles: [], privileges: [%s]}); %s.grantRolesToUser(%q, [{role: %q, db: "admin"}])`,
		call.ShellDB("admin"), role, privileges, call.ShellDB(l.Users[0].DB), l.Users[0].User, role)
}

func (s *survey) createUser(name, role string) string {
	return fmt.Sprintf(`%s; %s.createUser({user: %q, pwd: passwordPrompt(), roles: [%q]})`, s.createGated(role), call.ShellDB(s.db), name, gatedName(role))
}

// nameProblems finds the names in the file that mean nobody, or Tidemark itself.
func (s *survey) nameProblems(running bool) (problems []side.Problem) {
	if len(s.Config.AppUsers) == 0 {
		problems = append(problems, side.Problem{
			Text: "the target has no app_users, so nothing shows that the application's users are ones that the fence can stop",
			Fix:  "list the application's MongoDB users under target.app_users",
		})
	}
	for _, name := range slices.Concat(s.Config.AppUsers, s.Config.Readers) {
		kind, role := "application user", "readWrite"
		if slices.Contains(s.Config.Readers, name) {
			kind, role = "reader", "read"
		}
		switch {
		case slices.ContainsFunc(s.users, func(u User) bool { return s.among([]string{name}, u) }):
		case s.login.Users[0].User == name:
			problems = append(problems, side.Problem{
				Text: fmt.Sprintf("%s %s is also Tidemark's user, so the fence cannot tell them apart", kind, s.login.Users[0]),
				Fix:  "give Tidemark a user of its own in target.url",
			})
		default:
			problems = append(problems, side.Problem{
				Text: fmt.Sprintf("%s %q is no user of the database %q", kind, name, s.db), Fix: s.createUser(name, role), Warning: running,
			})
		}
	}
	return problems
}

// beyondReach finds the roles of admin that reach the collections. They cover
// other databases too, so the fence does not take them.
func (s *survey) beyondReach(running bool) (problems []side.Problem) {
	for _, user := range s.users {
		application, reader := s.among(s.Config.AppUsers, user), s.among(s.Config.Readers, user)
		for _, name := range user.rolesIn("admin") {
			privileges := s.outer[name].Privileges
			writes, instead := s.reaches(privileges, writeActions), "read"
			if writes || application {
				instead = "readWrite"
			}
			p := side.Problem{Fix: s.createGated(instead) + "; " + s.replaceRole(user.Name, RoleName{name, "admin"}, gatedName(instead))}
			switch {
			case application && s.reaches(privileges, closedActions):
				p.Text = fmt.Sprintf("application user %s has the role %s@admin, which the fence cannot take away", user.Name, name)
			case s.administers(user) || !s.reaches(privileges, rowActions) || reader && !writes:
				continue
			case reader:
				p.Text, p.Warning = fmt.Sprintf("reader %s could write to a closed side through the role %s@admin; such a write goes on record", user.Name, name), true
			case writes:
				p.Text = fmt.Sprintf("user %s can write through the role %s@admin, which the fence cannot take away. If it never writes to %q, "+
					"name it in target.readers before the start; otherwise replace the role, in each database that it works in", user.Name, name, s.db)
			default:
				p.Text, p.Warning = fmt.Sprintf("user %s can read old values from a closed side through the role %s@admin, "+
					"which the fence cannot take away; name it in target.readers if that is meant", user.Name, name), running
			}
			problems = append(problems, p)
		}
	}
	return problems
}

// groupProblems finds the roles of admin that stand for a group. LDAP and OIDC give those to users of whom MongoDB
// has no record: the one by a distinguished name, and the other by a prefix and a slash.
func (s *survey) groupProblems(outer roles) (problems []side.Problem) {
	for _, name := range slices.Sorted(maps.Keys(outer)) {
		r := outer[name]
		if !strings.ContainsAny(name, "=/") || slices.Contains(s.login.Roles, r.Name) || s.reaches(r.Privileges, grantActions) || !s.reaches(r.Privileges, rowActions) {
			continue
		}
		writes, harm := s.reaches(r.Privileges, writeActions), "read old values from"
		if writes {
			harm = "write to"
		}
		problems = append(problems, side.Problem{
			Text: fmt.Sprintf("the role %q of admin is named as an LDAP or OIDC group is. The fence cannot see such a group's members, who could %s a closed side", name, harm),
			Fix: fmt.Sprintf("take its rights to %q away until the migration ends, and give those who need them users with roles of that database. "+
				`If it is no group, give it a name without "=" and "/"`, s.db),
			Warning: !writes,
		})
	}
	return problems
}

// sharingProblems finds writers who also work in another database. A freeze ends
// a writer's sessions, and no command does that in one database alone.
func (s *survey) sharingProblems(running bool) (problems []side.Problem) {
	writers := s.writers()
	for _, user := range s.users {
		var databases []string
		for _, r := range user.Roles {
			databases = append(databases, r.DB)
		}
		for _, p := range s.outer.privileges(user.rolesIn("admin")) {
			if p.Resource.DB != nil && *p.Resource.DB != "" && len(p.only(closedActions)) > 0 {
				databases = append(databases, *p.Resource.DB)
			}
		}
		i := slices.IndexFunc(databases, func(db string) bool { return db != s.db && !slices.Contains(OwnDatabases, db) })
		if i >= 0 && slices.Contains(writers, user.Name) {
			problems = append(problems, side.Problem{
				Text:    fmt.Sprintf("user %s also works in the database %q, where a rollback would end its cursors and transactions", user.Name, databases[i]),
				Fix:     "use a user of its own for the migrated database, and name that in target.app_users: " + s.createUser(user.Name.User+"_"+s.db, "readWrite"),
				Warning: running || !s.among(s.Config.AppUsers, user),
			})
		}
	}
	return problems
}

// unnamed tells of the users whom the fence stops although the file says nothing of them.
func (s *survey) unnamed() []side.Problem {
	var names []string
	for _, user := range s.users {
		if s.fenced(user) && !s.among(s.Config.AppUsers, user) && !s.among(s.Config.Readers, user) {
			names = append(names, user.Name.String())
		}
	}
	if len(names) == 0 {
		return nil
	}
	return []side.Problem{{
		Text: "while the target is not live, its migrated collections are also closed to " + strings.Join(names, ", "),
		Fix:  "name in target.readers any who must read them meanwhile", Warning: true,
	}}
}
