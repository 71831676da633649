package records

import (
	"context"
	"errors"
	"math"
	"strings"

	"github.com/tidemark/tidemark/internal/base/transport"
	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/role/control/kv"
)

const (
	keptPrefix     = "kept/"
	keptRowsPrefix = "kept-rows/"
	// Under strandedPrefix, each rollback that has left writes behind lists their batches.
	strandedPrefix = "stranded/"
	// tornSuffix puts a batch's transactions within the range that its discard removes.
	tornSuffix = "/.torn"
)

// KeptBatch lists kept rows that were stored together. Names rise with time.
type KeptBatch struct {
	Name  string `json:"-"`
	Bytes int    `json:"bytes"`
	// TornBytes is the size of the transactions that are stored with them.
	TornBytes int `json:"torn_bytes,omitempty"`
}

// AddKept stores rows, and then the batch that lists them.
func (t *Term) AddKept(ctx context.Context, rows []api.KeptRow) (batch KeptBatch, err error) {
	batch.Name = strings.TrimPrefix(t.NextBatchName(), suspectPrefix)
	if batch.Bytes, err = t.putSealed(ctx, keptRowsPrefix+batch.Name, rows); err != nil {
		return batch, err
	}
	value, err := encode(batch)
	if err != nil {
		return batch, err
	}
	return batch, t.commit(ctx, kv.Txn{Put: map[string][]byte{keptPrefix + batch.Name: value}})
}

// AddTorn stores transactions with a batch, unless that has been discarded.
func (t *Term) AddTorn(ctx context.Context, name string, torn []api.StrandedTxn) error {
	item, err := t.store.Get(ctx, keptPrefix+name)
	var batch KeptBatch
	if err = errors.Join(err, decode(item.Key, item.Value, &batch)); err != nil || item.Revision == 0 {
		return err
	}
	if batch.TornBytes, err = t.putSealed(ctx, keptRowsPrefix+name+tornSuffix, torn); err != nil {
		return err
	}
	value, err := encode(batch)
	if err != nil {
		return err
	}
	return t.commit(ctx, kv.Txn{Unchanged: map[string]int64{keptPrefix + name: item.Revision}, Put: map[string][]byte{keptPrefix + name: value}})
}

// Torn reads those of a batch. KeptRows tells of one that was sealed with another key.
func (r *Records) Torn(ctx context.Context, batch KeptBatch) (torn []api.StrandedTxn, err error) {
	if batch.TornBytes == 0 {
		return nil, nil
	}
	if err = r.getSealed(ctx, keptRowsPrefix+batch.Name+tornSuffix, batch.TornBytes, &torn); errors.Is(err, transport.ErrOtherKey) {
		return nil, nil
	}
	return torn, err
}

// KeptBatches returns the batches whose names follow after.
func (r *Records) KeptBatches(ctx context.Context, after string, limit int) ([]KeptBatch, error) {
	items, err := r.store.List(ctx, keptPrefix, keptPrefix+after, limit)
	batches := make([]KeptBatch, len(items))
	for i, item := range items {
		batches[i].Name = strings.TrimPrefix(item.Key, keptPrefix)
		err = errors.Join(err, decode(item.Key, item.Value, &batches[i]))
	}
	return batches, err
}

// StrandedBatches is KeptBatches for those that rollbacks have left behind.
func (r *Records) StrandedBatches(ctx context.Context, after string, limit int) (batches []KeptBatch, err error) {
	lists, err := r.store.List(ctx, strandedPrefix, "", math.MaxInt32)
	for _, list := range lists {
		var names []string
		if err := decode(list.Key, list.Value, &names); err != nil {
			return nil, err
		}
		for _, name := range names {
			if name <= after || len(batches) == limit {
				continue
			}
			item, err := r.store.Get(ctx, keptPrefix+name)
			batch := KeptBatch{Name: name}
			if err = errors.Join(err, decode(item.Key, item.Value, &batch)); err != nil {
				return nil, err
			} else if item.Revision != 0 { // or else it has been discarded
				batches = append(batches, batch)
			}
		}
	}
	return batches, err
}

// KeptRows reads a batch. One that was sealed with another key gives one row that says so.
func (r *Records) KeptRows(ctx context.Context, batch KeptBatch) (rows []api.KeptRow, err error) {
	if err = r.getSealed(ctx, keptRowsPrefix+batch.Name, batch.Bytes, &rows); errors.Is(err, transport.ErrOtherKey) {
		return []api.KeptRow{{Key: []byte("null"), Detail: "rows that were sealed with another key; they stay until a control node that has it lists and discards them"}}, nil
	}
	return rows, err
}

// DiscardKept removes the batches up to and including one, but for those that cannot have been listed for lack of their key.
func (t *Term) DiscardKept(ctx context.Context, through string) error {
	const batchesPerRead = 256
	spared := ""
	remove := func(last string) error {
		for _, prefix := range []string{keptPrefix, keptRowsPrefix} {
			// A colon sorts after the digits of a part's number.
			if err := t.commit(ctx, kv.Txn{DeleteRange: &kv.Range{First: prefix + spared, Last: prefix + last + "/:"}}); err != nil {
				return err
			}
		}
		return nil
	}
	for after := ""; ; {
		batches, err := t.KeptBatches(ctx, after, batchesPerRead)
		if err != nil || len(batches) == 0 {
			return err
		}
		for _, batch := range batches {
			if after = batch.Name; after > through {
				return nil
			}
			if err = t.getSealed(ctx, keptRowsPrefix+after, batch.Bytes, new([]api.KeptRow)); errors.Is(err, transport.ErrOtherKey) {
				spared = after + "/:"
			} else if err != nil {
				return err
			} else if err = remove(after); err != nil {
				return err
			}
		}
	}
}
