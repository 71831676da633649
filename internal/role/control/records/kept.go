package records

import (
	"context"
	"errors"
	"strings"

	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/role/control/kv"
)

const (
	keptPrefix     = "kept/"
	keptRowsPrefix = "kept-rows/"
)

// KeptBatch lists kept rows that were stored together. Names rise with time.
type KeptBatch struct {
	Name  string `json:"-"`
	Bytes int    `json:"bytes"`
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

// KeptRows reads a batch.
func (r *Records) KeptRows(ctx context.Context, batch KeptBatch) (rows []api.KeptRow, err error) {
	err = r.getSealed(ctx, keptRowsPrefix+batch.Name, batch.Bytes, &rows)
	return rows, err
}

// DiscardKept removes the batches up to and including one.
func (t *Term) DiscardKept(ctx context.Context, through string) error {
	if err := t.removeThrough(ctx, keptPrefix, through); err != nil {
		return err
	}
	return t.removeThrough(ctx, keptRowsPrefix, through)
}
