package access

import (
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/connector/mongo/call"
)

// swap is what must change in one user's roles.
type swap struct {
	user          UserName
	grant, revoke []string
	// lend has the notes of new loans, and whatever else of each the user lacks.
	lend []string
	// drop is the user's role from an earlier release.
	drop []string
}

// swaps lists the users who hold other roles than the fence would have them.
func (s *survey) swaps() (swaps []swap) {
	for _, user := range s.users {
		w := swap{user: user.Name}
		recorded, adopting := s.recorded(user)
		if adopting {
			w.drop = []string{recordedPrefix + user.Name.String()}
		}
		reader, held, has := s.among(s.Config.Readers, user), s.held(user), user.rolesIn(s.db)
		for _, name := range append(held, s.owed(user)...) {
			if !s.standsIn(user, name) {
				if slices.Contains(recorded, name) {
					w.grant = append(w.grant, name)
				}
				continue
			}
			standIns := []string{standInPrefix + name}
			if reader {
				standIns = append(standIns, readsPrefix+name)
			}
			switch lends, holds := s.lendsTo(user) && !slices.Contains(has, lentPrefix+name), slices.Contains(held, name); {
			case lends && holds: // A stand-in that came without the note would outlast a revoke of the role.
				w.lend = slices.Concat(w.lend, standIns, []string{lentPrefix + name})
			case lends:
				w.grant, w.lend = append(w.grant, standIns...), append(w.lend, name, lentPrefix+name)
			case holds:
				w.grant, w.revoke = append(w.grant, standIns...), append(w.revoke, name)
			default:
				w.grant = append(w.grant, standIns...)
			}
		}
		var gateReads []string
		for _, name := range s.gatedOf(user) {
			if reads := readsPrefix + gatePrefix + name; reader && s.roles.has(reads) {
				gateReads = append(gateReads, reads)
			}
		}
		w.grant = append(w.grant, gateReads...)
		got := func(name string) bool { return slices.Contains(has, name) }
		w.grant, w.lend = slices.DeleteFunc(w.grant, got), slices.DeleteFunc(w.lend, got)
		w.revoke = slices.Concat(w.revoke, s.surplus(has, gateReads, reader), s.forfeited(user), s.recalled(user))
		if len(w.grant)+len(w.lend)+len(w.revoke)+len(w.drop) > 0 {
			swaps = append(swaps, w)
		}
	}
	return swaps
}

// surplus lists those of a user's roles that are Tidemark's and that it should not hold.
func (s *survey) surplus(has, gateReads []string, reader bool) (names []string) {
	for _, name := range has {
		own, reading := strings.CutPrefix(name, readsPrefix)
		reading = reading && !slices.Contains(gateReads, name)
		// An earlier release gave the user its openings directly, where they would outlast a revoked stand-in.
		o, opens := openingOf(s.Config.Migration, name)
		if opens && o.level != permit && s.Opened || reading && (!reader || !slices.Contains(has, standInPrefix+own)) {
			names = append(names, name)
		}
	}
	return names
}

// taken lists, in order, the roles that each user is owed once the swaps are made. One who has only gated roles is owed none.
func (s *survey) taken() (users []User) {
	for _, user := range s.users {
		names := append(s.owed(user), slices.DeleteFunc(s.held(user), func(name string) bool { return !s.standsIn(user, name) })...)
		slices.Sort(names)
		owed := User{Name: user.Name}
		for _, name := range slices.Compact(names) {
			owed.Roles = append(owed.Roles, RoleName{name, s.db})
		}
		if len(names) > 0 || s.fenced(user) {
			users = append(users, owed)
		}
	}
	slices.SortFunc(users, func(a, b User) int { return strings.Compare(a.Name.String(), b.Name.String()) })
	return users
}

