package access

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/tidemark/tidemark/internal/connector/mongo/call"
)

// This file finds who works outside the covered collections. MongoDB's write block stops them too, unless they hold a pass.

const (
	// PassAction is what makes a role a pass.
	PassAction = "bypassWriteBlockingMode"
	passRole   = "tidemark_pass"
	// everyDatabase stands for a right that names none.
	everyDatabase = "*"
)

// Writers are the users who may write in some place.
type Writers struct {
	// Stopped are those who hold no pass.
	Stopped []UserName
	// Passed says that another holds one, and is no administrator.
	Passed bool
}

func (w Writers) with(user UserName, pass bool) Writers {
	if w.Passed = w.Passed || pass; !pass && !slices.Contains(w.Stopped, user) {
		w.Stopped = append(w.Stopped, user)
	}
	return w
}

func holdsPass(outer roles, user User) bool {
	return Login{Privileges: outer.privileges(user.rolesIn("admin"))}.Allows("", "", PassAction)
}

// Elsewhere lists the writers of each database. Of this one it has only those who hold a role of another, as each holder of a pass does.
// A right to every database does not count if the fence refuses that user, as it does unless it is a reader.
func (f Fence) Elsewhere(ctx context.Context) (_ map[string]Writers, err error) {
	var reply struct{ Users []User }
	others := call.Doc("roles", call.Doc("$elemMatch", call.Doc("db", call.Doc("$ne", f.DB.Name()))))
	if err := f.admin().RunCommand(ctx, call.Doc("usersInfo", call.Doc("forAllDBs", true), "filter", others)).Decode(&reply); err != nil {
		return nil, err
	}
	held := map[string]bool{}
	for _, user := range reply.Users {
		for _, name := range user.rolesIn("admin") {
			held[name] = true
		}
	}
	var outer roles
	if len(held) > 0 {
		if outer, err = listRoles(ctx, f.admin(), call.Doc("rolesInfo", slices.Collect(maps.Keys(held)))); err != nil {
			return nil, err
		}
	}
	found := map[string]Writers{}
	for _, user := range reply.Users {
		pass, privileges := holdsPass(outer, user), outer.privileges(user.rolesIn("admin"))
		if pass && (Login{Privileges: privileges}).Allows("", "", "setUserWriteBlockMode") { // Tidemark, or an administrator
			continue
		}
		for _, r := range user.Roles {
			if r.Role != "read" { // Tidemark may not look into the other roles of other databases.
				found[r.DB] = found[r.DB].with(user.Name, pass)
			}
		}
		for _, p := range privileges {
			switch db := p.Resource.DB; {
			case len(p.only(writeActions)) == 0:
			case db != nil && *db != "":
				found[*db] = found[*db].with(user.Name, pass)
			case !pass && slices.Contains(f.Config.Readers, user.Name.User):
				found[everyDatabase] = found[everyDatabase].with(user.Name, false)
			}
		}
	}
	return found, nil
}

// Beside returns the writers of some other collections of this database. It also lists the fenced users for whom the covered
// collections are not apart: those who can write to them past the block, and those who can read them in a snapshot that began on another.
func (f Fence) Beside(ctx context.Context, others []string) (writers Writers, mixed []UserName, err error) {
	s, err := f.survey(ctx)
	if err != nil {
		return writers, nil, err
	}
	live, readable := s.just(others), s.just(s.rest)
	for _, user := range s.users {
		pass := holdsPass(s.outer, user)
		privileges := slices.Concat(s.roles.privileges(append(s.held(user), s.owed(user)...)), s.outer.privileges(user.rolesIn("admin")))
		if len(others) > 0 && live.reaches(privileges, writeActions) && (!pass || !s.administers(user)) {
			writers = writers.with(user.Name, pass)
		}
		snapshots := len(others) > 0 && !s.among(s.Config.Readers, user) && readable.reaches(privileges, []string{"anyAction", "find"})
		if s.fenced(user) && (snapshots || pass && s.could(user, writeActions)) {
			mixed = append(mixed, user.Name)
		}
	}
	return writers, mixed, nil
}

// just returns the scope that covers these collections of the database, and no other.
func (s scope) just(collections []string) scope {
	narrow := scope{db: s.db, covered: map[string]bool{}}
	for _, name := range collections {
		narrow.covered[name] = true
	}
	return narrow
}

// GrantPass returns the commands that give some users a pass.
func GrantPass(users []UserName) string {
	admin := call.ShellDB("admin")
	commands := []string{fmt.Sprintf(`%s.getRole(%q) || %[1]s.createRole({role: %[2]q, roles: [], privileges: [{resource: {cluster: true}, actions: [%q]}]})`, admin, passRole, PassAction)}
	for _, user := range users {
		commands = append(commands, fmt.Sprintf(`%s.grantRolesToUser(%q, [{role: %q, db: "admin"}])`, call.ShellDB(user.DB), user.User, passRole))
	}
	return strings.Join(commands, "; ")
}
