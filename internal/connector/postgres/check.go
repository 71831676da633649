package postgres

import (
	"context"
	_ "embed"
	"errors"
	"fmt"
	"slices"

	"github.com/tidemark/tidemark/internal/connector/postgres/catalog"
	"github.com/tidemark/tidemark/internal/connector/postgres/replay"
	"github.com/tidemark/tidemark/internal/connector/postgres/state"
	"github.com/tidemark/tidemark/internal/connector/postgres/store"
	"github.com/tidemark/tidemark/internal/core/side"
)

// A fix is either SQL that runs as it is printed and harms nothing, or a sentence in lower case.
var (
	// standingChecks and fenceChecks must hold throughout a migration, startChecks and serverChecks before its slot is made, and switchChecks at a cutover.
	//go:embed sql/standing_checks.sql
	standingChecks string
	//go:embed sql/fence_checks.sql
	fenceChecks string
	//go:embed sql/start_checks.sql
	startChecks string
	//go:embed sql/server_checks.sql
	serverChecks string
	//go:embed sql/switch_checks.sql
	switchChecks string
	//go:embed sql/role_checks.sql
	roleChecks string
)

// Check implements side.Lifecycle.
func (s *Side) Check(ctx context.Context) ([]side.Problem, error) {
	relations, problems, err := s.checkStanding(ctx)
	if err != nil {
		return nil, err
	}
	more, err := s.checkStart(ctx, relations)
	if err != nil {
		return nil, err
	}
	problems = append(problems, more...)
	problems = append(problems, s.checkSender(ctx, problems)...)
	if more, err = s.checkFamilySizes(ctx, relations, problems); err != nil {
		return nil, err
	}
	problems = append(problems, more...)
	installed, err := s.State.Installed(ctx)
	if installed {
		err = s.State.Vacant(ctx)
	}
	switch occupied, ok := errors.AsType[*state.OccupiedError](err); {
	case ok && !occupied.Finished:
		return append(problems, side.Problem{Text: occupied.Error(), Fix: "finish or abort that migration"}), nil
	case ok || state.Code(err) == state.InsufficientPrivilege: // the schema is another user's, which fenceChecks has said
		return problems, nil
	}
	return problems, err
}

func refuses(problems []side.Problem) bool {
	return slices.ContainsFunc(problems, func(p side.Problem) bool { return !p.Warning })
}

// checkSender tries a replication connection, unless there is a refusal already, which may be why it would fail.
func (s *Side) checkSender(ctx context.Context, known []side.Problem) []side.Problem {
	if refuses(known) {
		return nil
	}
	if _, err := s.Slot.Timeline(ctx); err != nil {
		return []side.Problem{{
			Text: "the server takes no replication connection: " + err.Error(),
			Fix:  "connect to the primary itself, not through a pooler or a proxy, as a user who may replicate",
		}}
	}
	return nil
}

func (s *Side) checkStart(ctx context.Context, relations map[string]*catalog.Relation) ([]side.Problem, error) {
	problems, err := s.Problems(ctx, store.OIDsOf(relations), startChecks, roleChecks, serverChecks, switchChecks)
	if err != nil {
		return nil, err
	}
	crossings, err := s.crossings(ctx, store.OIDsOf(relations))
	if err != nil {
		return nil, err
	}
	problems = append(problems, crossingProblems(crossings)...)
	connections, err := s.CheckConnections(ctx)
	if err != nil {
		return nil, err
	}
	confinements, err := s.CheckConfinement(ctx, store.OIDsOf(relations))
	if err != nil {
		return nil, err
	}
	keepers, err := s.State.CheckKeepers(ctx)
	if err != nil {
		return nil, err
	}
	indexes, err := s.indexWarnings(ctx)
	if err != nil {
		return nil, err
	}
	settings, err := s.CheckSettings(ctx, relations)
	return slices.Concat(problems, indexes, connections, confinements, keepers, settings, s.CheckStandby(ctx), replay.ExcludedProblems(relations)), err
}

// checkStanding also returns the tables that fit.
func (s *Side) checkStanding(ctx context.Context) (map[string]*catalog.Relation, []side.Problem, error) {
	relations, problems, err := s.DescribeConfigured(ctx)
	if err != nil {
		return nil, nil, err
	}
	tables := store.OIDsOf(relations)
	server, err := s.Problems(ctx, tables, standingChecks, fenceChecks)
	if err != nil {
		return nil, nil, err
	}
	grants, err := s.State.StuckGrants(ctx, tables, s.Config.Readers)
	return relations, slices.Concat(problems, server, grants), err
}

// requireSound fails on the first standing problem that is no warning.
func (s *Side) requireSound(ctx context.Context) ([]uint32, error) {
	relations, problems, err := s.checkStanding(ctx)
	if i := slices.IndexFunc(problems, func(p side.Problem) bool { return !p.Warning }); i >= 0 {
		return nil, problemError(problems[i])
	}
	return store.OIDsOf(relations), err
}

// requireClosable fails if closing the tables would not stop all writes to them, or would stop those to another table, or if replay could not write them.
func (s *Side) requireClosable(ctx context.Context, tables []uint32) error {
	problems, err := side.FindProblems(ctx,
		func(ctx context.Context) ([]side.Problem, error) { return s.Problems(ctx, tables, switchChecks) },
		func(ctx context.Context) ([]side.Problem, error) { return s.CheckOwners(ctx, tables) },
		s.State.CheckKeepers,
	)
	if len(problems) > 0 {
		return problemError(problems[0])
	} else if err != nil {
		return err
	}
	crossings, err := s.crossings(ctx, tables)
	if i := slices.IndexFunc(crossings, func(c crossing) bool { return c.Inward && !c.Moved }); i >= 0 {
		return problemError(crossings[i].problem())
	}
	return err
}

func problemError(p side.Problem) error {
	if p.Table != "" {
		return fmt.Errorf("table %q: %s (fix: %s)", p.Table, p.Text, p.Fix)
	}
	return fmt.Errorf("%s (fix: %s)", p.Text, p.Fix)
}
