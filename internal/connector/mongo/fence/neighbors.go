package fence

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"go.mongodb.org/mongo-driver/v2/mongo/options"

	"github.com/tidemark/tidemark/internal/connector/mongo/access"
	"github.com/tidemark/tidemark/internal/connector/mongo/call"
	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/core/mapping"
	"github.com/tidemark/tidemark/internal/core/side"
)

// This file finds who else uses the cluster, and whom the write block would therefore harm.

// blockNeeds are the rights to work the write block.
var blockNeeds = []store.Need{
	{Actions: []string{"bypassWriteBlockingMode", "listDatabases", BlockCommand}},
	{DB: "config", Collection: BlockRecords, Actions: []string{"find"}},
}

// otherCollections lists those of the database that are not behind the fence, and that somebody may be using.
func (s *Keeper) otherCollections(ctx context.Context, st *store.State) ([]string, error) {
	listing, err := call.ListOnce(ctx, s.DB)
	if err != nil {
		return nil, err
	}
	var others []string
	for _, c := range listing {
		if s.Tables[c.Name] == nil && !slices.Contains(st.Closed(), c.Name) && c.Type != "view" && !strings.HasPrefix(c.Name, "system.") && !strings.HasPrefix(c.Name, mapping.ReservedPrefix) {
			others = append(others, c.Name)
		}
	}
	slices.Sort(others)
	return s.withoutUnused(ctx, st, others)
}

// otherDatabases lists those that exist, and those in which a user may write. The block would keep that user from making them.
func (s *Keeper) otherDatabases(ctx context.Context, st *store.State) ([]string, error) {
	names, err := s.Client.ListDatabaseNames(ctx, store.Doc(), options.ListDatabases().SetAuthorizedDatabases(false))
	if err != nil {
		return nil, err
	}
	granted, err := s.Access(st).WrittenDatabases(ctx)
	return slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(append(names, granted...)))), func(name string) bool {
		return name == s.DB.Name() || slices.Contains(access.OwnDatabases, name)
	}), err
}

// sole reports whether the write block can be used, and would harm nobody.
func (s *Keeper) sole(ctx context.Context, st *store.State) (bool, error) {
	// Behind routers `fence: gateway` cannot set it in a pause, so it serves only if it stands.
	if s.Config.Aborted || len(s.Config.MovedUsers) > 0 || s.Config.GatewayFence && s.Sharded() && st.Revision > 0 && !st.Block.Standing {
		return false, nil
	}
	login, err := access.ReadLogin(ctx, s.Admin)
	if err != nil || len(login.Users) == 0 || s.RightsProblems(login, blockNeeds...) != nil {
		return false, err
	}
	for _, list := range []func(context.Context, *store.State) ([]string, error){s.otherCollections, s.otherDatabases} {
		if others, err := list(ctx, st); err != nil || len(others) > 0 {
			return false, err
		}
	}
	return true, nil
}

// NoteNeighbors stores whether the migration has the cluster to itself, so that a pause need not look.
func (s *Keeper) NoteNeighbors(ctx context.Context, st *store.State) (*store.State, error) {
	sole, err := s.sole(ctx, st)
	if err != nil || sole == st.Block.Sole {
		return st, err
	}
	return s.ChangeState(ctx, func(now *store.State) error {
		now.Block.Sole = sole
		return now.At(s.Config.Migration, st.Fence())
	})
}

// FenceRisks lists what keeps the fence from stopping everyone. A migration that an earlier release began was never asked, and goes on.
func (s *Keeper) FenceRisks(ctx context.Context) ([]side.Problem, error) {
	v, err := s.ReadView(ctx)
	running := err == nil && v.In(s.Config.Migration) == nil
	if err != nil || running && !v.Asked {
		return nil, err
	}
	login, err := access.ReadLogin(ctx, s.Admin)
	if err != nil || len(login.Users) == 0 {
		return nil, err
	}
	var risks []side.Problem
	if s.Config.GatewayFence && !login.Allows(s.DB.Name(), "", "createRole") { // Where roles would have served, the file has given them up by name.
		risks = append(risks, side.Problem{
			Lost: "gateway_fence", Fix: "where MongoDB allows commands on roles, grant those and remove `fence: gateway`",
			Text: "with `fence: gateway` any user who connects to MongoDB directly can read old values while it is not live",
		})
	}
	if s.Config.GatewayFence && running && !v.Block.Standing {
		return risks, nil
	}
	ofBlock, err := s.blockRisks(ctx, &v.State, login, running)
	return append(risks, ofBlock...), err
}

// blockRisks says what keeps the write block from being used.
func (s *Keeper) blockRisks(ctx context.Context, st *store.State, login access.Login, running bool) ([]side.Problem, error) {
	if len(s.Config.MovedUsers) > 0 { // An earlier wave's collections are live here, and nothing can change that.
		return nil, nil
	}
	unblocked := "a user whom the roles have yet to stop, such as one that has just been made,"
	if s.Config.GatewayFence {
		unblocked = "any user who connects directly"
	}
	unblocked = "without MongoDB's write block " + unblocked + " can have writes to the closed side acknowledged that are not carried over"
	collections, err := s.otherCollections(ctx, st)
	if err != nil || len(collections) > 0 && !running { // Only a migration's plan says whether they are an earlier wave's.
		return nil, err
	}
	if len(collections) > 0 {
		return []side.Problem{{
			Lost: "shared_database", Fix: "migrate into a cluster that holds nothing else",
			Text: fmt.Sprintf("the database has other collections, %s. A snapshot session that begins on one before a cutover reads old values after it, "+
				"and a rollback ends the application's cursors and transactions there. And %s", someOf(collections), unblocked),
		}}, nil
	}
	if lacking := s.RightsProblems(login, blockNeeds...); lacking != nil {
		return []side.Problem{{
			Lost: "no_write_block", Text: lacking[0].Text + ", and " + unblocked, Fix: strings.ReplaceAll(lacking[0].Fix, "tidemark_rights_", "tidemark_block_"),
		}}, nil
	}
	databases, err := s.otherDatabases(ctx, st)
	if err != nil || len(databases) == 0 {
		return nil, err
	}
	return []side.Problem{{
		Lost: "shared_cluster", Fix: "migrate into a cluster that holds nothing else",
		Text: fmt.Sprintf("the cluster has other databases, or users who may write in them: %s. The write block would stop those too, and %s", someOf(databases), unblocked),
	}}, nil
}

// withoutUnused leaves out the empty collections of the tables that have left the plan, or an earlier one.
func (s *Keeper) withoutUnused(ctx context.Context, st *store.State, collections []string) (used []string, err error) {
	for _, name := range collections {
		if slices.Contains(st.Released, name) || slices.Contains(st.Unused, name) {
			if empty, err := s.IsEmpty(ctx, name); err != nil {
				return nil, err
			} else if empty {
				continue
			}
		}
		used = append(used, name)
	}
	return used, nil
}

// someOf quotes the first few names.
func someOf(names []string) string {
	const most = 3
	text := strings.Trim(fmt.Sprintf("%q", names[:min(len(names), most)]), "[]")
	if len(names) > most {
		text += fmt.Sprintf(" and %d more", len(names)-most)
	}
	return text
}
