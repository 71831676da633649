package mongo

import (
	"errors"
	"slices"
	"testing"

	"go.mongodb.org/mongo-driver/v2/mongo"

	"github.com/tidemark/tidemark/internal/connector/mongo/shape"
	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/core/mapping"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
)

func TestWorkUnderAnOldPlan(t *testing.T) {
	runAll(t, map[string]func(*testing.T, *mongotest.Cluster){
		"EditsNothing":           lateEditIsRefused,
		"CompletesNoStub":        lateLoadIsRefused,
		"ServesNoTransaction":    lateGatewayIsRefused,
		"DropsNoRule":            lateDropMissesTheNewIndex,
		"LeavesNoIndex":          lateBuildIsUndone,
		"DropsNoRuleAfterTheEnd": lateBuildDropsNoLiveRule,
		"LowersNoValidator":      lateReshapeKeepsTheValidator,
		"GoesOnFromOlderRecords": stateWithoutAPlanIsTaken,
	})
}

// revised returns the fixture of a process that has the next plan, as a leader would make it. The target has yet to hear of that.
func (f *fixture) revised(t *record.Table) *fixture {
	f.Helper()
	mapped, problems := mapping.Apply([]*record.Table{t}, nil)
	f.ok(store.Refusal(problems))
	next := *f
	next.table, next.config.Tables = mapped[0], mapped
	f.ok(f.side.DropIndexes(f.ctx, f.table, next.table))
	f.ok(next.open().Reshape(f.ctx))
	next.config.PlanRevision++
	next.side = next.open()
	return &next
}

func (f *fixture) wantOldPlan(err error) {
	f.Helper()
	f.require(errors.Is(err, store.ErrOldPlan), "got error %v, want a refusal of the old plan", err)
}

func (f *fixture) execute(ops ...record.Op) side.Outcome {
	return f.side.Execute(f.ctx, f.attempt, []side.Txn{ops})[0]
}

func accountsWithoutNotes() *record.Table {
	t := accounts()
	t.Columns = t.Columns[:2]
	return t
}

func accountsWithUniqueNotes(notNull bool) *record.Table {
	t := accounts()
	t.Columns[2].NotNull, t.Indexes = notNull, []record.Index{{Name: "once", Columns: []int{2}, Unique: true}}
	return t
}

func (f *fixture) indexNames() (names []string) {
	f.Helper()
	built, err := f.side.BuiltIndexes(f.ctx, f.side.CollectionOf(f.table))
	f.ok(err)
	for _, index := range built {
		names = append(names, index.Name)
	}
	return names
}

func lateEditIsRefused(t *testing.T, c *mongotest.Cluster) {
	dropped := newFixture(t, c).copying().copied().revised(accountsWithoutNotes())
	removal := []side.Edit{{From: "note"}}
	dropped.ok(dropped.side.Edit(dropped.ctx, dropped.table, removal))
	f := dropped.revised(accounts())
	rows := []record.Row{account(1, 1, "new"), account(2, 2, "new"), account(3, 3, "new")}
	f.ok(f.apply(f.put(rows[0]), f.put(rows[1]), f.put(rows[2])))
	f.wantOldPlan(dropped.side.Edit(f.ctx, dropped.table, removal))
	// This is an edit that was paused after its first look at the state.
	f.wantOldPlan(dropped.side.Wipe(f.ctx, dropped.side.CollectionOf(dropped.table), func(*store.View) error { return nil }))
	f.wantRows(rows...)
}

func lateLoadIsRefused(t *testing.T, c *mongotest.Cluster) {
	old := newFixture(t, c, accountsWithoutNotes()).copying()
	short := func(id int64) record.Row { return record.NewRow(record.IntValue(id), record.IntValue(1)) }
	old.okay(old.side.Load(old.ctx, old.loadOf(short(1))))
	f := old.revised(accounts())
	f.ok(f.apply(f.put(record.NewRow(record.IntValue(2), record.Value{State: record.Unchanged}, record.TextValue("new")))))
	_, err := old.side.Load(f.ctx, old.loadOf(short(2)))
	f.wantOldPlan(err)
	f.okay(f.side.Load(f.ctx, f.loadOf(account(2, 1, "old"))))
	f.ok(f.admin.Collection("accounts").FindOne(f.ctx, store.Doc("_id", 2, "balance", 1, "note", "new")).Err())
}

func lateGatewayIsRefused(t *testing.T, c *mongotest.Cluster) {
	old := newFixture(t, c, accountsWithoutNotes()).copying().copied()
	f := old.revised(accounts())
	f.ok(f.apply(f.put(account(1, 1, "new"))))
	f.moveFence(side.Sealed, side.Live)
	err := old.execute(record.Op{Kind: record.Put, Table: old.table, Key: f.key(1), Row: record.NewRow(record.IntValue(1), record.IntValue(2))}).Err
	f.wantOldPlan(err)
	f.require(errors.Is(err, side.ErrUnavailable), "a gateway would not hold a transaction for %v", err)
	f.wantRows(account(1, 1, "new"))
}

