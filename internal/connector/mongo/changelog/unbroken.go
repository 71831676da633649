package changelog

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"

	"github.com/tidemark/tidemark/internal/connector/mongo/call"
	"github.com/tidemark/tidemark/internal/connector/mongo/changestream"
	"github.com/tidemark/tidemark/internal/core/side"
)

// ErrWriteMissing says that an oplog lacks a write, although it claims to reach back to it.
var ErrWriteMissing = fmt.Errorf("%w: an oplog lacks a write that its replica set holds, as when the set has been initiated again", side.ErrHistoryLost)

// RequireWrites fails with ErrHistoryLost unless the oplogs still hold some writes. Each set a field of the document with
// an id to a cluster time just before its own. A replica set that was initiated again opens a stream at any time, and says nothing of what it lacks.
func (d *Database) RequireWrites(ctx context.Context, field string, writes map[string]uint64) error {
	if len(writes) == 0 {
		return nil
	}
	var wanted bson.A
	for id, commit := range writes {
		at := changestream.TimestampOf(commit)
		wanted = append(wanted, call.Doc("documentKey._id", id, "updateDescription.updatedFields."+field, at), call.Doc("documentKey._id", id, "fullDocument."+field, at))
	}
	now, err := d.Now(ctx)
	if err != nil {
		return err
	}
	// A shard answers a router only when it has 16 MiB of events or is at the end of its oplog, so a filter would have it search the whole backlog.
	q := d.query(call.Doc("$project", call.Doc("documentKey", 1, "updateDescription.updatedFields."+field, 1, "fullDocument."+field, 1)))
	if !d.Sharded {
		q.Pipeline, q.OneByOne = append(bson.A{call.Doc("$match", call.Doc("$or", wanted))}, q.Pipeline...), true
	}
	stream, err := d.openStream(ctx, q, slices.Min(slices.Collect(maps.Values(writes))))
	if err != nil {
		return err
	}
	defer stream.Close()
	defer d.nudge(stream, nil)()
	for unseen := maps.Clone(writes); ; {
		r := stream.Next(ctx)
		for _, e := range r.Events {
			if id, _ := e.ID.StringValueOK(); writes[id] == commitIn(e, field) {
				delete(unseen, id)
			}
		}
		if r.Err != nil || len(unseen) == 0 {
			return r.Err
		} else if r.Passed > now {
			return ErrWriteMissing
		}
	}
}

// FirstCommits returns the commit of each named shard's first event from a commit on, or 0 if it has none so far.
// It leaves out those that cannot say: a shard that is gone or whose oplog has dropped that time, and all if no shard can be read apart.
func (d *Database) FirstCommits(ctx context.Context, from map[string]uint64) (map[string]uint64, error) {
	now, err := d.Now(ctx)
	if err != nil {
		return nil, err
	}
	defer keepNudging(d.AdvanceShards, nil)()
	var mu sync.Mutex
	firsts := map[string]uint64{}
	return firsts, call.InParallel(ctx, slices.Collect(maps.Keys(from)), func(ctx context.Context, shard string) error {
		first, err := changestream.FirstCommit(ctx, d.query(), shard, from[shard], now)
		if errors.Is(err, side.ErrHistoryLost) || call.HasCode(err, changestream.CodeShardNotFound) || call.HasCode(err, byShardRefused...) {
			return nil
		}
		mu.Lock()
		defer mu.Unlock()
		firsts[shard] = first
		return err
	})
}

// commitIn returns the cluster time that an event set a field to, or zero.
func commitIn(e changestream.Event, field string) uint64 {
	value, err := e.Document.LookupErr(field)
	if err != nil {
		value, _ = e.Description.LookupErr("updatedFields", field)
	}
	t, i, _ := value.TimestampOK()
	return changestream.CommitOf(t, i)
}

// readEveryShard reads each collection as of a commit, on every shard that then had a part of it.
func (d *Database) readEveryShard(ctx context.Context, commit uint64) error {
	return call.InParallel(ctx, slices.Collect(maps.Keys(d.Tables)), func(ctx context.Context, name string) error {
		read := func(ctx context.Context) error {
			// No shard can be ruled out for a range, and its index answers this one at once.
			err := d.Tables[name].FindOne(ctx, call.Doc("_id", call.Doc("$gt", bson.MinKey{}, "$lt", bson.MaxKey{}))).Err()
			return call.IgnoringError(err, mongo.ErrNoDocuments)
		}
		// A stale router's error would pass for one about the past.
		if err := call.Limited(ctx, read); err != nil {
			return fmt.Errorf("read collection %q: %s", name, err.Error())
		}
		return d.AtCommit(ctx, commit, read)
	})
}
