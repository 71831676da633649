package fence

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
	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/core/mapping"
	"github.com/tidemark/tidemark/internal/core/side"
)

// This file finds who else uses the cluster, and whom the write block would therefore harm. Only the
// operator's word takes away a block that is in use. Until then such a neighbor holds up the next switch.

// The names of the risks.
const (
	sharedDatabase = "shared_database"
	sharedCluster  = "shared_cluster"
	noWriteBlock   = "no_write_block"
	// otherWriters has the block used beside data whose writers Tidemark cannot see, or on shards cannot hush. The others do without it.
	otherWriters = "other_writers"
)

// blockNeeds are the rights to work the write block.
var blockNeeds = []store.Need{
	{Actions: []string{access.PassAction, "listDatabases", BlockCommand}},
	{DB: "config", Collection: BlockRecords, Actions: []string{"find"}},
}

// otherCollections lists those of the database that are not behind the fence, and that somebody may be using.
func (s *Keeper) otherCollections(ctx context.Context, st *store.State) ([]string, error) {
	listing, err := call.ListOnce(ctx, s.DB)
	if err != nil {
		return nil, err
	}
	var others []string
	fenced := slices.Concat(st.Closed(), s.Config.Declared)
	for _, c := range listing {
		if s.Tables[c.Name] == nil && !slices.Contains(fenced, c.Name) && c.Type != "view" && !strings.HasPrefix(c.Name, "system.") && !strings.HasPrefix(c.Name, mapping.ReservedPrefix) {
			others = append(others, c.Name)
		}
	}
	slices.Sort(others)
	return s.withoutUnused(ctx, st, others)
}

func (s *Keeper) otherDatabases(ctx context.Context) ([]string, error) {
	names, err := s.Client.ListDatabaseNames(ctx, store.Doc(), options.ListDatabases().SetAuthorizedDatabases(false))
	return slices.DeleteFunc(names, func(name string) bool { return !s.isOtherDatabase(name) }), err
}

func (s *Keeper) isOtherDatabase(name string) bool {
	return name != s.DB.Name() && !slices.Contains(access.OwnDatabases, name)
}

func (s *Keeper) accepts(risk string) bool { return slices.Contains(s.Config.Accepted, risk) }

func (s *Keeper) mayGoWithoutBlock() bool {
	return slices.ContainsFunc([]string{sharedDatabase, sharedCluster, noWriteBlock}, s.accepts)
}

// obstacle is something that keeps the write block from being used.
type obstacle struct {
	risk, cause string
	// stopped are the users who need a pass. If there are none, and no fix, the operator must vouch for the writers.
	stopped []access.UserName
	fix     string
}

func (o obstacle) unseen() bool { return len(o.stopped) == 0 && o.fix == "" }

// usersBeside returns the users' side of the fence. An ended migration's collections are not behind it.
func (s *Keeper) usersBeside(st *store.State) access.Users {
	if st.HasReleased() {
		st = &store.State{}
	}
	return s.Access(st)
}

// obstacles finds them all if it is thorough. Otherwise it stops at the first, and does not look into the roles where nobody holds a pass.
func (s *Keeper) obstacles(ctx context.Context, st *store.State, thorough bool) (found []obstacle, err error) {
	login, err := access.ReadLogin(ctx, s.Admin)
	if err != nil {
		return nil, err
	} else if len(login.Users) == 0 {
		return []obstacle{{risk: noWriteBlock, cause: "Tidemark has not logged in", fix: "name its user in target.url"}}, nil
	}
	if lacking := s.RightsProblems(login, blockNeeds...); lacking != nil {
		found = []obstacle{{risk: noWriteBlock, cause: lacking[0].Text, fix: strings.ReplaceAll(lacking[0].Fix, "tidemark_rights_", "tidemark_block_")}}
		if !thorough {
			return found, nil
		}
	}
	entitled, users := found == nil, s.usersBeside(st)
	note := func(risk, cause string, w access.Writers) {
		if len(w.Stopped) > 0 || !w.Passed && (!s.accepts(otherWriters) || s.accepts(risk)) {
			found = append(found, obstacle{risk: risk, cause: cause, stopped: w.Stopped})
		}
	}
	collections, err := s.otherCollections(ctx, st)
	if err != nil {
		return nil, err
	}
	var elsewhere map[string]access.Writers
	if entitled {
		if elsewhere, err = users.Elsewhere(ctx); err != nil {
			return nil, err
		}
	}
	if len(collections) > 0 {
		var writers access.Writers
		if thorough || elsewhere[s.DB.Name()].Passed || s.accepts(otherWriters) {
			if writers, _, err = users.Beside(ctx, collections); err != nil {
				return nil, err
			}
		}
		note(sharedDatabase, "the database has other collections, "+someOf(collections), writers)
	}
	if !entitled || found != nil && !thorough {
		return found, nil
	}
	databases, err := s.otherDatabases(ctx)
	var shared []string
	all := access.Writers{Passed: true}
	for _, name := range slices.Compact(slices.Sorted(slices.Values(slices.AppendSeq(databases, maps.Keys(elsewhere))))) {
		if w := elsewhere[name]; s.isOtherDatabase(name) && (len(w.Stopped) > 0 || !w.Passed || s.Sharded()) { // Tidemark cannot hush those.
			shared, all.Passed = append(shared, name), false
			all.Stopped = append(all.Stopped, slices.DeleteFunc(w.Stopped, func(user access.UserName) bool { return slices.Contains(all.Stopped, user) })...)
		}
	}
	note(sharedCluster, "the cluster has other databases, or users who may write in them: "+someOf(shared), all)
	return found, err
}

