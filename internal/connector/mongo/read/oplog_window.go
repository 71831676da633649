package read

import (
	"context"
	"errors"
	"math"
	"time"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"
	"go.mongodb.org/mongo-driver/v2/mongo/options"
	"go.mongodb.org/mongo-driver/v2/mongo/readconcern"

	"github.com/tidemark/tidemark/internal/connector/mongo/changestream"
	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/core/side"
)

// The oplog cannot be read through a router, nor with Tidemark's rights. So its reach is found by where a change stream may start,
// which also gives the least of all shards.
const (
	longestWindow = 7 * 24 * time.Hour
	// windowProbes bring the answer to within a quarter.
	windowProbes = 6
	// A stream that has lost its start says so at once. One that has not may search long for its first event.
	windowProbeTime = time.Second
)

// TendLog implements side.Keeper. It gives no window while the side is not live, or if the oplog has yet to drop anything.
func (s *Reader) TendLog(ctx context.Context) (outlook side.LogOutlook, err error) {
	if fence, err := s.keeper.Fence(ctx, 0); err != nil || fence.Step != side.Live {
		return outlook, err
	}
	head, err := s.Head(ctx, 0)
	if err != nil {
		return outlook, err
	}
	now := uint32(head.Commit >> 32)
	if lost, err := s.oplogLacks(ctx, now, longestWindow); !lost {
		return outlook, err
	}
	kept, gone := time.Second, longestWindow
	for range windowProbes {
		between := time.Duration(math.Sqrt(float64(kept) * float64(gone)))
		switch lost, err := s.oplogLacks(ctx, now, between); {
		case err != nil:
			return outlook, err
		case lost:
			gone = between
		default:
			kept = between
		}
	}
	return side.LogOutlook{Window: kept}, nil
}

// oplogLacks reports whether some shard's oplog has dropped what was written so long before a second of the cluster's clock.
func (s *Reader) oplogLacks(ctx context.Context, now uint32, ago time.Duration) (bool, error) {
	probe, cancel := context.WithTimeout(ctx, windowProbeTime)
	defer cancel()
	from := bson.Timestamp{T: now - uint32(ago.Seconds())}
	db := s.Client.Database(s.DB.Name(), options.Database().SetReadConcern(readconcern.Majority()))
	stream, err := db.Watch(probe, mongo.Pipeline{store.Doc("$project", store.Doc("_id", 1))},
		options.ChangeStream().SetStartAtOperationTime(&from).SetBatchSize(1).SetMaxAwaitTime(windowProbeTime/10))
	if err == nil {
		defer stream.Close(ctx)
		if !stream.TryNext(probe) && stream.Err() == nil { // a router's first reply is always empty
			stream.TryNext(probe)
		}
		err = stream.Err()
	}
	if failure, ok := errors.AsType[mongo.ServerError](err); ok && failure.HasErrorCode(changestream.CodeHistoryLost) {
		return true, nil
	} else if probe.Err() != nil || mongo.IsTimeout(err) {
		return false, ctx.Err()
	}
	return false, err
}
