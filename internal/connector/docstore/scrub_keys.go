package docstore

import (
	"context"
	"encoding/json"

	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	pb "github.com/tidemark/tidemark/internal/engine/docstore/docstorepb"
)

// scrubbedKeys bounds the keys of one call.
const scrubbedKeys = 256

// keyPlace is where a pass over some keys has got to. A removed document shows only in
// its collection's sum, so the first key without one has the Whole collection scrubbed.
type keyPlace struct {
	Done   int
	Whole  bool
	Resume []byte
}

// KeyPasses implements side.Scrubber.
func (s *Side) KeyPasses(_ context.Context, t *record.Table, keys []record.Key) (map[int]side.ScrubPass, error) {
	byShard := map[int][][]byte{}
	for _, key := range keys {
		shard := s.shardOf(t, key)
		byShard[shard] = append(byShard[shard], key)
	}
	passes := map[int]side.ScrubPass{}
	for node := range s.ScrubNodes() {
		r, err := s.replicaOf(node)
		if err != nil {
			return nil, err
		}
		if keys := byShard[r.shard]; keys != nil {
			passes[node] = func(ctx context.Context, resume []byte, maxBytes int) (side.ScrubStep, error) {
				return s.scrubKeys(ctx, r, t.Collection, keys, resume, maxBytes)
			}
		}
	}
	return passes, nil
}

func (s *Side) scrubKeys(ctx context.Context, r replica, collection string, keys [][]byte, resume []byte, maxBytes int) (side.ScrubStep, error) {
	var place keyPlace
	if resume != nil {
		if err := json.Unmarshal(resume, &place); err != nil {
			return side.ScrubStep{}, err
		}
	}
	request := &pb.ScrubRequest{Collections: []string{collection}, Resume: place.Resume, MaxBytes: int64(maxBytes)}
	if !place.Whole {
		request.Keys = keys[place.Done:min(place.Done+scrubbedKeys, len(keys))]
	}
	reply, err := callReplica(ctx, s, r, pb.ShardClient.Scrub, request)
	if err != nil {
		return side.ScrubStep{}, err
	}
	step := s.stepOf(r, reply)
	place = keyPlace{Done: place.Done + len(request.Keys), Whole: reply.Absent || len(reply.Resume) > 0, Resume: reply.Resume}
	if place.Whole || request.Keys != nil && place.Done < len(keys) {
		step.Resume, err = json.Marshal(place)
	}
	return step, err
}
