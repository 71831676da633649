package access

import (
	"context"
	"slices"
	"time"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/connector/mongo/call"
	"github.com/tidemark/tidemark/internal/connector/mongo/routers"
)

const (
	// Grace is how long work under way may take to end by itself when a fence moves.
	Grace = 40 * time.Millisecond
	// Doubt is the Fence.Doubt that leaves a rollback its time.
	Doubt = time.Second
	// lockAfter is how long a transaction in doubt has to end before the collections are locked.
	lockAfter = 100 * time.Millisecond
	// holdersGrace is how long it has if its user has rights to those collections.
	holdersGrace = 500 * time.Millisecond
	// snapshotGrace is how long a seal lets a transaction on other collections go on.
	snapshotGrace = 250 * time.Millisecond
	// listings is how often a switch looks for transactions. One look can miss a transaction that is just starting a command.
	listings = 8
)

var (
	present = call.Doc("$exists", true)
	absent  = call.Doc("$exists", false)
	// servers is who MongoDB's own processes are to each other.
	servers = UserName{"__system", "local"}
)

// quiesce ends all that anyone began while it could still write: a command is
// checked only as it starts, and a commit is not checked at all.
func (s *survey) quiesce(ctx context.Context) error {
	writers := s.writers()
	writing := call.Doc("$or", bson.A{workOf(writers), s.writesUnderWay()})
	killCommands := func(ctx context.Context, _ []call.Operation) error { return s.killCommands(ctx, writing) }
	killSessions := func(ctx context.Context) error {
		if len(writers) == 0 { // An empty list would mean everyone.
			return nil
		}
		return call.Kill(ctx, s.admin(), call.Doc("killAllSessions", writers))
	}
	killAll := func(ctx context.Context, _ []call.Operation) error {
		if err := killSessions(ctx); err != nil {
			return err
		}
		return s.killCommands(ctx, writing)
	}
	// A router's command is ended at the shards. Killed at the router, it could
	// leave a request on its way to one.
	if err := call.InParallel(ctx, s.Routers.Awaited(ctx), func(ctx context.Context, r routers.Router) error {
		return call.DrainCommands(ctx, r.Admin, true, writing, Grace, killCommands)
	}); err != nil {
		return err
	}
	if err := call.DrainCommands(ctx, s.admin(), false, writing, Grace, killAll); err != nil {
		return err
	}
	// This reaches what the listing missed, and the writers' cursors.
	if err := killSessions(ctx); err != nil {
		return err
	}
	if err := call.DrainCommands(ctx, s.admin(), false, writing, Grace, killAll); err != nil {
		return err
	}
	return s.endOlderTransactions(ctx)
}

// Expel ends what users began on a closed side before Keep had brought them under the fence.
// It leaves their work on other collections alone.
func (f Fence) Expel(ctx context.Context) error {
	s, err := f.survey(ctx)
	if err != nil {
		return err
	}
	if err := f.killCommands(ctx, s.writesUnderWay()); err != nil {
		return err
	}
	return s.endOlderTransactions(ctx)
}

func digests(names []UserName) bson.A {
	all := bson.A{}
	for _, name := range names {
		all = append(all, name.digest())
	}
	return all
}

// workOf matches the users' commands and transactions.
func workOf(names []UserName) bson.D {
	return call.Doc(
		"$or", bson.A{call.Doc("effectiveUsers", call.Doc("$in", append([]UserName{}, names...))), call.Doc("lsid.uid", call.Doc("$in", digests(names)))},
		"command.hello", absent, "command.isMaster", absent, "command.ismaster", absent,
		// A change stream's wait need not be sat out. It ends with its session.
		"$nor", bson.A{call.Doc("op", "getmore", "lsid", present, "transaction", absent)})
}

// exempt lists whose work a freeze leaves alone. Tidemark's own obeys the stored fence.
func (s *survey) exempt() []UserName { return append(slices.Clone(s.login.Users), servers) }

