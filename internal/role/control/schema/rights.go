package schema

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/role/control/migration"
)

// Under `fence: gateway` the application has no user on the target, so the plan has its rights on the source.

// bansOf returns a plan's Bans with those of its own tables as the source has them now. They stay as they are once it has none of the users.
func bansOf(ctx context.Context, sides *plan.Sides) (side.Bans, error) {
	source := sides.Source.As.TableFencer
	if source == nil || !sides.File.Target.GatewayFence {
		return sides.Bans, nil
	}
	found, err := source.Bans(ctx)
	if err != nil {
		return nil, fmt.Errorf("read the application's rights: %w", err)
	}
	bans := side.Bans{}
	maps.Copy(bans, sides.Bans)
	for table, users := range found {
		if bans[table] = users; len(slices.Concat(slices.Collect(maps.Values(users))...)) == 0 {
			delete(bans, table)
		}
	}
	return bans, nil
}

// followRights stores a grant or a revoke in the plan, and reports whether there was one.
func (f *Follower) followRights(ctx context.Context) (changed bool, _ error) {
	if err := f.revising.Acquire(ctx); err != nil {
		return false, err
	}
	defer f.revising.Release()
	now, err := f.term.Situation(ctx)
	if state := now.State; err != nil || state.Stage != plan.Running || state.Switch != nil || state.Halt.Is(plan.RecordBehind) || state.Halt.Is(plan.SourceDataLost) {
		return false, err
	}
	bans, err := bansOf(ctx, now.Sides)
	if err != nil || maps.EqualFunc(bans, now.Sides.Bans, func(a, b map[string][]record.OpKind) bool { return maps.EqualFunc(a, b, slices.Equal) }) {
		return false, err
	}
	if err := f.warden.ConfirmPlan(ctx, now); err != nil {
		return false, err
	}
	return true, f.term.Decide(ctx, now, withBans(now.Sides.Plan, bans, "noted the application's rights on the source"))
}

func withBans(p *plan.Plan, bans side.Bans, note string) migration.RightsChanged {
	revised := *p
	revised.KeepNextQuiet()
	revised.Bans, revised.Revision = bans, p.Revision+1
	return migration.RightsChanged{Plan: &revised, Note: note}
}

// Allow implements api.Allow.
func (f *Follower) Allow(ctx context.Context, request api.AllowRequest) (api.Nothing, error) {
	var banned []record.OpKind
	for kind, name := range record.OpNames {
		if !slices.Contains(request.Ops, name) {
			banned = append(banned, record.OpKind(kind))
		}
	}
	if i := slices.IndexFunc(request.Ops, func(op string) bool { return !slices.Contains(record.OpNames, op) }); i >= 0 {
		return api.Nothing{}, fmt.Errorf("%q is not one of %q", request.Ops[i], record.OpNames)
	}
	state, err := f.term.Refresh(ctx)
	if err != nil {
		return api.Nothing{}, err
	}
	p, err := f.term.Plan(ctx)
	switch {
	case err != nil:
		return api.Nothing{}, err
	case !p.Matches(state.State):
		return api.Nothing{}, migration.ErrOvertaken
	case state.Halt.Is(plan.RecordBehind):
		return api.Nothing{}, errors.New(state.Halt.String())
	}
	finished := slices.Contains(p.MovedNames(), request.Table)
	if slices.Contains(record.Names(record.WithEmbedded(p.Tables)), request.Table) {
		finished = state.Over() && state.Live == side.Target
	}
	if !finished {
		return api.Nothing{}, fmt.Errorf("no finished migration has moved a table %q; until finish, grant and revoke on the source", request.Table)
	}
	bans := side.Bans{}
	maps.Copy(bans, p.Bans)
	bans[request.Table] = map[string][]record.OpKind{side.Anybody: banned}
	_, err = f.term.Apply(ctx, withBans(p, bans, fmt.Sprintf("allowed %q on table %q", request.Ops, request.Table)))
	return api.Nothing{}, err
}
