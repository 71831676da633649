package records

import (
	"context"
	"fmt"
	"slices"

	"github.com/tidemark/tidemark/internal/role/control/kv"
)

// partBytes keeps a part within etcd's default limit on a request.
const partBytes = 1 << 20

func partKey(name string, part int) string { return fmt.Sprintf("%s/%04d", name, part) }

// putSealed stores users' values in parts, and returns the size that getSealed needs.
func (t *Term) putSealed(ctx context.Context, name string, values any) (bytes int, err error) {
	plain, err := encode(values)
	if err != nil {
		return 0, err
	}
	sealed := t.sealer.Seal(plain)
	return len(sealed), t.putParts(ctx, name, sealed)
}

func (t *Term) putParts(ctx context.Context, name string, value []byte) error {
	for i, part := range slices.Collect(slices.Chunk(value, partBytes)) {
		if err := t.commit(ctx, kv.Txn{Put: map[string][]byte{partKey(name, i): part}}); err != nil {
			return err
		}
	}
	return nil
}

func (r *Records) getParts(ctx context.Context, name string, bytes int) (value []byte, err error) {
	for part := 0; part*partBytes < bytes; part++ {
		item, err := r.store.Get(ctx, partKey(name, part))
		if err != nil {
			return nil, err
		}
		value = append(value, item.Value...)
	}
	return value, nil
}

func (r *Records) getSealed(ctx context.Context, name string, bytes int, values any) error {
	sealed, err := r.getParts(ctx, name, bytes)
	if err != nil {
		return err
	}
	plain, err := r.sealer.Open(sealed)
	if err != nil {
		return fmt.Errorf("unseal %q (every control node needs the same secret): %w", name, err)
	}
	return decode(name, plain, values)
}

func (t *Term) removeThrough(ctx context.Context, prefix, batch string) error {
	// A colon sorts after the digits of a part's number.
	return t.commit(ctx, kv.Txn{DeleteRange: &kv.Range{First: prefix, Last: prefix + batch + "/:"}})
}
