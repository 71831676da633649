package rowstore

import (
	"bytes"
	"context"
	"slices"

	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/engine/rowstore/rowpb"
	"github.com/tidemark/tidemark/internal/engine/rowstore/wire"
)

// keyScrubBytes is how far past a key the scrub reads, so that one call takes in its neighbours.
const keyScrubBytes = 16 << 10

// KeyPasses implements side.Scrubber.
func (s *Store) KeyPasses(ctx context.Context, t *record.Table, keys []record.Key) (map[int]side.ScrubPass, error) {
	stored, err := s.stored(ctx, t)
	if err != nil {
		return nil, err
	}
	byGroup := map[int][]record.Key{}
	for _, key := range keys {
		group := stored.GroupOf(key)
		byGroup[group] = append(byGroup[group], key)
	}
	passes := map[int]side.ScrubPass{}
	for node := range s.ScrubNodes() {
		if keys := byGroup[s.topology.GroupOf(node)]; keys != nil {
			passes[node] = func(ctx context.Context, resume []byte, _ int) (side.ScrubStep, error) {
				return s.scrubNextKey(ctx, node, stored.ID, keys, resume)
			}
		}
	}
	return passes, nil
}

// scrubNextKey takes an ordinary step of the scrub from the first key that is not before resume.
func (s *Store) scrubNextKey(ctx context.Context, node int, table uint32, keys []record.Key, resume []byte) (side.ScrubStep, error) {
	view, err := s.view(ctx)
	if err != nil {
		return side.ScrubStep{}, err
	}
	from := keys[0]
	if resume != nil {
		from = resume
	}
	step, err := s.scrub(ctx, node, &rowpb.ScrubRequest{View: view, Tables: []uint32{table}, Resume: wire.AppendAddress(nil, table, from), MaxBytes: keyScrubBytes})
	if err != nil || len(step.Resume) == 0 {
		return step, err
	}
	next, _ := slices.BinarySearchFunc(keys, wire.Address(step.Resume).Key(), func(key record.Key, reached record.Key) int { return bytes.Compare(key, reached) })
	if step.Resume = nil; next < len(keys) {
		step.Resume = keys[next]
	}
	return step, nil
}