// writesUnderWay matches the commands that write to a covered collection, whatever their users' rights are now.
func (s *survey) writesUnderWay() bson.D {
	names, namespaces := bson.A{}, bson.A{}
	for _, name := range s.Collections {
		names, namespaces = append(names, name), append(namespaces, s.db+"."+name)
	}
	covered := call.Doc("$in", namespaces)
	writes := bson.A{
		call.Doc("ns", covered, "op", call.Doc("$in", bson.A{"insert", "update", "remove", "bulkWrite"})),
		call.Doc("command.nsInfo.ns", covered),
	}
	var naming bson.A
	for _, path := range []string{
		"insert", "update", "delete", "findAndModify", "findandmodify", "pipeline.$merge", "pipeline.$merge.into", "pipeline.$out", "out", "out.merge", "out.reduce", "out.replace",
	} {
		naming = append(naming, call.Doc("command."+path, call.Doc("$in", names)))
	}
	for _, path := range []string{"command.pipeline.$merge.into", "command.pipeline.$out"} {
		named := call.Doc(path+".coll", call.Doc("$in", names))
		naming, writes = append(naming, named), append(writes, append(call.Doc(path+".db", s.db), named...))
	}
	writes = append(writes, call.Doc("ns", call.Doc("$gte", s.db+".", "$lt", s.db+"/"), "$or", naming))
	return call.Doc("$or", writes, "effectiveUsers.0", present, "effectiveUsers", call.Doc("$nin", s.exempt()))
}

// endOlderTransactions returns once no transaction that is open now can commit a write to a covered collection,
// unless it has prepared. Its user may have lost the right since it wrote, and MongoDB lists neither what a
// transaction has written nor what rights it had.
func (s *survey) endOlderTransactions(ctx context.Context) error {
	draining, stop := context.WithCancel(ctx)
	defer stop()
	locking, giveUp := context.WithTimeout(draining, s.Doubt)
	defer giveUp()
	unheld := make(chan struct{})
	go func() {
		if retry.Sleep(locking, lockAfter) == nil && call.Probe(locking, s.DB, slices.Compact(slices.Sorted(slices.Values(s.Collections))), s.Doubt) == nil {
			close(unheld)
			stop()
		}
	}()
	of := func(users bson.D) bson.D {
		return call.Doc("lsid.uid", users, "lsid.id", call.Doc("$not", s.OwnSessions))
	}
	// Once the likely holders are gone, the locks clear all the others. What this misses is killed with those.
	go func() {
		if retry.Sleep(locking, holdersGrace) == nil {
			_ = s.endTransactions(locking, of(call.Doc("$in", digests(s.holders()))), 0)
		}
	}()
	err := s.endTransactions(draining, of(call.Doc("$ne", servers.digest())), s.Doubt)
	select {
	case <-unheld:
		return nil
	default:
		return err
	}
}

// EndSnapshots ends the fenced users' open transactions. One that began on another
// collection would otherwise read the opened side as replay had left it then.
func (f Fence) EndSnapshots(ctx context.Context) error {
	var names []UserName
	for _, user := range f.Recorded {
		names = append(names, user.Name)
	}
	return f.endTransactions(ctx, call.Doc("lsid.uid", call.Doc("$in", digests(names))), snapshotGrace)
}

// endTransactions waits for the transactions that are open now, have not prepared, and
// match. It kills those that outlast the grace, but none in mid-command before Doubt.
func (f Fence) endTransactions(ctx context.Context, whose bson.D, grace time.Duration) error {
	began := time.Now()
	kill := func(ctx context.Context, ops []call.Operation) error {
		var sessions bson.A
		for _, op := range ops {
			// Killed between commands, a transaction fails with an error that drivers retry.
			working := func(part call.Operation) bool { return part.Active && part.Session.ID.Equal(op.Session.ID) }
			if time.Since(began) > f.Doubt || !slices.ContainsFunc(ops, working) {
				sessions = append(sessions, op.Session)
			}
		}
		if len(sessions) == 0 { // An empty list would mean all of Tidemark's own.
			return nil
		}
		return call.Kill(ctx, f.admin(), call.Doc("killSessions", sessions))
	}
	for range listings {
		older := call.Doc("transaction.timeOpenMicros", call.Doc("$gte", time.Since(began).Microseconds()), "$and", bson.A{whose}, "$nor", bson.A{call.Prepared})
		if err := call.Drain(ctx, f.admin(), false, older, grace-time.Since(began), kill); err != nil {
			return err
		}
	}
	return nil
}

// holders lists the users who can use a covered collection now, or could while the side was live.
func (s *survey) holders() []UserName {
	names := slices.Clone(s.login.Users)
	for _, user := range s.users {
		if s.could(user, rowActions) || s.reaches(s.outer.privileges(user.rolesIn("admin")), rowActions) {
			names = append(names, user.Name)
		}
	}
	return names
}

func (f Fence) killCommands(ctx context.Context, filter bson.D) error {
	ops, err := call.Commands(ctx, f.admin(), false, call.Doc("$and", bson.A{filter, call.Doc("opid", present)}))
	if err != nil {
		return err
	}
	return call.KillOperations(ctx, f.admin(), ops)
}
