package call

import (
	"context"
	"fmt"
	"slices"
	"time"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"

	"github.com/tidemark/tidemark/internal/base/retry"
)

const (
	drainingPoll = 2 * time.Millisecond
	// killTime is how long a kill of sessions is waited for.
	killTime = 250 * time.Millisecond

	codeHostUnreachable = 6
)

// Prepared matches the transactions that a shard has promised to commit. Nobody can kill one.
var Prepared = Doc("transaction.timePreparedMicros", Doc("$exists", true))

// Committing also matches those whose commit is under way.
var Committing = Doc("$or", bson.A{Prepared, Doc("command.commitTransaction", Doc("$exists", true))})

// Operation is a command under way, or a transaction between commands, on one server.
type Operation struct {
	Host    string
	ID      any `bson:"opid"`
	Active  bool
	Session struct {
		ID  bson.Binary `bson:"id"`
		UID bson.Binary `bson:"uid"`
	} `bson:"lsid"`
	Transaction *struct {
		Parameters struct {
			Number int64 `bson:"txnNumber"`
		}
		OpenMicros int64 `bson:"timeOpenMicros"`
		// ActiveMicros is how long the server has worked on the transaction in all.
		ActiveMicros int64 `bson:"timeActiveMicros"`
		// PreparedMicros is set once the transaction has prepared there.
		PreparedMicros *int64 `bson:"timePreparedMicros"`
	}
}

func (op Operation) identity() string {
	if op.Transaction != nil {
		return fmt.Sprintf("%s %x %d", op.Host, op.Session.ID.Data, op.Transaction.Parameters.Number)
	}
	return fmt.Sprint(op.Host, " ", op.ID)
}

// Operations lists a router's own commands if local is set, and otherwise the
// commands and open transactions of the primaries.
func Operations(ctx context.Context, admin *mongo.Database, local bool, filter bson.D) ([]Operation, error) {
	return list(ctx, admin, Doc("localOps", local, "idleSessions", !local, "truncateOps", true), filter)
}

// RoutedTransactions lists the latest transaction of each of a router's sessions, though it may have ended. It asks no shard.
func RoutedTransactions(ctx context.Context, admin *mongo.Database, filter bson.D) ([]Operation, error) {
	return list(ctx, admin, Doc("localOps", true, "idleSessions", true, "truncateOps", true), filter)
}

// Commands is Operations for a filter that looks into commands. It costs the servers more, since they otherwise cut a large one down to a text.
func Commands(ctx context.Context, admin *mongo.Database, local bool, filter bson.D) ([]Operation, error) {
	return list(ctx, admin, Doc("localOps", local, "idleSessions", !local, "truncateOps", false), filter)
}

// Threads is Operations for the primaries' own threads. One that waits for a lock may count as idle.
func Threads(ctx context.Context, admin *mongo.Database, filter bson.D) ([]Operation, error) {
	return list(ctx, admin, Doc("idleConnections", true, "idleSessions", false, "truncateOps", true), filter)
}

func list(ctx context.Context, admin *mongo.Database, which, filter bson.D) ([]Operation, error) {
	found, err := admin.Aggregate(ctx, bson.A{
		Doc("$currentOp", append(Doc("allUsers", true), which...)),
		Doc("$match", filter),
		Doc("$project", Doc("host", 1, "opid", 1, "active", 1, "lsid", 1, "transaction.parameters.txnNumber", 1,
			"transaction.timeOpenMicros", 1, "transaction.timeActiveMicros", 1, "transaction.timePreparedMicros", 1)),
	})
	return All[Operation](ctx, found, err)
}

// KillOperations interrupts some commands or threads.
func KillOperations(ctx context.Context, admin *mongo.Database, ops []Operation) error {
	return InParallel(ctx, ops, func(ctx context.Context, op Operation) error {
		return admin.RunCommand(ctx, Doc("killOp", 1, "op", op.ID)).Err()
	})
}

// Drain waits for the operations that are under way now. Once the grace is over
// it hands those that are left to kill, again and again.
func Drain(ctx context.Context, admin *mongo.Database, local bool, filter bson.D, grace time.Duration, kill func(context.Context, []Operation) error) error {
	return drain(ctx, func() ([]Operation, error) { return Operations(ctx, admin, local, filter) }, grace, kill)
}

// DrainCommands is to Drain as Commands is to Operations.
func DrainCommands(ctx context.Context, admin *mongo.Database, local bool, filter bson.D, grace time.Duration, kill func(context.Context, []Operation) error) error {
	return drain(ctx, func() ([]Operation, error) { return Commands(ctx, admin, local, filter) }, grace, kill)
}

func drain(ctx context.Context, look func() ([]Operation, error), grace time.Duration, kill func(context.Context, []Operation) error) error {
	var awaited map[string]bool
	for start := time.Now(); ; {
		ops, err := look()
		if err != nil {
			return err
		}
		if awaited != nil {
			ops = slices.DeleteFunc(ops, func(op Operation) bool { return !awaited[op.identity()] })
		}
		if len(ops) == 0 {
			return nil
		}
		awaited = map[string]bool{}
		for _, op := range ops {
			awaited[op.identity()] = true
		}
		if time.Since(start) > grace {
			if err := kill(ctx, ops); err != nil {
				return err
			}
		}
		if err := retry.Sleep(ctx, max(drainingPoll, time.Since(start)/20)); err != nil {
			return err
		}
	}
}

// Await is Drain for operations that must end by themselves.
func Await(ctx context.Context, admin *mongo.Database, filter bson.D) error {
	return Drain(ctx, admin, false, filter, 0, func(context.Context, []Operation) error { return nil })
}

// Kill sends a command that kills sessions. Only a listing shows whether it worked: a router passes it
// to every member of every shard, and then fails if one is down, or waits if one is frozen.
func Kill(ctx context.Context, admin *mongo.Database, command bson.D) error {
	killing, cancel := context.WithTimeout(ctx, killTime)
	defer cancel()
	err := admin.RunCommand(killing, command).Err()
	if mongo.IsTimeout(err) {
		return ctx.Err()
	}
	return Ignoring(err, codeHostUnreachable)
}
