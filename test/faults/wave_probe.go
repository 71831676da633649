package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/examples/transfers/mongotx"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/role/node"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
	"github.com/tidemark/tidemark/test/faults/history"
	"github.com/tidemark/tidemark/test/faults/load"
	"github.com/tidemark/tidemark/test/faults/pair"
)

type waveProbe struct {
	*siege
	db      *mongo.Database
	mu      sync.Mutex
	out     *json.Encoder
	ids     atomic.Int64
	refused atomic.Int64
	paid    [2]atomic.Int64
	turn    int
}

func (w *waveProbe) note(v any) { w.mu.Lock(); defer w.mu.Unlock(); _ = w.out.Encode(v) }

func waveDrill(ctx context.Context, o options, binary, dir string) error {
	o.unlisted, o.sole = false, true
	p, err := pair.Start(ctx, o.shards, o.members, true)
	if err != nil {
		return err
	}
	op, err := up(ctx, binary, dir, noEngines...)
	if err != nil {
		return err
	}
	op.sides = p.Sides()
	config := op.loadConfig(o)
	config.Shards, config.ChurnBytesPerSecond = 1, 0
	return recordDrill(op, o, config, func(d *drill) error {
		t := p.Target()
		file, _ := os.Create(filepath.Join(dir, "wave.jsonl"))
		w := &waveProbe{siege: newSiege(d, p, nil), db: p.Mongo.Admin.Database(t.Name), out: json.NewEncoder(file)}
		if err := errors.Join(d.useDatabases(ctx, p), t.AddUser(ctx, "early", "readWrite"), p.Postgres.Exec(ctx, pgtest.App,
			"CREATE TABLE wallets (id bigint PRIMARY KEY, n bigint); INSERT INTO wallets SELECT g, 0 FROM generate_series(0, 199) g; CREATE TABLE receipts (id bigint PRIMARY KEY, n bigint)")); err != nil {
			return err
		}
		first := newOperator(d.Site, d.binary, d.dir)
		at := strings.Index(d.sides, "target:")
		first.sides = d.sides[:at] + strings.Replace(d.sides[at:], "[payments]", "[early]", 1)
		if _, err := first.start(ctx, "max_slowdown: off\ntables: [wallets, receipts]\n"); err != nil {
			return err
		}
		if _, err := d.awaitReady(ctx); err != nil {
			return err
		}
		if err := d.insist(ctx, nil, "cutover"); err != nil {
			return err
		}
		if err := d.finish(ctx); err != nil {
			return err
		}
		slog.Info("first wave finished")
		only := func(role string, names ...string) error {
			var privileges bson.A
			for _, n := range names {
				privileges = append(privileges, bson.M{"resource": bson.M{"db": t.Name, "collection": n}, "actions": bson.A{"find", "insert", "update", "remove", "changeStream", "createIndex", "dropIndex", "listIndexes"}})
			}
			return w.db.RunCommand(ctx, bson.D{{Key: "createRole", Value: role}, {Key: "roles", Value: bson.A{}}, {Key: "privileges", Value: privileges}}).Err()
		}
		if err := errors.Join(only("wave1", "wallets", "receipts"), only("wave2", d.load.Tables()...),
			p.Mongo.Admin.Database("admin").RunCommand(ctx, bson.D{{Key: "createRole", Value: "tidemark_pass"}, {Key: "roles", Value: bson.A{}}, {Key: "privileges", Value: bson.A{bson.M{"resource": bson.M{"cluster": true}, "actions": bson.A{"bypassWriteBlockingMode"}}}}}).Err(),
			w.db.RunCommand(ctx, bson.D{{Key: "updateUser", Value: "early"}, {Key: "roles", Value: bson.A{"wave1", bson.M{"role": "tidemark_pass", "db": "admin"}}}}).Err(),
			w.db.RunCommand(ctx, bson.D{{Key: "updateUser", Value: "payments"}, {Key: "roles", Value: bson.A{"wave2"}}}).Err()); err != nil {
			return err
		}
		for _, r := range p.Mongo.Routers {
			if _, err := r.Run(ctx, bson.D{{Key: "invalidateUserCache", Value: 1}}); err != nil {
				return err
			}
		}
		d.sides += "tables: [" + strings.Join(d.load.Tables(), ", ") + "]\n"
		driver, err := mongo.Connect(mongotx.Settings(t.URLThrough("early", p.Mongo.Routers...)))
		if err != nil {
			return err
		}
		app, err := client.Dial(ctx, client.Config{Gateways: d.Gateways, Token: d.Token})
		if err != nil {
			return err
		}
		paying, stop := context.WithCancel(ctx)
		var payers sync.WaitGroup
		for i := range 6 {
			payers.Go(func() {
				for paying.Err() == nil {
					w.pay(i%2, driver.Database(t.Name), app)
					time.Sleep(60 * time.Millisecond)
				}
			})
		}
		defer func() {
			stop()
			payers.Wait()
			time.Sleep(3 * time.Second)
			for _, table := range []string{"wallets", "receipts"} {
				var rows []bson.M
				cursor, err := w.db.Collection(table).Find(ctx, bson.M{})
				if err == nil {
					err = cursor.All(ctx, &rows)
				}
				w.note(map[string]any{"table": table, "rows": rows, "err": fmt.Sprint(err)})
			}
		}()
		time.Sleep(2 * time.Second)
		var migration string
		done := make(chan struct{})
		var failure error
		if err := w.strike(ctx, "start", func() {
			go func() {
				defer close(done)
				migration, failure = d.start(ctx, fmt.Sprintf("max_slowdown: off\nmax_rate: %d\n", d.keys*load.RowBytes))
			}()
		}, done, func(context.Context) error { return d.awaitNodes(ctx) }); err != nil {
			return err
		}
		if <-done; failure != nil {
			return failure
		}
		if err := errors.Join(d.load.Dial(ctx), d.load.Join(ctx, migration)); err != nil {
			return err
		}
		defer d.startLoad(ctx)()
		for range d.switches {
			status, err := d.awaitReady(ctx)
			if err != nil {
				return err
			}
			d.load.SetCopying(false)
			if err := w.checkBlock(ctx); err != nil {
				return err
			}
			var tr trouble = w
			if status.Live == side.Source {
				tr = calm{}
			}
			if err := d.switchOver(ctx, tr); err != nil {
				return err
			}
			if d.recorder.Now() > d.duration {
				break
			}
		}
		if err := w.checkBlock(ctx); err != nil {
			return err
		}
		d.load.Hold()
		return d.audit(ctx)
	})
}