// waived reports whether the operator has chosen to do without the block, for one of these causes.
func (s *Keeper) waived(obstacles []obstacle) bool {
	return slices.ContainsFunc(obstacles, func(o obstacle) bool { return s.accepts(o.risk) })
}

// usable reports whether the write block can be used, and would harm nobody.
func (s *Keeper) usable(ctx context.Context, st *store.State) (bool, error) {
	if s.Config.Aborted {
		return false, nil
	}
	obstacles, err := s.obstacles(ctx, st, false)
	return err == nil && len(obstacles) == 0, err
}

// noteNeighbors stores whether the block is in use, so that a pause need not look.
func (s *Keeper) noteNeighbors(ctx context.Context, st *store.State) (_ *store.State, err error) {
	used := st.Block.Used
	if !used || s.Config.Aborted {
		used, err = s.usable(ctx, st)
	} else if s.mayGoWithoutBlock() {
		var obstacles []obstacle
		obstacles, err = s.obstacles(ctx, st, true)
		used = !s.waived(obstacles)
	}
	var others []string
	if err == nil && used && s.Sharded() {
		others, err = s.otherCollections(ctx, st)
	}
	beside := len(others) > 0
	if err != nil || used == st.Block.Used && beside == st.Block.Beside && st.Block.Standing == s.Config.GatewayFence {
		return st, err
	}
	return s.ChangeState(ctx, func(now *store.State) error {
		now.Block.Used, now.Block.Beside, now.Block.Standing = used, beside, s.Config.GatewayFence
		return now.At(s.Config.Migration, st.Fence())
	})
}

// refuseNewNeighbors fails if a switch would have to work a block that has since met an obstacle.
func (s *Keeper) refuseNewNeighbors(ctx context.Context, st *store.State) error {
	if !st.Block.Used {
		return nil
	}
	obstacles, err := s.obstacles(ctx, st, true)
	if err != nil || s.waived(obstacles) {
		return err
	}
	problems := s.blockRisks(obstacles, true)
	for i, p := range problems {
		problems[i].Fix += fmt.Sprintf("; or accept the risk with `%s`", human.Command("waive", p.Lost))
	}
	if refused := store.Refusal(problems); refused != nil {
		return side.UnfenceableError{Err: refused}
	}
	return nil
}

// FenceRisks lists what keeps the fence from stopping everyone.
func (s *Keeper) FenceRisks(ctx context.Context) ([]side.Problem, error) {
	v, err := s.ReadView(ctx)
	if err != nil {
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
	obstacles, err := s.obstacles(ctx, &v.State, true)
	if err != nil {
		return nil, err
	}
	if s.waived(obstacles) { // The others then make no difference.
		obstacles = slices.DeleteFunc(obstacles, func(o obstacle) bool { return !s.accepts(o.risk) })
	}
	mixed, err := s.mixedLogins(ctx, &v.State)
	return slices.Concat(risks, s.blockRisks(obstacles, v.In(s.Config.Migration) == nil && !s.waived(obstacles)), mixed), err
}

// blockRisks words the obstacles. With choices, each of whose writers none was seen is followed by the other way past it.
func (s *Keeper) blockRisks(obstacles []obstacle, choices bool) (risks []side.Problem) {
	unblocked := "a user whom the roles have yet to stop, such as one that has just been made,"
	if s.Config.GatewayFence {
		unblocked = "any user who connects directly"
	}
	unblocked += " can have writes to the closed side acknowledged that are not carried over"
	vouch := "give every plain driver that writes there the privilege " + access.PassAction
	if s.Sharded() {
		vouch += ", and stop its transactions across shards for the start and for any rollback, since the block and those can hold each other up"
	}
	for _, o := range obstacles {
		risk := side.Problem{Lost: o.risk, Text: o.cause + ", and without MongoDB's write block " + unblocked, Fix: o.fix}
		if len(o.stopped) > 0 {
			risk.Text = fmt.Sprintf("%s. MongoDB's write block would stop %s there, and without it %s", o.cause, someUsers(o.stopped), unblocked)
			risk.Fix = "give them a pass: " + access.GrantPass(o.stopped)
		} else if o.unseen() {
			risk.Text = fmt.Sprintf("%s. Tidemark cannot make sure that MongoDB's write block spares their writers, and without it %s", o.cause, unblocked)
			risk.Fix = fmt.Sprintf("%s, and keep the block by accepting %q", vouch, otherWriters)
		}
		risks = append(risks, risk)
	}
	if choices && slices.ContainsFunc(obstacles, obstacle.unseen) {
		risks = append(risks, side.Problem{Lost: otherWriters, Text: "the write block may stop the writers of that other data", Fix: vouch})
	}
	return risks
}

// mixedLogins finds the users who work both in the migrated collections and outside them.
func (s *Keeper) mixedLogins(ctx context.Context, st *store.State) ([]side.Problem, error) {
	collections, err := s.otherCollections(ctx, st)
	if err != nil {
		return nil, err
	}
	_, mixed, err := s.usersBeside(st).Beside(ctx, collections)
	if err != nil || len(mixed) == 0 {
		return nil, err
	}
	return []side.Problem{{
		Lost: sharedDatabase,
		Text: fmt.Sprintf("the migrated collections have no login of their own, since %s can use them and also other collections, or a pass. "+
			"A snapshot session that begins on another collection before a cutover then reads old values after it, a rollback ends the application's cursors and transactions there, "+
			"and a router with old rights lets a pass write to the closed side", someUsers(mixed)),
		Fix: "until finish, give each user rights either to the migrated collections or to the others, and a pass only with the others, as docs/mongodb.md#moving-in-waves shows",
	}}, nil
}

func someUsers(users []access.UserName) string {
	var names []string
	for _, user := range users {
		names = append(names, user.String())
	}
	return someOf(names)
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
