package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"
	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"
	"go.mongodb.org/mongo-driver/v2/mongo/options"
	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/base/retry"
)

// hotCommitKeys is how many updates of hot keys share a durable commit. Each must step over the versions before it.
const hotCommitKeys = 100

// A transaction through the gateway has at most gatewayOps, and companions of them are on other keys than the hot one.
const gatewayOps, companions = 1000, 20

const (
	// longestWarmUp bounds the warm-up, and a control whose length is not given.
	longestWarmUp = 20 * time.Second
	// switchTries is how often a switch is asked for. One that is refused or given up counts in its phase's time.
	switchTries = 5
)

// bumpEachFunction makes a version for each key that it is given, in the caller's transaction.
const bumpEachFunction = `
	CREATE OR REPLACE FUNCTION bump_each(keys bigint[]) RETURNS void LANGUAGE plpgsql AS $$
	DECLARE key bigint;
	BEGIN
		FOREACH key IN ARRAY keys LOOP
			UPDATE t0 SET balance = balance + 1 WHERE id = key;
		END LOOP;
	END $$`

// throughThePeak keeps a steady load on all tables, with durable commits, from before start until after a rollback.
// The stretch before start is the control, against which production's delays are to be read.
func throughThePeak(ctx context.Context, t *trial, m *tidemark, source rowStore, target documentStore) (err error) {
	if _, err := t.app.Exec(ctx, bumpEachFunction); err != nil {
		return err
	}
	requests, err := t.unpreparedPool(ctx, 2*rowRequesters)
	if err != nil {
		return err
	}
	defer requests.Close()
	gateway, err := m.dial(ctx, m.cluster.Gateways...)
	if err != nil {
		return err
	}
	defer gateway.Close()
	rows, documents, line := spreadRows{source, requests}, spreadDocuments{target, gateway}, &timeline{trial: t, tool: m}
	if t.data.mixed {
		if line.mix, err = t.newMix(ctx, m, gateway, target); err != nil {
			return err
		}
		defer line.mix.pool.Close()
	}
	if true { return sweeps(ctx, t, m, func() *load { return t.startLoad(ctx, rows) }) }
	line.enter(warmUpPhase)
	defer func() { m.observe = nil; t.report(line.end(err != nil)) }()

	load := t.startLoad(ctx, rows)
	t.startRequests(ctx, load, rows, rowRequesters, &line.reads, &line.updates)
	defer func() { load.stop() }()
	if line.mix != nil {
		line.mix.startSlides(ctx, load, rows)
		defer line.mix.startClients(ctx).stop()
		m.started = line.mix.connect
	}
	defer line.tick(ctx)()
	warmUp := min(t.duration, longestWarmUp)
	if err := retry.Sleep(ctx, warmUp); err != nil {
		return err
	}
	line.enter(controlPhase)
	if err := retry.Sleep(ctx, cmp.Or(t.control, warmUp)); err != nil {
		return err
	}
	line.enter(startingPhase)
	m.observe = line.observe
	if err := t.timeCopy(ctx, m, m.follow); err != nil {
		return err
	}
	if err := line.switchUnder(ctx, load, cutoverPhase, rows, documents, t.data.rows); err != nil {
		return err
	}
	load.stop()
	line.enter(wayBackPhase)
	load = t.startLoad(ctx, documents)
	t.startRequests(ctx, load, documents, documentRequesters, &line.reads, &line.updates)
	if line.mix != nil {
		line.mix.turnHot(1)
		line.mix.startSlides(ctx, load, documents)
	}
	return line.switchUnder(ctx, load, rollbackPhase, documents, rows, t.data.rows+maxProbes)
}

func (t *trial) unpreparedPool(ctx context.Context, size int) (*pgxpool.Pool, error) {
	return pgxpool.New(ctx, withOption(withDatabase(t.postgresURL, t.name, t.appUser()), fmt.Sprint("default_query_exec_mode=exec&pool_max_conns=", size)))
}

// switchUnder probes the lag in the phase that is under way, and then switches in a phase that is named for the command.
func (l *timeline) switchUnder(ctx context.Context, load *load, verb string, live, standby store, firstKey int64) error {
	res, err := l.trial.timeLag(ctx, l.tool, "before "+verb, load, live, standby, firstKey)
	l.current().LagSeconds = res.Lag.P99Seconds
	if err == nil {
		l.enter(verb)
		for range switchTries {
			if err = l.tool.flipAfter(ctx, verb, res.Lag); err == nil || ctx.Err() != nil {
				break
			}
			fmt.Fprintln(os.Stderr, err)
			l.current().Refusals++
		}
		l.current().PauseSeconds = res.Lag.PauseSeconds
	}
	l.trial.report(res)
	return err
}

// drawTable draws the table of rank n about 1/n as often as the first, but none that a mixed peak has set aside.
func (d dataset) drawTable() int {
	for {
		n := int(math.Pow(float64(d.tables+1), rand.Float64())) - 1
		if quiet := d.quietTables(); !d.mixed || n != d.outbox() && n != quiet[0] && n != quiet[1] {
			return n
		}
	}
}

