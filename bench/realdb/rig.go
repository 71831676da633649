package main

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"
	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"
	"go.mongodb.org/mongo-driver/v2/mongo/options"

	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

var postgresSettings = []string{
	"fsync = on", "max_wal_size = 8GB", "max_connections = 300", "maintenance_work_mem = 1GB",
	"wal_sender_timeout = 0", // dsync is paused by a signal
}

// rig is the two servers. It touches only databases and users that it has made, under a random name.
type rig struct {
	settings
	// name is that of the source database and of the application's user.
	name, password string
	// sourceURL names the source database and an administrator.
	sourceURL string
	// app and admin are connections to the source. The fence does not stop admin.
	app, admin *pgxpool.Pool
	mongo      *mongo.Client
	// shardCount is 0 for a replica set.
	shardCount, trials int
	// These are of the servers that the rig has started. mongoPIDs has the routers too.
	postgresPIDs, mongoPIDs, routerPIDs []int
	// undo is run backwards by close.
	undo []func(context.Context) error
}

func startRig(ctx context.Context, s settings) (*rig, error) {
	r := &rig{settings: s, name: "realdb_" + strings.ToLower(rand.Text()[:8]), password: rand.Text()}
	for _, step := range []func(context.Context) error{r.startPostgres, r.createSource, r.startMongo, r.connectMongo} {
		if err := step(ctx); err != nil {
			return nil, errors.Join(err, r.close(ctx))
		}
	}
	return r, nil
}

func (r *rig) close(ctx context.Context) (err error) {
	for _, undo := range slices.Backward(r.undo) {
		err = errors.Join(err, undo(context.WithoutCancel(ctx)))
	}
	return err
}

func (r *rig) startPostgres(ctx context.Context) error {
	if r.postgresURL != "" {
		return nil
	}
	settings := append(slices.Clip(postgresSettings), fmt.Sprintf("shared_buffers = %dMB", cmp.Or(r.cacheMiB, 4096)))
	server, err := pgtest.Launch(ctx, pgtest.Options{Settings: settings, Apart: r.standby})
	if err != nil {
		return err
	}
	r.postgresURL, r.postgresPIDs = server.URL(pgtest.Admin), []int{server.PID()}
	r.undo = append(r.undo, func(context.Context) error { return server.Close() })
	r.keepCold(ctx, server.Dir)
	if !r.standby {
		return nil
	}
	standby, err := server.LaunchStandby(ctx, "standby", settings...)
	if err != nil {
		return err
	}
	standbyURL = standby.URL(pgtest.Admin)
	r.postgresPIDs = append(r.postgresPIDs, standby.PID())
	r.undo = append(r.undo, func(context.Context) error { return standby.Close() })
	r.keepCold(ctx, standby.Dir)
	return nil
}

func (r *rig) startMongo(ctx context.Context) error {
	if r.mongoURL != "" {
		return nil
	}
	members := max(r.members, 1)
	cacheGiB := cmp.Or(float64(r.cacheMiB)/1024, 16/float64(max(r.shards, 1)*members))
	cluster, err := mongotest.Start(ctx, mongotest.Options{Shards: r.shards, Members: members, CacheGiB: cacheGiB, OplogMiB: 4096 / members, FailPoints: r.memberDelay > 0})
	if err != nil {
		return err
	}
	r.undo = append(r.undo, func(context.Context) error { cluster.Stop(); return nil })
	for _, p := range cluster.Processes() {
		r.mongoPIDs = append(r.mongoPIDs, p.PID())
	}
	for _, p := range cluster.Routers {
		r.routerPIDs = append(r.routerPIDs, p.PID())
	}
	r.keepShardsCold(ctx, cluster)
	if err := r.delayMembers(ctx, cluster); err != nil {
		return err
	}
	database, err := cluster.NewDatabase(ctx)
	if err == nil {
		r.mongoURL = database.AdminURL
	}
	return err
}

