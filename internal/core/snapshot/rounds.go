package snapshot

import "github.com/tidemark/tidemark/internal/core/side"

// round is one of side.Pruner's, with its low watermark.
type round struct {
	number uint64
	low    side.Positions
}

// SetRound has the chunks that are begun from now on read from a round's low watermark. Round 0 has that of the request.
func (w *Walk) SetRound(number uint64, low side.Positions) {
	if number > 0 {
		w.round.Store(&round{number, low})
	}
}

// inRound returns the present round, and has a request read in it.
func (w *Walk) inRound(request *side.ScanRequest) uint64 {
	r := w.round.Load()
	if r == nil {
		return 0
	}
	request.AsOf = r.low
	return r.number
}
