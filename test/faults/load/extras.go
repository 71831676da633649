package load

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"
	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/test/faults/history"
)

const smalls, bulks, bulkRows, smallRows = 104, 5, 12000, 30

// The first two are staged.
var tailRows = []int64{9000, 9000, 2000, 2000}

type span struct {
	lo, hi      int64
	may, mayNot bool // exist
}

var extra = struct {
	sync.Mutex
	rows  map[string]map[int64]*span
	calls map[string]int
	next  int64
}{rows: map[string]map[int64]*span{}, calls: map[string]int{}}

func (l *Load) MakeExtras(ctx context.Context) error {
	var sql strings.Builder
	add := func(name string, rows int64) {
		fmt.Fprintf(&sql, "CREATE TABLE %s (id bigint PRIMARY KEY, n bigint, value bigint, pad text); INSERT INTO %[1]s SELECT g, 0, g, '$' || repeat(md5(g::text), 4) FROM generate_series(1, %d) g;", name, rows)
		extra.rows[name] = map[int64]*span{}
		for id := range rows {
			extra.rows[name][id+1] = &span{may: true}
		}
	}
	for i := range smalls {
		add(fmt.Sprint("x", i), smallRows)
	}
	for i := range bulks {
		if i < 2 && os.Getenv("BIG") != "" {
			add(fmt.Sprint("bulk", i), 1_100_000/int64(1+i/2))
			continue
		}
		add(fmt.Sprint("bulk", i), bulkRows)
	}
	for i, rows := range tailRows {
		add(fmt.Sprint("tail", i), rows)
	}
	for _, name := range []string{"bulk0", "bulk1", "tail0", "tail2"} {
		fmt.Fprintf(&sql, "ALTER TABLE %s ALTER pad SET STORAGE EXTERNAL; UPDATE %[1]s SET pad = repeat(md5(id::text), 80) WHERE id <= 10 OR id %% 11 = 0 AND id < 30000;", name)
	}
	if _, err := l.payers.app.postgres.pool.Exec(ctx, sql.String()); err != nil {
		return err
	}
	_, err := l.admin.postgres.pool.Exec(ctx, "ANALYZE")
	return err
}

func settle(how, outcome string, change func(sure bool)) {
	extra.Lock()
	defer extra.Unlock()
	if extra.calls[how+" "+outcome]++; outcome != history.Refused {
		change(outcome == history.Done)
	}
}

func (s *span) add(sure bool) {
	if s.hi++; sure {
		s.lo++
	}
}

// runExtras: ids 1-10 only take adds, ids 11-1000 and the negative ones come and go, and the rest take wide updates.
func (l *Load) runExtras(ctx context.Context) {
	var all sync.WaitGroup
	defer all.Wait()
	loop := func(gap time.Duration, do func(context.Context)) {
		all.Go(func() {
			for retry.Sleep(ctx, gap) == nil {
				if l.calling.TryRLock() {
					c, cancel := context.WithTimeout(context.Background(), callTimeout)
					do(c)
					cancel()
					l.calling.RUnlock()
				}
			}
		})
	}
	loop(1200*time.Millisecond, func(c context.Context) {
		if !l.copying[0].Load() && rand.IntN(8) > 0 {
			return
		}
		table, k := fmt.Sprint("bulk", rand.IntN(bulks)), rand.Int64N(12)
		outcome := history.Refused
		if tx, err := l.payers.app.postgres.pool.Begin(c); err == nil {
			if _, err = tx.Exec(c, fmt.Sprintf("UPDATE %s SET n = n + 1 WHERE id BETWEEN 1001 AND 12000 AND id %% 12 = %d", table, k)); err == nil {
				if err, outcome = tx.Commit(c), history.Done; err != nil {
					outcome = history.Unknown
				}
			}
			_ = tx.Rollback(c)
		}
		settle("wide", outcome, func(sure bool) {
			for id := int64(1001); id <= bulkRows; id++ {
				if id%12 == k {
					extra.rows[table][id].add(sure)
				}
			}
		})
	})
	// A tail's one writer works at its largest keys: it appends, deletes the last, puts it back, changes it, and moves it up or down.
	for i, next := range tailRows {
		table, long := fmt.Sprint("tail", i), strings.Repeat("0123456789abcdef", 160*(1-i%2)+1)
		var top, gone []int64
		for id := next - 40; id <= next; id++ {
			top = append(top, id)
		}
		loop(60*time.Millisecond, func(c context.Context) {
			if !l.copying[0].Load() && rand.IntN(6) > 0 {
				return
			}
			rows := extra.rows[table]
			var ops []client.Op
			var changes []func(bool)
			newTop, newGone, touched := slices.Clone(top), slices.Clone(gone), []int64{}
			insert := func(id int64) {
				ops = append(ops, client.Op{Kind: client.KindInsert, Table: table, Key: []any{id}, Values: client.Values{"n": int64(0), "value": id, "pad": fmt.Sprint(rand.Int(), long)}})
				changes = append(changes, func(sure bool) {
					if old := rows[id]; sure || old == nil {
						rows[id] = &span{may: true, mayNot: !sure}
					} else {
						old.lo, old.may, old.mayNot = 0, true, true
					}
				})
				newTop, touched = append(newTop, id), append(touched, id)
				slices.Sort(newTop)
			}
			for range 1 + rand.IntN(4) {
				switch pick := rand.IntN(10); {
				case pick < 2 || len(newTop) < 6:
					next++
					insert(next)
				case pick < 4 && len(newGone) > 0:
					id := newGone[len(newGone)-1]
					newGone = newGone[:len(newGone)-1]
					insert(id)
				case pick < 6:
					id := newTop[len(newTop)-1]
					newTop, newGone, touched = newTop[:len(newTop)-1], append(newGone, id), append(touched, id)
					ops = append(ops, client.Op{Kind: client.KindDelete, Table: table, Key: []any{id}})
					changes = append(changes, func(sure bool) { rows[id].mayNot, rows[id].may = true, rows[id].may && !sure })
				default:
					id := newTop[len(newTop)-1-rand.IntN(5)]
					ops, touched = append(ops, client.Op{Kind: client.KindAdd, Table: table, Key: []any{id}, Values: client.Values{"n": int64(1)}}), append(touched, id)
					changes = append(changes, func(sure bool) { rows[id].add(sure) })
				}
			}
			outcome := l.do(c, ops).outcome()
			settle("tail", outcome, func(sure bool) {
				for _, change := range changes {
					change(sure)
				}
				if top, gone = newTop, newGone; !sure { // Keys in doubt are left alone.
					doubtful := func(id int64) bool { return slices.Contains(touched, id) }
					top, gone = slices.DeleteFunc(top, doubtful), slices.DeleteFunc(gone, doubtful)
				}
			})
		})
	}
	for range 3 {
		loop(400*time.Millisecond, func(c context.Context) {
			var ops []client.Op
			var changes []func(bool)
			extra.Lock()
			for _, table := range []string{fmt.Sprint("bulk", rand.IntN(bulks)), fmt.Sprint("x", rand.IntN(smalls/2)), fmt.Sprint("x", smalls/2+rand.IntN(smalls/2))} {
				rows, id := extra.rows[table], 1+rand.Int64N(10)
				ops, changes = append(ops, client.Op{Kind: client.KindAdd, Table: table, Key: []any{id}, Values: client.Values{"n": int64(1)}}), append(changes, rows[id].add)
				if rand.IntN(2) == 0 {
					extra.next--
					id := extra.next
					ops = append(ops, client.Op{Kind: client.KindInsert, Table: table, Key: []any{id}, Values: client.Values{"n": int64(0), "value": id, "pad": "new"}})
					changes = append(changes, func(sure bool) { rows[id] = &span{may: true, mayNot: !sure} })
					continue
				}
				for id, s := range rows {
					if (id < 0 || id > 10 && id <= 1000) && s.may && !s.mayNot {
						ops = append(ops, client.Op{Kind: client.KindDelete, Table: table, Key: []any{id}})
						changes = append(changes, func(sure bool) { s.mayNot, s.may = true, s.may && !sure })
						break
					}
				}
			}
			extra.Unlock()
			settle("gateway", l.do(c, ops).outcome(), func(sure bool) {
				for _, change := range changes {
					change(sure)
				}
			})
		})
	}
}

