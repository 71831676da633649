package wire

import (
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/engine/rowstore/rowpb"
)

// FromSpoolHeads returns the messages of some streams' heads.
func FromSpoolHeads(heads map[int]side.SpoolHead) (messages []*rowpb.SpoolHead) {
	for stream, h := range heads {
		messages = append(messages, &rowpb.SpoolHead{Stream: uint32(stream), Appends: h.Appends, Horizon: uint64(h.Horizon), Note: h.Note})
	}
	return messages
}

// ToSpoolHeads undoes FromSpoolHeads.
func ToSpoolHeads(messages ...*rowpb.SpoolHead) map[int]side.SpoolHead {
	heads := map[int]side.SpoolHead{}
	for _, m := range messages {
		heads[int(m.GetStream())] = side.SpoolHead{Appends: m.GetAppends(), Horizon: side.Stamp(m.GetHorizon()), Note: m.GetNote()}
	}
	return heads
}