func lateDropMissesTheNewIndex(t *testing.T, c *mongotest.Cluster) {
	first := newFixture(t, c, accountsWithUniqueNotes(true)).live()
	notes, id := first.admin.Collection("accounts"), 0
	first.okay(notes.InsertOne(first.ctx, store.Doc("_id", id, "note", "taken")))
	wantRule := func() {
		t.Helper()
		id++
		_, err := notes.InsertOne(first.ctx, store.Doc("_id", id, "note", "taken"))
		first.require(mongo.IsDuplicateKeyError(err), "a duplicate got the error %v", err)
	}
	var dropped []string
	f := first
	for _, notNull := range []bool{false, true, false} {
		before := f.indexNames()
		f = f.revised(accountsWithUniqueNotes(notNull))
		wantRule()
		f.ok(f.side.BuildIndexes(f.ctx, f.table))
		after := f.indexNames()
		gone := slices.DeleteFunc(before, func(name string) bool { return slices.Contains(after, name) })
		f.require(len(gone) > 0, "no index has made way among %v", after)
		dropped = append(dropped, gone...)
		for _, name := range dropped {
			f.require(!slices.Contains(after, name), "the name %q, at which a late drop may be aimed, is in use again", name)
		}
		wantRule()
	}
	f.wantOldPlan(first.side.DropIndexes(f.ctx, first.table, accountsWithoutNotes()))
	f.wantOldPlan(first.side.BuildIndexes(f.ctx, first.table))
	wantRule()
}

func lateBuildIsUndone(t *testing.T, c *mongotest.Cluster) {
	old := newFixture(t, c, accountsWithUniqueNotes(true)).live()
	f := old.revised(accounts())
	f.ok(f.side.BuildIndexes(f.ctx, f.table))
	want := f.indexNames()
	collection := old.side.CollectionOf(old.table)
	f.ok(old.side.CreateIndexes(f.ctx, collection, 1, shape.IndexPlan(collection).Indexes...))
	f.ok(f.side.UndoLateWork(f.ctx))
	f.require(slices.Equal(f.indexNames(), want), "the indexes are %v, want %v", f.indexNames(), want)
}

// The copy's build goes on after the finish, which has taken the gates away.
func lateBuildDropsNoLiveRule(t *testing.T, c *mongotest.Cluster) {
	f := newFixture(t, c, accountsWithUniqueNotes(true)).live()
	f.ok(f.side.Retire(f.ctx, true))
	notes := f.admin.Collection("accounts")
	f.ok(notes.Indexes().DropAll(f.ctx))
	f.ok(f.side.BuildAll(f.ctx, f.side.CollectionOf(f.table), store.Gate{Generation: 1}))
	_, err := notes.InsertMany(f.ctx, []any{store.Doc("_id", 1, "note", "taken"), store.Doc("_id", 2, "note", "taken")})
	f.require(mongo.IsDuplicateKeyError(err), "a duplicate got the error %v", err)
}

func lateReshapeKeepsTheValidator(t *testing.T, c *mongotest.Cluster) {
	old := newFixture(t, c, accountsWithoutNotes()).copying().copied()
	f := old.revised(accounts())
	wantValidator := func() {
		t.Helper()
		_, err := f.admin.Collection("accounts").InsertOne(f.ctx, store.Doc("_id", 1, "stray", true))
		f.require(store.HasCode(err, 121), "a document with an unknown field got the error %v", err)
	}
	f.ok(f.side.ReadyToSeal(f.ctx))
	standby, err := f.side.View(f.ctx)
	f.ok(err)
	f.ok(f.side.Reshape(f.ctx)) // a recopy that is about to lose to the cutover
	f.moveFence(side.Sealed, side.Live)
	wantValidator()
	f.wantOldPlan(old.side.Reshape(f.ctx))
	err = old.side.ChangeValidators(f.ctx, &standby.State, store.RefusesSourceSpellings, old.side.Tables, nil)
	f.require(err != nil, "a call that was paused before the cutover went through")
	wantValidator()
	f.okay(store.Durably(f.ctx, f.admin, store.Doc("collMod", "accounts", "validator", store.Doc()))) // one that was paused on the wire
	f.ok(f.side.UndoLateWork(f.ctx))
	wantValidator()
}

// An earlier release stores no plan, and no roster.
func stateWithoutAPlanIsTaken(t *testing.T, c *mongotest.Cluster) {
	f := newFixture(t, c, accountsWithUniqueNotes(true)).live()
	f.okay(f.admin.Collection(mapping.ReservedPrefix).UpdateByID(f.ctx, store.StateID, store.Doc("$unset", store.Doc("plan", 1, "planAlone", 1))))
	want := f.indexNames()
	f.config.PlanRevision = 7
	f.side = f.open()
	f.ok(f.execute(record.Op{Kind: record.Put, Table: f.table, Key: f.key(1), Row: account(1, 1, "a")}).Err)
	f.ok(f.side.BuildIndexes(f.ctx, f.table))
	f.require(slices.Equal(f.indexNames(), want), "the indexes are %v, want %v", f.indexNames(), want)
}
