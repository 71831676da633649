package mongo

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"

	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/connector/mongo/access"
	"github.com/tidemark/tidemark/internal/connector/mongo/call"
	"github.com/tidemark/tidemark/internal/connector/mongo/session"
	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
)

// awaitOperation returns once a primary lists one that matches.
func (f *fixture) awaitOperation(filter bson.D) {
	f.Helper()
	for {
		found, err := call.Operations(f.ctx, f.side.Admin, false, filter)
		if f.ok(err); len(found) > 0 {
			return
		}
	}
}

// delayCommit makes the next commit late on the shard that is not the database's home, and returns its primary.
func (f *fixture) delayCommit(by time.Duration) *mongotest.Process {
	var home struct{ Primary string }
	f.ok(f.cluster.Admin.Database("config").Collection("databases").FindOne(f.ctx, store.Doc("_id", f.database.Name)).Decode(&home))
	away := f.cluster.Sets[0]
	if away.Name == home.Primary {
		away = f.cluster.Sets[1]
	}
	primary, err := away.Primary(f.ctx)
	f.ok(err)
	f.okay(primary.Run(f.ctx, store.Doc("configureFailPoint", "failCommand", "mode", store.Doc("times", 1),
		"data", store.Doc("failCommands", bson.A{"commitTransaction"}, "blockConnection", true, "blockTimeMS", by.Milliseconds(), "failInternalCommands", true))))
	return primary
}

// wantSwitchAfter commits some rows, of which one shard's part is late. The fence must wait for that part.
func (f *fixture) wantSwitchAfter(step side.FenceStep, commit func(rows []record.Row) error) (side.Position, []record.Row) {
	f.Helper()
	var rows []record.Row
	for id := range int64(32) {
		rows = append(rows, account(id, 100, "paid"))
	}
	f.delayCommit(3 * time.Second)
	committed := make(chan error, 1)
	go func() { committed <- commit(rows) }()
	for stored := int64(0); stored == 0; {
		var err error
		stored, err = f.admin.Collection("accounts").CountDocuments(f.ctx, store.Doc())
		f.ok(err)
	}
	at := f.moveFence(step)
	stored, err := f.admin.Collection("accounts").CountDocuments(f.ctx, store.Doc())
	f.require(err == nil && int(stored) == len(rows), "at the step %v, a plain read finds %d of %d rows (%v)", step, stored, len(rows), err)
	// A barrier may end the session of a commit that is this late. The rows are whole all the same.
	err = <-committed
	_, unknown := errors.AsType[session.UnknownCommit](err)
	f.require(err == nil || unknown, "the commit gave %v", err)
	return at, rows
}

func (f *fixture) wantFreezeAfter(commit func(rows []record.Row) error) {
	f.Helper()
	start := f.head()
	frozen, rows := f.wantSwitchAfter(side.Frozen, commit)
	changes, err := f.readLog(start, frozen)
	f.require(err == nil && len(changes) == len(rows), "%d of %d rows are in the log up to the freeze (%v)", len(changes), len(rows), err)
	for _, change := range changes {
		f.require(!frozen.Before(change.Position), "a write at %v follows the freeze at %v", change.Position, frozen)
	}
}

// insertAll writes rows in the context's transaction.
func insertAll(ctx context.Context, db *mongo.Database, rows []record.Row) error {
	var all []bson.D
	for id := range rows {
		all = append(all, accountDocument(int64(id)))
	}
	_, err := db.Collection("accounts").InsertMany(ctx, all)
	return err
}

func TestSwitchWaitsForACommitOnEveryShard(t *testing.T) {
	t.Parallel()
	c := mongotest.New(t, mongotest.Options{Shards: 2, CacheGiB: 0.25, Args: []string{"--setParameter", "enableTestCommands=1"}})
	t.Run("OfTheGateway", func(t *testing.T) {
		f := newFixture(t, c).live()
		f.wantFreezeAfter(func(rows []record.Row) error {
			var txn side.Txn
			for _, row := range rows {
				txn = append(txn, record.Op{Kind: record.Insert, Table: f.table, Key: f.table.AppendKeyOf(nil, row), Row: row})
			}
			return f.side.Execute(f.ctx, f.attempt, []side.Txn{txn})[0].Err
		})
	})
	t.Run("OfADriverThatTakesATicket", func(t *testing.T) {
		f := newFixture(t, c)
		f.config.GatewayFence = true
		f.side = f.open()
		db := f.live().entrances()[0]
		f.wantFreezeAfter(func(rows []record.Row) error {
			ctx := f.begin(db)
			_, err := db.Collection("_tidemark").UpdateByID(ctx, f.config.Migration+"/guard/ticket/7", store.Doc("$inc", store.Doc("touched", 1)))
			return errors.Join(err, insertAll(ctx, db, rows), mongo.SessionFromContext(ctx).CommitTransaction(ctx))
		})
	})
	t.Run("OfReplay", func(t *testing.T) {
		f := newFixture(t, c).copying().copied()
		f.wantSwitchAfter(side.Sealed, func(rows []record.Row) error {
			_, err := f.side.WithTicket(f.ctx, store.Ticketed{
				Admit: func(v *store.View) error { return v.StandingBy(f.config.Migration) },
				Work:  func(ctx context.Context) error { return insertAll(ctx, f.side.DB, rows) },
			})
			return err
		})
	})
}

