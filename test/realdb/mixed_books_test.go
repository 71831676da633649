package realdb

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"

	"github.com/tidemark/tidemark/internal/base/retry"
)

// noRow is the amount of a key that has no row.
const noRow = -1

// entry is what the clients know of one key.
type entry struct {
	table string
	id    int
	// amounts has the last that was acknowledged, and then one whose outcome is unknown. Such a key is not written again.
	amounts []int
	// olderColumns counts the columns that had been added by the time that the row was known to exist.
	olderColumns int
}

// books has what has been acknowledged to clients that write tables of an id and an amount n.
type books struct {
	*migration
	// turn is held for reading during each request.
	turn sync.RWMutex
	// primaryURL is where plain drivers find PostgreSQL.
	primaryURL   atomic.Pointer[string]
	acknowledged atomic.Int64
	lastID       atomic.Int64

	mu      sync.Mutex
	entries []*entry
	// idle has the entries whose amount is certain, and that no request is using.
	idle []*entry
	// ranges has the first id of each of a table's partitions.
	ranges map[string][]int
	left   map[string]bool
	added  []addedColumn
}

type addedColumn struct {
	table, name string
	value       int
	dropped     bool
}

const partitionIDs = 1_000_000

// A bookWriter gives a key an amount. It returns errNotApplied, or another error if the outcome is unknown.
type bookWriter func(ctx context.Context, e *entry, amount int) error

var errNotApplied = errors.New("not applied")

// keep has a client write until the test ends.
func (b *books) keep(write bookWriter) {
	b.repeat(func(ctx context.Context, n int) error {
		b.turn.RLock()
		e, amount := b.pick(), n
		if e.amounts[0] != noRow && n%5 == 0 {
			amount = noRow
		}
		limited, cancel := context.WithTimeout(ctx, 20*time.Second)
		b.note(e, amount, write(limited, e, amount))
		cancel()
		b.turn.RUnlock()
		return retry.Sleep(ctx, 25*time.Millisecond)
	})
}

// pick returns an idle key, or a new one.
func (b *books) pick() *entry {
	b.mu.Lock()
	defer b.mu.Unlock()
	if len(b.idle) > 0 && rand.N(3) > 0 {
		i := rand.N(len(b.idle))
		e := b.idle[i]
		b.idle = slices.Delete(b.idle, i, i+1)
		return e
	}
	table := slices.Collect(maps.Keys(b.ranges))[rand.N(len(b.ranges))]
	e := &entry{table: table, id: b.ranges[table][rand.N(len(b.ranges[table]))] + int(b.lastID.Add(1)), amounts: []int{noRow}}
	b.entries = append(b.entries, e)
	return e
}

func (b *books) note(e *entry, amount int, outcome error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	switch {
	case outcome == nil:
		if e.amounts[0] == noRow {
			e.olderColumns = len(b.added)
		}
		e.amounts[0] = amount
		b.acknowledged.Add(1)
	case !errors.Is(outcome, errNotApplied):
		e.amounts = append(e.amounts, amount)
		return
	}
	b.idle = append(b.idle, e)
}

// throughGateway also reads the key first, and wants what was last acknowledged to any client.
func (b *books) throughGateway(_ context.Context, e *entry, amount int) error {
	type reply struct {
		Results []struct{ Row *struct{ N int } }
		Error   struct{ Code, Applied string }
	}
	send := func(op, values string) (r reply) {
		_ = json.Unmarshal([]byte(b.transact(gatewayOp(op, e.table, e.id, values))), &r) // no reply leaves the outcome unknown
		return r
	}
	for _, result := range send("get", "").Results {
		got := noRow
		if result.Row != nil {
			got = result.Row.N
		}
		if got != e.amounts[0] {
			b.Errorf("the gateway read %d for %s %d, after %d was acknowledged", got, e.table, e.id, e.amounts[0])
		}
	}
	op, values := "update", fmt.Sprintf(`"n": %d`, amount)
	if e.amounts[0] == noRow {
		op = "insert"
	} else if amount == noRow {
		op, values = "delete", ""
	}
	switch r := send(op, values); {
	case len(r.Results) == 1:
		return nil
	case r.Error.Code == "exists" || r.Error.Code == "not_found":
		return b.contradicted("the gateway", e)
	case r.Error.Applied == "no":
		return errNotApplied
	}
	return errors.New("outcome unknown")
}

func (b *books) contradicted(who string, e *entry) error {
	b.Errorf("%s is wrong about whether %s %d has a row, after %d was acknowledged", who, e.table, e.id, e.amounts[0])
	return errors.New("contradicted")
}

