package mongo

import (
	"github.com/tidemark/tidemark/internal/base/amp"
	"context"
	"crypto/rand"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"go.mongodb.org/mongo-driver/v2/mongo"
	"go.mongodb.org/mongo-driver/v2/mongo/options"

	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/core/mapping"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
)

// lanes is how many lanes every fixture has, at least.
const lanes = 16

// fixture is a database and a migration of some tables to it.
type fixture struct {
	testing.TB
	ctx      context.Context
	cluster  *mongotest.Cluster
	database *mongotest.Database
	admin    *mongo.Database
	config   side.Config
	side     *Side
	table    *record.Table
	attempt  uint64
}

const testLimit = 4 * time.Minute

func accounts() *record.Table {
	return &record.Table{Name: "accounts", Key: []int{0}, Columns: []record.Column{
		{Name: "id", Type: record.Int64}, {Name: "balance", Type: record.Int64}, {Name: "note", Type: record.Text},
	}}
}

func account(id, balance int64, note string) record.Row {
	return record.NewRow(record.IntValue(id), record.IntValue(balance), record.TextValue(note))
}

// newFixture opens a side that is not yet prepared, for the tables or else for accounts.
func newFixture(t testing.TB, c *mongotest.Cluster, tables ...*record.Table) *fixture {
	t.Helper()
	if len(tables) == 0 {
		tables = append(tables, accounts())
	}
	mapped, problems := mapping.Apply(tables, nil)
	ctx, cancel := context.WithCancel(t.Context())
	t.Cleanup(cancel)
	if _, isTest := t.(*testing.T); isTest {
		stop := time.AfterFunc(testLimit, cancel)
		t.Cleanup(func() { stop.Stop() })
	}
	d := c.SharedDatabase(t)
	f := &fixture{TB: t, ctx: ctx, cluster: c, database: d, admin: c.Admin.Database(d.Name)}
	f.ok(store.Refusal(problems))
	// No test may pass because MongoDB has ended a transaction by itself.
	for _, set := range c.Sets {
		for _, member := range set.Members {
			f.okay(member.Run(ctx, store.Doc("setParameter", 1, "transactionLifetimeLimitSeconds", int(2*testLimit.Seconds()))))
		}
	}
	f.table = mapped[0]
	f.config = side.Config{URL: d.MigratorURL, AppUsers: []string{mongotest.AppUser}, Migration: strings.ToLower(rand.Text()), Tables: mapped}
	f.config = placed(f.config, c)
	f.side = f.open()
	return f
}

func (f *fixture) ok(err error) {
	amp.Dawdle(f.TB, 0.1)
	f.Helper()
	if err != nil {
		f.Fatalf("unexpected error: %v", err)
	}
}

func (f *fixture) require(holds bool, format string, args ...any) {
	f.Helper()
	if !holds {
		f.Fatalf(format, args...)
	}
}

// okay drops a result.
func (f *fixture) okay(_ any, err error) {
	f.Helper()
	f.ok(err)
}

func (f *fixture) open() *Side {
	f.Helper()
	s, err := Open(f.ctx, f.config)
	f.ok(err)
	f.Cleanup(s.Close)
	return s
}

// connect returns the database as a plain driver sees it.
func (f *fixture) connect(url string) *mongo.Database {
	f.Helper()
	client, err := mongo.Connect(options.Client().ApplyURI(url))
	f.ok(err)
	f.Cleanup(func() {
		ctx, cancel := context.WithTimeout(context.Background(), time.Second)
		defer cancel()
		_ = client.Disconnect(ctx)
	})
	return client.Database(f.database.Name)
}

// entrances returns the application's database through each router, or through the replica set.
func (f *fixture) entrances() []*mongo.Database {
	var all []*mongo.Database
	for _, router := range f.cluster.Routers {
		all = append(all, f.connect(f.database.URLThrough(mongotest.AppUser, router)))
	}
	if all == nil {
		all = append(all, f.connect(f.database.AppURL))
	}
	return all
}

// copying prepares the side, starts its cursors and opens generation 1.
func (f *fixture) copying() *fixture {
	f.Helper()
	f.ok(f.side.Prepare(f.ctx))
	cursors := side.Cursors{}
	for index := range f.side.Layout().Lanes {
		cursors[side.Lane{Index: index}] = side.Cursor{Generation: 1}
	}
	f.ok(f.side.SetCursors(f.ctx, 0, cursors))
	return f.moveGates(side.GateWiped, side.GateOpen)
}

