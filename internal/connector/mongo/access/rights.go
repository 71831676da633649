package access

import (
	"cmp"
	"context"
	"errors"
	"hash/maphash"
	"maps"
	"slices"
	"strings"
	"time"

	"go.mongodb.org/mongo-driver/v2/bson"
	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/internal/connector/mongo/call"
)

// Rights has some users' own privileges: those that they hold while the side is live.
type Rights []UserRights

// UserRights is one user's entry in Rights.
type UserRights struct {
	User       string
	Privileges []Privilege
	// grants are those of its gated roles, which count only on the collections behind the fence.
	grants  []Privilege
	covered map[string]bool
}

// Allows reports whether the user has an action on a collection. With migrating, that is behind the fence even if it has only just joined.
func (u UserRights) Allows(db, collection, action string, migrating bool) bool {
	return Login{Privileges: u.Privileges}.Allows(db, collection, action) ||
		(migrating || u.covered[collection]) && Login{Privileges: u.grants}.Allows(db, collection, action)
}

// ErrOtherRoles says that the users' rights now rest on other roles than they did.
var ErrOtherRoles = errors.New("the users have other roles")

// Holdings is the Rights of the users that migration files name, and what they rest on. It is never changed.
type Holdings struct {
	Rights Rights
	// Surveyed is when all the users and roles were last read. Refresh misses only a new user of another database than this one or admin,
	// new grants, and the first right that a gated role is given of its own.
	Surveyed time.Time

	names  []string
	survey *survey
	// logins are the users that the names may mean, and sources the roles that decide their rights.
	logins  []UserName
	sources []RoleName
	// digests are those of the users and the roles as Refresh read them.
	digests [2]uint64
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

// Refresh reads only those users and their own roles, in one round trip. It returns h if they are as they were,
// and then decodes nothing, which for a role of thousands of collections takes several times as long as reading it.
func (h *Holdings) Refresh(ctx context.Context) (*Holdings, error) {
	var ofUsers, ofRoles struct{ Users, Roles bson.RawValue }
	s := *h.survey
	custom := slices.DeleteFunc(slices.Clone(h.sources), func(name RoleName) bool { return s.rolesOf(name.DB)[name.Role].Builtin })
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return s.admin().RunCommand(ctx, call.Doc("usersInfo", h.logins)).Decode(&ofUsers) })
	if len(custom) > 0 {
		group.Go(func() error {
			return s.admin().RunCommand(ctx, call.Doc("rolesInfo", custom, "showPrivileges", true)).Decode(&ofRoles)
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	digests := [2]uint64{digest(ofUsers.Users), digest(ofRoles.Roles)}
	if digests == h.digests {
		return h, nil
	}
	var users []User
	var found []role
	err := ofUsers.Users.Unmarshal(&users)
	if err == nil && len(custom) > 0 {
		err = ofRoles.Roles.Unmarshal(&found)
	}
	if err != nil {
		return nil, err
	}
	s.users = slices.DeleteFunc(users, func(user User) bool { return slices.Contains(s.login.Users, user.Name) })
	s.roles, s.outer = maps.Clone(s.roles), maps.Clone(s.outer)
	for _, name := range custom {
		delete(s.rolesOf(name.DB), name.Role)
	}
	for _, r := range found {
		s.rolesOf(r.Name.DB)[r.Name.Role] = r
	}
	if !slices.Equal(s.sources(), h.sources) {
		return nil, ErrOtherRoles
	}
	return &Holdings{Rights: s.rightsOf(h.names), Surveyed: h.Surveyed, names: h.names, survey: &s, logins: h.logins, sources: h.sources, digests: digests}, nil
}

var digestSeed = maphash.MakeSeed()

// digest tells lists of users or roles apart, whatever their order and that of their own lists, which the server does not keep.
func digest(list bson.RawValue) uint64 {
	documents, _ := bson.RawArray(list.Value).Values() // There are none if no role was asked for.
	sum := maphash.Comparable(digestSeed, len(documents))
	for _, document := range documents {
		fields, _ := document.Document().Elements()
		var own uint64
		for _, field := range fields {
			name, values := maphash.String(digestSeed, field.Key()), []bson.RawValue{field.Value()}
			if array, ok := field.Value().ArrayOK(); ok {
				values, _ = array.Values()
			}
			for _, value := range values {
				own += maphash.Comparable(digestSeed, [2]uint64{name, maphash.Bytes(digestSeed, value.Value)})
			}
		}
		sum += maphash.Comparable(digestSeed, own)
	}
	return sum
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
		for _, name := range s.gatedOf(user) {
			if add(s.db, grantsPrefix+name); !s.roles.has(gatePrefix + name) { // Its coming then shows.
				add(s.db, gatePrefix+name)
			}
		}
		for _, name := range user.rolesIn(s.db) {
			own, standsIn := strings.CutPrefix(name, standInPrefix)
			if earlier || !strings.HasPrefix(own, rolePrefix) && !s.isBare(own) {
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
			rights = append(rights, UserRights{user.Name.User, own, s.grantsOf(s.behindGates(user)), s.covered})
		}
	}
	return rights
}

// behindGates lists the user's gated roles that have a gate, as they do until the migration ends.
func (s *survey) behindGates(user User) []string {
	return slices.DeleteFunc(s.gatedOf(user), func(name string) bool { return !s.roles.has(gatePrefix + name) })
}

// isBare reports whether a role gives nothing but its gate. Refresh then passes over it, since the server would list every migrated collection.
func (s *survey) isBare(name string) bool {
	return s.roles.isGated(name) && s.roles.has(gatePrefix+name) && len(s.roles[name].Privileges) == 0
}
