package mongo

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/tidemark/tidemark/internal/connector/mongo/access"
	"github.com/tidemark/tidemark/internal/core/side"
)

// wireVersion8 is MongoDB 8.0's, the first with the bulkWrite command.
const wireVersion8 = 25

func (s *Side) passes(ctx context.Context, check func(context.Context) ([]side.Problem, error)) error {
	problems, err := check(ctx)
	if err != nil {
		return err
	}
	return refusal(problems)
}

// Check lists what would stop the migration or its fence.
func (s *Side) Check(ctx context.Context) ([]side.Problem, error) {
	return s.checkFenceAnd(ctx, s.dataProblems)
}

func (s *Side) dataProblems(ctx context.Context) ([]side.Problem, error) {
	return side.FindProblems(ctx, s.contentProblems, s.keptWarnings, s.arbiterProblems, s.durabilityProblems)
}

// refuseUnfenceable fails over those of Check's problems that concern a freeze.
func (s *Side) refuseUnfenceable(ctx context.Context) error {
	problems, err := s.checkFenceAnd(ctx)
	if refused := refusal(problems); refused != nil {
		return side.UnfenceableError{Err: refused}
	}
	return err
}

func (s *Side) checkFenceAnd(ctx context.Context, others ...func(context.Context) ([]side.Problem, error)) ([]side.Problem, error) {
	login, err := access.ReadLogin(ctx, s.admin)
	if err != nil {
		return nil, err
	}
	problems := s.serverProblems()
	if len(login.Users) == 0 {
		return append(problems, noAccessControl), nil
	}
	// The other checks need these.
	if problems = append(problems, s.rightsProblems(login, s.needs()...)...); len(problems) > 0 {
		return problems, nil
	}
	users := func(ctx context.Context) ([]side.Problem, error) { return s.userProblems(ctx, login) }
	if problems, err = side.FindProblems(ctx, append(slices.Insert(others, 0, s.accessControlProblems), s.routerProblems, users)...); err != nil {
		return nil, err
	}
	return append(problems, s.tableWarnings()...), nil
}

// routerProblems wants every router in the URL, for as long as that can change.
func (s *Side) routerProblems(ctx context.Context) ([]side.Problem, error) {
	v, err := s.readView(ctx)
	if err != nil {
		return nil, err
	} else if v.in(s.config.Migration) != nil {
		return s.routers.Problems(ctx)
	}
	_, problems, err := s.added.Running(ctx, s.routers, v.Routers...)
	return problems, err
}

var noAccessControl = side.Problem{
	Text: "MongoDB has no access control, or the URL names no user; the fence works through users' roles",
	Fix:  "start every server with --keyFile, make users for Tidemark and the application as docs/mongodb.md shows, and name Tidemark's in target.url",
}

// accessControlProblems finds a server that lets users log in but enforces
// nothing. Such a server allows even what this user's roles do not, and tells
// of its own settings otherwise.
func (s *Side) accessControlProblems(ctx context.Context) ([]side.Problem, error) {
	var reply struct {
		Parsed struct {
			Security struct {
				Authorization   string
				KeyFile         string `bson:"keyFile"`
				ClusterAuthMode string `bson:"clusterAuthMode"`
				Transition      bool   `bson:"transitionToAuth"`
			}
		}
	}
	if err := s.admin.RunCommand(ctx, doc("getCmdLineOpts", 1)).Decode(&reply); err != nil {
		return nil, ignoring(err, codeUnauthorized)
	}
	if on := reply.Parsed.Security; on.Transition || on.Authorization != "enabled" && on.KeyFile == "" && on.ClusterAuthMode == "" {
		return []side.Problem{noAccessControl}, nil
	}
	return nil, nil
}

func (s *Side) serverProblems() []side.Problem {
	var problems []side.Problem
	if !s.replicated() {
		problems = append(problems, side.Problem{
			Text: "MongoDB runs standalone, so it has neither transactions nor change streams",
			Fix:  "restart mongod with --replSet rs0 and run rs.initiate(); one member is enough",
		})
	}
	if s.server.MaxWireVersion < wireVersion8 {
		problems = append(problems, side.Problem{Text: "MongoDB is older than 8.0", Fix: "upgrade to MongoDB 8.0 or later"})
	}
	return problems
}

// need is some actions that Tidemark must have: on the cluster if db is empty.
type need struct {
	db, collection string
	actions        []string
}

func (s *Side) needs() []need {
	cluster := []string{"appendOplogNote", "inprog"}
	database := []string{
		"changeStream", "collMod", "collStats", "createCollection", "createIndex", "dropIndex", "find", "insert", "listCollections", "listIndexes", "remove", "update",
	}
	var others []need
	if s.sharded() {
		database = append(database, "enableSharding", "dbStats")
		database = append(database, shelvingActions...)
		others = append(others, need{db: "config", collection: "mongos", actions: []string{"find"}})
	}
	if !s.config.GatewayFence {
		cluster = append(cluster, "killAnySession", "killop")
		database = append(database, "createRole", "dropRole", "grantRole", "revokeRole", "setAuthenticationRestriction")
	}
	if !s.config.GatewayFence || len(s.gatewayUsers()) > 0 {
		database = append(database, "viewRole", "viewUser")
		others = append(others, need{db: "admin", actions: []string{"viewRole", "viewUser"}})
	}
	if len(s.routers) > 0 {
		cluster = append(cluster, "invalidateUserCache")
	}
	return append([]need{{actions: cluster}, {db: s.db.Name(), actions: database}}, others...)
}

