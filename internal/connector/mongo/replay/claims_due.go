package replay

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/zeebo/xxh3"
	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo/options"

	"github.com/tidemark/tidemark/internal/connector/mongo/call"
	"github.com/tidemark/tidemark/internal/connector/mongo/claims"
	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// Replay makes no claims, since its transactions would then span shards. Each batch lists the rows that may need one, on its own shard.
// So once a table's claims are filled in, each row that holds a value either owns its claim or is on a list.

const (
	// dueRowsPerShard bounds a step, and dueBatch is how many lists each shard sends at a time.
	dueRowsPerShard = 4 * claims.ListLength
	dueBatch        = 64
)

// dueList is some rows whose claims are due. Its id starts with duePrefix.
type dueList struct {
	ID    string          `bson:"_id"`
	Place int64           `bson:"place"`
	Rows  []bson.RawValue `bson:"rows"`
}

func duePrefix(t *record.Table) string { return fmt.Sprintf("%016x/", xxh3.HashString(t.Name)) }

// copied reports whether no load can come any more, once a barrier has passed. A table that joined a live side has no gate.
func copied(g store.Gate) bool { return g.Step == side.GateClean || g == store.Gate{} }

// listDue lists, in a batch's transaction, the rows that it may have given a value. The fill will find those of a table that is being copied.
func (s *Receiver) listDue(ctx context.Context, v *store.View, batch side.Batch) error {
	due := map[*record.Table][]bson.RawValue{}
	for _, change := range batch.Changes {
		if t := change.Table; t.Claimed && change.Kind == side.Put && copied(v.Gates[t.Name]) {
			codec := s.CollectionOf(t).Codec
			if may, _ := codec.MayClaim(change.Row); !may {
				continue
			}
			id, err := codec.AppendID(nil, change.Key)
			if err != nil {
				return err
			}
			due[t] = append(due[t], bson.RawElement(id).Value())
		}
	}
	for t, ids := range due {
		if err := s.list(ctx, t, s.Guards.PlaceOf(batch.Lane), ids); err != nil {
			return err
		}
	}
	return nil
}

func (s *Receiver) list(ctx context.Context, t *record.Table, place int64, ids []bson.RawValue) (err error) {
	var lists []dueList
	for rows := range slices.Chunk(ids, claims.ListLength) {
		lists = append(lists, dueList{fmt.Sprintf("%s%016x%016x", duePrefix(t), time.Now().UnixNano(), rand.Uint64()), place, rows})
	}
	if len(lists) > 0 {
		_, err = s.shaper.DueLists().InsertMany(ctx, lists)
	}
	return err
}

// dueStep is the lists that one step has dealt with.
type dueStep struct {
	lists []string
	rows  int
	more  bool
}

// claimDue makes the claims of some listed rows, the oldest first.
func (s *Receiver) claimDue(ctx context.Context, c *store.Collection) (step dueStep, _ error) {
	now, err := s.Clock.Now(ctx)
	if err != nil {
		return step, err
	}
	most := dueRowsPerShard * max(s.Config.Placement.Shards, 1)
	var ids []bson.RawValue
	err = s.AtCommit(ctx, now, func(ctx context.Context) error {
		cursor, err := s.shaper.DueLists().Find(ctx, store.Doc("_id", store.Under(duePrefix(c.Table))), options.Find().SetSort(store.IDOnly).SetBatchSize(dueBatch))
		if err != nil {
			return err
		}
		defer cursor.Close(ctx)
		for len(ids) < most && cursor.Next(ctx) {
			var list dueList
			if err := cursor.Decode(&list); err != nil {
				return err
			}
			step.lists, ids = append(step.lists, list.ID), append(ids, list.Rows...)
		}
		return cursor.Err()
	})
	if step.rows, step.more = len(ids), len(ids) >= most; err != nil {
		return step, err
	}
	return step, store.InParallel(ctx, byShard(c, claims.Without(ids, nil)), func(ctx context.Context, ids []bson.RawValue) error {
		return store.InParallel(ctx, c.Rules(), func(ctx context.Context, r *claims.Rule) error {
			return s.makeClaims(ctx, c, r, claims.Among(ids), now)
		})
	})
}

