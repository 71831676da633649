package replay

import (
	"cmp"
	"context"
	"errors"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"
	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/connector/mongo/documents"
	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/core/placement"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// WipeRows is how many documents one transaction of a wipe removes.
const WipeRows = 1000

// These are MongoDB's TemporarilyUnavailable and TransactionTooLargeForCache.
const codeNoRoomNow, codeRunTooLarge = 365, 388

// rolledBackForRoom reports whether MongoDB ended an operation to free its cache. Within a transaction, the code is that of any write conflict.
func rolledBackForRoom(err error) bool {
	failure, ok := errors.AsType[mongo.ServerError](err)
	return ok && (failure.HasErrorCode(codeNoRoomNow) || failure.HasErrorMessage("oldest pinned transaction ID"))
}

// untilRoom repeats a call for as long as that is how it ends.
func untilRoom(ctx context.Context, call func() error) error {
	return retry.Until(ctx, func() (bool, error) {
		err := call()
		return !rolledBackForRoom(err), err
	})
}

// Wipe deletes in guarded transactions, where a late drop could not be refused.
func (s *Receiver) Wipe(ctx context.Context, c *store.Collection, admit func(*store.View) error) error {
	return s.changeAll(ctx, c, admit, func(ctx context.Context, some bson.D) error {
		_, err := c.DeleteMany(ctx, some)
		return err
	})
}

// changeAll calls change, in a guarded transaction, with a filter for each run of a collection's documents.
// As many run at once as loads would, since the migration waits for them.
func (s *Receiver) changeAll(ctx context.Context, c *store.Collection, admit func(*store.View) error, change func(ctx context.Context, some bson.D) error) error {
	changes, ctx := errgroup.WithContext(ctx)
	var run func(shard int, ids bson.A) error
	run = func(shard int, ids bson.A) error {
		guarded := store.Guarded{
			AtHome: shard == placement.Home, Scope: store.Scope{Tables: []*record.Table{c.Table}}, Admit: admit, Refused: side.ErrNotPrepared,
			Work: func(ctx context.Context, v *store.View) error {
				if err := store.Held(s.Guards.Ticket(shard).Touch(ctx, v.Stamp)); err != nil {
					return err
				}
				err := change(ctx, store.Doc("_id", store.Doc("$in", ids)))
				if len(ids) > 1 && rolledBackForRoom(err) {
					return errHalve
				}
				return err
			},
		}
		err := untilRoom(ctx, func() error { return s.Run(ctx, guarded) })
		if half := len(ids) / 2; half > 0 && (errors.Is(err, errHalve) || store.HasCode(err, codeRunTooLarge)) {
			return cmp.Or(run(shard, ids[:half]), run(shard, ids[half:]))
		}
		return err
	}
	err := listIDs(ctx, c, func(shard int, ids bson.A) error {
		if err := s.Loads[shard].Acquire(ctx, store.LeastLoadWeight); err != nil {
			return err
		}
		changes.Go(func() error {
			defer s.Loads[shard].Release(store.LeastLoadWeight)
			return run(shard, ids)
		})
		return nil
	})
	return cmp.Or(changes.Wait(), err)
}

// listIDs visits every _id of the collection, in runs of wipeRows that each belong on one shard.
func listIDs(ctx context.Context, c *store.Collection, visit func(shard int, ids bson.A) error) error {
	const listRows = 16 * WipeRows
	runs := map[int]bson.A{}
	var key record.Key
	for from := bson.Raw(nil); ; {
		var listed []bson.Raw
		err := untilRoom(ctx, func() error {
			found, err := c.Find(ctx, store.Doc(), documents.InIDOrder(from, nil).SetProjection(store.IDOnly).SetLimit(listRows+1).SetBatchSize(2*WipeRows))
			listed, err = store.All[bson.Raw](ctx, found, err)
			return err
		})
		if err != nil || len(listed) == 0 && from == nil {
			return err
		}
		for _, document := range listed[:min(len(listed), listRows)] {
			id := document.Lookup("_id")
			key = c.Codec.AppendKey(key[:0], id)
			shard := c.Place.Shard(key)
			if runs[shard] = append(runs[shard], id); len(runs[shard]) < WipeRows {
				continue
			}
			if err := visit(shard, runs[shard]); err != nil {
				return err
			}
			delete(runs, shard)
		}
		if len(listed) <= listRows {
			break
		}
		from = listed[listRows]
	}
	runs[placement.Home] = append(runs[placement.Home], bson.MaxKey{}) // which documents.InIDOrder can miss
	for shard, ids := range runs {
		if err := visit(shard, ids); err != nil {
			return err
		}
	}
	return nil
}
