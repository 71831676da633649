package records

import (
	"context"
	"errors"
	"fmt"

	"github.com/tidemark/tidemark/internal/role/control/kv"
)

// Under leftPrefix, each list of stranded transactions has its pages, and the tries to apply them.
const leftPrefix = "left/"

func pageName(list string, page int) string { return fmt.Sprintf("%s%s/%06d", leftPrefix, list, page) }

// triesPrefix sorts before the pages, so that removeThrough takes it along.
func triesPrefix(list string) string { return leftPrefix + list + "/-tried/" }

// PutStranded stores a page of a list, and returns its size. Lists' names must rise with time.
func (t *Term) PutStranded(ctx context.Context, list string, page int, transactions any) (bytes int, err error) {
	return t.putSealed(ctx, pageName(list, page), transactions)
}

// Stranded reads a page.
func (r *Records) Stranded(ctx context.Context, list string, page, bytes int, transactions any) error {
	return r.getSealed(ctx, pageName(list, page), bytes, transactions)
}

// ForgetStranded removes the lists up to and including one.
func (t *Term) ForgetStranded(ctx context.Context, through string) error {
	return t.removeThrough(ctx, leftPrefix, through)
}

// Try is a step in applying a stranded transaction. It is stored before the source is asked, and again with the answer.
type Try struct {
	Txn     int64 `json:"txn"`
	Refused bool  `json:"refused,omitempty"`
	Applied bool  `json:"applied,omitempty"`
	// Sums has, by the digest of its key, the digest of each row that it has left.
	Sums map[uint64]uint64 `json:"sums,omitempty"`
}

// AddTry stores a try after all earlier ones.
func (t *Term) AddTry(ctx context.Context, list string, try Try) error {
	value, err := encode(try)
	if err != nil {
		return err
	}
	return t.commit(ctx, kv.Txn{Put: map[string][]byte{triesPrefix(list) + t.NextBatchName(): value}})
}

// EachTry visits a list's tries in order.
func (r *Records) EachTry(ctx context.Context, list string, visit func(Try)) error {
	const triesPerRead = 1024
	for after := ""; ; {
		items, err := r.store.List(ctx, triesPrefix(list), after, triesPerRead)
		for _, item := range items {
			var try Try
			after, err = item.Key, errors.Join(err, decode(item.Key, item.Value, &try))
			visit(try)
		}
		if err != nil || len(items) < triesPerRead {
			return err
		}
	}
}