// delayMembers holds up each report of a secondary's progress, and so each wait for a majority.
func (r *rig) delayMembers(ctx context.Context, cluster *mongotest.Cluster) error {
	if r.memberDelay == 0 {
		return nil
	}
	delay := bson.D{{Key: "configureFailPoint", Value: "failCommand"}, {Key: "mode", Value: "alwaysOn"}, {Key: "data", Value: bson.M{
		"failCommands": bson.A{"replSetUpdatePosition"}, "failInternalCommands": true, "blockConnection": true, "blockTimeMS": r.memberDelay.Milliseconds(),
	}}}
	for _, set := range cluster.Sets {
		for _, member := range set.Members {
			if _, err := member.Run(ctx, delay); err != nil {
				return err
			}
		}
	}
	return nil
}

// withDatabase changes a URL's database, and its user unless that is nil.
func withDatabase(address, database string, user *url.Userinfo) string {
	address, query, _ := strings.Cut(address, "?")
	scheme, rest, _ := strings.Cut(address, "://")
	hosts, _, _ := strings.Cut(rest, "/")
	if user != nil {
		hosts = user.String() + "@" + hosts[strings.LastIndex(hosts, "@")+1:]
	}
	return scheme + "://" + hosts + "/" + database + "?" + query
}

func withOption(address, option string) string {
	if strings.HasSuffix(address, "?") {
		return address + option
	}
	return address + "&" + option
}

func (r *rig) appUser() *url.Userinfo { return url.UserPassword(r.name, r.password) }

func (r *rig) createSource(ctx context.Context) error {
	server, err := pgx.Connect(ctx, r.postgresURL)
	if err != nil {
		return err
	}
	r.undo = append(r.undo, server.Close)
	for _, step := range [][2]string{
		{"CREATE ROLE %s LOGIN PASSWORD '" + r.password + "'", "DROP ROLE %s"}, {"CREATE DATABASE %s", "DROP DATABASE %s WITH (FORCE)"},
	} {
		if _, err := server.Exec(ctx, fmt.Sprintf(step[0], r.name)); err != nil {
			return err
		}
		r.undo = append(r.undo, func(ctx context.Context) error {
			_, err := server.Exec(ctx, fmt.Sprintf(step[1], r.name))
			return err
		})
	}
	r.sourceURL = withDatabase(r.postgresURL, r.name, nil)
	if r.admin, err = r.pool(ctx, r.sourceURL); err != nil {
		return err
	}
	r.undo = append(r.undo, r.dropSlots)
	r.app, err = r.pool(ctx, withDatabase(r.postgresURL, r.name, r.appUser()))
	return err
}

func (r *rig) pool(ctx context.Context, address string) (*pgxpool.Pool, error) {
	pool, err := pgxpool.New(ctx, withOption(address, fmt.Sprint("statement_cache_capacity=2048&pool_max_conns=", 4*writers)))
	if err == nil {
		r.undo = append(r.undo, func(context.Context) error { pool.Close(); return nil })
	}
	return pool, err
}

func (r *rig) connectMongo(ctx context.Context) (err error) {
	if r.mongo, err = mongo.Connect(options.Client().ApplyURI(r.mongoURL)); err != nil {
		return err
	}
	r.undo = append(r.undo, r.mongo.Disconnect)
	shards, err := r.mongo.Database("config").Collection("shards").CountDocuments(ctx, bson.D{})
	r.shardCount = int(shards)
	return err
}

func (r *rig) scaled(n int64) int64 { return max(int64(float64(n)*r.scale), 1) }

// awaitStandbys returns once the source's standbys have replayed what has been written so far.
func (r *rig) awaitStandbys(ctx context.Context) error {
	_, err := r.admin.Exec(ctx, `
		DO $$ DECLARE written pg_lsn := pg_current_wal_flush_lsn(); BEGIN
			WHILE EXISTS (SELECT FROM pg_stat_replication JOIN pg_stat_activity USING (pid) WHERE datid IS NULL AND replay_lsn < written) LOOP
				PERFORM pg_sleep(0.1), pg_stat_clear_snapshot();
			END LOOP;
		END $$`)
	return err
}

// dropSlots removes what a reader of the log has left, once its sender has gone.
func (r *rig) dropSlots(ctx context.Context) error {
	_, err := r.admin.Exec(ctx, `
		SELECT pg_terminate_backend(active_pid, 30000) FROM pg_replication_slots WHERE active AND database = current_database();
		SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE database = current_database();
		DROP PUBLICATION IF EXISTS dsync_pub, reader`)
	return err
}