// begin returns the context of a new transaction.
func (f *fixture) begin(db *mongo.Database) context.Context {
	f.Helper()
	open, err := db.Client().StartSession()
	f.ok(err)
	f.Cleanup(func() { open.EndSession(context.Background()) })
	f.ok(open.StartTransaction())
	return mongo.NewSessionContext(f.ctx, open)
}

// inserted returns the commit of a transaction that has inserted a document.
func (f *fixture) inserted(db *mongo.Database, collection string, id int64) (commit func() error) {
	f.Helper()
	ctx := f.begin(db)
	f.okay(db.Collection(collection).InsertOne(ctx, accountDocument(id)))
	return func() error { return mongo.SessionFromContext(ctx).CommitTransaction(ctx) }
}

func TestFreezeEndsWhatFormerWritersBegan(t *testing.T) {
	runAll(t, map[string]func(*testing.T, *mongotest.Cluster){
		"Transactions":          freezeEndsFormerWritersTransactions,
		"AlsoOnAClosedSide":     keepingEndsANewUsersTransaction,
		"ACommand":              freezeEndsFormerWritersCommand,
		"ALargeCommand":         freezeEndsFormerWritersLargeCommands,
		"ButNoOtherTransaction": freezeSparesOtherTransactions,
		"NorBesideAReaders":     freezeEndsOnlyAReadersTransaction,
	})
}

func freezeEndsFormerWritersTransactions(t *testing.T, c *mongotest.Cluster) {
	f := newFixture(t, c).live()
	stranger := "clerk_" + f.database.Name
	f.run(f.admin, "createRole", "posting", "roles", bson.A{"readWrite"}, "privileges", bson.A{})
	demoted, narrowed := f.addUser(f.database.Name, "demoted", "readWrite"), f.addUser(f.database.Name, "narrowed", "posting")
	f.keep()
	commits := map[string]func() error{
		"a user who was made read-only":    f.inserted(demoted[0], "accounts", 1),
		"a user whose role was changed":    f.inserted(narrowed[0], "accounts", 2),
		"a user whom the fence never saw":  f.inserted(f.addUser("staff", stranger, f.readWrite())[0], "accounts", 3),
		"an administrator of the database": f.inserted(f.admin, "accounts", 4),
	}
	f.run(f.admin, "updateUser", "demoted", "roles", bson.A{"read"})
	f.run(f.admin, "updateRole", "posting", "roles", bson.A{"read"})
	f.run(c.Admin.Database("staff"), "updateUser", stranger, "roles", bson.A{})
	f.moveFence(side.Frozen)
	for whose, commit := range commits {
		err := commit()
		f.require(session.Aborted(err), "after the freeze, the commit of %s gave %v, want a transient error", whose, err)
	}
	f.wantRows()
}

func freezeEndsFormerWritersCommand(t *testing.T, c *mongotest.Cluster) {
	f := newFixture(t, c).live()
	accounts := f.addUser(f.database.Name, "demoted", "readWrite")[0].Collection("accounts")
	f.okay(accounts.InsertOne(f.ctx, accountDocument(1)))
	outcome := make(chan error, 1)
	// A transaction of Tidemark's user keeps the update waiting.
	holder := f.begin(f.side.DB)
	f.okay(f.side.DB.Collection("accounts").DeleteOne(holder, store.Doc("_id", 1)))
	go func() {
		_, err := accounts.UpdateByID(f.ctx, 1, store.Doc("$inc", store.Doc("balance", 50)))
		outcome <- err
	}()
	f.awaitOperation(store.Doc("op", "update", "ns", f.database.Name+".accounts"))
	f.run(f.admin, "updateUser", "demoted", "roles", bson.A{"read"})
	f.moveFence(side.Frozen)
	f.ok(mongo.SessionFromContext(holder).AbortTransaction(f.ctx))
	f.require(<-outcome != nil, "the update succeeded after the freeze")
	f.wantRows(account(1, 0, "x"))
}

