package sim

import (
	"errors"
	"math"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/core/side/memside"
	"github.com/tidemark/tidemark/internal/role/control/kv"
	"github.com/tidemark/tidemark/internal/role/control/kv/memkv"
	"github.com/tidemark/tidemark/internal/role/control/records"
)

// waves is a world in which one migration follows another, and disks are put back to backups.
// A restore breaks what the oracle holds true, so it is judged by what a plain client of each side sees.
type waves struct {
	*operator
	kind memside.Kind
	// live has the side that the operator's commands have left serving each table, and stamps the latest write that it acknowledged.
	live   map[string]side.Role
	stamps map[string]int64
	writes int64
	// migration is the latest, and table the one that it moves.
	migration, table string
}

func playWaves(t *testing.T, kind memside.Kind, script func(*waves)) {
	t.Parallel()
	var w *world
	synctest.Test(t, func(*testing.T) {
		w = newWorld(1, settings{workers: 1})
		for _, role := range roles {
			options := memside.Options{Role: role, Kind: kind}
			if kind == memside.BuiltIn && role == side.Target {
				options.Shards = 2
			}
			w.stores[role] = memside.New(options)
			w.stores[role].Intercept(w.sideHook(role))
		}
		w.run(func(o *operator) {
			for _, name := range gatewayNames {
				o.process(name).kill()
			}
			o.sleep(time.Second)
			script(&waves{operator: o, kind: kind, live: map[string]side.Role{accounts: side.Source, entries: side.Source}, stamps: map[string]int64{}})
		})
	})
	if w.violation != "" {
		t.Errorf("%s\n%s", strings.Join(w.story, "\n"), w.violation)
	}
}

// step is something that the operator does. The application then writes, and all is left to settle.
type step struct {
	name string
	do   func(*waves)
}

func starting(table string) step {
	return step{"the start of " + table, func(w *waves) {
		file := w.file()
		file.Tables, file.Mapping, w.table = []string{table}, nil, table
		accepted(w, api.Start, file)
		w.migration = w.oracle.state().Migration
		w.awaitReady()
	}}
}

var (
	nothingYet = step{"nothing", func(*waves) {}}
	switching  = step{"a switch", func(w *waves) {
		w.live[w.table] = w.live[w.table].Other()
		accepted(w, api.Switch, api.SwitchRequest{To: w.live[w.table]})
		w.awaitReady()
	}}
	ending = step{"the end", func(w *waves) { w.endOn(w.live[w.table]) }}
	// numbering gives the columns the identities by which a rename is known.
	numbering = altering(func(t *record.Table) {
		for i := range t.Columns {
			t.Columns[i].Number = i + 1
		}
	})
	renaming = altering(func(t *record.Table) { t.Columns[secondColumn].Name = "renamed" })
)

func altering(change func(*record.Table)) step {
	return step{"a change to " + accounts, func(w *waves) {
		w.stores[side.Source].Alter(accounts, change)
		w.sleep(noticeTime)
	}}
}

// endOn has no time limit, since a finish under a record that is behind searches long for a log that is gone.
func (w *waves) endOn(live side.Role) {
	var err error
	if live == side.Target {
		_, err = api.Finish.Do(w.ctx, w.caller, api.FinishRequest{})
	} else {
		_, err = api.Abort.Do(w.ctx, w.caller, api.AbortRequest{})
	}
	w.require(err == nil, "the migration does not end: %v", err)
}

func (w *waves) take(s step) {
	w.tell("step: %s", s.name)
	s.do(w)
	for _, table := range w.tables() {
		w.write(table)
	}
	w.sleep(3 * time.Second)
	w.requireServed(w.tables()...)
}

func (w *waves) require(holds bool, format string, args ...any) {
	if !holds {
		w.violate("waves", format, args...)
	}
}

func accepted[Request, Reply any](w *waves, call api.Call[Request, Reply], request Request) {
	_, err := command(w.operator, call, request)
	w.require(err == nil, "%s failed: %v", call.Name, err)
}