// Exec runs SQL as the application.
func (l *Load) Exec(ctx context.Context, sql string) error {
	_, err := l.payers.app.postgres.pool.Exec(ctx, sql)
	return err
}

// AuditExtras compares every value of both sides with the calls' answers and with each other.
func (l *Load) AuditExtras(ctx context.Context) (wrong []string, summary string, _ error) {
	extra.Lock()
	defer extra.Unlock()
	total := 0
	for table, want := range extra.rows {
		source, target := map[int64]leg{}, map[int64]leg{}
		var id int64
		var row leg
		rows, _ := l.admin.postgres.pool.Query(ctx, "SELECT id, n, value, pad FROM "+table)
		if _, err := pgx.ForEachRow(rows, []any{&id, &row.N, &row.Value, &row.Pad}, func() error { source[id] = row; return nil }); err != nil {
			return nil, "", err
		}
		if err := l.viewers[side.Target].scan(ctx, table, func(id, _ int64, row *leg) {
			if _, twice := target[id]; twice {
				wrong = append(wrong, fmt.Sprint(table, id, " twice"))
			}
			target[id] = *row
		}); err != nil {
			return nil, "", err
		}
		if total += len(source); len(source) != len(target) {
			wrong = append(wrong, fmt.Sprint(table, " has ", len(source), " and ", len(target), " rows"))
		}
		for id, row := range source {
			if target[id] != row || want[id] == nil {
				wrong = append(wrong, fmt.Sprint(table, " ", id, " differs ", row, target[id]))
			}
		}
		for id, s := range want {
			if row, ok := target[id]; ok && (!s.may || row.N < s.lo || row.N > s.hi || row.Value != id) || !ok && !s.mayNot {
				wrong = append(wrong, fmt.Sprint(table, " ", id, " is ", ok, row.N, " want ", *s))
			}
		}
	}
	db := l.admin.mongo.routers[0]
	specs, err := db.ListCollectionSpecifications(ctx, bson.M{})
	var own, bare []string
	for _, c := range specs {
		if strings.HasPrefix(c.Name, "_tidemark") && !strings.HasPrefix(c.Name, "_tidemark_aborted") {
			own = append(own, c.Name)
		} else if _, err := c.Options.LookupErr("validator"); err != nil && extra.rows[c.Name] != nil {
			bare = append(bare, c.Name)
		}
	}
	config := db.Client().Database("config")
	zones, _ := config.Collection("tags").CountDocuments(ctx, bson.M{})
	tagged, _ := config.Collection("shards").CountDocuments(ctx, bson.M{"tags.0": bson.M{"$exists": true}})
	sharded, _ := config.Collection("collections").CountDocuments(ctx, bson.M{"_id": bson.M{"$regex": `^[a-z0-9]+\.(x|bulk)\d+$`}, "key._id": "hashed"})
	return wrong, fmt.Sprint("rows ", total, " calls ", extra.calls, " own ", own, " no validator ", bare, " zones ", zones, "/", tagged, " sharded ", sharded, "/", len(extra.rows)), err
}