func (w *waveProbe) pay(way int, db *mongo.Database, app *client.Client) {
	id, a, b := w.ids.Add(1), rand.Int64N(100), 100+rand.Int64N(100)
	start, outcome, code := w.recorder.Now(), "done", ""
	if way == 0 {
		ctx, cancel := context.WithTimeout(context.Background(), 2*time.Second)
		defer cancel()
		committing := false
		err := mongotx.Run(ctx, db.Collection("wallets"), func(ctx context.Context) error {
			if _, err := db.Collection("receipts").InsertOne(ctx, bson.M{"_id": id, "n": id}); err != nil {
				return err
			}
			if _, err := db.Collection("wallets").UpdateOne(ctx, bson.M{"_id": a}, bson.M{"$inc": bson.M{"n": -id}}); err != nil {
				return err
			}
			_, err := db.Collection("wallets").UpdateOne(ctx, bson.M{"_id": b}, bson.M{"$inc": bson.M{"n": id}})
			committing = err == nil
			return err
		})
		if err != nil {
			outcome, code = "unknown", err.Error()[:min(60, len(err.Error()))]
			f, answered := errors.AsType[mongo.ServerError](err)
			if !committing || answered && (f.HasErrorLabel("TransientTransactionError") || f.HasErrorCode(13)) {
				outcome = "refused"
			}
			if answered && len(f.ErrorCodes()) > 0 {
				code = fmt.Sprint(f.ErrorCodes()[0])
			}
			if code == "13" {
				w.refused.Add(1)
			}
		}
	} else {
		ctx, cancel := context.WithTimeout(context.Background(), 8*time.Second)
		defer cancel()
		_, err := app.Do(ctx, client.Insert("receipts", client.Values{"n": id}, id), client.Add("wallets", client.Values{"n": -id}, a), client.Add("wallets", client.Values{"n": id}, b))
		if f, failed := errors.AsType[*client.Error](err); failed {
			if outcome, code = "unknown", f.Code; f.Applied == client.AppliedNo {
				outcome = "refused"
			}
		}
	}
	if outcome == "done" {
		w.paid[way].Store(int64(start))
	}
	w.note(map[string]any{"id": id, "a": a, "b": b, "via": []string{"driver", "gateway"}[way], "start": start, "end": w.recorder.Now(), "outcome": outcome, "code": code})
}