// place draws the table for an update. Hot keys are in the first.
// A small table's key is one that belongs to the same writer and the same kind of write.
func (t *trial) place(key int64) (string, int64) {
	if key < hotKeys {
		return tableName(0), key
	}
	n := int(t.hotTable.Load())
	if n == 0 || rand.Float64() >= hotTableShare {
		n = t.data.drawTable()
	}
	updateRows, transferRows := t.data.divide(n)
	if firstTransfer, _ := t.data.divide(0); key >= firstTransfer {
		return tableName(n), updateRows + (key-firstTransfer)%transferRows
	}
	return tableName(n), key % updateRows
}

// spreadRows is a rowStore whose updates go to all tables, and wait for the disk.
type spreadRows struct {
	rowStore
	// requests keeps single requests from waiting for the load's connections.
	requests *pgxpool.Pool
}

func (s spreadRows) bump(ctx context.Context, keys []int64) error {
	slices.Sort(keys)
	hot, _ := slices.BinarySearch(keys, hotKeys)
	var batch pgx.Batch
	for keys := range slices.Chunk(keys[:hot], hotCommitKeys) {
		batch.Queue("BEGIN")
		batch.Queue("SELECT bump_each($1)", keys)
		batch.Queue("COMMIT")
	}
	return s.add(ctx, &batch, keys[hot:], 1)
}

func (s spreadRows) transfer(ctx context.Context, keys []int64) error {
	return s.add(ctx, new(pgx.Batch), keys, -1, 1)
}

// add sends a batch, and after it one transaction that adds the amounts in turn to the keys' balances.
// A statement costs PostgreSQL several times what a row does, so a table's keys share one. A key that comes again gets another.
func (s spreadRows) add(ctx context.Context, batch *pgx.Batch, keys []int64, amounts ...int64) error {
	type statement struct {
		table  string
		amount int64
		round  int
	}
	statements := map[statement][]int64{}
	for i, key := range keys {
		table, key := s.place(key)
		in := statement{table: table, amount: amounts[i%len(amounts)]}
		for slices.Contains(statements[in], key) {
			in.round++
		}
		statements[in] = append(statements[in], key)
	}
	batch.Queue("BEGIN")
	batch.Queue("SET LOCAL plan_cache_mode = force_generic_plan")
	batch.Queue("SET LOCAL random_page_cost = 1") // or a small table is read whole
	for in, keys := range statements {
		batch.Queue("UPDATE "+in.table+" SET balance = balance + $2 WHERE id = ANY($1)", keys, in.amount).Exec(func(tag pgconn.CommandTag) error {
			if tag.RowsAffected() != int64(len(keys)) {
				return errors.New("an update found no row")
			}
			return nil
		})
	}
	batch.Queue("COMMIT")
	return s.app.SendBatch(ctx, batch).Close()
}

// spreadDocuments is a documentStore whose updates go to all collections, in transactions.
type spreadDocuments struct {
	documentStore
	gateway *client.Client
}

// bump sends a writer's hundreds of updates of its hot key in one transaction with others, which spans shards.
// That goes through the gateway, since from a plain driver it crashes MongoDB 8.3.7's primaries.
func (s spreadDocuments) bump(ctx context.Context, keys []int64) error {
	slices.Sort(keys)
	hot, _ := slices.BinarySearch(keys, hotKeys)
	runs := slices.Collect(slices.Chunk(keys[:hot], gatewayOps-companions))
	spare := min(len(keys), hot+len(runs)*companions)
	beside, cold := keys[hot:spare], keys[spare:]
	var group errgroup.Group
	group.Go(func() (err error) {
		for i := 0; i < len(runs) && err == nil; i++ {
			err = s.addThroughGateway(ctx, slices.Concat(runs[i], beside[i*len(beside)/len(runs):(i+1)*len(beside)/len(runs)]))
		}
		return err
	})
	if len(cold) > 0 {
		group.Go(func() error { return s.add(ctx, cold, 1) })
	}
	return group.Wait()
}

func (s spreadDocuments) addThroughGateway(ctx context.Context, keys []int64) error {
	ops := make([]client.Op, len(keys))
	for i, key := range keys {
		table, key := s.place(key)
		ops[i] = client.Add(table, client.Values{"balance": 1}, key)
	}
	_, err := s.gateway.Do(ctx, ops...)
	return err
}

func (s spreadDocuments) transfer(ctx context.Context, keys []int64) error {
	return s.add(ctx, keys, -1, 1)
}

func (s spreadDocuments) add(ctx context.Context, keys []int64, amounts ...int64) error {
	db := s.app.Database()
	writes := make([]mongo.ClientBulkWrite, len(keys))
	for i, key := range keys {
		table, key := s.place(key)
		model := mongo.NewClientUpdateOneModel().SetFilter(bson.D{{Key: "_id", Value: key}}).SetUpdate(increment(amounts[i%len(amounts)]))
		writes[i] = mongo.ClientBulkWrite{Database: db.Name(), Collection: table, Model: model}
	}
	return inTransaction(ctx, db.Client(), func(ctx context.Context) error {
		done, err := db.Client().BulkWrite(ctx, writes, options.ClientBulkWrite().SetOrdered(false))
		if err == nil && done.ModifiedCount != int64(len(keys)) {
			err = errors.New("an update found no document")
		}
		return err
	})
}