// MongoDB lists a command of over 1 kB as a text, unless it is asked not to.
func freezeEndsFormerWritersLargeCommands(t *testing.T, c *mongotest.Cluster) {
	f := withAudit(newFixture(t, c)).live()
	db, large := f.addUser(f.database.Name, "demoted", "readWrite")[0], store.Doc("$set", store.Doc("note", strings.Repeat("x", 2000)))
	f.okay(db.Collection("accounts").InsertOne(f.ctx, accountDocument(1)))
	f.okay(db.Collection("audit").InsertOne(f.ctx, accountDocument(1)))
	slow := store.Doc("$function", store.Doc("lang", "js", "args", bson.A{"$_id"}, "body", "function(id) { sleep(60000); return true }"))
	commands := map[string]bson.D{
		"findAndModify": store.Doc("findAndModify", "accounts", "query", store.Doc("_id", 1, "$expr", slow), "update", large),
		"findandmodify": store.Doc("findandmodify", "accounts", "query", store.Doc("_id", 1, "$expr", slow), "update", large),
		"merge":         store.Doc("aggregate", "audit", "cursor", store.Doc(), "pipeline", bson.A{store.Doc("$match", store.Doc("$expr", slow)), large, store.Doc("$merge", "accounts")}),
	}
	outcomes := make(chan error, len(commands))
	for name, command := range commands {
		go func() {
			outcomes <- db.RunCommand(f.ctx, append(command, store.Doc("comment", f.database.Name+name)...)).Err()
		}()
		f.awaitOperation(store.Doc("command.comment", f.database.Name+name))
	}
	f.run(f.admin, "updateUser", "demoted", "roles", bson.A{"read"})
	f.moveFence(side.Frozen)
	for range commands {
		err := <-outcomes
		f.require(err != nil && !store.HasCode(err, codeValidationFailed), "a command went on after the freeze, and gave %v", err)
	}
	f.wantRows(account(1, 0, "x"))
}

func freezeSparesOtherTransactions(t *testing.T, c *mongotest.Cluster) {
	newFixture(t, c).live().wantOthersSpared(t)
}

func freezeEndsOnlyAReadersTransaction(t *testing.T, c *mongotest.Cluster) {
	f := newFixture(t, c).live()
	reader := f.addUser(f.database.Name, "report", "read")[0]
	f.okay(reader.Collection("accounts").CountDocuments(f.begin(reader), store.Doc()))
	f.wantOthersSpared(t)
}

func (f *fixture) wantOthersSpared(t *testing.T) {
	other := withAudit(newFixture(t, f.cluster))
	commit := other.inserted(other.entrances()[0], "audit", 1)
	v, err := f.side.View(f.ctx)
	f.ok(err)
	fence := f.side.Access(&v.State).(access.Fence)
	fence.Doubt = testLimit // A busy machine may need long for the proof.
	f.ok(fence.Close(f.ctx, access.None, f.attempt, true))
	f.ok(commit())
}

func keepingEndsANewUsersTransaction(t *testing.T, c *mongotest.Cluster) {
	f := newFixture(t, c).copying().copied()
	commit := f.inserted(f.addUser(f.database.Name, "newcomer", "readWrite")[0], "accounts", 1)
	f.keep()
	f.require(commit() != nil, "a transaction committed after its user came under the fence")
	f.wantRows()
}

// secondary returns one of the first replica set.
func (f *fixture) secondary() *mongotest.Process {
	set := f.cluster.Sets[0]
	primary, err := set.Primary(f.ctx)
	if f.ok(err); set.Members[0] == primary {
		return set.Members[1]
	}
	return set.Members[0]
}

// Beside a frozen member a kill is put off, so the reader's transaction outlasts the freeze.
func TestFreezeThatIsGivenUpLeavesNoLock(t *testing.T) {
	t.Parallel()
	c := mongotest.New(t, mongotest.Options{Shards: 1, Members: 3, CacheGiB: 0.25})
	f := newFixture(t, c).live()
	reader, db := f.addUser(f.database.Name, "report", "read")[0], f.entrances()[0]
	f.okay(reader.Collection("accounts").CountDocuments(f.begin(reader), store.Doc()))
	secondary := f.secondary()
	f.ok(secondary.Pause())
	defer func() { f.ok(secondary.Resume()) }()
	freezing, giveUp := context.WithCancel(f.ctx)
	defer giveUp()
	f.attempt++
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		_, _ = f.side.MoveFence(freezing, 0, side.Fence{Attempt: f.attempt, Step: side.Frozen})
	}()
	waiting, cancel := context.WithTimeout(f.ctx, 15*time.Second)
	defer cancel()
	queued := store.Doc("waitingForLock", true)
	// On a busy machine the freeze may have stopped waiting for the lock before a listing shows it.
	_ = retry.Until(waiting, func() (bool, error) {
		found, err := call.Operations(waiting, f.side.Admin, false, queued)
		return len(found) > 0, err
	})
	giveUp()
	<-ended
	f.ok(persist(f.ctx, func() error {
		_, err := f.side.MoveFence(f.ctx, 0, side.Fence{Attempt: f.attempt, Step: side.Live})
		return err
	}))
	// A lock that is still asked for would hold this up for as long as the reader likes.
	writing, stop := context.WithTimeout(f.ctx, 15*time.Second)
	defer stop()
	f.ok(persist(writing, func() error {
		_, err := db.Collection("accounts").DeleteOne(writing, store.Doc("_id", 1))
		return err
	}))
}

func TestFreezeGoesOnWithoutASecondary(t *testing.T) {
	t.Parallel()
	c := mongotest.New(t, mongotest.Options{Shards: 1, Members: 3, CacheGiB: 0.25})
	f := newFixture(t, c).live()
	f.secondary().Kill()
	commit := f.inserted(f.entrances()[0], "accounts", 1)
	f.moveFence(side.Frozen)
	f.require(commit() != nil, "a transaction committed after the freeze")
	f.wantRows()
}
