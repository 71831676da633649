package access

import (
	"context"
	"maps"
	"slices"
	"strings"

	"github.com/tidemark/tidemark/internal/connector/mongo/call"
	"github.com/tidemark/tidemark/internal/core/mapping"
)

// This file fences the users who hold a gated role: one beside which the operator has made tidemark_grants.ROLE.
// The openings go inside that role. So its holders keep it, a revoke always shows, and they get nothing but the covered collections.

const (
	grantsPrefix = "tidemark_grants."
	gatePrefix   = rolePrefix + "gate."
)

var (
	// listingActions are all that a gate gives on the whole database.
	listingActions = []string{"dbStats", "listCollections"}
	// wholeActions mean nothing on one collection.
	wholeActions = append([]string{"renameCollectionSameDB"}, listingActions...)
)

func (r roles) isGated(name string) bool {
	return r.has(name) && r.has(grantsPrefix+name) && !r[name].Builtin && !strings.HasPrefix(name, rolePrefix)
}

// gates lists those that the gated roles have been given.
func (r roles) gates() []string {
	return slices.DeleteFunc(r.ours(), func(name string) bool {
		held, ok := strings.CutPrefix(name, gatePrefix)
		return !ok || !r.isGated(held)
	})
}

// opened lists the roles whose rights an opening gives.
func (r roles) opened() []string { return append(r.standIns(), r.gates()...) }

// receiverOf names the role that inherits the openings for one of those.
func receiverOf(own string) string {
	if held, ok := strings.CutPrefix(own, gatePrefix); ok {
		return held
	}
	return standInPrefix + own
}

// withoutOpenings has the operator's roles give what they do while the side is closed.
func (r roles) withoutOpenings() roles {
	for name, role := range r {
		inherits := func(prefix string) bool {
			return slices.ContainsFunc(role.Ancestors, func(a RoleName) bool { return strings.HasPrefix(a.Role, prefix) })
		}
		if strings.HasPrefix(name, rolePrefix) || !inherits(rolePrefix) || inherits(standInPrefix) {
			continue
		}
		role.Privileges = slices.Clone(role.Own)
		for _, a := range role.Ancestors {
			if !strings.HasPrefix(a.Role, rolePrefix) {
				role.Privileges = append(role.Privileges, r[a.Role].Own...)
			}
		}
		r[name] = role
	}
	return r
}

// gatedIn lists the gated roles that a role is, or inherits.
func (s *survey) gatedIn(r role) (names []string) {
	for _, a := range append([]RoleName{r.Name}, r.Ancestors...) {
		if a.DB == s.db && s.roles.isGated(a.Role) {
			names = append(names, a.Role)
		}
	}
	return names
}

// gatedOf lists those that a user has through its roles of the database.
func (s *survey) gatedOf(user User) (names []string) {
	for _, own := range append(s.held(user), s.owed(user)...) {
		names = append(names, s.gatedIn(s.roles[own])...)
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// grantsOf returns what the operator wants some gated roles to give. Only the part that is on a covered collection counts.
func (s *survey) grantsOf(gated []string) (all []Privilege) {
	for _, name := range gated {
		all = append(all, s.roles[grantsPrefix+name].Privileges...)
	}
	return all
}

// addGrants has the roles of admin that inherit a gated role count as they would on a live side.
func (s *survey) addGrants(outer roles) {
	for name, r := range outer {
		if gated := s.gatedIn(r); len(gated) > 0 {
			r.Privileges = slices.Concat(r.Privileges, s.within(s.grantsOf(gated)))
			outer[name] = r
		}
	}
}

// within returns the part of the privileges that applies to the covered collections, each by name, and never to Tidemark's record.
func (s scope) within(privileges []Privilege) (kept []Privilege) {
	names := slices.DeleteFunc(slices.Sorted(maps.Keys(s.covered)), func(name string) bool { return name == mapping.ReservedPrefix })
	for _, p := range privileges {
		on, actions := p.Resource.Collection, slices.DeleteFunc(slices.Clone(p.Actions), func(a string) bool { return slices.Contains(wholeActions, a) })
		switch {
		case on == nil:
		case *on == "":
			kept = append(kept, privilegeOn(s.db, "", p.only(listingActions)))
			for _, name := range names {
				kept = append(kept, privilegeOn(s.db, name, actions))
			}
		case s.covered[*on] && *on != mapping.ReservedPrefix:
			kept = append(kept, privilegeOn(s.db, *on, actions))
		}
	}
	return slices.DeleteFunc(kept, isEmpty)
}

// followGates has each gate and its reads follow the grants and the covered collections, and drops those of a role that is gated no more.
func (s *survey) followGates(ctx context.Context) (changed bool, err error) {
	for _, name := range slices.Sorted(maps.Keys(s.roles)) {
		if held, ok := strings.CutPrefix(name, gatePrefix); ok && !s.roles.isGated(held) {
			changed, err = true, s.dropRoles(ctx, []string{readsPrefix + name, name})
		} else if s.roles.isGated(name) {
			gate, rights := gatePrefix+name, s.within(s.grantsOf([]string{name}))
			if s.roles.gives(gate, rights) && s.roles.gives(readsPrefix+gate, reads(rights)) {
				continue
			}
			// A late caller would take away a collection that has joined since.
			if err := s.Confirm(ctx); err != nil {
				return changed, err
			}
			if changed, err = true, s.follow(ctx, gate, name, rights, nil); err == nil {
				err = s.follow(ctx, readsPrefix+gate, name, reads(rights), nil)
			}
		}
		if err != nil {
			break
		}
	}
	return changed, err
}

// gives reports whether a role has exactly these privileges of its own.
func (r roles) gives(name string, privileges []Privilege) bool {
	return r.has(name) && len(without(r[name].Own, privileges))+len(without(privileges, r[name].Own)) == 0
}

// bequeath gives each gated role for good what its gate has, less what the operator has just taken from the grants.
func (s *survey) bequeath(ctx context.Context) error {
	return call.InParallel(ctx, s.roles.gates(), func(ctx context.Context, gate string) error {
		held, rights := receiverOf(gate), slices.Clone(s.roles[gate].Own)
		grants := Login{Privileges: s.grantsOf([]string{held})}
		for i, p := range rights {
			rights[i].Actions = slices.DeleteFunc(slices.Clone(p.Actions), func(a string) bool { return !grants.Allows(s.db, *p.Resource.Collection, a) })
		}
		return s.changePrivileges(ctx, "grantPrivilegesToRole", held, slices.DeleteFunc(rights, isEmpty))
	})
}

func isEmpty(p Privilege) bool { return len(p.Actions) == 0 }
