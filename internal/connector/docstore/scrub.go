package docstore

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"google.golang.org/grpc"

	"github.com/tidemark/tidemark/internal/base/fanout"
	"github.com/tidemark/tidemark/internal/core/side"
	pb "github.com/tidemark/tidemark/internal/engine/docstore/docstorepb"
	"github.com/tidemark/tidemark/internal/engine/docstore/wire"
	"github.com/tidemark/tidemark/internal/engine/raftlog"
)

const soundnessStepBytes = 64 << 20

// replica names a node.
type replica struct{ shard, index int }

// callReplica makes a call on one node, whether or not it leads.
func callReplica[Request, Reply any](ctx context.Context, s *Side, r replica, m method[Request, Reply], request Request) (reply Reply, err error) {
	alone := raftlog.NewGroup(s.network, s.replicas[r.shard][r.index:r.index+1])
	err = alone.Call(ctx, raftlog.Once, func(ctx context.Context, conn *grpc.ClientConn) (err error) {
		reply, err = m(pb.NewShardClient(conn), ctx, request)
		return wire.FromStatus(err)
	})
	if err != nil {
		err = fmt.Errorf("replica %d of shard %d: %w", r.index, r.shard, err)
	}
	return reply, err
}

// ScrubNodes is the number of replicas of all shards.
func (s *Side) ScrubNodes() (nodes int) {
	for _, replicas := range s.replicas {
		nodes += len(replicas)
	}
	return nodes
}

func (s *Side) replicaOf(node int) (replica, error) {
	index := node
	for shard, replicas := range s.replicas {
		if index >= 0 && index < len(replicas) {
			return replica{shard, index}, nil
		}
		index -= len(replicas)
	}
	return replica{}, fmt.Errorf("%w: there is no node %d", side.ErrInvalid, node)
}

// Scrub has one node check some more of its documents.
func (s *Side) Scrub(ctx context.Context, node int, resume []byte, maxBytes int) (side.ScrubStep, error) {
	r, err := s.replicaOf(node)
	if err != nil {
		return side.ScrubStep{}, err
	}
	return s.scrub(ctx, r, &pb.ScrubRequest{Collections: s.collections, Resume: resume, MaxBytes: int64(maxBytes), WithPeers: true})
}

// Lost implements side.Scrubber.
func (s *Side) Lost(ctx context.Context, node int) ([]side.Damage, error) {
	r, err := s.replicaOf(node)
	if err != nil || len(s.replicas[r.shard]) > 1 {
		return nil, err
	}
	step, err := s.scrub(ctx, r, &pb.ScrubRequest{Collections: s.collections, OnlyMissing: true})
	return step.Damaged, err
}

func (s *Side) scrub(ctx context.Context, r replica, request *pb.ScrubRequest) (side.ScrubStep, error) {
	reply, err := callReplica(ctx, s, r, pb.ShardClient.Scrub, request)
	if err != nil {
		return side.ScrubStep{}, err
	}
	return s.stepOf(r, reply), nil
}

func (s *Side) stepOf(r replica, reply *pb.ScrubReply) side.ScrubStep {
	step := side.ScrubStep{Bytes: reply.Bytes, Resume: reply.Resume}
	add := func(span *pb.Span, damage side.Damage) {
		if t := s.byCollection[span.GetCollection()]; t != nil {
			damage.Table, damage.Range = t.Name, rangeOf(r.shard, span)
			step.Damaged = append(step.Damaged, damage)
		}
	}
	for _, u := range reply.Unreadable {
		add(u.Span, side.Damage{Unreadable: true, Missing: u.Missing})
	}
	for _, span := range reply.Damaged {
		add(span, side.Damage{})
	}
	return step
}

// Vouch implements side.Scrubber. It covers the node's peers too, since Mend gives them its brands.
func (s *Side) Vouch(ctx context.Context, node int) error {
	r, err := s.replicaOf(node)
	if err != nil {
		return err
	}
	return errors.Join(fanout.All(len(s.replicas[r.shard]), fanout.NoLimit, func(index int) error {
		_, err := callReplica(ctx, s, replica{r.shard, index}, pb.ShardClient.Vouch, &pb.VouchRequest{Collections: s.collections})
		return err
	})...)
}

// Mend has the node copy the range from a sound replica. If there is none, the
// node accepts what it stores, and the others copy that. While a replica that may
// be sound is down it changes nothing, and the next pass reports the range again.
func (s *Side) Mend(ctx context.Context, node int, damage side.Damage) error {
	r, err := s.replicaOf(node)
	if err != nil {
		return err
	}
	span, err := s.damagedSpan(r.shard, damage)
	if err != nil {
		return err
	}
	if damage.Unreadable {
		_, err := callReplica(ctx, s, r, pb.ShardClient.Vouch, &pb.VouchRequest{Mended: []*pb.Span{span}})
		return err
	}
	var peers []replica
	for index := range s.replicas[r.shard] {
		if index != r.index {
			peers = append(peers, replica{r.shard, index})
		}
	}
	allAnswered := true
	for _, peer := range peers {
		sound, err := s.sound(ctx, peer, span)
		if sound {
			return s.copySpan(ctx, span, peer, r)
		}
		allAnswered = allAnswered && err == nil
	}
	if !allAnswered {
		return ctx.Err()
	}
	if _, err := callReplica(ctx, s, r, pb.ShardClient.Accept, span); err != nil {
		return err
	}
	for _, peer := range peers {
		if err := s.copySpan(ctx, span, r, peer); err != nil {
			return err
		}
	}
	return nil
}

func (s *Side) damagedSpan(shard int, damage side.Damage) (*pb.Span, error) {
	e, err := s.extentOf(damage.Range)
	if err != nil {
		return nil, err
	}
	for name, t := range s.byCollection {
		if t.Name == damage.Table && shard >= e.from.shard && shard < e.from.shard+e.shards() {
			return e.span(name, shard), nil
		}
	}
	return nil, fmt.Errorf("%w: shard %d has no such range of table %q", side.ErrInvalid, shard, damage.Table)
}

func (s *Side) copySpan(ctx context.Context, span *pb.Span, from, to replica) error {
	_, err := callReplica(ctx, s, to, pb.ShardClient.Copy, &pb.CopyRequest{Span: span, FromReplica: uint32(from.index)})
	return err
}

// sound scrubs a span's collection on a replica, and reports whether the span is free of damage.
func (s *Side) sound(ctx context.Context, r replica, span *pb.Span) (bool, error) {
	before := func(from, to []byte) bool { return len(to) == 0 || bytes.Compare(from, to) < 0 }
	request := &pb.ScrubRequest{Collections: []string{span.Collection}, MaxBytes: soundnessStepBytes}
	for {
		reply, err := callReplica(ctx, s, r, pb.ShardClient.Scrub, request)
		if err != nil {
			return false, err
		}
		for _, damaged := range reply.Damaged {
			if before(damaged.From, span.To) && before(span.From, damaged.To) {
				return false, nil
			}
		}
		if request.Resume = reply.Resume; len(reply.Resume) == 0 {
			return true, nil
		}
	}
}
