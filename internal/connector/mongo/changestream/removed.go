package changestream

import (
	"context"
	"fmt"
	"slices"

	"go.mongodb.org/mongo-driver/v2/mongo"

	"github.com/tidemark/tidemark/internal/connector/mongo/call"
	"github.com/tidemark/tidemark/internal/core/side"
)

// requireNoneTakenAlong fails if a shard that has been removed since start may have had events after it.
// Its log has gone with it, and the documents that left it made no events.
func requireNoneTakenAlong(ctx context.Context, q Query, config *mongo.Database, now listing, start uint64) error {
	if !slices.ContainsFunc(now.changes, func(at uint64) bool { return at > start }) {
		return nil
	}
	then := listAs(ctx, config, call.Doc("level", "snapshot", "atClusterTime", TimestampOf(start)))
	if call.HasCode(then.err, SnapshotGone...) {
		return fmt.Errorf("%w: a shard was added or removed while replay was far behind", side.ErrHistoryLost)
	} else if then.err != nil {
		return then.err
	}
	var gone []string
	var stamped bool
	for _, name := range then.names {
		if i := slices.Index(now.names, name); i < 0 {
			gone = append(gone, name)
		} else if now.changes[i] != then.changes[slices.Index(then.names, name)] { // a removal stamps one of the shards that stay
			stamped = true
		}
	}
	if len(gone) == 0 && stamped {
		return fmt.Errorf("%w: a shard was added and removed again while replay was behind", side.ErrHistoryLost)
	} else if len(gone) == 0 {
		return nil
	}
	err := q.ReadEveryShard(ctx, start)
	if call.HasCode(err, SnapshotGone...) || call.HasCode(err, CodeShardNotFound) {
		return fmt.Errorf("%w: the shard %s was removed before replay had read its last changes", side.ErrHistoryLost, gone[0])
	}
	return err
}

const codePlanKilled, codeSnapshotTooOld, codeStaleChunkHistory, codeMigrationConflict = 175, 239, 250, 272

// CodeShardNotFound refuses a call to a shard that has been removed.
const CodeShardNotFound = 70

// CodeSnapshotUnavailable refuses a read at a time for which the server has no snapshot of the collection.
const CodeSnapshotUnavailable = 246

// SnapshotGone are the codes with which a server refuses to read the past: it is
// too long ago, or the collection or its chunks have changed since.
var SnapshotGone = []int{codePlanKilled, codeSnapshotTooOld, CodeSnapshotUnavailable, codeStaleChunkHistory, codeMigrationConflict}
