package mongo

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"go.mongodb.org/mongo-driver/v2/mongo/options"

	"github.com/tidemark/tidemark/internal/base/human"
	"github.com/tidemark/tidemark/internal/connector/mongo/access"
	"github.com/tidemark/tidemark/internal/connector/mongo/call"
	"github.com/tidemark/tidemark/internal/core/mapping"
	"github.com/tidemark/tidemark/internal/core/side"
)

// This file finds who else uses the cluster, and whom the write block would therefore harm.

// blockNeeds are the rights to work the write block.
var blockNeeds = []need{
	{actions: []string{"bypassWriteBlockingMode", "listDatabases", blockCommand}},
	{db: "config", collection: blockRecords, actions: []string{"find"}},
}

// otherCollections lists those of the database that are not behind the fence, an earlier wave's too.
// That of a table which has left the plan counts only once it has a document.
func (f *fence) otherCollections(ctx context.Context, st *state) ([]string, error) {
	listing, err := call.ListOnce(ctx, f.db)
	if err != nil {
		return nil, err
	}
	var others []string
	for _, c := range listing {
		skip := f.tables[c.Name] != nil || slices.Contains(st.closed(), c.Name) || c.Type == "view" ||
			strings.HasPrefix(c.Name, "system.") || strings.HasPrefix(c.Name, mapping.ReservedPrefix)
		if !skip && slices.Contains(st.Released, c.Name) {
			if skip, err = f.isEmpty(ctx, c.Name); err != nil {
				return nil, err
			}
		}
		if !skip {
			others = append(others, c.Name)
		}
	}
	others = slices.AppendSeq(others, maps.Keys(f.config.MovedUsers))
	slices.Sort(others)
	return slices.Compact(others), nil
}

// otherDatabases lists those that exist, and those in which a user may write. The block would keep that user from making them.
func (f *fence) otherDatabases(ctx context.Context, st *state) ([]string, error) {
	names, err := f.client.ListDatabaseNames(ctx, doc(), options.ListDatabases().SetAuthorizedDatabases(false))
	if err != nil {
		return nil, err
	}
	granted, err := f.access(st).WrittenDatabases(ctx)
	return slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(append(names, granted...)))), func(name string) bool {
		return name == f.db.Name() || slices.Contains(access.OwnDatabases, name)
	}), err
}

// blockObstacles names what keeps the migration from using the write block, as a risk. It gives only the first,
// since whoever accepts that has accepted all the harm of the later ones.
func (f *fence) blockObstacles(ctx context.Context, st *state, login access.Login) ([]side.Problem, error) {
	const unblocked = "without MongoDB's write block the closed side can acknowledge writes that are not carried over: " +
		"those of a user who has just been made or is defined on a shard, and any through a router that has lost the config servers"
	const alone = "migrate in one wave, into a cluster that holds nothing else"
	collections, err := f.otherCollections(ctx, st)
	if err != nil {
		return nil, err
	}
	if len(collections) > 0 {
		return []side.Problem{{
			Lost: "shared_database", Fix: alone,
			Text: fmt.Sprintf("the database has other collections, %s. A snapshot session that begins on one before a cutover reads old values after it, "+
				"and a rollback ends the application's cursors and transactions there. And %s", someOf(collections), unblocked),
		}}, nil
	}
	if lacking := f.rightsProblems(login, blockNeeds...); lacking != nil {
		return []side.Problem{{
			Lost: "no_write_block", Text: lacking[0].Text + ", and " + unblocked, Fix: strings.ReplaceAll(lacking[0].Fix, "tidemark_rights_", "tidemark_block_"),
		}}, nil
	}
	databases, err := f.otherDatabases(ctx, st)
	if err != nil || len(databases) == 0 {
		return nil, err
	}
	return []side.Problem{{
		Lost: "shared_cluster", Fix: alone,
		Text: fmt.Sprintf("the cluster has other databases, or users who may write in them: %s. The write block would stop those too, and %s", someOf(databases), unblocked),
	}}, nil
}

// sole reports whether the write block can be used, and would harm nobody. If not, it returns the risk in that.
func (f *fence) sole(ctx context.Context, st *state) (bool, []side.Problem, error) {
	// Behind routers it waits for every transaction and cannot be called off, so it needs the right to end them.
	if f.config.Aborted || f.config.GatewayFence && f.sharded() {
		return false, nil, nil
	}
	login, err := access.ReadLogin(ctx, f.admin)
	if err != nil || len(login.Users) == 0 {
		return false, nil, err
	}
	obstacles, err := f.blockObstacles(ctx, st, login)
	return err == nil && len(obstacles) == 0, obstacles, err
}

// noteNeighbors stores whether the migration has the cluster to itself, so that a pause need not look.
// The block is given up only once that is accepted. Until then a closed side keeps it, and a live one cannot be frozen.
func (f *fence) noteNeighbors(ctx context.Context, st *state) (*state, error) {
	sole, risks, err := f.sole(ctx, st)
	if err != nil || sole == st.Block.Sole {
		return st, err
	}
	if len(risks) > 0 && !f.config.GatewayFence && !slices.Contains(f.config.AcceptLost, risks[0].Lost) {
		if st.Step == side.Standby {
			return st, nil
		}
		return st, fmt.Errorf("%s; remove the cause, or accept the risk with `%s`", risks[0].Text, human.Command("waive", risks[0].Lost))
	}
	return f.changeState(ctx, func(now *state) error {
		now.Block.Sole = sole
		return now.at(f.config.Migration, st.fence())
	})
}

// fenceRisks lists what keeps the fence from stopping everyone.
func (f *fence) fenceRisks(ctx context.Context) ([]side.Problem, error) {
	login, err := access.ReadLogin(ctx, f.admin)
	if err != nil || len(login.Users) == 0 {
		return nil, err
	}
	if f.config.GatewayFence {
		return []side.Problem{{
			Lost: "gateway_fence", Fix: "where MongoDB allows commands on roles, grant those and remove `fence: gateway`",
			Text: "with `fence: gateway` any user who connects to MongoDB directly can read old values while it is not live, and can have writes acknowledged that are not carried over",
		}}, nil
	}
	v, err := f.readView(ctx)
	if err != nil {
		return nil, err
	}
	return f.blockObstacles(ctx, &v.state, login)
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
