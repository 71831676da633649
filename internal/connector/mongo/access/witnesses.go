package access

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"

	"github.com/tidemark/tidemark/internal/connector/mongo/call"
)

// This file keeps the record of who is owed each role. Any writer of the database can edit that, and a role's name can pass to
// another role. So each has a witness: a role that nobody holds, which only one who manages roles can make. Its name has a
// digest of the users who are owed, and it inherits the role, which MongoDB undoes for good when the role is dropped.

// holdersOf lists the users who have each role of the database, in the order given.
func (s *survey) holdersOf(users []User) map[string][]UserName {
	holders := map[string][]UserName{}
	for _, user := range users {
		for _, own := range user.rolesIn(s.db) {
			holders[own] = append(holders[own], user.Name)
		}
	}
	return holders
}

// witnesses starts the name of each of the migration's witnesses.
func (f Fence) witnesses() string { return rolePrefix + f.Config.Migration + ".witness." }

// witnessesOf starts the name of those of one role.
func (f Fence) witnessesOf(own string) string {
	return fmt.Sprintf("%s%.8x-", f.witnesses(), sha256.Sum256([]byte(own)))
}

// testimony starts the name of those that vouch for exactly these holders.
func (f Fence) testimony(own string, holders []UserName) string {
	var list []byte
	for _, user := range holders {
		list = fmt.Appendf(list, "%q%q", user.User, user.DB)
	}
	return fmt.Sprintf("%s%.16x-", f.witnessesOf(own), sha256.Sum256(list))
}

func (r roles) startingWith(prefix string) (names []string) {
	for name := range r {
		if strings.HasPrefix(name, prefix) {
			names = append(names, name)
		}
	}
	return names
}

// bereft lists the witnesses whose names start so, and whose role has been dropped.
func (r roles) bereft(prefix string) []string {
	return slices.DeleteFunc(r.startingWith(prefix), func(name string) bool { return len(r[name].Inherits) > 0 })
}

// stands reports whether a role exists, and is still the one that its stand-in was made for.
func (f Fence) stands(known roles, own string) bool {
	return known.has(own) && len(known.bereft(f.witnessesOf(own))) == 0
}

// record stores the roles that each user is owed, with their witnesses.
func (s *survey) record(ctx context.Context) error {
	taken := s.taken()
	unvouched, outdated := s.holdersOf(taken), s.roles.startingWith(s.witnesses())
	maps.DeleteFunc(unvouched, func(own string, holders []UserName) bool {
		current := s.roles.startingWith(s.testimony(own, holders))
		outdated = slices.DeleteFunc(outdated, func(name string) bool { return slices.Contains(current, name) })
		return len(current) > 0
	})
	if err := call.InParallel(ctx, slices.Collect(maps.Keys(unvouched)), func(ctx context.Context, own string) error {
		// No name is used again, so a late drop hits nothing.
		return call.Ignoring(s.createRole(ctx, s.testimony(own, unvouched[own])+rand.Text()[:13], nil, []string{own}), codeRoleNotFound)
	}); err != nil {
		return err
	}
	// Record also tells a caller who has made roles that the migration has ended meanwhile.
	if len(unvouched) > 0 || !reflect.DeepEqual(taken, s.Recorded) {
		if err := s.Record(ctx, taken); err != nil {
			return err
		}
	}
	return s.dropRoles(ctx, outdated)
}

// surveyToSettle returns a survey in which each stand-in has its rightful holders, and reports whether that took a change.
func (f Fence) surveyToSettle(ctx context.Context, also ...func(*survey, context.Context) (bool, error)) (s *survey, changed bool, err error) {
	if s, err = f.survey(ctx); err != nil {
		return nil, false, err
	}
	// The survey may have listed the roles before a drop, and the users after it.
	if len(s.swaps()) > 0 || !reflect.DeepEqual(s.taken(), s.Recorded) {
		if s.roles, err = s.localRoles(ctx); err != nil {
			return nil, false, err
		}
	}
	for _, mend := range append(also, (*survey).dropBereft, (*survey).regrantDropped) {
		mended, err := mend(s, ctx)
		if changed = changed || mended; err != nil {
			return nil, changed, err
		}
	}
	if changed {
		s, err = f.survey(ctx)
	}
	return s, changed, err
}

// dropBereft drops the stand-ins of the roles that have been dropped, and so takes them from their holders as MongoDB would.
func (s *survey) dropBereft(ctx context.Context) (changed bool, err error) {
	var notes, standIns []string
	for _, own := range s.roles.standIns() {
		if !s.stands(s.roles, own) {
			notes, standIns = append(notes, lentPrefix+own, readsPrefix+own), append(standIns, standInPrefix+own)
		}
	}
	// A note that outlasted its stand-in would pass for a revoke. The witnesses go last, in case this is cut off.
	for _, names := range [][]string{notes, standIns, s.roles.bereft(s.witnesses())} {
		if changed, err = changed || len(names) > 0, s.dropRoles(ctx, names); err != nil {
			break
		}
	}
	return changed, err
}

// regrantDropped gives the recorded users back the stand-ins that have been dropped under them. Every migration has the same
// names for those, and MongoDB cannot refuse the late drop of an earlier one's Release. A revoke leaves the role itself.
func (s *survey) regrantDropped(ctx context.Context) (changed bool, err error) {
	for own, holders := range s.holdersOf(s.Recorded) {
		if s.roles.has(standInPrefix+own) || !s.stands(s.roles, own) || len(s.roles.startingWith(s.testimony(own, holders))) == 0 {
			continue
		}
		if err := s.Confirm(ctx); err != nil {
			return changed, err
		}
		changed = true
		if err := s.followStandIn(ctx, own); err != nil {
			return true, err
		}
		if err := call.InParallel(ctx, holders, func(ctx context.Context, user UserName) error {
			return s.changeUser(ctx, "grantRolesToUser", user, []string{standInPrefix + own})
		}); err != nil {
			return true, err
		}
	}
	return changed, nil
}
