package memside

import (
	"context"
	"fmt"
	"maps"

	"github.com/tidemark/tidemark/internal/core/side"
)

type holder struct{ in *conn }

type deposit struct {
	order  uint64
	sealed []byte
}

// Holdings knows the store by its address. A target has a collection once that has a row.
func (h holder) Holdings(ctx context.Context) (map[string]string, error) {
	c := h.in
	return ask(ctx, c, Call{Method: "Holdings", Shard: AllShards}, func() (map[string]string, error) {
		held, identity := map[string]string{}, fmt.Sprintf("%p", c.store)
		if c.store.options.Role == side.Source {
			return map[string]string{"database": identity}, nil
		}
		for _, sh := range c.store.shards {
			for at, cell := range sh.cells {
				if t := c.table(at.table); t != nil && cell.exists() {
					held[t.Collection] = identity
				}
			}
		}
		return held, nil
	})
}

func (h holder) Deposit(ctx context.Context, order uint64, sealed []byte) error {
	c := h.in
	return tell(ctx, c, Call{Method: "Deposit"}, func() error {
		sh := c.store.shards[0]
		if sh.deposits[c.config.Migration].order <= order {
			deposits := map[string]deposit{}
			maps.Copy(deposits, sh.deposits)
			deposits[c.config.Migration], sh.deposits = deposit{order, sealed}, deposits
		}
		return nil
	})
}

func (h holder) Deposits(ctx context.Context) (map[string][]byte, error) {
	return ask(ctx, h.in, Call{Method: "Deposits"}, func() (map[string][]byte, error) {
		found := map[string][]byte{}
		for migration, d := range h.in.store.shards[0].deposits {
			found[migration] = d.sealed
		}
		return found, nil
	})
}
