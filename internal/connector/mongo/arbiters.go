package mongo

import (
	"context"
	"fmt"
	"strings"
	"time"

	"go.mongodb.org/mongo-driver/v2/mongo/readpref"

	"github.com/tidemark/tidemark/internal/base/fanout"
	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/core/side"
)

// arbiterPatience is how long a shard has to say who its members are.
const arbiterPatience = time.Second

// arbiterProblems refuses a shard that has an arbiter, since MongoDB commits no transaction that writes there and on another shard.
// No router tells of arbiters, so this asks the shards. One that is out of reach shows its arbiter by halting that transaction's work.
func (s *Side) arbiterProblems(ctx context.Context) (problems []side.Problem, err error) {
	if !s.Sharded() {
		return nil, nil
	}
	shards, err := s.shardHosts(ctx)
	if err != nil || len(shards) < 2 {
		return nil, store.Ignoring(err, store.CodeUnauthorized)
	}
	arbiters := make([][]string, len(shards))
	fanout.All(len(shards), fanout.NoLimit, func(i int) error {
		arbiters[i] = s.arbitersOf(ctx, shards[i].Host)
		return nil
	})
	for i, shard := range shards {
		if len(arbiters[i]) > 0 {
			problems = append(problems, side.Problem{
				Text: fmt.Sprintf("shard %q has the arbiter %s, so MongoDB refuses every transaction that writes there and on another shard", shard.Name, strings.Join(arbiters[i], ", ")),
				Fix:  "replace it with a member that holds data",
			})
		}
	}
	return problems, nil
}

// arbitersOf asks any member of a replica set.
func (s *Side) arbitersOf(ctx context.Context, set string) []string {
	ctx, cancel := context.WithTimeout(ctx, arbiterPatience)
	defer cancel()
	var reply struct{ Arbiters []string }
	_ = s.greet(ctx, set, readpref.Nearest(), &reply)
	return reply.Arbiters
}
