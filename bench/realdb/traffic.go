package main

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/jackc/pgx/v5"
	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"
	"go.mongodb.org/mongo-driver/v2/mongo/options"
	"golang.org/x/sync/errgroup"
)

const (
	// Each writer has keys of its own. The first hotKeys writers each give
	// hotShare of their writes to one key, which is 30% of all writes.
	writers    = 20
	hotKeys    = 10
	hotShare   = 0.6
	batchKeys  = 250
	pollPeriod = 10 * time.Millisecond
)

// bumpProcedure commits each update by itself. It does not wait for the disk,
// which would hold ten keys to a few thousand writes a second.
const bumpProcedure = `
	CREATE PROCEDURE bump(keys bigint[]) LANGUAGE plpgsql AS $$
	DECLARE key bigint;
	BEGIN
		FOREACH key IN ARRAY keys LOOP
			UPDATE t0 SET balance = balance + 1 WHERE id = key;
			SET LOCAL synchronous_commit = off;
			COMMIT;
		END LOOP;
	END $$`

// transferProcedure moves one from each odd key to the next, each pair in a transaction.
const transferProcedure = `
	CREATE PROCEDURE transfer(keys bigint[]) LANGUAGE plpgsql AS $$
	BEGIN
		FOR i IN 1..cardinality(keys) - 1 BY 2 LOOP
			UPDATE t0 SET balance = balance - 1 WHERE id = keys[i];
			UPDATE t0 SET balance = balance + 1 WHERE id = keys[i + 1];
			SET LOCAL synchronous_commit = off;
			COMMIT;
		END LOOP;
	END $$`

// store is one database's first table, as the application writes it and as an observer reads it.
type store interface {
	// bump adds one to the balance of each key.
	bump(ctx context.Context, keys []int64) error
	// transfer moves one from the first key of each pair to the second, atomically.
	transfer(ctx context.Context, keys []int64) error
	// insert commits new rows durably.
	insert(ctx context.Context, keys []int64) error
	// present returns the keys from first to last that have rows.
	present(ctx context.Context, first, last int64) ([]int64, error)
}

// write makes about n updates as fast as it can, and returns how many.
func (t *trial) write(ctx context.Context, s store, n int64) (int64, error) {
	batches := max(n/writers/batchKeys, 1)
	group, ctx := errgroup.WithContext(ctx)
	for w := range int64(writers) {
		group.Go(func() (err error) {
			for batch := int64(0); batch < batches && err == nil; batch++ {
				err = s.bump(ctx, keysOf(w, batchKeys, hotShare, t.data.rows))
			}
			return err
		})
	}
	return batches * writers * batchKeys, group.Wait()
}

// keysOf picks n of a writer's keys below a limit. If it has a hot key, that gets a share of them.
func keysOf(writer int64, n int, hot float64, limit int64) []int64 {
	keys := make([]int64, n)
	for i := range keys {
		if keys[i] = writer; writer >= hotKeys || rand.Float64() >= hot {
			keys[i] += writers * rand.N(limit/writers)
		}
	}
	return keys
}

// firstNewKey lies past the keys of the probes.
func (t *trial) firstNewKey() int64 { return t.data.rows + 2*maxProbes }

// newKeys returns n keys that no row has had.
func (t *trial) newKeys(n int) []int64 {
	keys := make([]int64, n)
	first := t.firstNewKey() + t.inserted.Add(int64(n)) - int64(n)
	for i := range keys {
		keys[i] = first + int64(i)
	}
	return keys
}

type rowStore struct{ *trial }

func (s rowStore) bump(ctx context.Context, keys []int64) error {
	_, err := s.app.Exec(ctx, "CALL bump($1)", keys)
	return err
}

func (s rowStore) transfer(ctx context.Context, keys []int64) error {
	_, err := s.app.Exec(ctx, "CALL transfer($1)", keys)
	return err
}

func (s rowStore) insert(ctx context.Context, keys []int64) error {
	rows := pgx.CopyFromSlice(len(keys), func(i int) ([]any, error) { return s.data.row(keys[i]).values(), nil })
	_, err := s.app.CopyFrom(ctx, pgx.Identifier{tableName(0)}, columns, rows)
	return err
}

func (s rowStore) present(ctx context.Context, first, last int64) ([]int64, error) {
	rows, err := s.admin.Query(ctx, "SELECT id FROM t0 WHERE id BETWEEN $1 AND $2", first, last)
	if err != nil {
		return nil, err
	}
	return pgx.CollectRows(rows, pgx.RowTo[int64])
}

// documentStore needs app only to write.
type documentStore struct {
	*trial
	app *mongo.Collection
	// parts is into how many transactions bump cuts its keys, by their shards.
	parts int
}

// bump uses transactions, since a write by itself costs a replicated shard four times as much.
func (s documentStore) bump(ctx context.Context, keys []int64) error {
	parts := map[int][]int64{}
	for _, key := range keys {
		part := partOf(key, s.parts)
		parts[part] = append(parts[part], key)
	}
	group, ctx := errgroup.WithContext(ctx)
	for _, keys := range parts {
		group.Go(func() error {
			return inTransaction(ctx, s.app.Database().Client(), func(ctx context.Context) error { return s.add(ctx, keys, 1) })
		})
	}
	return group.Wait()
}

// transfer makes all the transfers in one transaction, since each commit across shards costs MongoDB milliseconds.
func (s documentStore) transfer(ctx context.Context, keys []int64) error {
	return inTransaction(ctx, s.app.Database().Client(), func(ctx context.Context) error { return s.add(ctx, keys, -1, 1) })
}

// add adds the amounts in turn to the keys' balances.
func (s documentStore) add(ctx context.Context, keys []int64, amounts ...int64) error {
	if s.data.lines {
		return s.bumpLines(ctx, keys)
	}
	models := make([]mongo.WriteModel, len(keys))
	for i, key := range keys {
		models[i] = mongo.NewUpdateOneModel().SetFilter(bson.D{{Key: "_id", Value: key}}).SetUpdate(increment(amounts[i%len(amounts)]))
	}
	_, err := s.app.BulkWrite(ctx, models, options.BulkWrite().SetOrdered(false))
	return err
}

func increment(amount int64) bson.D {
	return bson.D{{Key: "$inc", Value: bson.D{{Key: "balance", Value: amount}}}}
}

func (s documentStore) insert(ctx context.Context, keys []int64) error {
	rows := make([]row, len(keys))
	for i, key := range keys {
		rows[i] = s.data.row(key)
	}
	_, err := s.app.InsertMany(ctx, rows, options.InsertMany().SetOrdered(false))
	return err
}

func (s documentStore) present(ctx context.Context, first, last int64) (keys []int64, err error) {
	cursor, err := s.documents.Collection(tableName(0)).Find(ctx, bson.M{"_id": bson.M{"$gte": first, "$lte": last}},
		options.Find().SetProjection(bson.M{"_id": 1}))
	if err != nil {
		return nil, err
	}
	defer cursor.Close(ctx)
	for cursor.Next(ctx) {
		keys = append(keys, cursor.Current.Lookup("_id").AsInt64())
	}
	return keys, cursor.Err()
}
