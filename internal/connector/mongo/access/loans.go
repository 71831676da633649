package access

import (
	"context"
	"slices"
	"strings"

	"github.com/tidemark/tidemark/internal/connector/mongo/call"
)

// This file lends users their own roles while the side is live, since MongoDB takes the revoke of a role that
// a user does not hold for done, and leaves no trace of it. A loan is the role and a note of it, which are
// granted together. Whoever has the note, and has lost either the role or its stand-in, is owed neither.

const (
	lentPrefix = rolePrefix + "lent."
	// permit is in the name of a role with no rights, which each grant of a loan names too. A late grant fails once a closing has dropped it.
	permit = Write + 1
)

// loans divides the roles that have been lent to a user.
func (s *survey) loans(user User) (standing, revoked []string) {
	has := user.rolesIn(s.db)
	for _, name := range has {
		own, lent := strings.CutPrefix(name, lentPrefix)
		if lent && slices.Contains(has, own) && slices.Contains(has, standInPrefix+own) {
			standing = append(standing, own)
		} else if lent {
			revoked = append(revoked, own)
		}
	}
	return standing, revoked
}

// lendsTo leaves out the application behind routers. Each change of its roles has it wait for the config servers.
func (s *survey) lendsTo(user User) bool {
	return s.Lending && s.fenced(user) && (len(s.Routers) == 0 || !s.among(s.Config.AppUsers, user))
}

// forfeited lists what a user still holds of the loans that were revoked.
func (s *survey) forfeited(user User) (names []string) {
	_, revoked := s.loans(user)
	for _, own := range revoked {
		names = append(names, own, lentPrefix+own, standInPrefix+own, readsPrefix+own)
	}
	has := user.rolesIn(s.db)
	return slices.DeleteFunc(names, func(name string) bool { return !slices.Contains(has, name) })
}

// recalled lists the user's loans, if it may have none now.
func (s *survey) recalled(user User) (names []string) {
	if standing, _ := s.loans(user); !s.lendsTo(user) {
		for _, own := range standing {
			names = append(names, own, lentPrefix+own)
		}
	}
	return names
}

func (s *survey) notes() []string {
	return slices.DeleteFunc(s.roles.ours(), func(name string) bool { return !strings.HasPrefix(name, lentPrefix) })
}

// lend makes the swaps' loans, if the fence still stands.
func (s *survey) lend(ctx context.Context, swaps []swap) error {
	if !slices.ContainsFunc(swaps, func(w swap) bool { return len(w.lend) > 0 }) {
		return nil
	}
	name := opening{s.Attempt, permit}.newName(s.Config.Migration)
	if err := s.createRole(ctx, name, nil, nil); err != nil {
		return err
	}
	// The next Keep drops a permit that this leaves.
	if err := s.ConfirmLoan(ctx); err != nil {
		return err
	}
	err := call.InParallel(ctx, swaps, func(ctx context.Context, w swap) error {
		if len(w.lend) == 0 {
			return nil
		}
		return s.changeUser(ctx, "grantRolesToUser", w.user, append(slices.Clone(w.lend), name))
	})
	if err = call.Ignoring(err, codeRoleNotFound); err != nil {
		return err
	}
	return s.dropRoles(ctx, []string{name})
}

// stopLending returns once no loan can be made under an earlier fence. Only a listing of the users that begins then shows them all.
func (f Fence) stopLending(ctx context.Context) error {
	if !f.Lent {
		return nil
	}
	roles, err := listRoles(ctx, f.DB, call.Doc("rolesInfo", 1))
	if err != nil {
		return err
	}
	return f.dropRoles(ctx, roles.openings(f.Config.Migration, func(o opening) bool { return o.level == permit }))
}