func (d *database) rightsProblems(login access.Login, needs ...need) []side.Problem {
	var lacking, grants []string
	for _, n := range needs {
		var quoted []string
		for _, action := range n.actions {
			if !login.Allows(n.db, n.collection, action) {
				lacking, quoted = append(lacking, action), append(quoted, fmt.Sprintf("%q", action))
			}
		}
		resource := fmt.Sprintf("{db: %q, collection: %q}", n.db, n.collection)
		if n.db == "" {
			resource = "{cluster: true}"
		}
		if len(quoted) > 0 {
			grants = append(grants, fmt.Sprintf("{resource: %s, actions: [%s]}", resource, strings.Join(quoted, ", ")))
		}
	}
	if len(grants) == 0 {
		return nil
	}
	problem := side.Problem{
		Text: fmt.Sprintf("user %s lacks the privileges %s", login.Users[0], strings.Join(lacking, ", ")),
		Fix:  login.Grant("tidemark_rights_"+d.db.Name(), strings.Join(grants, ", ")),
	}
	if slices.Contains(lacking, "createRole") {
		problem.Text += "; on a service that allows no role commands, such as Atlas from M10 up, set `fence: gateway` for the target instead"
	} else if d.config.GatewayFence && len(d.gatewayUsers()) == 0 {
		problem.Fix = d.managedFix(login, lacking)
	}
	return []side.Problem{problem}
}

// managedFix advises a user of a service that may allow no role commands. Atlas's built-in roles are narrower than
// MongoDB's of the same names, so this never advises a role that the user has.
func (d *database) managedFix(login access.Login, lacking []string) string {
	var roles []string
	for _, role := range []access.RoleName{
		{Role: "readWrite", DB: d.db.Name()}, {Role: "dbAdmin", DB: d.db.Name()},
		{Role: "clusterMonitor", DB: "admin"}, {Role: "backup", DB: "admin"}, {Role: "enableSharding", DB: "admin"},
	} {
		if !slices.Contains(login.Roles, role) {
			roles = append(roles, fmt.Sprintf("%s on %q", role.Role, role.DB))
		}
	}
	fix := "give it a custom role with " + strings.Join(lacking, ", ")
	if len(roles) > 0 {
		fix = fmt.Sprintf("give it %s; if it then still lacks a privilege, add a custom role with that", strings.Join(roles, ", "))
	}
	return fix + ". On Atlas the cluster must be M10 or larger"
}

func (s *Side) userProblems(ctx context.Context, login access.Login) ([]side.Problem, error) {
	v, err := s.view(ctx)
	if err != nil {
		return nil, err
	}
	if problems := s.fence.lingeringProblem(&v.state); problems != nil {
		return problems, nil
	}
	if v.Ended && !v.lingers() {
		v.state = state{}
	}
	running := v.knows(s.config.Migration) == nil
	problems, err := s.fence.access(&v.state).Problems(ctx, running)
	for _, p := range s.rightsProblems(login, need{db: s.db.Name(), actions: shelvingActions}) {
		p.Text, p.Warning = p.Text+", which an abort needs", running
		problems = append(problems, p)
	}
	return append(problems, s.fence.shutterProblems(login, running)...), err
}

func (s *Side) contentProblems(ctx context.Context) ([]side.Problem, error) {
	if slices.Contains(access.OwnDatabases, s.db.Name()) {
		return []side.Problem{{Text: fmt.Sprintf("database %q is MongoDB's own", s.db.Name()), Fix: "name another database in target.url"}}, nil
	}
	v, err := s.view(ctx)
	if err != nil {
		return nil, err
	}
	if v.Revision > 0 && !v.Ended && v.Migration != s.config.Migration {
		return []side.Problem{{Text: errOtherMigration.Error() + ", " + v.Migration, Fix: "finish or abort that migration"}}, nil
	}
	return s.collectionProblems(ctx, &v.state)
}

func (s *Side) tableWarnings() []side.Problem {
	var warnings []side.Problem
	for _, t := range s.config.Tables {
		var gaps []string
		for _, name := range s.collectionOf(t).indexPlan().Unbuilt {
			gaps = append(gaps, fmt.Sprintf("index %q is past MongoDB's limits and is not built", name))
		}
		if !s.sharded() && t.HasClaims() {
			warnings = append(warnings, side.Problem{
				Table: t.Name, Text: "the target is a replica set, where unique indexes would keep the table's rules at less cost than claims",
				Fix: "remove claims from the mapping, unless the collection is to be sharded later", Warning: true,
			})
		}
		if !s.sharded() && len(t.ShardKey) > 0 {
			gaps = append(gaps, "the target is a replica set, so the whole collection is on one shard whatever its shard_key")
		}
		for _, gap := range gaps {
			warnings = append(warnings, side.Problem{Table: t.Name, Text: gap, Fix: "none is needed, unless the application relies on it", Warning: true})
		}
	}
	return warnings
}
