package records

import (
	"context"
	"errors"
	"strings"

	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/role/control/kv"
)

const (
	foreignPrefix = "foreign/"
	writtenPrefix = "written/"
	dismissedKey  = "dismissed"
)

// ForeignBatch lists foreign writes that were stored together. Names rise with time.
type ForeignBatch struct {
	Name      string   `json:"-"`
	Migration string   `json:"migration"`
	IDs       []uint64 `json:"ids"`
	Bytes     int      `json:"bytes"`
	// Uncounted is how many of the IDs begin no write.
	Uncounted int `json:"uncounted,omitempty"`
}

// Writes counts the batch's writes.
func (b ForeignBatch) Writes() int { return len(b.IDs) - b.Uncounted }

// Dismissal is what the operator has dismissed in one migration.
type Dismissal struct {
	Migration string `json:"migration"`
	// Through names the last batch of foreign writes.
	Through string `json:"through,omitempty"`
	// Drift is the sum of the mismatched keys' digests.
	Drift uint64 `json:"drift,omitempty"`
}

// AddForeign stores writes, sealed since they hold users' values, and then the batch that lists them.
func (t *Term) AddForeign(ctx context.Context, batch ForeignBatch, writes []plan.ForeignWrite) (ForeignBatch, error) {
	batch.Name = strings.TrimPrefix(t.NextBatchName(), suspectPrefix)
	var err error
	if batch.Bytes, err = t.putSealed(ctx, writtenPrefix+batch.Name, writes); err != nil {
		return batch, err
	}
	value, err := encode(batch)
	if err != nil {
		return batch, err
	}
	return batch, t.commit(ctx, kv.Txn{Put: map[string][]byte{foreignPrefix + batch.Name: value}})
}

// ForeignBatches returns the batches whose names follow after, dismissed or not.
func (r *Records) ForeignBatches(ctx context.Context, after string, limit int) ([]ForeignBatch, error) {
	items, err := r.store.List(ctx, foreignPrefix, foreignPrefix+after, limit)
	batches := make([]ForeignBatch, len(items))
	for i, item := range items {
		batches[i].Name = strings.TrimPrefix(item.Key, foreignPrefix)
		err = errors.Join(err, decode(item.Key, item.Value, &batches[i]))
	}
	return batches, err
}

// ForeignWrites reads a batch that has not been dismissed.
func (r *Records) ForeignWrites(ctx context.Context, batch ForeignBatch) (writes []plan.ForeignWrite, err error) {
	err = r.getSealed(ctx, writtenPrefix+batch.Name, batch.Bytes, &writes)
	return writes, err
}

// Dismissal reads the latest dismissal.
func (r *Records) Dismissal(ctx context.Context) (d Dismissal, err error) {
	item, err := r.store.Get(ctx, dismissedKey)
	return d, errors.Join(err, decode(dismissedKey, item.Value, &d))
}

// Dismiss stores a dismissal, and removes what its batches' writes held. Calls must not overlap.
func (t *Term) Dismiss(ctx context.Context, d Dismissal) error {
	if err := t.saveInTurn(ctx, dismissedKey, d, nil); err != nil {
		return err
	}
	return t.removeThrough(ctx, writtenPrefix, d.Through)
}

// ForgetForeign removes the batches up to and including one.
func (t *Term) ForgetForeign(ctx context.Context, through string) error {
	if err := t.removeThrough(ctx, foreignPrefix, through); err != nil {
		return err
	}
	return t.removeThrough(ctx, writtenPrefix, through)
}
