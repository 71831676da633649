package verify

import (
	"context"
	"slices"

	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/core/snapshot"
)

// suspectBytes is about what a suspect takes in memory beside its key.
const suspectBytes = 96

// Pass is a Sweeper's method that handles a chunk.
type Pass func(Sweeper, context.Context, side.Chunk) (plan.Tally, error)

// Divider compares each chunk at once, and leaves the accusing of its suspects as a share that holds only their keys.
// Under writes nearly every chunk has some, and they wait for replay: see journal/the-sweep-waited-for-replay.md.
func (s Sweeper) Divider(pass Pass) snapshot.Divider {
	return func(ctx context.Context, chunk side.Chunk) ([]snapshot.Share, error) {
		var found gathering
		comparing := s
		comparing.Accuse = found.before(s.Accuse)
		tally, err := pass(comparing, ctx, chunk)
		if err != nil {
			return nil, err
		}
		compared := snapshot.Share{Do: func() (plan.Tally, error) { return tally, nil }}
		if len(found.suspects) == 0 {
			return []snapshot.Share{compared}, nil
		}
		for _, entry := range chunk.Entries {
			compared.Bytes += len(entry.Key) + len(entry.Row)
		}
		accusing := snapshot.Share{Do: func() (plan.Tally, error) { return plan.Tally{}, s.Accuse(ctx, found.suspects) }}
		for i := range found.suspects {
			key := &found.suspects[i].Key
			*key, accusing.Bytes = slices.Clone(*key), accusing.Bytes+suspectBytes+len(*key)
		}
		return []snapshot.Share{compared, accusing}, nil
	}
}