// plainDrivers ignores the route, so only the fences keep it from a side that is not live.
func (b *books) plainDrivers() bookWriter {
	var conn *pgx.Conn
	return func(ctx context.Context, e *entry, amount int) (err error) {
		b.mu.Lock()
		left := b.left[e.table]
		b.mu.Unlock()
		if !left && rand.N(2) == 0 {
			return b.onTarget(ctx, e, amount)
		}
		if conn == nil || conn.IsClosed() {
			if conn, err = pgx.Connect(ctx, *b.primaryURL.Load()+"&default_query_exec_mode=simple_protocol"); err != nil {
				return errNotApplied
			}
		}
		return b.onSource(ctx, conn, e, amount)
	}
}

func (b *books) onSource(ctx context.Context, conn *pgx.Conn, e *entry, amount int) error {
	statement := fmt.Sprintf("UPDATE %s SET n = %d WHERE id = %d", e.table, amount, e.id)
	if e.amounts[0] == noRow {
		statement = fmt.Sprintf("INSERT INTO %s (id, n) VALUES (%d, %d) ON CONFLICT DO NOTHING", e.table, e.id, amount)
	} else if amount == noRow {
		statement = fmt.Sprintf("DELETE FROM %s WHERE id = %d", e.table, e.id)
	}
	tag, err := conn.Exec(ctx, statement)
	if refusal := new(*pgconn.PgError); errors.As(err, refusal) && (*refusal).Severity == "ERROR" {
		return errNotApplied
	}
	if err == nil && tag.RowsAffected() != 1 {
		return b.contradicted("PostgreSQL", e)
	}
	return err
}

func (b *books) onTarget(ctx context.Context, e *entry, amount int) error {
	key := bson.M{"_id": int64(e.id)}
	var model mongo.WriteModel = mongo.NewUpdateOneModel().SetFilter(key).SetUpdate(bson.M{"$set": bson.M{"n": amount}})
	if e.amounts[0] == noRow {
		model = mongo.NewInsertOneModel().SetDocument(bson.M{"_id": int64(e.id), "n": amount})
	} else if amount == noRow {
		model = mongo.NewDeleteOneModel().SetFilter(key)
	}
	done, err := b.app.Collection(e.table).BulkWrite(ctx, []mongo.WriteModel{model})
	var refusal mongo.ServerError
	switch {
	case mongo.IsDuplicateKeyError(err), err == nil && done.InsertedCount+done.MatchedCount+done.DeletedCount != 1:
		return b.contradicted("MongoDB", e)
	case errors.As(err, &refusal) && slices.ContainsFunc([]int{13, 121, 371}, refusal.HasErrorCode): // the fence's errors
		return errNotApplied
	}
	return err
}

// stored is a table as a plain driver reads it: the fields of each id. A null is left out.
type stored map[int]map[string]int

func (b *books) read(side, table string) stored {
	b.Helper()
	var texts []string
	if side == "source" {
		conn := b.judge()
		defer conn.Close(b.Context())
		texts = b.column(conn, "SELECT jsonb_strip_nulls(to_jsonb(t))::text FROM (SELECT id AS _id, * FROM "+table+") t")
	} else {
		for _, document := range b.find(table, bson.M{}) {
			text, err := bson.MarshalExtJSON(document, false, false)
			b.ok(err)
			texts = append(texts, string(text))
		}
	}
	rows := stored{}
	for _, text := range texts {
		var fields map[string]any
		b.ok(json.Unmarshal([]byte(text), &fields))
		row := map[string]int{}
		for name, value := range fields {
			if number, ok := value.(float64); ok {
				row[name] = int(number)
			}
		}
		rows[row["_id"]] = row
	}
	return rows
}

// faults returns how a table's rows differ from the books.
func (b *books) faults(table string, rows stored) (found []string) {
	rows = maps.Clone(rows)
	for _, e := range b.entries {
		if e.table != table {
			continue
		}
		row, amount := rows[e.id], noRow
		if delete(rows, e.id); row != nil {
			amount = row["n"]
		}
		if !slices.Contains(e.amounts, amount) {
			found = append(found, fmt.Sprintf("%d has %d, want one of %v", e.id, amount, e.amounts))
		}
		for _, c := range b.added[e.olderColumns:] {
			if row != nil && len(e.amounts) == 1 && c.table == table && !c.dropped && row[c.name] != c.value {
				found = append(found, fmt.Sprintf("%d is %v, want %d in %s", e.id, row, c.value, c.name))
			}
		}
	}
	for id := range rows {
		found = append(found, fmt.Sprintf("%d was never written", id))
	}
	return found
}

// wantOn holds the clients, and compares sides with the books once after has returned. A table that has left counts on the source alone.
func (b *books) wantOn(after func(), sides ...string) {
	b.Helper()
	b.turn.Lock()
	defer b.turn.Unlock()
	after()
	for table := range b.ranges {
		for _, side := range sides {
			if side == "target" && b.left[table] {
				continue
			}
			if found := b.faults(table, b.read(side, table)); len(found) > 0 {
				b.Fatalf("%s on the %s has %d faults: %q", table, side, len(found), found[:min(5, len(found))])
			}
		}
	}
}