func refused[Request, Reply any](w *waves, call api.Call[Request, Reply], request Request, why string) {
	_, err := command(w.operator, call, request)
	w.require(err != nil && strings.Contains(err.Error(), why), "%s gave %v, want a refusal with %q", call.Name, err, why)
}

func (w *waves) awaitReady() {
	w.insist("get ready", func() bool {
		status, err := w.status()
		return err == nil && status.Ready
	})
}

// call is that of a client that knows nothing of Tidemark.
func (w *waves) call(role side.Role, op record.Op) side.Outcome {
	s, _ := w.stores[role].Open(w.ctx, side.Config{})
	return s.Execute(w.ctx, 0, []side.Txn{{op}})[0]
}

// write gives a new stamp to enough of a table's rows to reach every shard.
func (w *waves) write(table string) {
	w.writes++
	w.stamps[table] = w.writes
	for id := range warmIDs {
		err := w.call(w.live[table], record.Op{Kind: record.Put, Table: shapeOf(table), Key: keyOf(id), Row: rowOf(int64(id), w.writes, 0, 0)}).Err
		w.require(err == nil, "the %s refuses a write to %s: %v", w.live[table], table, err)
	}
}

// serves reports whether a side gives any of those rows.
func (w *waves) serves(role side.Role, table string) bool {
	for id := range warmIDs {
		if outcome := w.call(role, record.Op{Kind: record.Get, Table: shapeOf(table), Key: keyOf(id)}); outcome.Err == nil && outcome.Rows[0] != nil {
			return true
		}
	}
	return false
}

// holdsLatest looks past the fence.
func (w *waves) holdsLatest(role side.Role, table string) bool {
	stored := w.stores[role].Entries(shapeOf(table))
	return len(stored) >= warmIDs && !slices.ContainsFunc(stored[:warmIDs], func(e side.Entry) bool { return valueOf(e.Row, stampColumn) != w.stamps[table] })
}

func (w *waves) requireServed(tables ...string) {
	for _, table := range tables {
		live := w.live[table]
		w.require(w.serves(live, table) && w.holdsLatest(live, table), "the %s does not serve the latest of %s", live, table)
		w.require(!w.serves(live.Other(), table), "both sides serve %s", table)
	}
}

// controlNodes stands beside the two roles for what can be restored.
const controlNodes side.Role = "control nodes"

// backUp returns what puts the disks back.
func (w *waves) backUp(what side.Role) (restore func()) {
	if what == controlNodes {
		return w.backUpControl()
	}
	store := w.stores[what]
	opened, _ := store.Open(w.ctx, side.Config{})
	var disks []memside.Disk
	for shard := range opened.Layout().Shards {
		disks = append(disks, store.Snapshot(shard))
	}
	return func() {
		w.tell("the %s is restored", what)
		w.oracle.allow(halts | recopies | drift | gaps)
		for shard, disk := range disks {
			store.Restore(shard, disk)
		}
	}
}

func (w *waves) backUpControl() (restore func()) {
	items, _ := w.etcd.List(w.ctx, "", "", math.MaxInt)
	return func() {
		w.tell("the control nodes are restored")
		w.oracle.allow(halts | recopies | drift | gaps)
		w.whileDown(func() {
			_, err := w.etcd.Commit(w.ctx, kv.Txn{DeleteRange: &kv.Range{Last: "\xff"}})
			for _, item := range items {
				_, failure := w.etcd.Commit(w.ctx, kv.Txn{Put: map[string][]byte{item.Key: item.Value}})
				err = errors.Join(err, failure)
			}
			w.oracle.etcd = records.New(&w.etcd, memkv.NoSeal{}) // it would keep a state that the backup lacks
			w.require(err == nil, "restore etcd: %v", err)
		})
	}
}

// whileDown does something while no control node or worker runs.
func (w *waves) whileDown(do func()) {
	nodes := slices.DeleteFunc(w.names(), func(name string) bool { return slices.Contains(gatewayNames, name) })
	for _, name := range nodes {
		w.process(name).kill()
	}
	w.sleep(time.Second)
	do()
	for _, name := range nodes {
		w.launch(name)
	}
}
