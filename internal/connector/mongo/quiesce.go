package mongo

import (
	"context"
	"fmt"
	"maps"
	"time"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"

	"github.com/tidemark/tidemark/internal/retry"
)

const (
	// fenceGrace is how long work under way may take to end by itself.
	fenceGrace   = 40 * time.Millisecond
	drainingPoll = 2 * time.Millisecond
)

// operation is a command under way, or a transaction between commands.
type operation struct {
	Host    string
	ID      any `bson:"opid"`
	Session struct {
		ID bson.Binary
	} `bson:"lsid"`
	Transaction *struct {
		Parameters struct {
			Number int64 `bson:"txnNumber"`
		}
	}
}

func (op operation) identity() string {
	if op.Transaction != nil {
		return fmt.Sprintf("%s %x %d", op.Host, op.Session.ID.Data, op.Transaction.Parameters.Number)
	}
	return fmt.Sprint(op.Host, " ", op.ID)
}

// currentOps lists a router's own commands if local is set, and otherwise the
// commands and open transactions of the primaries.
func currentOps(ctx context.Context, admin *mongo.Database, local bool, filter bson.D) ([]operation, error) {
	found, err := admin.Aggregate(ctx, bson.A{
		doc("$currentOp", doc("allUsers", true, "localOps", local, "idleSessions", !local, "truncateOps", true)),
		doc("$match", filter),
		doc("$project", doc("host", 1, "opid", 1, "lsid.id", 1, "transaction.parameters.txnNumber", 1)),
	})
	return all[operation](ctx, found, err)
}

// quiesce ends all that the users began while they still had their rights: a
// command is checked only as it starts, and a commit is not checked at all.
func (s *Side) quiesce(ctx context.Context, users []appUser) error {
	names, digests := namesOf(users)
	if len(names) == 0 {
		return nil
	}
	if err := s.refreshRouters(ctx); err != nil {
		return err
	}
	theirs := doc(
		"$or", bson.A{doc("effectiveUsers", doc("$in", names)), doc("lsid.uid", doc("$in", digests))},
		"command.hello", doc("$exists", false), "command.isMaster", doc("$exists", false), "command.ismaster", doc("$exists", false),
		// A change stream's wait need not be sat out. It ends with its session.
		"$nor", bson.A{doc("op", "getmore", "lsid", doc("$exists", true), "transaction", doc("$exists", false))})
	killCommands := func(ctx context.Context) error { return s.killCommands(ctx, theirs) }
	killSessions := func(ctx context.Context) error { return s.admin.RunCommand(ctx, doc("killAllSessions", names)).Err() }
	killAll := func(ctx context.Context) error {
		if err := killSessions(ctx); err != nil {
			return err
		}
		return killCommands(ctx)
	}
	// A router's command is ended at the shards. Killed at the router, it could
	// leave a request on its way to one.
	if err := inParallel(ctx, s.routers, func(ctx context.Context, r router) error {
		return drain(ctx, r.admin(), true, theirs, killCommands)
	}); err != nil {
		return err
	}
	if err := drain(ctx, s.admin, false, theirs, killAll); err != nil {
		return err
	}
	// A listing can miss a transaction that is just starting a command. This cannot.
	if err := killSessions(ctx); err != nil {
		return err
	}
	// What could not be killed is committing, and makes that step only once.
	for range 2 {
		if err := drain(ctx, s.admin, false, theirs, killAll); err != nil {
			return err
		}
	}
	return nil
}

// drain waits for the operations that are under way now, and after the grace kills them.
func drain(ctx context.Context, admin *mongo.Database, local bool, filter bson.D, kill func(context.Context) error) error {
	var awaited map[string]bool
	for start := time.Now(); ; {
		ops, err := currentOps(ctx, admin, local, filter)
		if err != nil {
			return err
		}
		running := map[string]bool{}
		for _, op := range ops {
			running[op.identity()] = true
		}
		if awaited == nil {
			awaited = running
		}
		if maps.DeleteFunc(awaited, func(id string, _ bool) bool { return !running[id] }); len(awaited) == 0 {
			return nil
		}
		if time.Since(start) > fenceGrace {
			if err := kill(ctx); err != nil {
				return err
			}
		}
		if err := retry.Sleep(ctx, drainingPoll); err != nil {
			return err
		}
	}
}

func (s *Side) killCommands(ctx context.Context, filter bson.D) error {
	ops, err := currentOps(ctx, s.admin, false, doc("$and", bson.A{filter, doc("opid", doc("$exists", true))}))
	if err != nil {
		return err
	}
	return inParallel(ctx, ops, func(ctx context.Context, op operation) error {
		return s.admin.RunCommand(ctx, doc("killOp", 1, "op", op.ID)).Err()
	})
}
