package verify

import (
	"context"

	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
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
	// Began, if set, has the standby's heads from after the sweep began. A first
	// look there need be no fresher, since any later change is read back.
	Began side.Positions
}

// LiveRows handles a chunk of the live side, and finds missing and different keys.
func (s Sweeper) LiveRows(ctx context.Context, chunk side.Chunk) (plan.Tally, error) {
	s.asOf, s.hashed = s.Began, chunk.Hashed
	doubted, err := s.doubt(ctx, s.beliefs(chunk))
	if err != nil {
		return plan.Tally{}, err
	}
	return plan.Tally{}, s.accuse(ctx, doubted, s.Repair)
}

// LiveRange handles an abridged chunk of the live side, and finds missing, different and
// extra keys at once. It needs a direction that ComparesRanges.
func (s Sweeper) LiveRange(ctx context.Context, chunk side.Chunk) (plan.Tally, error) {
	var found gathering
	accuse := s.Accuse
	s.Accuse = found.before(accuse)
	keys, err := s.Direction.Standby.As.Comparer.Compare(ctx, s.Table, chunk, func(unproven, extra []record.Key) error {
		if _, err := s.sift(ctx, s.unknown(unproven), s.Repair); err != nil {
			return err
		}
		return s.keys(ctx, extra, s.Direction.Live)
	})
	if err == nil && len(found.suspects) > 0 {
		err = accuse(ctx, found.suspects)
	}
	return plan.Tally{Keys: keys}, err
}

// StandbyRows handles a chunk of the standby, and finds extra and different keys.
func (s Sweeper) StandbyRows(ctx context.Context, chunk side.Chunk) (plan.Tally, error) {
	stored := s.beliefs(chunk)
	s.sample, s.hashed = true, chunk.Hashed
	var doubted []belief
	if err := s.readEach(ctx, s.Direction.Live, stored, len(stored)+1, func(i int, live side.Entry) {
		if s.mismatch(belief{table: s.Table, Entry: live}, stored[i].Entry) != plan.Equal {
			doubted = append(doubted, stored[i])
		}
	}); err != nil {
		return plan.Tally{}, err
	}
	return plan.Tally{}, s.accuse(ctx, doubted, s.Repair)
}

// LiveKeys handles a chunk of the live side's keys, and finds missing ones.
func (s Sweeper) LiveKeys(ctx context.Context, chunk side.Chunk) (plan.Tally, error) {
	return plan.Tally{}, s.keys(ctx, keysOf(chunk), s.Direction.Standby)
}

// StandbyKeys handles a chunk of the standby's keys, and finds extra ones.
func (s Sweeper) StandbyKeys(ctx context.Context, chunk side.Chunk) (plan.Tally, error) {
	return plan.Tally{}, s.keys(ctx, keysOf(chunk), s.Direction.Live)
}

func (s Sweeper) beliefs(chunk side.Chunk) []belief {
	beliefs := make([]belief, len(chunk.Entries))
	for i, entry := range chunk.Entries {
		beliefs[i] = belief{table: s.Table, Entry: entry}
	}
	return beliefs
}

// unknown returns beliefs about keys whose rows have yet to be read.
func (s Sweeper) unknown(keys []record.Key) []belief {
	beliefs := make([]belief, len(keys))
	for i, key := range keys {
		beliefs[i] = belief{table: s.Table, Entry: side.Entry{Key: key}}
	}
	return beliefs
}

func keysOf(chunk side.Chunk) []record.Key {
	keys := make([]record.Key, len(chunk.Entries))
	for i, entry := range chunk.Entries {
		keys[i] = entry.Key
	}
	return keys
}

// keys accuses the keys that the other side lacks.
func (s Sweeper) keys(ctx context.Context, keys []record.Key, other side.Side) error {
	if len(keys) == 0 {
		return nil
	}
	entries, _, err := other.Lookup(ctx, side.LookupRequest{Table: s.Table, Keys: keys, KeysOnly: true, Sample: true})
	if err != nil {
		return err
	}
	var doubted []belief
	for i, entry := range entries {
		if !entry.Exists() {
			doubted = append(doubted, belief{table: s.Table, Entry: side.Entry{Key: keys[i]}})
		}
	}
	return s.accuse(ctx, doubted, s.Repair)
}
