package docstore

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/grpc"

	"github.com/tidemark/tidemark/internal/base/transport"
	"github.com/tidemark/tidemark/internal/core/side"
	pb "github.com/tidemark/tidemark/internal/engine/docstore/docstorepb"
	"github.com/tidemark/tidemark/internal/engine/docstore/wire"
	"github.com/tidemark/tidemark/internal/engine/raftlog"
)

// Check lists what stands in the way of Prepare.
func (s *Side) Check(ctx context.Context) ([]side.Problem, error) {
	if problems := side.CheckOneStore(ctx, s.seeds, s.topologyAt); problems != nil {
		return problems, nil
	}
	return s.checkShards(ctx)
}

func (s *Side) checkShards(ctx context.Context) ([]side.Problem, error) {
	replies, err := s.statuses(ctx, &pb.StatusRequest{SizesOf: s.collections, Obstacles: true, Joining: s.migration})
	if err != nil {
		return nil, err
	}
	var problems []side.Problem
	occupied := map[string]bool{}
	for shard, reply := range replies {
		if reply.Obstacle != "" && problems == nil {
			problems = append(problems, side.Problem{
				Text: fmt.Sprintf("shard %d of the document store cannot take part: %s", shard, reply.Obstacle),
				Fix:  "Finish or abort any migration that is running, and then start a new one.",
			})
		}
		for _, name := range reply.Occupied {
			occupied[name] = true
		}
	}
	for _, name := range s.collections {
		t := s.byCollection[name]
		if occupied[name] {
			problems = append(problems, side.Problem{
				Table: t.Name, Text: fmt.Sprintf("collection %q already holds documents", name),
				Fix: "Map the table to another collection, or use an empty document store.",
			})
		}
	}
	return problems, nil
}

func (s *Side) declarations() (*pb.Declare, error) {
	declare := new(pb.Declare)
	for _, name := range s.collections {
		declared, err := s.byCollection[name].declaration()
		if err != nil {
			return nil, err
		}
		declare.Collections = append(declare.Collections, declared)
	}
	return declare, nil
}

func (s *Side) settleAll(ctx context.Context, command *pb.Command) error {
	return inParallel(len(s.groups), maxFanOut, func(shard int) error {
		return s.settle(ctx, shard, &pb.Command{Kind: command.Kind})
	})
}

// declareAll is settleAll for a command with every table in it. Hundreds of
// copies of that would fill the caller's link for seconds, so it is compressed.
func (s *Side) declareAll(ctx context.Context, command *pb.Command) error {
	command.Migration = s.migration
	write := func(c pb.ShardClient, ctx context.Context, command *pb.Command, _ ...grpc.CallOption) (*pb.Result, error) {
		return c.Write(ctx, command, grpc.UseCompressor(transport.Compressor))
	}
	return inParallel(len(s.groups), maxFanOut, func(shard int) error {
		_, err := call(ctx, s, shard, raftlog.Repeatable, write, command)
		return err
	})
}

// Prepare records the migration on each shard that has no record of it. It
// checks first, so that one shard's refusal does not leave the others prepared.
func (s *Side) Prepare(ctx context.Context) error {
	problems, err := s.checkShards(ctx)
	if err != nil {
		return err
	}
	if i := slices.IndexFunc(problems, func(p side.Problem) bool { return !p.Warning }); i >= 0 {
		return errors.New(problems[i].Text)
	}
	declare, err := s.declarations()
	if err != nil {
		return err
	}
	return s.declareAll(ctx, &pb.Command{Kind: &pb.Command_Prepare{Prepare: declare}})
}

// Reshape declares the tables again. Documents are schemaless, so none changes.
func (s *Side) Reshape(ctx context.Context) error {
	declare, err := s.declarations()
	if err != nil {
		return err
	}
	return s.declareAll(ctx, &pb.Command{Kind: &pb.Command_Reshape{Reshape: declare}})
}

// Rehearse has every shard commit an empty command in the migration's name.
func (s *Side) Rehearse(ctx context.Context) error {
	return s.settleAll(ctx, &pb.Command{Kind: &pb.Command_Release{Release: new(pb.Position)}})
}

// Retire ends the migration on every shard.
func (s *Side) Retire(ctx context.Context, live bool) error {
	return s.settleAll(ctx, &pb.Command{Kind: &pb.Command_Retire{Retire: &pb.Retire{Live: live}}})
}

// RetainedBytes is the size of the shards' change logs.
func (s *Side) RetainedBytes(ctx context.Context) (total int64, err error) {
	replies, err := s.statuses(ctx, new(pb.StatusRequest))
	for _, reply := range replies {
		total += reply.GetRetainedBytes()
	}
	return total, err
}

func (s *Side) status(ctx context.Context, shard int, withCursors bool) (*pb.StatusReply, error) {
	return ask(ctx, s, shard, pb.ShardClient.Status, &pb.StatusRequest{Migration: s.migration, WithCursors: withCursors})
}

// Fence returns a shard's fence.
func (s *Side) Fence(ctx context.Context, shard int) (side.Fence, error) {
	reply, err := s.status(ctx, shard, false)
	if retired, ok := errors.AsType[*side.FencedError](err); ok {
		return retired.Fence, nil
	}
	if err == nil && reply.Fence.GetStep() == 0 {
		err = side.ErrNotPrepared
	}
	return wire.Fence(reply.GetFence()), err
}

// MoveFence moves a shard's fence. Every write passes through the same log, so
// the position of the move divides them.
func (s *Side) MoveFence(ctx context.Context, shard int, to side.Fence) (side.Position, error) {
	result, err := s.write(ctx, shard, raftlog.Repeatable, &pb.Command{Kind: &pb.Command_MoveFence{MoveFence: wire.FenceMessage(to)}})
	if err != nil {
		return side.Position{}, err
	}
	return side.EndOf(result.Index), nil
}

// Risks implements side.Lifecycle. The store enforces its fence on everyone, so it has none.
func (*Side) Risks(context.Context) ([]side.Problem, error) { return nil, nil }