func (s *Receiver) unlist(ctx context.Context, done dueStep) error {
	if len(done.lists) == 0 {
		return nil
	}
	return call.Limited(ctx, func(ctx context.Context) error {
		_, err := s.shaper.DueLists().DeleteMany(ctx, store.Doc("_id", store.Doc("$in", done.lists)))
		return err
	})
}

// byShard cuts ids into lists that each concern one shard.
func byShard(c *store.Collection, ids []bson.RawValue) (lists [][]bson.RawValue) {
	shards := map[int][]bson.RawValue{}
	var key record.Key
	for _, id := range ids {
		key = c.Codec.AppendKey(key[:0], id)
		shard := c.Place.Shard(key)
		shards[shard] = append(shards[shard], id)
	}
	for _, ids := range shards {
		lists = slices.AppendSeq(lists, slices.Chunk(ids, claims.ListLength))
	}
	return lists
}

// makeClaims sees that some rows own the claims of what they held at a commit, or else are listed again.
func (s *Receiver) makeClaims(ctx context.Context, c *store.Collection, r *claims.Rule, some bson.D, commit uint64) error {
	var missing, others []claims.Holding
	err := s.AtCommit(ctx, commit, func(ctx context.Context) (err error) {
		missing, others, err = r.Unclaimed(ctx, some, s.Config.Placement.Shards)
		return err
	})
	if err != nil {
		return err
	}
	refused, err := r.Insert(ctx, missing)
	for ids := range slices.Chunk(claims.Owners(append(others, refused...)), store.GroupOps) {
		if err == nil {
			err = s.takeClaimsOver(ctx, c, r, ids)
		}
	}
	return err
}

// takeClaimsOver lists each ousted owner, to which replay may give the value back unseen by the transaction. Its ticket keeps that
// from coming after a seal. On a standby it also lists a row that shares its value, as two do while one's lane is behind the other's.
func (s *Receiver) takeClaimsOver(ctx context.Context, c *store.Collection, r *claims.Rule, ids []bson.RawValue) error {
	var step side.FenceStep
	_, err := s.WithTicket(ctx, store.Ticketed{
		Purpose: store.ForApplication,
		Admit: func(v *store.View) error {
			step = v.Step
			return v.In(s.Config.Migration)
		},
		Work: func(ctx context.Context) error {
			again, duplicates, err := r.TakeOver(ctx, ids)
			if err != nil || step == side.Live {
				return err
			} else if step == side.Sealed && len(duplicates) > 0 {
				return fmt.Errorf("two documents of table %q have one value under the rule %q; `tidemark verify --full` finds the one that differs from its row", c.Table.Name, r.Name)
			}
			return s.list(ctx, c.Table, 0, append(again, duplicates...))
		},
	})
	return err
}

// withWholeRules lays over the stored row each partial one that knows only some columns of a rule with claims, since its receipt needs them all.
func withWholeRules(ctx context.Context, collections map[*record.Table]*store.Collection, changes []side.Change) ([]side.Change, error) {
	keys := map[*record.Table][]record.Key{}
	for _, change := range changes {
		if change.Table.Claimed && change.Kind == side.Put {
			if _, incomplete := collections[change.Table].Codec.MayClaim(change.Row); incomplete {
				keys[change.Table] = append(keys[change.Table], change.Key)
			}
		}
	}
	if len(keys) > 0 {
		changes = slices.Clone(changes)
	}
	for t, asked := range keys {
		stored, err := collections[t].Entries(ctx, asked)
		if err != nil {
			return nil, err
		}
		for i, change := range changes {
			if change.Table != t {
				continue
			}
			row := record.Merge(stored[string(change.Key)].Row, change.Row)
			if stored[string(change.Key)] = (side.Entry{Row: row}); row != nil {
				changes[i].Row = row
			}
		}
	}
	return changes, nil
}
