package verify

import (
	"context"

	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/side"
)

// Differences reads a chunk, and returns its keys that the standby lacks or has otherwise, or for a chunk of
// the standby its extra keys. No lane judges them, so it is for a migration whose replay has stopped.
func (s Sweeper) Differences(ctx context.Context, ofStandby bool, r side.Range, maxBytes int) (chunk side.Chunk, found []plan.Verdict, err error) {
	scanned, other := s.Direction.Live, s.Direction.Standby
	if ofStandby {
		scanned, other = other, scanned
	}
	if chunk, err = scanned.Scan(ctx, side.ScanRequest{Table: s.Table, Range: r, MaxBytes: maxBytes, Sample: true}); err != nil {
		return chunk, nil, err
	}
	s.sample = true
	beliefs := s.beliefs(chunk)
	others, _, err := s.read(ctx, other, beliefs, len(beliefs)+1)
	if err != nil {
		return chunk, nil, err
	}
	for i, b := range beliefs {
		s.Bytes.Add(int64(len(b.Row)))
		kind := plan.Equal
		if !ofStandby {
			kind = s.mismatch(b, others[i])
		} else if !others[i].Exists() {
			kind = plan.Extra
		}
		if kind != plan.Equal {
			found = append(found, plan.Verdict{Suspect: plan.Suspect{Table: s.Table.Name, Key: b.Key}, Kind: kind})
		}
	}
	return chunk, found, nil
}
