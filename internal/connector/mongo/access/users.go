package access

import (
	"context"
	"crypto/sha256"
	"slices"
	"strings"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"
	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/internal/connector/mongo/call"
)

// UserName names a user.
type UserName struct {
	User string `bson:"user"`
	DB   string `bson:"db"`
}

func (u UserName) String() string { return u.User + "@" + u.DB }

// digest is how the server marks the user's sessions.
func (u UserName) digest() bson.Binary {
	sum := sha256.Sum256([]byte(u.String()))
	return bson.Binary{Data: sum[:]}
}

// User is a user and some of its roles.
type User struct {
	Name  UserName   `bson:",inline"`
	Roles []RoleName `bson:"roles"`
}

// rolesIn lists the user's roles of one database.
func (u User) rolesIn(db string) (names []string) {
	for _, r := range u.Roles {
		if r.DB == db {
			names = append(names, r.Role)
		}
	}
	return names
}

// Logins names the users as a router wants them.
func Logins(users []User) (names []string) {
	for _, user := range users {
		names = append(names, user.Name.DB+"."+user.Name.User)
	}
	return names
}

// Login is who Tidemark is to the server. Users is empty if it has not logged in.
type Login struct {
	Users      []UserName  `bson:"authenticatedUsers"`
	Roles      []RoleName  `bson:"authenticatedUserRoles"`
	Privileges []Privilege `bson:"authenticatedUserPrivileges"`
}

// ReadLogin asks the server.
func ReadLogin(ctx context.Context, admin *mongo.Database) (Login, error) {
	var status struct {
		Login Login `bson:"authInfo"`
	}
	err := admin.RunCommand(ctx, call.Doc("connectionStatus", 1, "showPrivileges", true)).Decode(&status)
	return status.Login, err
}

// Allows is Privilege.Allows for any of the privileges.
func (l Login) Allows(db, collection, action string) bool {
	return slices.ContainsFunc(l.Privileges, func(p Privilege) bool { return p.Allows(db, collection, action) })
}

// seesEveryUser reports whether Tidemark may list the users of every database.
func (l Login) seesEveryUser() bool { return l.Allows("", "", "viewUser") }

// survey is everyone who may reach the database, and through which roles.
type survey struct {
	Fence
	scope
	login Login
	users []User
	// roles are the database's. Beside them only roles of admin can reach it, and outer has those that are held.
	roles, outer roles
}

func (f Fence) survey(ctx context.Context) (*survey, error) {
	s := &survey{Fence: f}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return s.readUsers(ctx) })
	group.Go(func() (err error) {
		s.roles, err = f.localRoles(ctx)
		return err
	})
	group.Go(func() (err error) {
		s.scope, err = f.readScope(ctx)
		return err
	})
	err := group.Wait()
	s.addGrants(s.outer)
	return s, err
}

func (f Fence) readScope(ctx context.Context) (scope, error) {
	catalog, err := call.List(ctx, f.DB)
	return newScope(f.DB.Name(), f.Collections, catalog), err
}

func (s *survey) readUsers(ctx context.Context) (err error) {
	if s.login, err = ReadLogin(ctx, s.admin()); err != nil {
		return err
	}
	homes, which := []*mongo.Database{s.DB, s.admin()}, any(1)
	if s.login.seesEveryUser() {
		homes, which = homes[1:], call.Doc("forAllDBs", true)
	}
	filter := call.Doc("$or", bson.A{
		call.Doc("roles.db", call.Doc("$in", bson.A{s.DB.Name(), "admin"})), call.Doc("db", call.Doc("$in", bson.A{s.DB.Name(), "admin"})),
	})
	var outer []string
	for _, home := range homes {
		var reply struct{ Users []User }
		if err := home.RunCommand(ctx, call.Doc("usersInfo", which, "filter", filter)).Decode(&reply); err != nil {
			return err
		}
		for _, user := range reply.Users {
			if !slices.Contains(s.login.Users, user.Name) {
				s.users, outer = append(s.users, user), append(outer, user.rolesIn("admin")...)
			}
		}
	}
	if slices.Sort(outer); len(outer) > 0 {
		s.outer, err = listRoles(ctx, s.admin(), call.Doc("rolesInfo", slices.Compact(outer)))
	}
	return err
}

func (r roles) privileges(names []string) (all []Privilege) {
	for _, name := range names {
		all = append(all, r[name].Privileges...)
	}
	return all
}

// among reports whether a list of the migration file means this user, and not
// one of the same name that belongs to another database.
func (s *survey) among(names []string, user User) bool {
	return slices.Contains(names, user.Name.User) && (user.Name.DB == s.db || user.Name.DB == "admin" || len(user.rolesIn(s.db)) > 0 ||
		s.reaches(s.outer.privileges(user.rolesIn("admin")), rowActions))
}

// administers reports whether the user can give itself any role here, by a right that the fence cannot take.
func (s *survey) administers(user User) bool {
	return !s.among(s.Config.AppUsers, user) && s.reaches(s.outer.privileges(user.rolesIn("admin")), grantActions)
}

var grantActions = []string{"anyAction", "grantRole"}

// held lists the user's own roles of the database that it holds as they are, and not as a loan.
func (s *survey) held(user User) []string {
	has := user.rolesIn(s.db)
	return slices.DeleteFunc(slices.Clone(has), func(name string) bool {
		return strings.HasPrefix(name, rolePrefix) || slices.Contains(has, lentPrefix+name)
	})
}

// recorded lists the roles that an earlier release took from the user, if that is still so.
func (s *survey) recorded(user User) (names []string, ok bool) {
	if !slices.Contains(user.rolesIn(s.db), recordedPrefix+user.Name.String()) {
		return nil, false
	}
	for _, r := range s.Recorded {
		if r.Name == user.Name {
			names = r.rolesIn(s.db)
		}
	}
	// On a live side the user can edit the record, but not its opening, which inherits the same roles.
	for _, name := range user.rolesIn(s.db) {
		if _, opens := openingOf(s.Config.Migration, name); opens && len(s.roles[name].Inherits) > 0 {
			names = User{Roles: s.roles[name].Inherits}.rolesIn(s.db)
		}
	}
	return slices.DeleteFunc(names, func(name string) bool { return !s.roles.has(name) }), true
}

// owed lists the user's own roles that the fence has taken.
func (s *survey) owed(user User) []string {
	names, _ := s.recorded(user)
	_, revoked := s.loans(user)
	for _, name := range user.rolesIn(s.db) {
		if own, ok := strings.CutPrefix(name, standInPrefix); ok && s.stands(s.roles, own) && !slices.Contains(revoked, own) {
			names = append(names, own)
		}
	}
	return names
}

// could reports whether the user's own roles of the database give any of the actions on something covered while the side is live.
func (s *survey) could(user User, actions []string) bool {
	return s.reaches(s.roles.privileges(append(s.held(user), s.owed(user)...)), actions) || s.reaches(s.grantsOf(s.gatedOf(user)), actions)
}

// fenced reports whether the fence applies to the user. One who only looks after
// users or indexes is left to do so.
func (s *survey) fenced(user User) bool { return !s.administers(user) && s.could(user, rowActions) }

// writers lists the users whose writes a freeze must end.
func (s *survey) writers() (names []UserName) {
	for _, user := range s.users {
		if s.fenced(user) && s.could(user, writeActions) {
			names = append(names, user.Name)
		}
	}
	return names
}
