package store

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

// OperationTime returns the cluster's time in a reply.
func OperationTime(reply bson.Raw) (uint64, error) {
	t, i, ok := reply.Lookup("operationTime").TimestampOK()
	if !ok {
		return 0, errors.New("the reply has no operation time; MongoDB must run as a replica set")
	}
	return changestream.CommitOf(t, i), nil
}

// Clock shares readings, each of which costs a write, between callers. A caller
// only takes a reading that starts after its call.
type Clock struct {
	Read func(context.Context) (uint64, error)

	mu      sync.Mutex
	next    *reading
	running bool
}

type reading struct {
	done   chan struct{}
	commit uint64
	err    error
}

// Now returns a cluster time at or after every commit so far. Every shard's
// oplog has a later entry, so later commits follow it and a change stream passes it.
func (c *Clock) Now(ctx context.Context) (uint64, error) {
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

func (c *Clock) run() {
	for {
		c.mu.Lock()
		r := c.next
		c.next, c.running = nil, r != nil
		c.mu.Unlock()
		if r == nil {
			return
		}
		ctx, cancel := context.WithTimeout(context.Background(), clockTimeout)
		r.commit, r.err = c.Read(ctx)
		cancel()
		close(r.done)
	}
}

// ReadClock returns a time that is at or after every commit so far, and before every later one.
func (s *Store) ReadClock(ctx context.Context) (uint64, error) {
	latest, err := s.Note(ctx)
	if err != nil || !s.Sharded() {
		return latest - 1, err
	}
	// The first round found the shard that is furthest on. This takes the others past it.
	_, err = s.Note(ctx)
	return latest, err
}

func oplogNote() bson.D { return Doc("appendOplogNote", 1, "data", Doc("tidemark", 1)) }

// Note writes a no-op to each shard's oplog, and returns the latest of their times.
func (s *Store) Note(ctx context.Context) (uint64, error) {
	var reply bson.Raw
	err := retry.Quick.Until(ctx, func() (_ bool, err error) {
		reply, err = Durably(ctx, s.Admin, oplogNote())
		return err == nil || !s.Replicated() || HasCode(err, CodeUnauthorized), err
	})
	if err != nil {
		return 0, err
	}
	return OperationTime(reply)
}

// AdvanceOplogs takes every shard, and the config servers, to the present. A
// router returns a change event only once they have all passed it.
func (s *Store) AdvanceOplogs(ctx context.Context) error {
	latest, err := s.Note(ctx)
	if err != nil {
		return err
	}
	// Notes do not reach the config servers, but a read from their future makes them write one.
	return s.AwaitConfig(ctx, latest, readpref.Primary())
}

// AwaitConfig returns once one of the config servers has got to a cluster time.
func (s *Store) AwaitConfig(ctx context.Context, commit uint64, which *readpref.ReadPref) error {
	return s.Client.Database("config").RunCommand(ctx, Doc("find", "mongos", "limit", 1, "singleBatch", true,
		"readConcern", Doc("level", "local", "afterClusterTime", changestream.TimestampOf(commit))), options.RunCmd().SetReadPreference(which)).Err()
}

// Replicated reports whether the server is a sharded cluster or a replica set.
func (s *Store) Replicated() bool { return s.Sharded() || s.Hello.SetName != "" }

// Head returns the present.
func (s *Store) Head(ctx context.Context, _ int) (side.Position, error) {
	now, err := s.Clock.Now(ctx)
	return side.EndOf(now), err
}

// Settle has nothing to wait for: every read is of a snapshot at the present.
func (s *Store) Settle(context.Context) error { return nil }

// AtPresent runs reads on one snapshot of every shard, and returns its high watermark.
func (s *Store) AtPresent(ctx context.Context, read func(context.Context) error) (side.Positions, error) {
	now, err := s.Clock.Now(ctx)
	if err != nil {
		return nil, err
	}
	if err = s.AtReading(ctx, TimedReading{now, time.Now()}, read); err == nil && s.Sharded() {
		// A transaction across shards is visible from its commit time, but each
		// shard logs its part a little later.
		now, err = s.Clock.Now(ctx)
	}
	return side.Positions{0: side.EndOf(now)}, err
}

// AtReading is atCommit for a reading of the clock. A server that has already dropped that snapshot will do so every time.
func (s *Store) AtReading(ctx context.Context, r TimedReading, read func(context.Context) error) error {
	const codeSnapshotTooOld = 239
	err := s.AtCommit(ctx, r.Commit, read)
	if HasCode(err, codeSnapshotTooOld) && time.Since(r.At) < leastSnapshotLife {
		return &side.MigrationError{
			Cause: "MongoDB drops a snapshot before it can be read", Err: err,
			WayOn: "set minSnapshotHistoryWindowInSeconds to its default of 300, or more, on every member that holds data",
		}
	}
	return err
}

// AtCommit runs reads on one snapshot of every shard, as of a cluster time.
func (s *Store) AtCommit(ctx context.Context, commit uint64, read func(context.Context) error) error {
	session, err := s.Client.StartSession(options.Session().SetSnapshot(true).SetSnapshotTime(changestream.TimestampOf(commit)))
	if err != nil {
		return err
	}
	defer session.EndSession(ctx)
	return call.Lasting(call.Limited(mongo.NewSessionContext(ctx, session), read))
}

// TimedReading is a reading of the cluster's clock, and when it was taken.
type TimedReading struct {
	Commit uint64
	At     time.Time
}
