package access

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/tidemark/tidemark/internal/connector/mongo/call"
	"github.com/tidemark/tidemark/internal/core/side"
)

// Ungated finds the users whose roles the fence would have to take, and says how each gets a gated one.
func (f Fence) Ungated(ctx context.Context) ([]side.Problem, error) {
	s, err := f.survey(ctx)
	if err != nil {
		return nil, err
	}
	holders := map[string][]UserName{}
	for _, user := range s.users {
		for _, own := range append(s.held(user), s.owed(user)...) {
			if s.fenced(user) && s.reaches(s.roles[own].Privileges, closedActions) {
				holders[own] = append(holders[own], user.Name)
			}
		}
	}
	if len(holders) == 0 {
		return nil, nil
	}
	var held, commands []string
	printable := true
	for _, own := range slices.Sorted(maps.Keys(holders)) {
		held = append(held, fmt.Sprintf("%s holds %s", holders[own][0], own))
		if more := len(holders[own]) - 1; more > 0 {
			held[len(held)-1] += fmt.Sprintf(" (and %d more)", more)
		}
		// The commands would cost such a role's holders their other collections, or free them from its restrictions.
		elsewhere := len(s.rest) > 0 && s.just(s.rest).reaches(s.roles[own].Privileges, rowActions)
		printable = printable && !elsewhere && len(s.roles[own].Restrictions) == 0
		commands = append(commands, s.createGated(own))
		for _, user := range holders[own] {
			commands = append(commands, s.replaceRole(user, RoleName{own, s.db}, gatedName(own)))
		}
	}
	fix := "give them gated roles, which keep any rights to other collections and any authenticationRestrictions, as docs/mongodb.md#gated-roles shows"
	if printable {
		fix = "give them gated roles: " + strings.Join(commands, "; ")
	}
	return []side.Problem{{
		Lost: "ungated_roles", Fix: fix,
		Text: fmt.Sprintf("%s, which the fence would have to take away. Revoking such a role then does nothing while MongoDB is closed, "+
			"and one that covers the whole database reaches Tidemark's record and any copy that an abort keeps", strings.Join(held, ", ")),
	}}, nil
}

// rightless warns before the start of an application user whom a cutover would not let in, as when the name of its grants is misspelt.
func (s *survey) rightless() (problems []side.Problem) {
	for _, user := range s.users {
		if s.Config.Migration == "" && s.among(s.Config.AppUsers, user) && !s.could(user, rowActions) && !s.reaches(s.outer.privileges(user.rolesIn("admin")), rowActions) {
			problems = append(problems, side.Problem{
				Text: fmt.Sprintf("application user %s could use no migrated collection after a cutover", user.Name), Warning: true,
				Fix: fmt.Sprintf("give it a role ROLE of %q, and put its rights in a role named %sROLE, as docs/mongodb.md#gated-roles shows", s.db, grantsPrefix),
			})
		}
	}
	return problems
}

// gatedName is the name that is proposed for the gated role that replaces another.
func gatedName(own string) string { return "gated_" + own }

// createGated returns the commands that make it, unless it exists.
func (s *survey) createGated(own string) string {
	return fmt.Sprintf(`%s.getRole(%q) || %[1]s.createRole({role: %[2]q, roles: [], privileges: []}); %[1]s.getRole(%[3]q) || %[1]s.createRole({role: %[3]q, roles: [%[4]q], privileges: []})`,
		call.ShellDB(s.db), gatedName(own), grantsPrefix+gatedName(own), own)
}

// replaceRole returns the commands that give a user a role of the database in place of another.
func (s *survey) replaceRole(user UserName, old RoleName, instead string) string {
	return fmt.Sprintf(`%s.grantRolesToUser(%q, [{role: %q, db: %q}]); %[1]s.revokeRolesFromUser(%[2]q, [{role: %[5]q, db: %[6]q}])`,
		call.ShellDB(user.DB), user.User, instead, s.db, old.Role, old.DB)
}
