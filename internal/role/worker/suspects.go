package worker

import (
	"context"
	"slices"

	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/snapshot"
)

const (
	// A suspect takes about suspectBytes beside its key, and the wait for a chunk's suspects waitBytes.
	suspectBytes, waitBytes = 96, 32 << 10
	// looksPerSlot second looks run at once for each slot. When replay has caught up, all are due together.
	looksPerSlot = 3
)

// afterReplay returns a sweep's accuser, which passes suspects on once replay has reached the present.
// Under writes nearly every chunk has some, so the sweep goes on meanwhile: see journal/the-sweep-waited-for-replay.md.
func (s *scope) afterReplay(look plan.Accuser) plan.Accuser {
	behind := s.tracker.Behind(func(ctx context.Context, suspects []plan.Suspect) error {
		if err := s.looks.Acquire(ctx, 1); err != nil {
			return err
		}
		defer s.looks.Release(1)
		return look(ctx, suspects)
	})
	return func(ctx context.Context, suspects []plan.Suspect) error {
		suspects, bytes := slices.Clone(suspects), waitBytes
		for i := range suspects {
			suspects[i].Key = slices.Clone(suspects[i].Key)
			bytes += suspectBytes + len(suspects[i].Key)
		}
		return snapshot.Later(ctx, bytes, func(ctx context.Context) error { return behind(ctx, suspects) })
	}
}