func (f *fixture) moveGates(steps ...side.GateStep) *fixture {
	f.Helper()
	for _, step := range steps {
		f.ok(f.side.MoveGates(f.ctx, 0, f.config.Tables, side.Gate{Generation: 1, Step: step}))
	}
	return f
}

func (f *fixture) copied() *fixture { return f.moveGates(side.GateClosed, side.GateClean) }

func (f *fixture) live() *fixture {
	f.Helper()
	f.copying().copied().moveFence(side.Sealed, side.Live)
	return f
}

// moveFence takes steps, of which Frozen and Sealed each start an attempt, and returns the last position.
func (f *fixture) moveFence(steps ...side.FenceStep) (at side.Position) {
	f.Helper()
	for _, step := range steps {
		if step == side.Frozen || step == side.Sealed {
			f.attempt++
		}
		var err error
		at, err = f.side.MoveFence(f.ctx, 0, side.Fence{Attempt: f.attempt, Step: step})
		f.ok(err)
	}
	return at
}

func (f *fixture) key(id int64) record.Key { return f.table.AppendKey(nil, record.IntValue(id)) }

func (f *fixture) put(row record.Row) side.Change {
	return side.Change{Kind: side.Put, Table: f.table, Key: f.table.AppendKeyOf(nil, row), Row: row}
}

func (f *fixture) delete(key record.Key) side.Change {
	return side.Change{Kind: side.Delete, Table: f.table, Key: key}
}

// batch is the next batch of a lane.
func (f *fixture) batch(lane int, changes ...side.Change) side.Batch {
	f.Helper()
	cursors, err := f.side.Cursors(f.ctx, 0)
	f.ok(err)
	batch := side.Batch{Lane: side.Lane{Index: lane}, Changes: changes}
	batch.From, batch.To = cursors[batch.Lane], cursors[batch.Lane]
	batch.To.Batches++
	return batch
}

func (f *fixture) apply(changes ...side.Change) error {
	return f.side.Apply(f.ctx, f.batch(0, changes...))
}

func (f *fixture) loadOf(rows ...record.Row) side.Load {
	load := side.Load{Generation: 1, Table: f.table}
	for _, row := range rows {
		load.Entries = append(load.Entries, side.Entry{Key: f.table.AppendKeyOf(nil, row), Row: row})
	}
	return load
}

func (f *fixture) scan(r side.Range, maxBytes int) (entries []side.Entry) {
	f.Helper()
	for {
		chunk, err := f.side.Scan(f.ctx, side.ScanRequest{Table: f.table, Range: r, MaxBytes: maxBytes})
		f.ok(err)
		if entries, r = append(entries, chunk.Entries...), chunk.Rest; chunk.Last {
			return entries
		}
	}
}

// wantRows checks that the first table holds exactly these rows, in _id order.
func (f *fixture) wantRows(rows ...record.Row) {
	f.Helper()
	entries := f.scan(side.Range{}, 1<<20)
	f.require(len(entries) == len(rows), "the table has %d entries, want %d", len(entries), len(rows))
	for i, entry := range entries {
		f.require(record.Matches(rows[i], entry.Row), "entry %d is %.80q (%s), want %.80q", i, entry.Row, entry.Problem, rows[i])
	}
}

func (f *fixture) wantRejected(err error, key record.Key) {
	f.Helper()
	rejected, ok := errors.AsType[*side.RejectedError](err)
	f.require(ok && slices.Equal(rejected.Rows[0].Key, key), "got error %v, want key %q rejected", err, key)
}

func (f *fixture) head() side.Position {
	f.Helper()
	head, err := f.side.Head(f.ctx, 0)
	f.ok(err)
	return head
}

// readLog returns the changes from after one position through another.
func (f *fixture) readLog(after, through side.Position) (changes []side.Change, err error) {
	log, err := f.side.OpenLog(f.ctx, side.LogRequest{After: after})
	if err != nil {
		return nil, err
	}
	defer log.Close()
	for after.Before(through) {
		batch, err := log.Next(f.ctx)
		if err != nil {
			return nil, err
		}
		changes, after = append(changes, batch.Changes...), batch.Through
	}
	return changes, nil
}

func (f *fixture) changesSince(after side.Position) []side.Change {
	f.Helper()
	changes, err := f.readLog(after, f.head())
	f.ok(err)
	return changes
}
