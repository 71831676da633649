package mongo

import (
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"

	"github.com/tidemark/tidemark/internal/side"
)

// roleName names a role.
type roleName struct {
	Role string `bson:"role"`
	DB   string `bson:"db"`
}

// userName names a user.
type userName struct {
	User string `bson:"user"`
	DB   string `bson:"db"`
}

func (u userName) String() string { return u.User + "@" + u.DB }

// digest is how the server marks the user's sessions.
func (u userName) digest() bson.Binary {
	sum := sha256.Sum256([]byte(u.String()))
	return bson.Binary{Data: sum[:]}
}

// appUser is a user of the application. In the state, Roles are the user's own
// roles in the migrated database, which the fence takes away and gives back.
type appUser struct {
	Name  userName   `bson:",inline"`
	Roles []roleName `bson:"roles"`
}

type privilege struct {
	Resource struct {
		DB          *string `bson:"db,omitempty"`
		Collection  *string `bson:"collection,omitempty"`
		AnyResource bool    `bson:"anyResource,omitempty"`
		Cluster     bool    `bson:"cluster,omitempty"`
	} `bson:"resource"`
	Actions []string `bson:"actions"`
}

func privilegeOn(db, collection string, actions []string) privilege {
	p := privilege{Actions: actions}
	p.Resource.DB, p.Resource.Collection = &db, &collection
	return p
}

// only returns the actions that are among these.
func (p privilege) only(actions []string) []string {
	return slices.DeleteFunc(slices.Clone(p.Actions), func(a string) bool { return !slices.Contains(actions, a) })
}

// reaches reports whether the privilege applies to a migrated collection.
func (s *Side) reaches(p privilege) bool {
	r := p.Resource
	return r.AnyResource || r.DB != nil && r.Collection != nil &&
		(*r.DB == "" || *r.DB == s.db.Name()) && (*r.Collection == "" || s.tables[*r.Collection] != nil)
}

// unfenceable are the actions that read or change rows, or that win the right to.
var unfenceable = []string{
	"anyAction", "find", "changeStream", "insert", "update", "remove", "dropCollection", "dropDatabase",
	"renameCollectionSameDB", "convertToCapped", "grantRole", "createUser",
}

// findUsers looks for each of Config.AppUsers wherever users are defined.
func (s *Side) findUsers(ctx context.Context) ([]appUser, error) {
	var names []userName
	for _, name := range s.config.AppUsers {
		for _, db := range slices.Compact([]string{s.db.Name(), "admin"}) {
			names = append(names, userName{User: name, DB: db})
		}
	}
	var reply struct{ Users []appUser }
	if len(names) == 0 {
		return nil, nil
	}
	err := s.db.RunCommand(ctx, doc("usersInfo", names)).Decode(&reply)
	return reply.Users, err
}

// privilegesOf returns all that the roles allow.
func privilegesOf(ctx context.Context, db *mongo.Database, roles ...roleName) ([]privilege, error) {
	if len(roles) == 0 {
		return nil, nil
	}
	var reply struct {
		Roles []struct {
			Privileges []privilege `bson:"inheritedPrivileges"`
		}
	}
	err := db.RunCommand(ctx, doc("rolesInfo", roles, "showPrivileges", true)).Decode(&reply)
	var privileges []privilege
	for _, role := range reply.Roles {
		privileges = append(privileges, role.Privileges...)
	}
	return privileges, err
}

// withOwnRoles adds the users, and their roles in this database, to those on record.
func (s *Side) withOwnRoles(recorded, found []appUser) []appUser {
	for _, user := range found {
		i := slices.IndexFunc(recorded, func(r appUser) bool { return r.Name == user.Name })
		if i < 0 {
			i, recorded = len(recorded), append(recorded, appUser{Name: user.Name})
		}
		for _, role := range user.Roles {
			if role.DB == s.db.Name() && !strings.HasPrefix(role.Role, rolePrefix) && !slices.Contains(recorded[i].Roles, role) {
				recorded[i].Roles = append(recorded[i].Roles, role)
			}
		}
	}
	return recorded
}

