package access

import (
	"context"
	"slices"
)

// Rights has some users' own privileges: those that they hold while the side is live.
type Rights []UserRights

// UserRights is one user's entry in Rights.
type UserRights struct {
	User       string
	Privileges []Privilege
}

// RightsOf reads the rights of users that migration files name.
func (f Fence) RightsOf(ctx context.Context, names []string) (rights Rights, err error) {
	s := &survey{Fence: f, scope: newScope(f.DB.Name(), f.Collections, nil)}
	if err := s.readUsers(ctx); err != nil {
		return nil, err
	}
	if s.roles, err = f.localRoles(ctx); err != nil {
		return nil, err
	}
	for _, user := range s.users {
		if s.among(names, user) {
			own := slices.Concat(s.roles.privileges(append(s.held(user), s.owed(user)...)), s.outer.privileges(user.rolesIn("admin")))
			rights = append(rights, UserRights{user.Name.User, own})
		}
	}
	return rights, nil
}
