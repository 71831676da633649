package mongo

import (
	"context"
	"errors"
	"sync"
	"time"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"
	"go.mongodb.org/mongo-driver/v2/mongo/options"
	"go.mongodb.org/mongo-driver/v2/mongo/readpref"

	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/connector/mongo/call"
	"github.com/tidemark/tidemark/internal/connector/mongo/changestream"
	"github.com/tidemark/tidemark/internal/core/side"
)

const (
	clockTimeout = 5 * time.Second
	// leastSnapshotLife is far less than a server keeps a snapshot by default.
	leastSnapshotLife = time.Minute
)

func operationTime(reply bson.Raw) (uint64, error) {
	t, i, ok := reply.Lookup("operationTime").TimestampOK()
	if !ok {
		return 0, errors.New("the reply has no operation time; MongoDB must run as a replica set")
	}
	return changestream.CommitOf(t, i), nil
}

// clock shares readings, each of which costs a write, between callers. A caller
// only takes a reading that starts after its call.
type clock struct {
	read func(context.Context) (uint64, error)

	mu      sync.Mutex
	next    *reading
	running bool
}

type reading struct {
	done   chan struct{}
	commit uint64
	err    error
}

// now returns a cluster time at or after every commit so far. Every shard's
// oplog has a later entry, so later commits follow it and a change stream passes it.
func (c *clock) now(ctx context.Context) (uint64, error) {
	c.mu.Lock()
	if c.next == nil {
		c.next = &reading{done: make(chan struct{})}
	}
	r := c.next
	if !c.running {
		c.running = true
		go c.run()
	}
	c.mu.Unlock()
	select {
	case <-ctx.Done():
		return 0, ctx.Err()
	case <-r.done:
		return r.commit, r.err
	}
}

func (c *clock) run() {
	for {
		c.mu.Lock()
		r := c.next
		c.next, c.running = nil, r != nil
		c.mu.Unlock()
		if r == nil {
			return
		}
		ctx, cancel := context.WithTimeout(context.Background(), clockTimeout)
		r.commit, r.err = c.read(ctx)
		cancel()
		close(r.done)
	}
}

func (d *database) readClock(ctx context.Context) (uint64, error) {
	latest, err := d.note(ctx)
	if err != nil || !d.sharded() {
		return latest - 1, err
	}
	// The first round found the shard that is furthest on. This takes the others past it.
	_, err = d.note(ctx)
	return latest, err
}

func oplogNote() bson.D { return doc("appendOplogNote", 1, "data", doc("tidemark", 1)) }

// note writes a no-op to each shard's oplog, and returns the latest of their times.
func (d *database) note(ctx context.Context) (uint64, error) {
	var reply bson.Raw
	err := retry.Quick.Until(ctx, func() (_ bool, err error) {
		reply, err = durably(ctx, d.admin, oplogNote())
		return err == nil || !d.replicated() || hasCode(err, codeUnauthorized), err
	})
	if err != nil {
		return 0, err
	}
	return operationTime(reply)
}

// advanceOplogs takes every shard, and the config servers, to the present. A
// router returns a change event only once they have all passed it.
func (d *database) advanceOplogs(ctx context.Context) error {
	latest, err := d.note(ctx)
	if err != nil {
		return err
	}
	// Notes do not reach the config servers, but a read from their future makes them write one.
	return d.awaitConfig(ctx, latest, readpref.Primary())
}

// awaitConfig returns once one of the config servers has got to a cluster time.
func (d *database) awaitConfig(ctx context.Context, commit uint64, which *readpref.ReadPref) error {
	return d.client.Database("config").RunCommand(ctx, doc("find", "mongos", "limit", 1, "singleBatch", true,
		"readConcern", doc("level", "local", "afterClusterTime", changestream.TimestampOf(commit))), options.RunCmd().SetReadPreference(which)).Err()
}

func (d *database) replicated() bool { return d.sharded() || d.server.SetName != "" }

// Head returns the present.
func (s *Side) Head(ctx context.Context, _ int) (side.Position, error) {
	now, err := s.clock.now(ctx)
	return side.EndOf(now), err
}

// Settle has nothing to wait for: every read is of a snapshot at the present.
func (s *Side) Settle(context.Context) error { return nil }

// atPresent runs reads on one snapshot of every shard, and returns its high watermark.
func (s *Side) atPresent(ctx context.Context, read func(context.Context) error) (side.Positions, error) {
	now, err := s.clock.now(ctx)
	if err != nil {
		return nil, err
	}
	if err = s.atReading(ctx, timedReading{now, time.Now()}, read); err == nil && s.sharded() {
		// A transaction across shards is visible from its commit time, but each
		// shard logs its part a little later.
		now, err = s.clock.now(ctx)
	}
	return side.Positions{0: side.EndOf(now)}, err
}

// atReading is atCommit for a reading of the clock. A server that has already dropped that snapshot will do so every time.
func (s *Side) atReading(ctx context.Context, r timedReading, read func(context.Context) error) error {
	const codeSnapshotTooOld = 239
	err := s.atCommit(ctx, r.commit, read)
	if hasCode(err, codeSnapshotTooOld) && time.Since(r.at) < leastSnapshotLife {
		return &side.MigrationError{
			Cause: "MongoDB drops a snapshot before it can be read", Err: err,
			WayOn: "set minSnapshotHistoryWindowInSeconds to its default of 300, or more, on every member that holds data",
		}
	}
	return err
}

// atCommit runs reads on one snapshot of every shard, as of a cluster time.
func (s *Side) atCommit(ctx context.Context, commit uint64, read func(context.Context) error) error {
	session, err := s.client.StartSession(options.Session().SetSnapshot(true).SetSnapshotTime(changestream.TimestampOf(commit)))
	if err != nil {
		return err
	}
	defer session.EndSession(ctx)
	return call.Lasting(call.Limited(mongo.NewSessionContext(ctx, session), read))
}