// userProblems lists the reasons why the fence would not stop the application.
func (s *Side) userProblems(ctx context.Context, migrator userName) ([]side.Problem, error) {
	if len(s.config.AppUsers) == 0 {
		return []side.Problem{{
			Text: "the target has no app_users, so its fence would stop nobody",
			Fix:  "list the application's MongoDB users under target.app_users",
		}}, nil
	}
	users, err := s.findUsers(ctx)
	if err != nil {
		return nil, err
	}
	var problems []side.Problem
	for _, name := range s.config.AppUsers {
		if !slices.ContainsFunc(users, func(u appUser) bool { return u.Name.User == name }) {
			problems = append(problems, side.Problem{
				Text: fmt.Sprintf("application user %q is defined neither in %q nor in \"admin\"", name, s.db.Name()),
				Fix:  fmt.Sprintf(`%s.createUser({user: %q, pwd: passwordPrompt(), roles: ["readWrite"]})`, s.shellDB(), name),
			})
		}
	}
	for _, user := range users {
		if user.Name == migrator {
			problems = append(problems, side.Problem{
				Text: fmt.Sprintf("application user %s is also Tidemark's user, so the fence cannot tell them apart", user.Name),
				Fix:  "give Tidemark a user of its own in target.url",
			})
			continue
		}
		more, err := s.roleProblems(ctx, user)
		if err != nil {
			return nil, err
		}
		shared, err := s.sharingProblems(ctx, user)
		if err != nil {
			return nil, err
		}
		problems = slices.Concat(problems, more, shared)
	}
	return problems, nil
}

// sharingProblems refuses a user who also works in another database. The fence
// ends the user's sessions, and no command does that in one database alone. A
// migration under way is only warned, so that it can still switch.
func (s *Side) sharingProblems(ctx context.Context, user appUser) ([]side.Problem, error) {
	var databases []string
	for _, role := range user.Roles {
		databases = append(databases, role.DB)
	}
	privileges, err := privilegesOf(ctx, s.admin, slices.DeleteFunc(slices.Clone(user.Roles), func(r roleName) bool { return r.DB != "admin" })...)
	if err != nil {
		return nil, err
	}
	for _, p := range privileges {
		if p.Resource.DB != nil && *p.Resource.DB != "" && len(p.only(unfenceable)) > 0 {
			databases = append(databases, *p.Resource.DB)
		}
	}
	i := slices.IndexFunc(databases, func(db string) bool { return db != s.db.Name() && !slices.Contains(ownDatabases, db) })
	if i < 0 {
		return nil, nil
	}
	v, err := s.view(ctx)
	if err != nil {
		return nil, err
	}
	return []side.Problem{{
		Text: fmt.Sprintf("application user %s also works in the database %q, where the fence would end its cursors and transactions", user.Name, databases[i]),
		Fix: fmt.Sprintf(`use a user of its own for the migrated database, and name that in target.app_users: %s.createUser({user: %q, pwd: passwordPrompt(), roles: ["readWrite"]})`,
			s.shellDB(), user.Name.User+"_"+s.db.Name()),
		Warning: v.knows(s.config.Migration) == nil,
	}}, nil
}

// roleProblems finds roles that reach the tables from outside the database,
// which only roles of the admin database can.
func (s *Side) roleProblems(ctx context.Context, user appUser) ([]side.Problem, error) {
	var problems []side.Problem
	for _, role := range user.Roles {
		if role.DB != "admin" {
			continue
		}
		privileges, err := privilegesOf(ctx, s.admin, role)
		if err != nil {
			return nil, err
		}
		if slices.ContainsFunc(privileges, func(p privilege) bool { return s.reaches(p) && len(p.only(unfenceable)) > 0 }) {
			home := fmt.Sprintf("db.getSiblingDB(%q)", user.Name.DB)
			problems = append(problems, side.Problem{
				Text: fmt.Sprintf("application user %s has the role %s@admin, which the fence cannot take away", user.Name, role.Role),
				Fix: fmt.Sprintf(`%s.grantRolesToUser(%q, [{role: "readWrite", db: %q}]); %s.revokeRolesFromUser(%q, [{role: %q, db: "admin"}])`,
					home, user.Name.User, s.db.Name(), home, user.Name.User, role.Role),
			})
		}
	}
	return problems, nil
}
