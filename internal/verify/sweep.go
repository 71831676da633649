package verify

import (
	"context"

	"github.com/tidemark/tidemark/internal/record"
	"github.com/tidemark/tidemark/internal/side"
)

// Sweeper compares chunks of one table with the other side.
//
// It does not wait for replay. A key that is found equal, even by reads made at
// different times, stays proven because every later change to it is read back.
// A key that is not goes to its lane.
type Sweeper struct {
	Checker
	Table  *record.Table
	Repair bool
}

// Rows handles a chunk of the live side, and finds missing and different keys.
func (s Sweeper) Rows(ctx context.Context, chunk side.Chunk) (int, error) {
	beliefs := make([]belief, len(chunk.Entries))
	for i, entry := range chunk.Entries {
		beliefs[i] = belief{table: s.Table, Entry: entry}
	}
	doubted, err := s.doubt(ctx, beliefs)
	if err != nil {
		return 0, err
	}
	return 0, s.accuse(ctx, doubted, s.Repair)
}

// Keys handles a chunk of the standby's keys, and finds extra ones.
func (s Sweeper) Keys(ctx context.Context, chunk side.Chunk) (int, error) {
	request := side.LookupRequest{Table: s.Table, Keys: make([]record.Key, len(chunk.Entries)), KeysOnly: true}
	for i, entry := range chunk.Entries {
		request.Keys[i] = entry.Key
	}
	entries, _, err := s.Direction.Live.Lookup(ctx, request)
	if err != nil {
		return 0, err
	}
	var doubted []belief
	for i, entry := range entries {
		if !entry.Exists() {
			doubted = append(doubted, belief{table: s.Table, Entry: chunk.Entries[i]})
		}
	}
	return 0, s.accuse(ctx, doubted, s.Repair)
}