// settle makes the roles and then the users what the survey calls for.
func (s *survey) settle(ctx context.Context) (changed bool, err error) {
	swaps, wanted := s.swaps(), s.roles.ours()
	for _, w := range swaps {
		wanted = slices.Concat(wanted, w.grant, w.lend)
	}
	slices.Sort(wanted)
	opened := s.roles.gates()
	for _, name := range slices.Compact(wanted) {
		if own, ok := strings.CutPrefix(name, standInPrefix); ok {
			opened, err = append(opened, own), s.followStandIn(ctx, own)
		} else if own, ok := strings.CutPrefix(name, readsPrefix); ok && (!strings.HasPrefix(own, gatePrefix) || !s.roles.has(own)) {
			err = s.follow(ctx, name, own, reads(s.roles[own].Privileges), nil)
		} else if own, ok := strings.CutPrefix(name, lentPrefix); ok {
			err = s.follow(ctx, name, own, nil, nil)
		}
		if err != nil {
			return false, err
		}
	}
	// A failover of the config servers may have undone an opening, and the routers must hear that it is back.
	unopened := s.unopened(s.roles, opened)
	if changed = s.Opened && len(unopened) > 0; changed {
		err = s.open(ctx, s.roles, unopened)
	}
	if err != nil || len(swaps) == 0 {
		return changed, err
	}
	// After a release every user looks as if it had just been given its roles.
	if err := s.Confirm(ctx); err != nil {
		return changed, err
	}
	if err := call.InParallel(ctx, swaps, func(ctx context.Context, w swap) error {
		if err := s.changeUser(ctx, "grantRolesToUser", w.user, w.grant); err != nil {
			return err
		}
		if err := s.changeUser(ctx, "revokeRolesFromUser", w.user, w.revoke); err != nil {
			return err
		}
		return s.dropRoles(ctx, w.drop)
	}); err != nil {
		return true, err
	}
	return true, s.lend(ctx, swaps)
}

// followStandIn makes a role's stand-in, or has it and its openings follow the role.
func (s *survey) followStandIn(ctx context.Context, own string) error {
	name := standInPrefix + own
	restrictions, err := s.restrictionRoles(ctx, own)
	if err != nil {
		return err
	}
	if err := s.follow(ctx, name, own, s.beyond(s.roles[own].Privileges), restrictions); err != nil || !s.roles.has(own) || !s.roles.has(name) {
		return err
	}
	var lifted []string
	for _, inherited := range s.roles[name].Inherits {
		if i := slices.Index(restrictions, inherited.Role); i >= 0 {
			restrictions = slices.Delete(restrictions, i, i+1)
		} else if strings.HasPrefix(inherited.Role, restrictionPrefix) {
			lifted = append(lifted, inherited.Role)
		} else if err := s.followOpening(ctx, inherited.Role, own); err != nil {
			return err
		}
	}
	if err := s.changeInheritance(ctx, "grantRolesToRole", name, restrictions); err != nil {
		return err
	}
	return s.changeInheritance(ctx, "revokeRolesFromRole", name, lifted)
}

// followOpening has an opening that spells out the rights of the role own follow that role.
func (s *survey) followOpening(ctx context.Context, name, own string) error {
	o, ok := openingOf(s.Config.Migration, name)
	if !ok || len(s.roles[name].Inherits) > 0 {
		return nil
	}
	privileges := s.roles[own].Privileges
	if o.level == Read {
		privileges = reads(privileges)
	}
	return s.follow(ctx, name, own, privileges, nil)
}

// restrictionRoles returns a role for each list of restrictions that a role is
// under. One role has room for one list, and a login must meet them all.
func (s *survey) restrictionRoles(ctx context.Context, own string) (names []string, err error) {
	for _, list := range s.roles[own].Restrictions {
		name := fmt.Sprintf("%s%.8x", restrictionPrefix, sha256.Sum256(list.Value))
		if slices.Contains(names, name) {
			continue
		}
		if names = append(names, name); !s.roles.has(name) {
			if err := s.createRole(ctx, name, nil, nil, bson.E{Key: "authenticationRestrictions", Value: list}); err != nil {
				return nil, err
			}
		}
	}
	return names, nil
}

// follow gives one of Tidemark's roles exactly these privileges, which come from
// the role own. If that has been dropped, so is this. A new role also inherits.
func (s *survey) follow(ctx context.Context, name, own string, privileges []Privilege, inherits []string) error {
	if !s.roles.has(own) {
		return s.dropRoles(ctx, []string{name})
	}
	if !s.roles.has(name) {
		return s.createRole(ctx, name, privileges, inherits)
	}
	has := s.roles[name].Own
	if err := s.changePrivileges(ctx, "revokePrivilegesFromRole", name, without(has, privileges)); err != nil {
		return err
	}
	more := without(privileges, has)
	if len(more) == 0 {
		return nil
	}
	// A collection may have joined the migration since the caller looked.
	if err := s.Confirm(ctx); err != nil {
		return err
	}
	return s.changePrivileges(ctx, "grantPrivilegesToRole", name, more)
}
