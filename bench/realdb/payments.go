package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"sync/atomic"
	"time"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"
	"go.mongodb.org/mongo-driver/v2/mongo/options"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/client/mongotx"
	"github.com/tidemark/tidemark/examples/transfers/mongoclaim"
	"github.com/tidemark/tidemark/internal/base/fanout"
	"github.com/tidemark/tidemark/internal/base/latency"
)

// So many payments are under way at once.
const (
	gatewayPayers = 256
	driverPayers  = 32
)

func init() {
	ref, created := []string{"ref"}, []string{"created"}
	schemas["one-index"], schemas["two-indexes"] = []index{{columns: ref}}, []index{{columns: ref}, {columns: created}}
	schemas["two-claims"] = []index{{columns: ref, unique: true}, {columns: created, unique: true}}
	schemas["one-claim"], schemas["two-unique"] = schemas["two-claims"][:1], schemas["two-claims"]
	figures["payments"] = trafficOn(2_000_000, func(r *rig) []run { return r.eachTidemark(switching(paying)) })
}

// hasClaims reports whether claims keep the schema's indexes, which are then all unique.
func (s settings) hasClaims() bool { return strings.Contains(s.schema, "claim") }

// payment inserts a row, and moves 1 from one row's balance to another's.
type payment struct {
	row
	payer, payee int64
}

var errPayAgain = errors.New("the payment has to be sent again")

// paying times payments on the target from the moment of the cutover: through the gateway, and then through a plain driver.
// With claims it also times a driver that first asks every shard for each value, as it would have to if they were filled in only now.
func paying(ctx context.Context, t *trial, m *tidemark, _ rowStore, target documentStore) error {
	app, err := m.dial(ctx, m.cluster.Gateways...)
	if err != nil {
		return err
	}
	defer app.Close()
	pause, err := m.flip(ctx, "cutover")
	if err != nil {
		return err
	}
	fmt.Fprintln(os.Stderr, "the cutover paused writes for", pause.Round(time.Millisecond))
	err = errors.Join(
		t.timePayments(ctx, m, "gateway", gatewayPayers, func(ctx context.Context, p payment) error { return p.throughGateway(ctx, app) }),
		t.timePayments(ctx, m, "driver", driverPayers, func(ctx context.Context, p payment) error { return p.throughDriver(ctx, t, target.app, false) }))
	if err == nil && t.hasClaims() {
		err = t.timePayments(ctx, m, "driver that looks", driverPayers, func(ctx context.Context, p payment) error { return p.throughDriver(ctx, t, target.app, true) })
	}
	if err == nil {
		_, err = m.run(ctx, "verify")
	}
	if err == nil {
		_, err = m.flip(ctx, "rollback")
	}
	return err
}

func (t *trial) timePayments(ctx context.Context, m *tidemark, stage string, payers int, pay func(context.Context, payment) error) error {
	var made atomic.Int64
	var delays latency.Histogram
	elapsed, end := t.stopwatch(stage, m.label(), m.pids), time.Now().Add(t.duration)
	err := fanout.Run(ctx, payers, payers, func(ctx context.Context, _ int) error {
		for ; time.Now().Before(end); made.Add(1) {
			p, sent := payment{t.data.row(t.newKeys(1)[0]), rand.N(t.data.rows), rand.N(t.data.rows)}, time.Now()
			if rand.N(10) < 3 {
				p.payee = rand.N(t.data.rows / 100)
			}
			err := errPayAgain
			for errors.Is(err, errPayAgain) {
				err = pay(ctx, p)
			}
			if delays.Record(time.Since(sent)); err != nil {
				return err
			}
		}
		return nil
	})
	res := elapsed(made.Load())
	res.Delay = delayOf(&delays)
	t.report(res)
	return err
}

func (p payment) fields() map[string]any {
	fields := map[string]any{}
	for i, value := range p.values()[1:] {
		fields[columns[1+i]] = value
	}
	return fields
}

func (p payment) throughGateway(ctx context.Context, app *client.Client) error {
	table := tableName(0)
	_, err := app.Do(ctx, client.Insert(table, p.fields(), p.ID),
		client.Add(table, client.Values{"balance": -1}, p.payer), client.Add(table, client.Values{"balance": 1}, p.payee))
	if failure, ok := errors.AsType[*client.Error](err); ok && failure.Code == client.CodeExists {
		return nil
	} else if ok && (failure.Retryable || failure.Applied == client.AppliedUnknown) {
		return errPayAgain
	}
	return err
}

func (p payment) throughDriver(ctx context.Context, t *trial, rows *mongo.Collection, looks bool) error {
	err := mongotx.Run(ctx, rows, func(ctx context.Context) error {
		fields := bson.M(p.fields())
		for _, index := range t.data.indexes {
			if !t.hasClaims() {
				continue
			}
			column := index.columns[0]
			value := fields[column]
			if _, isTime := value.(time.Time); isTime { // it has a companion
				value = bson.D{{Key: "0", Value: value}, {Key: "1", Value: nil}}
			}
			if err := mongoclaim.Take(ctx, rows, rows.Name()+"_"+column+"_idx", p.ID, value, fields); err != nil {
				return err
			}
			if looks {
				if err := rows.FindOne(ctx, bson.M{column: fields[column]}).Err(); !errors.Is(err, mongo.ErrNoDocuments) {
					return errors.Join(mongoclaim.ErrTaken, err)
				}
			}
		}
		var update any = bson.M{"$set": fields}
		if t.hasClaims() { // Only then does the validator take the field that Set adds.
			update = mongoclaim.Set(fields)
		}
		_, err := rows.UpdateByID(ctx, p.ID, update, options.UpdateOne().SetUpsert(true))
		for amount, account := range map[int64]int64{-1: p.payer, 1: p.payee} {
			if err == nil {
				_, err = rows.UpdateByID(ctx, account, bson.M{"$inc": bson.M{"balance": amount}})
			}
		}
		return err
	}, mongoclaim.Snapshot)
	if failure, ok := errors.AsType[mongo.ServerError](err); ok && failure.HasErrorLabel("TransientTransactionError") {
		return errPayAgain
	}
	return err
}
