package access

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/internal/connector/mongo/call"
)

// Rights has some users' own privileges: those that they hold while the side is live.
type Rights []UserRights

// UserRights is one user's entry in Rights.
type UserRights struct {
	User       string
	Privileges []Privilege
}

// ErrOtherRoles says that the users' rights now rest on other roles than they did.
var ErrOtherRoles = errors.New("the users have other roles")

// Holdings is the Rights of the users that migration files name, and what they rest on. It is never changed.
type Holdings struct {
	Rights Rights
	// Surveyed is when all the users and roles were last read. Refresh misses only a new user of another database than this one or admin.
	Surveyed time.Time

	names  []string
	survey *survey
	// logins are the users that the names may mean, and sources the roles that decide their rights.
	logins  []UserName
	sources []RoleName
}

// HoldingsOf reads all the users and roles.
func (f Fence) HoldingsOf(ctx context.Context, names []string) (_ *Holdings, err error) {
	s := &survey{Fence: f, scope: newScope(f.DB.Name(), f.Collections, nil)}
	h := &Holdings{Surveyed: time.Now(), names: names, survey: s}
	if err := s.readUsers(ctx); err != nil {
		return nil, err
	}
	if s.roles, err = f.localRoles(ctx); err != nil {
		return nil, err
	}
	s.users = slices.DeleteFunc(s.users, func(user User) bool { return !slices.Contains(names, user.Name.User) })
	for _, name := range names {
		h.logins = append(h.logins, UserName{name, s.db}, UserName{name, "admin"})
	}
	for _, user := range s.users {
		if !slices.Contains(h.logins, user.Name) {
			h.logins = append(h.logins, user.Name)
		}
	}
	h.Rights, h.sources = s.rightsOf(names), s.sources()
	return h, nil
}

// Refresh reads only those users and their own roles, in one round trip.
func (h *Holdings) Refresh(ctx context.Context) (*Holdings, error) {
	var users struct{ Users []User }
	var reply struct{ Roles []role }
	s := *h.survey
	custom := slices.DeleteFunc(slices.Clone(h.sources), func(name RoleName) bool { return s.rolesOf(name.DB)[name.Role].Builtin })
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return s.admin().RunCommand(ctx, call.Doc("usersInfo", h.logins)).Decode(&users) })
	if len(custom) > 0 {
		group.Go(func() error {
			return s.admin().RunCommand(ctx, call.Doc("rolesInfo", custom, "showPrivileges", true)).Decode(&reply)
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	s.users = slices.DeleteFunc(users.Users, func(user User) bool { return slices.Contains(s.login.Users, user.Name) })
	s.roles, s.outer = maps.Clone(s.roles), maps.Clone(s.outer)
	for _, name := range custom {
		delete(s.rolesOf(name.DB), name.Role)
	}
	for _, r := range reply.Roles {
		s.rolesOf(r.Name.DB)[r.Name.Role] = r
	}
	if !slices.Equal(s.sources(), h.sources) {
		return nil, ErrOtherRoles
	}
	return &Holdings{Rights: s.rightsOf(h.names), Surveyed: h.Surveyed, names: h.names, survey: &s, logins: h.logins, sources: h.sources}, nil
}

func (s *survey) rolesOf(db string) roles {
	if db == s.db {
		return s.roles
	}
	return s.outer
}

// sources lists the roles that rightsOf looks at. A switch changes none of them.
func (s *survey) sources() (found []RoleName) {
	add := func(db string, names ...string) {
		for _, name := range names {
			found = append(found, RoleName{name, db})
		}
	}
	for _, user := range s.users {
		recorded, earlier := s.recorded(user)
		add("admin", user.rolesIn("admin")...)
		add(s.db, recorded...)
		for _, name := range user.rolesIn(s.db) {
			own, standsIn := strings.CutPrefix(name, standInPrefix)
			if earlier || !strings.HasPrefix(own, rolePrefix) {
				add(s.db, own)
			}
			if standsIn && !s.roles[own].Builtin { // A built-in role cannot be dropped.
				add(s.db, s.witnessesOf(own)) // No role has this name. It marks a role that has just got its stand-in, and so witnesses.
				add(s.db, s.roles.startingWith(s.witnessesOf(own))...)
			}
		}
	}
	slices.SortFunc(found, func(a, b RoleName) int { return cmp.Or(cmp.Compare(a.DB, b.DB), cmp.Compare(a.Role, b.Role)) })
	return slices.Compact(found)
}

func (s *survey) rightsOf(names []string) (rights Rights) {
	for _, user := range s.users {
		if s.among(names, user) {
			own := slices.Concat(s.roles.privileges(append(s.held(user), s.owed(user)...)), s.outer.privileges(user.rolesIn("admin")))
			rights = append(rights, UserRights{user.Name.User, own})
		}
	}
	return rights
}
