package verify

import (
	"context"
	"slices"
	"sync"

	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/record"
)

const (
	// siftKeys bounds the live rows that one sifting holds.
	siftKeys = 512
	// A watch takes siftSmallKeys after a full sifting whose rows had smallRowBytes or less on average.
	siftSmallKeys, smallRowBytes = 8 * siftKeys, 4 << 10
)

// sift reads keys afresh on both sides, and accuses those that still differ. It returns the size of their live rows.
func (c Checker) sift(ctx context.Context, keys []belief, repair bool) (bytes int, err error) {
	err = inParts(0, len(keys), func(from, to int) error {
		some := slices.Clone(keys[from:to])
		// A sifting takes as few rounds of lookups whatever its size, which is large only for small rows.
		if _, err := c.reread(ctx, some, lookupKeys*(1+(len(some)-1)/siftKeys)); err != nil {
			return err
		}
		for _, b := range some {
			bytes += len(b.Row)
		}
		doubted, err := c.doubt(ctx, some)
		if err != nil {
			return err
		}
		return c.accuse(ctx, doubted, repair)
	})
	return bytes, err
}

// SecondLook returns an accuser for use once replay has caught up. A few suspects
// are most likely writes that were in flight, so it sifts them first, which
// spares the control plane. Many are most likely drift, and go straight on.
func (s Sweeper) SecondLook(accuse plan.Accuser) plan.Accuser {
	s.Accuse = accuse
	return func(ctx context.Context, suspects []plan.Suspect) error {
		if len(suspects) > siftKeys {
			return accuse(ctx, suspects)
		}
		keys := make([]record.Key, len(suspects))
		for i, suspect := range suspects {
			keys[i] = suspect.Key
		}
		_, err := s.sift(ctx, s.unknown(keys), s.Repair)
		return err
	}
}

// gathering joins the suspects that a chunk has on many shards.
type gathering struct {
	mu       sync.Mutex
	suspects []plan.Suspect
}

// before returns an accuser that keeps suspects back until there are many.
func (g *gathering) before(accuse plan.Accuser) plan.Accuser {
	return func(ctx context.Context, suspects []plan.Suspect) error {
		g.mu.Lock()
		if g.suspects = append(g.suspects, suspects...); len(g.suspects) <= siftKeys {
			g.mu.Unlock()
			return nil
		}
		suspects, g.suspects = g.suspects, nil
		g.mu.Unlock()
		return accuse(ctx, suspects)
	}
}