func (w *waveProbe) duringSwitch(ctx context.Context, to side.Role, begin, _ func(), done <-chan struct{}) error {
	if os.Getenv("SLOW") != "" {
		f := fault{Fault: history.Fault{Kind: "slow block", Role: "primary"}}
		f.inject = func() (func() error, error) {
			return func() error { return w.pair.SlowBlock(ctx, false) }, w.pair.SlowBlock(ctx, true)
		}
		return w.suffer(ctx, f, "rollback", func() { begin(); <-done }, w.recover)
	}
	return w.strike(ctx, "rollback", begin, done, w.recover)
}

func (w *waveProbe) block(ctx context.Context) (until, sent int64) {
	raw, _ := w.db.Collection("_tidemark").FindOne(ctx, bson.M{"_id": "state"}).Raw()
	until, _ = raw.Lookup("block", "hushedUntil").AsInt64OK()
	sent, _ = raw.Lookup("block", "sent").AsInt64OK()
	return
}

func (w *waveProbe) strike(ctx context.Context, verb string, begin func(), done <-chan struct{}, recovered func(context.Context) error) error {
	plans := [][2]string{{"kill", "refused"}, {"kill", "refused"}, {"kill", "sent"}, {"pause", "refused"}, {"kill", "hushed"}, {"pause", "sent"}}
	plan := plans[w.turn%len(plans)]
	w.turn++
	leader := w.Leader(ctx, w.Role(node.Control)[0])
	begin()
	var until, first, sent int64
	refused := w.refused.Load()
	for {
		select {
		case <-done:
			slog.Info("missed the pause", "plan", plan, "saw", until)
			return nil
		case <-time.After(5 * time.Millisecond):
		}
		was := until
		if until, sent = w.block(ctx); was == 0 {
			first = sent
		}
		if until > 0 && (plan[1] == "hushed" || sent > first || plan[1] == "refused" && w.refused.Load() > refused) {
			break
		}
	}
	f := fault{Fault: history.Fault{Kind: plan[0], Role: "control", Node: leader.Name}}
	f.inject = func() (func() error, error) {
		if plan[0] == "kill" {
			return leader.Start, leader.Kill()
		}
		return leader.Resume, leader.Pause()
	}
	return w.suffer(ctx, f, verb+" "+plan[1], func() {
		still, _ := w.block(ctx)
		slog.Info("struck", "hush left", time.Until(time.UnixMilli(still)))
		time.Sleep(time.Second)
		for since := w.recorder.Now(); w.recorder.Now()-since < 40*time.Second && min(w.paid[0].Load(), w.paid[1].Load()) < int64(since); {
			time.Sleep(50 * time.Millisecond)
		}
	}, recovered)
}
