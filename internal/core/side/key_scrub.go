package side

import (
	"context"

	"github.com/tidemark/tidemark/internal/core/record"
)

// ScrubPass takes a pass over some of one node a step on, as Scrubber.Scrub does
// for all of it. Its steps come one after another, and may be repeated.
type ScrubPass func(ctx context.Context, resume []byte, maxBytes int) (ScrubStep, error)

// KeyScrubber is a Scrubber that can check a few keys without reading all the rest.
type KeyScrubber interface {
	// KeyPasses returns a pass for each node that would store any of a table's keys,
	// which are in order. It reports the damage that accounts for what they hold or lack.
	KeyPasses(ctx context.Context, t *record.Table, keys []record.Key) (map[int]ScrubPass, error)
}
