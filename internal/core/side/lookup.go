package side

import (
	"context"
	"fmt"

	"github.com/tidemark/tidemark/internal/base/fanout"
	"github.com/tidemark/tidemark/internal/core/record"
)

// LookupsInFlight bounds the requests that LookupAll makes at once.
const LookupsInFlight = 8

// Gatherer is a Reader that looks up keys of many tables at the cost of one lookup.
type Gatherer interface {
	// Gather returns what Lookup would for each request, end to end, and the
	// latest high watermarks. The requests agree on KeysOnly.
	Gather(ctx context.Context, requests []LookupRequest) ([]Entry, Positions, error)
}

// LookupAll is Gather for any side.
func LookupAll(ctx context.Context, s Side, requests []LookupRequest) ([]Entry, Positions, error) {
	if gatherer := s.As.Gatherer; gatherer != nil {
		return gatherer.Gather(ctx, requests)
	}
	return LookupEach(ctx, s, requests)
}

// LookupEach is Gather by a lookup for each request.
func LookupEach(ctx context.Context, s Reader, requests []LookupRequest) ([]Entry, Positions, error) {
	found, highs := make([][]Entry, len(requests)), make([]Positions, len(requests))
	err := fanout.Run(ctx, len(requests), LookupsInFlight, func(ctx context.Context, i int) (err error) {
		if found[i], highs[i], err = s.Lookup(ctx, requests[i]); err != nil {
			return fmt.Errorf("look up keys of table %q: %w", requests[i].Table.Name, err)
		}
		return nil
	})
	if err != nil {
		return nil, nil, err
	}
	var entries []Entry
	latest := Positions{}
	for i := range requests {
		entries = append(entries, found[i]...)
		latest.Raise(highs[i])
	}
	return entries, latest, nil
}

// Comparer is a side that finds missing, different and extra keys in one pass.
type Comparer interface {
	// Abridged lists the columns whose long values it compares by their hashes.
	Abridged(t *record.Table) []uint32

	// Compare reads all that is stored in the range covered by an abridged or summed chunk
	// of a Keyed side, and returns the number of keys there. It calls doubt, perhaps
	// from several goroutines, with the chunk's keys whose rows it cannot prove it
	// would return, and with the keys that the chunk lacks.
	Compare(ctx context.Context, t *record.Table, chunk Chunk, doubt func(unproven, extra []record.Key) error) (keys int64, err error)
}
