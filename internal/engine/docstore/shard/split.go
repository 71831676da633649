package shard

import (
	"bytes"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	pb "github.com/tidemark/tidemark/internal/engine/docstore/docstorepb"
)

const (
	// A span of more keys than this is split at the edges of Pebble's files.
	maxSplitKeys = 1 << 18
	maxSamples   = 1 << 12
)

// Split returns rising keys that cut a span into about so many parts of like size.
func (s *Shard) Split(request *pb.SplitRequest) (*pb.SplitReply, error) {
	return read(s, func(v view) (*pb.SplitReply, error) {
		// Many pages stand for the span well enough, and need not be read.
		span := pageSpace.span(request.Span)
		samples, whole, err := sampleKeys(func(visit func([]byte) bool) ([]byte, error) {
			return span.walk(v, false, func(key, _ []byte) bool { return visit(key) })
		})
		if err == nil && len(samples) < maxSamples/4 {
			span = documentSpace.span(request.Span)
			samples, whole, err = sampleKeys(func(visit func([]byte) bool) ([]byte, error) {
				return span.documents(v, false, func(key []byte, _ found) bool { return visit(key) })
			})
		}
		if err == nil && !whole {
			var edges [][]byte
			if edges, err = s.fileEdges(span); len(edges) > int(request.Parts) {
				samples = edges
			}
		}
		reply := new(pb.SplitReply)
		parts := min(int(request.Parts), len(samples))
		for part := 1; part < parts; part++ {
			reply.Bounds = append(reply.Bounds, ownKey(request.Span.GetCollection(), samples[part*len(samples)/parts]))
		}
		return reply, err
	})
}

// sampleKeys returns evenly spaced keys from the start of a walk, and whether
// they reach its end.
func sampleKeys(walk func(visit func(key []byte) bool) (stoppedAt []byte, err error)) (samples [][]byte, whole bool, err error) {
	seen, stride := 0, 1
	stoppedAt, err := walk(func(key []byte) bool {
		if len(samples) == maxSamples {
			for i := range maxSamples / 2 {
				samples[i] = samples[2*i]
			}
			samples, stride = samples[:maxSamples/2], 2*stride
		}
		if seen%stride == 0 {
			samples = append(samples, bytes.Clone(key))
		}
		seen++
		return seen < maxSplitKeys
	})
	return samples, stoppedAt == nil, err
}

func (s *Shard) fileEdges(span bounds) ([][]byte, error) {
	levels, err := s.db.SSTables(pebble.WithKeyRangeFilter(span.lower, span.upper))
	var edges [][]byte
	for _, file := range slices.Concat(levels...) {
		for _, key := range [][]byte{file.Smallest.UserKey, file.Largest.UserKey} {
			if bytes.Compare(span.lower, key) < 0 && bytes.Compare(key, span.upper) < 0 {
				edges = append(edges, key)
			}
		}
	}
	slices.SortFunc(edges, bytes.Compare)
	return slices.CompactFunc(edges, bytes.Equal), err
}
