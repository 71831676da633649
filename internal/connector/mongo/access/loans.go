package access

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/connector/mongo/call"
)

// This file lends users their own roles while the side is live, since MongoDB takes the revoke of a role that
// a user does not hold for done, and leaves no trace of it. A loan is the role and a note of it, which are
// granted together. Whoever has the note, and has lost either the role or its stand-in, is owed neither.

const (
	lentPrefix = rolePrefix + "lent."
	// permit is in the name of a role with no rights, which each grant of a loan names too. A late grant fails once a closing, or another lender, has dropped it.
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

// recalled lists the user's loans, if it may have none now. One who finds loans while the side is opening has missed the end of that.
func (s *survey) recalled(user User) (names []string) {
	if standing, _ := s.loans(user); !s.lendsTo(user) && !s.Opening {
		for _, own := range standing {
			names = append(names, own, lentPrefix+own)
		}
	}
	return names
}

func (s *survey) notes() []string {
	return slices.DeleteFunc(s.roles.ours(), func(name string) bool { return !strings.HasPrefix(name, lentPrefix) })
}

var (
	errNoPermit  = errors.New("another look at the users has taken over their loans")
	rivalLenders = retry.Pace{First: 200 * time.Millisecond, Longest: time.Second, Scatter: true}
)

// lend returns once the loans that the swaps call for have been made, unless the fence no longer stands.
func (s *survey) lend(ctx context.Context, swaps []swap) error {
	if !slices.ContainsFunc(swaps, func(w swap) bool { return len(w.lend) > 0 }) {
		return nil
	}
	return rivalLenders.Until(ctx, func() (bool, error) {
		err := s.lendAlone(ctx)
		return !errors.Is(err, errNoPermit) && !call.HasCode(err, codeRoleNotFound), err
	})
}

// lendAlone drops all permits but its own, and only then looks who lacks a loan. So no loan is granted twice, which would undo a revoke in between.
func (s *survey) lendAlone(ctx context.Context) (err error) {
	own, now := opening{s.Attempt, permit}.newName(s.Config.Migration), &survey{Fence: s.Fence, scope: s.scope}
	if err := s.createRole(ctx, own, nil, nil); err != nil {
		return err
	}
	// The next Keep drops a permit that this leaves.
	if err := s.ConfirmLoan(ctx); err != nil {
		return err
	}
	if now.roles, err = s.localRoles(ctx); err != nil {
		return err
	} else if !now.roles.has(own) { // Or two lenders could drop each other's for ever.
		return errNoPermit
	}
	if err := s.dropRoles(ctx, slices.DeleteFunc(s.permits(now.roles), func(name string) bool { return name == own })); err != nil {
		return err
	}
	if err := now.readUsers(ctx); err != nil {
		return err
	}
	if err := call.InParallel(ctx, now.swaps(), func(ctx context.Context, w swap) error {
		// A role that is newer than the first survey has no note yet.
		if len(w.lend) == 0 || slices.ContainsFunc(w.lend, func(name string) bool { return !now.roles.has(name) }) {
			return nil
		}
		return s.changeUser(ctx, "grantRolesToUser", w.user, append(w.lend, own))
	}); err != nil {
		return err
	}
	return s.dropRoles(ctx, []string{own})
}

func (f Fence) permits(known roles) []string {
	return known.openings(f.Config.Migration, func(o opening) bool { return o.level == permit })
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
	return f.dropRoles(ctx, f.permits(roles))
}
