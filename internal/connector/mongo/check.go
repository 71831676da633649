package mongo

import (
	"context"
	"fmt"
	"github.com/tidemark/tidemark/internal/base/knob"
	"slices"

	"github.com/tidemark/tidemark/internal/connector/mongo/access"
	"github.com/tidemark/tidemark/internal/connector/mongo/fence"
	"github.com/tidemark/tidemark/internal/connector/mongo/shape"
	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/core/side"
)

// wireVersion8 is MongoDB 8.0's, the first with the bulkWrite command.
const wireVersion8 = 25

func (s *Side) passes(ctx context.Context, check func(context.Context) ([]side.Problem, error)) error {
	problems, err := check(ctx)
	if err != nil {
		return err
	}
	return store.Refusal(problems)
}

// Check lists what would stop the migration or its fence.
func (s *Side) Check(ctx context.Context) ([]side.Problem, error) {
	return s.checkFenceAnd(ctx, s.dataProblems, s.ExpiryWarnings)
}

func (s *Side) dataProblems(ctx context.Context) ([]side.Problem, error) {
	return side.FindProblems(ctx, s.contentProblems, s.keptWarnings, s.arbiterProblems, s.durabilityProblems)
}

// refuseUnfenceable fails over those of Check's problems that concern a freeze.
func (s *Side) refuseUnfenceable(ctx context.Context) error {
	defer knob.Span("mongo/mongo.refuseUnfenceable")()
	problems, err := s.checkFenceAnd(ctx)
	if refused := store.Refusal(problems); refused != nil {
		return side.UnfenceableError{Err: refused}
	}
	return err
}

func (s *Side) checkFenceAnd(ctx context.Context, others ...func(context.Context) ([]side.Problem, error)) ([]side.Problem, error) {
	login, err := access.ReadLogin(ctx, s.Admin)
	if err != nil {
		return nil, err
	}
	problems := s.serverProblems()
	if len(login.Users) == 0 {
		return append(problems, noAccessControl), nil
	}
	// The other checks need these.
	if problems = append(problems, s.RightsProblems(login, s.needs()...)...); len(problems) > 0 {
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
	v, err := s.ReadView(ctx)
	if err != nil {
		return nil, err
	} else if v.In(s.Config.Migration) != nil {
		return s.Routers.Problems(ctx)
	}
	_, problems, err := s.Added.Running(ctx, s.Routers, v.Routers...)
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
	if err := s.Admin.RunCommand(ctx, store.Doc("getCmdLineOpts", 1)).Decode(&reply); err != nil {
		return nil, store.Ignoring(err, store.CodeUnauthorized)
	}
	if on := reply.Parsed.Security; on.Transition || on.Authorization != "enabled" && on.KeyFile == "" && on.ClusterAuthMode == "" {
		return []side.Problem{noAccessControl}, nil
	}
	return nil, nil
}

func (s *Side) serverProblems() []side.Problem {
	var problems []side.Problem
	if !s.Replicated() {
		problems = append(problems, side.Problem{
			Text: "MongoDB runs standalone, so it has neither transactions nor change streams",
			Fix:  "restart mongod with --replSet rs0 and run rs.initiate(); one member is enough",
		})
	}
	if s.Hello.MaxWireVersion < wireVersion8 {
		problems = append(problems, side.Problem{Text: "MongoDB is older than 8.0", Fix: "upgrade to MongoDB 8.0 or later"})
	}
	return problems
}

func (s *Side) needs() []store.Need {
	cluster := []string{"appendOplogNote", "inprog"}
	database := []string{
		"changeStream", "collMod", "collStats", "createCollection", "createIndex", "dropIndex", "find", "insert", "listCollections", "listIndexes", "remove", "update",
	}
	var others []store.Need
	if s.Sharded() {
		database = append(database, "enableSharding", "dbStats")
		database = append(database, shape.ShelvingActions...)
		others = append(others, store.Need{DB: "config", Collection: "mongos", Actions: []string{"find"}})
	}
	if !s.Config.GatewayFence {
		cluster = append(cluster, "killAnySession", "killop")
		database = append(database, "createRole", "dropRole", "grantRole", "revokeRole", "setAuthenticationRestriction")
	}
	if !s.Config.GatewayFence || len(s.GatewayUsers()) > 0 {
		database = append(database, "viewRole", "viewUser")
		others = append(others, store.Need{DB: "admin", Actions: []string{"viewRole", "viewUser"}})
	}
	if len(s.Routers) > 0 {
		cluster = append(cluster, "invalidateUserCache")
	}
	return append([]store.Need{{Actions: cluster}, {DB: s.DB.Name(), Actions: database}}, others...)
}

func (s *Side) userProblems(ctx context.Context, login access.Login) ([]side.Problem, error) {
	v, err := s.View(ctx)
	if err != nil {
		return nil, err
	}
	if problems := s.LingeringProblem(&v.State); problems != nil {
		return problems, nil
	}
	if v.Ended && !fence.Lingers(&v.State) {
		v.State = store.State{}
	}
	running := v.Knows(s.Config.Migration) == nil
	problems, err := s.Access(&v.State).Problems(ctx, running)
	for _, p := range s.RightsProblems(login, store.Need{DB: s.DB.Name(), Actions: shape.ShelvingActions}) {
		p.Text, p.Warning = p.Text+", which an abort needs", running
		problems = append(problems, p)
	}
	return append(problems, s.BypassProblems(login, running)...), err
}

func (s *Side) contentProblems(ctx context.Context) ([]side.Problem, error) {
	if slices.Contains(access.OwnDatabases, s.DB.Name()) {
		return []side.Problem{{Text: fmt.Sprintf("database %q is MongoDB's own", s.DB.Name()), Fix: "name another database in target.url"}}, nil
	}
	v, err := s.View(ctx)
	if err != nil {
		return nil, err
	}
	if v.Revision > 0 && !v.Ended && v.Migration != s.Config.Migration {
		return []side.Problem{{Text: store.ErrOtherMigration.Error() + ", " + v.Migration, Fix: "finish or abort that migration"}}, nil
	}
	return s.CollectionProblems(ctx, &v.State)
}

func (s *Side) tableWarnings() []side.Problem {
	var warnings []side.Problem
	for _, t := range s.Config.Tables {
		var gaps []string
		for _, name := range shape.IndexPlan(s.CollectionOf(t)).Unbuilt {
			gaps = append(gaps, fmt.Sprintf("index %q is past MongoDB's limits and is not built", name))
		}
		if !s.Sharded() && t.HasClaims() {
			warnings = append(warnings, side.Problem{
				Table: t.Name, Text: "the target is a replica set, where unique indexes would keep the table's rules at less cost than claims",
				Fix: "remove claims from the mapping, unless the collection is to be sharded later", Warning: true,
			})
		}
		if !s.Sharded() && len(t.ShardKey) > 0 {
			gaps = append(gaps, "the target is a replica set, so the whole collection is on one shard whatever its shard_key")
		}
		for _, gap := range gaps {
			warnings = append(warnings, side.Problem{Table: t.Name, Text: gap, Fix: "none is needed, unless the application relies on it", Warning: true})
		}
	}
	return warnings
}
