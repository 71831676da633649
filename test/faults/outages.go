package main

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
	"github.com/tidemark/tidemark/test/faults/history"
	"github.com/tidemark/tidemark/test/faults/load"
)

// routerPatience is far longer than a router takes to answer, unless it waits for the config servers.
const routerPatience = 3 * time.Second

// watchOutages records, until stop, two causes of a long wait that the twin meets only
// by chance, or not at all. A fault in a switch comes with the side that it is to make live.
func (s *siege) watchOutages(ctx context.Context, f fault, to side.Role) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var watching sync.WaitGroup
	if f.Kind == "pause" && f.Role == string(primary) {
		for _, shard := range s.pair.Mongo.Sets {
			watching.Go(func() { s.watchPrepared(ctx, shard, history.Prepared, s.pair.OldestPrepared) })
			watching.Go(func() { s.watchPrepared(ctx, shard, history.GatewayPrepared, s.pair.OldestPreparedByGateway) })
		}
	} else if f.Role == string(config) && to != "" {
		watching.Go(func() { s.watchRouters(ctx, to) })
	}
	return func() { cancel(); watching.Wait() }
}

// watchPrepared notices a transaction that stays prepared. Nobody can end one, and its coordinator waits for a frozen shard well past the election.
// On a standby it would be replay's, which must not hold up the application.
func (s *siege) watchPrepared(ctx context.Context, shard *mongotest.ReplicaSet, cause string, oldest func(context.Context, *mongotest.ReplicaSet) (time.Duration, error)) {
	for retry.Sleep(ctx, time.Second/2) == nil {
		if age, err := oldest(ctx, shard); err == nil && age > time.Second && s.load.Live() == side.Target {
			s.recordOutage(s.recorder.Now()-age, cause)
		}
	}
}

// watchRouters notices a config primary that was lost between a change of the application's roles and the routers' reading
// of it. Some router then answers nothing, or refuses on the live side. A rollback that had closed every router is past that step.
func (s *siege) watchRouters(ctx context.Context, to side.Role) {
	began := s.recorder.Now()
	for first := true; retry.Sleep(ctx, time.Second/2) == nil; first = false {
		asking, cancel := context.WithTimeout(ctx, routerPatience)
		codes := s.load.RouterAnswers(asking)
		if cancel(); first && to == side.Source && slices.Equal(slices.Compact(slices.Clone(codes)), []string{load.Unauthorized}) {
			return
		}
		shut := s.load.Live() == side.Target && slices.Contains(codes, load.Unauthorized) && !s.pair.ConfigWrites(ctx)
		if ctx.Err() == nil && (shut || slices.Contains(codes, load.NoAnswer)) {
			s.recordOutage(began, history.Rights)
		}
	}
}

func (s *siege) recordOutage(since time.Duration, cause string) {
	s.recorder.Add(history.Event{Outage: &history.Outage{Span: history.Span{Start: since, End: s.recorder.Now()}, Side: side.Target, Cause: cause}})
}
