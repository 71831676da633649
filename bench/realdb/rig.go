package main

import (
	"context"
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5/pgxpool"
	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"

	"github.com/tidemark/tidemark/internal/testbed/mongotest"
	"github.com/tidemark/tidemark/internal/testbed/pgtest"
)

var postgresSettings = []string{
	"fsync = on", "shared_buffers = 4GB", "max_wal_size = 8GB", "max_connections = 300", "maintenance_work_mem = 1GB",
	"wal_sender_timeout = 0", // dsync is paused by a signal
}

// rig is the two servers.
type rig struct {
	settings
	postgres *pgtest.Server
	mongo    *mongotest.Cluster
	// app and admin are connections to PostgreSQL. The fence does not stop admin.
	app, admin *pgxpool.Pool
}

func startRig(ctx context.Context, s settings) (r *rig, err error) {
	r = &rig{settings: s}
	if r.postgres, err = pgtest.Launch(ctx, pgtest.Options{Settings: postgresSettings}); err != nil {
		return nil, err
	}
	r.mongo, err = mongotest.Start(ctx, mongotest.Options{CacheGiB: 16, OplogMiB: 4096})
	if err == nil {
		r.app, err = pgxpool.New(ctx, fmt.Sprint(r.postgres.URL(pgtest.App), "&pool_max_conns=", writers+1))
	}
	if err == nil {
		r.admin, err = pgxpool.New(ctx, r.postgres.URL(pgtest.Admin))
	}
	if err != nil {
		return nil, errors.Join(err, r.close())
	}
	return r, nil
}

func (r *rig) close() error {
	for _, pool := range []*pgxpool.Pool{r.app, r.admin} {
		if pool != nil {
			pool.Close()
		}
	}
	if r.mongo != nil {
		r.mongo.Stop()
	}
	return r.postgres.Close()
}

func (r *rig) scaled(n int64) int64 { return max(int64(float64(n)*r.scale), 1) }

// play alternates the figure's runs.
func (r *rig) play(ctx context.Context, f figure, report func(result)) error {
	data := f.data
	data.rows = max(r.scaled(data.rows), f.leastRows)
	for round := range r.rounds {
		for i, run := range f.runs(r) {
			if f.writes || round+i == 0 {
				if err := data.create(ctx, r); err != nil {
					return fmt.Errorf("make the data: %w", err)
				}
			}
			results, err := r.withTarget(ctx, data, run)
			if err != nil {
				return err
			}
			for _, res := range results {
				report(res)
			}
		}
	}
	return nil
}

// trial is what one run works on.
type trial struct {
	*rig
	data   dataset
	target *mongotest.Database
	// documents is the target, past the fence.
	documents *mongo.Database
}

type run func(context.Context, *trial) ([]result, error)

// withTarget makes a run into a new database, once both servers have written out all earlier work.
func (r *rig) withTarget(ctx context.Context, data dataset, run run) ([]result, error) {
	ctx, cancel := context.WithTimeout(ctx, r.limit)
	defer cancel()
	target, err := r.mongo.NewDatabase(ctx)
	if err != nil {
		return nil, err
	}
	_, err = r.admin.Exec(ctx, "CHECKPOINT")
	if err = errors.Join(err, r.mongo.Admin.Database("admin").RunCommand(ctx, bson.M{"fsync": 1}).Err()); err != nil {
		return nil, fmt.Errorf("flush the servers: %w", err)
	}
	t := &trial{rig: r, data: data, target: target, documents: r.mongo.Admin.Database(target.Name)}
	results, err := run(ctx, t)
	if err != nil {
		return nil, err
	}
	if err := t.documents.Drop(ctx); err != nil {
		return nil, fmt.Errorf("drop the target: %w", err)
	}
	return results, nil
}

// dropSlots removes what a reader of the log has left, once its sender has gone.
func (r *rig) dropSlots(ctx context.Context) error {
	_, err := r.admin.Exec(ctx, `
		SELECT pg_terminate_backend(active_pid, 30000) FROM pg_replication_slots WHERE active;
		SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots;
		DROP PUBLICATION IF EXISTS dsync_pub, reader`)
	return err
}
