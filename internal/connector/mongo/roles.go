package mongo

import (
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"go.mongodb.org/mongo-driver/v2/bson"
	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/internal/mapping"
	"github.com/tidemark/tidemark/internal/side"
)

// access is what the application may do with the migrated collections.
type access int

// The levels. Their numbers are stored.
const (
	noAccess access = iota
	readAccess
	writeAccess
)

func accessAt(step side.FenceStep) access {
	switch step {
	case side.Live:
		return writeAccess
	case side.Frozen:
		return readAccess
	default:
		return noAccess
	}
}

// While a migration lasts, each application user has these roles in place of its own:
//
//	tidemark_fence.other.USER@DB                    its rights to the other collections
//	tidemark_fence.MIGRATION.ATTEMPT.ACCESS.RANDOM  its rights to read, or all its rights
//
// Role commands take no part in transactions. So a role that opens the side has
// a name that is never used again, and is granted only if the fence still
// stands after the role was made. Closing drops the role, and a late grant fails.
const rolePrefix = "tidemark_fence."

var (
	readActions     = []string{"find", "changeStream", "collStats", "listIndexes", "killCursors"}
	databaseActions = []string{"listCollections", "dbStats", "killCursors"}
)

func (s *Side) otherRole(user userName) roleName {
	return roleName{Role: rolePrefix + "other." + user.String(), DB: s.db.Name()}
}

func (s *Side) createRole(ctx context.Context, role roleName, privileges []privilege, inherits []roleName) error {
	_, err := durably(ctx, s.db, doc("createRole", role.Role,
		"privileges", append([]privilege{}, privileges...), "roles", append([]roleName{}, inherits...)))
	return err
}

func (s *Side) changeRoles(ctx context.Context, command string, user userName, roles ...roleName) error {
	if len(roles) == 0 {
		return nil
	}
	_, err := durably(ctx, s.client.Database(user.DB), doc(command, user.User, "roles", roles))
	return err
}

// takeRoles leaves each user only its rights to the collections that are not migrated.
func (s *Side) takeRoles(ctx context.Context, users []appUser) error {
	catalog, err := s.catalog(ctx)
	if err != nil {
		return err
	}
	for _, user := range users {
		own, err := privilegesOf(ctx, s.db, user.Roles...)
		if err != nil {
			return err
		}
		other := s.otherRole(user.Name)
		if err := s.createRole(ctx, other, s.beyondTables(own, catalog), nil); ignoring(err, codeRoleExists) != nil {
			return err
		}
		if err := s.narrow(ctx, other); err != nil {
			return err
		}
		if err := s.changeRoles(ctx, "grantRolesToUser", user.Name, other); err != nil {
			return err
		}
		if err := s.changeRoles(ctx, "revokeRolesFromUser", user.Name, user.Roles...); err != nil {
			return err
		}
	}
	return nil
}

// beyondTables spells out rights to the whole database as rights to each other
// collection. Views are left out, since they can show migrated rows.
func (s *Side) beyondTables(own []privilege, catalog map[string]catalogEntry) []privilege {
	var kept []privilege
	for _, p := range own {
		if p.Resource.Collection == nil {
			continue
		}
		on := *p.Resource.Collection
		if harmless := p.only(databaseActions); on == "" && len(harmless) > 0 {
			kept = append(kept, privilegeOn(s.db.Name(), "", harmless))
		}
		for name, entry := range catalog {
			covered := on == name || on == "" && !strings.HasPrefix(name, "system.")
			if covered && entry.Type != "view" && s.tables[name] == nil && !strings.HasPrefix(name, mapping.ReservedPrefix) {
				kept = append(kept, privilegeOn(s.db.Name(), name, p.Actions))
			}
		}
	}
	return kept
}

// narrow takes from a role the collections that have joined the migration since it was made.
func (s *Side) narrow(ctx context.Context, role roleName) error {
	privileges, err := privilegesOf(ctx, s.db, role)
	privileges = slices.DeleteFunc(privileges, func(p privilege) bool { return !s.reaches(p) || *p.Resource.Collection == "" })
	if err == nil && len(privileges) > 0 {
		_, err = durably(ctx, s.db, doc("revokePrivilegesFromRole", role.Role, "privileges", privileges))
	}
	return err
}

// grantAccess opens the side to the users, if the state's fence still stands.
func (s *Side) grantAccess(ctx context.Context, st *state) error {
	return inParallel(ctx, st.Users, func(ctx context.Context, user appUser) error {
		own, err := privilegesOf(ctx, s.db, user.Roles...)
		if err != nil {
			return err
		}
		var reads []privilege
		for _, p := range own {
			if p.Actions = p.only(readActions); len(p.Actions) > 0 && p.Resource.Collection != nil {
				reads = append(reads, p)
			}
		}
		read, write := s.newRole(st.Attempt, readAccess), s.newRole(st.Attempt, writeAccess)
		var creating errgroup.Group
		creating.Go(func() error { return s.createRole(ctx, read, reads, nil) })
		creating.Go(func() error { return s.createRole(ctx, write, nil, user.Roles) })
		if err := creating.Wait(); err != nil {
			return err
		}
		if err := s.confirmFence(ctx, st.fence()); err != nil {
			_ = s.dropRoles(ctx, []string{read.Role, write.Role}) // nobody has them, and Retire drops what is left
			return err
		}
		return s.changeRoles(ctx, "grantRolesToUser", user.Name, read, write)
	})
}

func (s *Side) newRole(attempt int64, level access) roleName {
	return roleName{Role: fmt.Sprintf("%s%s.%d.%d.%s", rolePrefix, s.config.Migration, attempt, level, rand.Text()[:13]), DB: s.db.Name()}
}

// dropAccess drops the roles that give more than a level, up to and including an attempt.
func (s *Side) dropAccess(ctx context.Context, level access, attempt uint64) error {
	var reply struct{ Roles []roleName }
	if err := s.db.RunCommand(ctx, doc("rolesInfo", 1)).Decode(&reply); err != nil {
		return err
	}
	var names []string
	for _, role := range reply.Roles {
		rest, ours := strings.CutPrefix(role.Role, rolePrefix+s.config.Migration+".")
		parts := strings.Split(rest, ".")
		if !ours || len(parts) != 3 {
			continue
		}
		made, _ := strconv.ParseUint(parts[0], 10, 64)
		if gives, _ := strconv.Atoi(parts[1]); made <= attempt && access(gives) > level {
			names = append(names, role.Role)
		}
	}
	return s.dropRoles(ctx, names)
}

func (s *Side) dropRoles(ctx context.Context, names []string) error {
	for _, name := range names {
		if _, err := durably(ctx, s.db, doc("dropRole", name)); ignoring(err, codeRoleNotFound) != nil {
			return err
		}
	}
	return nil
}

// returnRoles gives the users their own roles back.
func (s *Side) returnRoles(ctx context.Context, users []appUser) error {
	for _, user := range users {
		if err := s.changeRoles(ctx, "grantRolesToUser", user.Name, user.Roles...); ignoring(err, codeUserNotFound) != nil {
			return err
		}
		if err := s.dropRoles(ctx, []string{s.otherRole(user.Name).Role}); err != nil {
			return err
		}
	}
	return nil
}

func namesOf(users []appUser) (names []userName, digests bson.A) {
	for _, user := range users {
		names, digests = append(names, user.Name), append(digests, user.Name.digest())
	}
	return names, digests
}
