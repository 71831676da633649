package records

import (
	"context"
	"errors"

	"github.com/tidemark/tidemark/internal/core/numbers"
	"github.com/tidemark/tidemark/internal/role/control/kv"
)

const numbersPrefix = "numbers/"

// NoteNumbers is a numbers.Witness. A mark outlasts its migration, as its counter does.
func (r *Records) NoteNumbers(ctx context.Context, mark numbers.Mark) (numbers.Mark, error) {
	key := numbersPrefix + mark.Migration + "/" + mark.Sequence
	for {
		var heard numbers.Mark
		item, err := r.store.Get(ctx, key)
		if err = errors.Join(err, decode(key, item.Value, &heard)); err != nil || heard.With(mark) == heard {
			return heard, err
		}
		value, err := encode(heard.With(mark))
		if err == nil {
			_, err = r.store.Commit(ctx, kv.Txn{Unchanged: map[string]int64{key: item.Revision}, Put: map[string][]byte{key: value}})
		}
		if !errors.Is(err, kv.ErrConflict) {
			return heard, err
		}
	}
}
