package fence

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/tidemark/tidemark/internal/connector/mongo/access"
	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/core/side"
)

// This file has replay and the copy bypass the validators that Tidemark has made, and no others.

// BypassAction is the privilege for that.
const BypassAction = "bypassDocumentValidation"

// keepBypass follows the validators of a standby that has had Tidemark's.
func (s *Keeper) keepBypass(ctx context.Context, st *store.State) error {
	if !st.Served && !st.Bypass || st.Step != side.Standby {
		return nil
	}
	catalog, err := s.shaper.Catalog(ctx)
	if err != nil {
		return err
	}
	return s.noteBypass(ctx, st, catalog)
}

// noteBypass does nothing while Tidemark's user lacks the right, of which Check tells.
func (s *Keeper) noteBypass(ctx context.Context, st *store.State, catalog map[string]store.CatalogEntry) error {
	others := slices.DeleteFunc(slices.Sorted(maps.Keys(s.Tables)), func(name string) bool {
		_, ours := catalog[name].OwnValidator()
		return ours
	})
	if !st.Bypass {
		if login, err := access.ReadLogin(ctx, s.Admin); err != nil || !login.Allows(s.DB.Name(), "", BypassAction) {
			return err
		}
	} else if slices.Equal(others, st.Unbypassed) {
		return nil
	}
	_, err := s.ChangeState(ctx, func(now *store.State) error {
		now.Bypass, now.Unbypassed = true, others
		return now.In(s.Config.Migration)
	})
	if err != nil || st.Step != side.Standby {
		return err
	}
	return s.Barrier(ctx, store.AbandonedAfter) // No lane goes on under an earlier view.
}

// BypassProblems asks for the right to bypass. A migration that began without it goes on, if it accepts that.
func (s *Keeper) BypassProblems(login access.Login, running bool) []side.Problem {
	if login.Allows(s.DB.Name(), "", BypassAction) {
		return nil
	}
	return []side.Problem{{
		Text: fmt.Sprintf("user %s lacks the privilege %s, so the validators would take values that block a rollback", login.Users[0], BypassAction),
		Fix:  login.Grant("tidemark_bypass_"+s.DB.Name(), fmt.Sprintf(`{resource: {db: %q, collection: ""}, actions: [%q]}`, s.DB.Name(), BypassAction)), Warning: running,
	}}
}

// BypassRisks refuses the next cutover of a migration that began without the right to bypass.
func (s *Keeper) BypassRisks(ctx context.Context) ([]side.Problem, error) {
	v, err := s.ReadScope(ctx, store.Scope{})
	if err != nil || v.In(s.Config.Migration) != nil || v.Bypass {
		return nil, err
	}
	login, err := access.ReadLogin(ctx, s.Admin)
	if err != nil || len(login.Users) == 0 {
		return nil, err
	}
	risks := s.BypassProblems(login, false)
	for i := range risks {
		risks[i].Lost = "no_bypass"
	}
	return risks, nil
}
