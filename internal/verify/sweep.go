package verify

import (
	"context"

	"github.com/tidemark/tidemark/internal/plan"
	"github.com/tidemark/tidemark/internal/record"
	"github.com/tidemark/tidemark/internal/side"
)

// Sweeper compares chunks of one side's table with the other side.
//
// It does not wait for replay. A key that is found equal, even by reads made at
// different times, stays proven because every later change to it is read back.
// A key that is not goes to its lane.
type Sweeper struct {
	Checker
	Table  *record.Table
	Repair bool
}

// LiveRows handles a chunk of the live side, and finds missing and different keys.
func (s Sweeper) LiveRows(ctx context.Context, chunk side.Chunk) (int, error) {
	doubted, err := s.doubt(ctx, s.beliefs(chunk))
	if err != nil {
		return 0, err
	}
	return 0, s.accuse(ctx, doubted, s.Repair)
}

// StandbyRows handles a chunk of the standby, and finds extra and different keys.
func (s Sweeper) StandbyRows(ctx context.Context, chunk side.Chunk) (int, error) {
	stored := s.beliefs(chunk)
	live, _, err := s.read(ctx, s.Direction.Live, stored, len(stored)+1)
	if err != nil {
		return 0, err
	}
	var doubted []belief
	for i, b := range stored {
		if s.mismatch(belief{table: s.Table, Entry: live[i]}, b.Entry) != plan.Equal {
			doubted = append(doubted, b)
		}
	}
	return 0, s.accuse(ctx, doubted, s.Repair)
}

// LiveKeys handles a chunk of the live side's keys, and finds missing ones.
func (s Sweeper) LiveKeys(ctx context.Context, chunk side.Chunk) (int, error) {
	return 0, s.keys(ctx, chunk, s.Direction.Standby)
}

// StandbyKeys handles a chunk of the standby's keys, and finds extra ones.
func (s Sweeper) StandbyKeys(ctx context.Context, chunk side.Chunk) (int, error) {
	return 0, s.keys(ctx, chunk, s.Direction.Live)
}

func (s Sweeper) beliefs(chunk side.Chunk) []belief {
	beliefs := make([]belief, len(chunk.Entries))
	for i, entry := range chunk.Entries {
		beliefs[i] = belief{table: s.Table, Entry: entry}
	}
	return beliefs
}

func (s Sweeper) keys(ctx context.Context, chunk side.Chunk, other side.Side) error {
	request := side.LookupRequest{Table: s.Table, Keys: make([]record.Key, len(chunk.Entries)), KeysOnly: true}
	for i, entry := range chunk.Entries {
		request.Keys[i] = entry.Key
	}
	entries, _, err := other.Lookup(ctx, request)
	if err != nil {
		return err
	}
	var doubted []belief
	for i, entry := range entries {
		if !entry.Exists() {
			doubted = append(doubted, belief{table: s.Table, Entry: chunk.Entries[i]})
		}
	}
	return s.accuse(ctx, doubted, s.Repair)
}
