package shape

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/tidemark/tidemark/internal/base/human"
	"github.com/tidemark/tidemark/internal/connector/mongo/access"
	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/core/placement"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// mostShardBytes is the size at which MongoDB's manual says to shard a collection.
const mostShardBytes = 3 << 40

// Arrange gives each of the cluster's shards lanes of its own, and spreads the large whole tables.
func (s *Shaper) Arrange(ctx context.Context, sizes []side.Size) (side.Placement, []side.Problem, error) {
	if !s.Sharded() {
		p := placement.Arrange(s.Config.Tables, sizes, 1)
		placement.Stage(&p, s.Config.Tables, sizes)
		return p, nil, nil
	}
	room, err := s.roomOfShards(ctx)
	if err != nil {
		return side.Placement{}, nil, fmt.Errorf("measure the shards: %w", err)
	}
	p := placement.Arrange(s.Config.Tables, sizes, len(room))
	problems := append(s.wholeTables(sizes), s.tooLarge(p, sizes, slices.Min(room))...)
	warnings, err := s.gather(ctx, &p, sizes)
	if problems = append(problems, warnings...); err != nil {
		return p, problems, fmt.Errorf("place the small tables: %w", err)
	}
	if placement.Stage(&p, s.Config.Tables, sizes); len(p.Moved) > 0 {
		login, err := access.ReadLogin(ctx, s.Admin)
		if err != nil {
			return p, problems, err
		}
		problems = append(problems, s.RightsProblems(login, store.Need{DB: s.DB.Name(), Actions: []string{"moveCollection"}})...)
	}
	return p, problems, nil
}

// roomOfShards returns how many bytes of whole tables each shard can take. A shard
// tells of its disk only in the statistics of a database that it has, as it has admin.
func (s *Shaper) roomOfShards(ctx context.Context) (room []int64, err error) {
	var stats struct {
		Shards map[string]struct {
			Used  float64 `bson:"fsUsedSize"`
			Total float64 `bson:"fsTotalSize"`
		} `bson:"raw"`
	}
	if err = s.Admin.RunCommand(ctx, store.Doc("dbStats", 1)).Decode(&stats); store.HasCode(err, store.CodeUnauthorized) {
		err = s.DB.RunCommand(ctx, store.Doc("dbStats", 1)).Decode(&stats)
	}
	for shard := range maps.Values(stats.Shards) {
		if room = append(room, mostShardBytes); shard.Total > 0 {
			room[len(room)-1] = min(int64(shard.Total-shard.Used), mostShardBytes)
		}
	}
	if err == nil && room == nil {
		err = errNoShards
	}
	return room, err
}

// tooLarge names the largest whole table of each shard whose whole tables do not fit.
func (s *Shaper) tooLarge(p side.Placement, sizes []side.Size, room int64) (problems []side.Problem) {
	held, largest := map[int]int64{}, map[int]int{}
	for i, t := range s.Config.Tables {
		if s.CollectionOf(t).Place.ShardKey != nil {
			continue
		}
		shard, moved := p.Moved[t.Name]
		if !moved {
			shard = placement.Home
		}
		if before, seen := largest[shard]; !seen || sizes[i].Bytes > sizes[before].Bytes {
			largest[shard] = i
		}
		held[shard] += sizes[i].Bytes
	}
	for _, shard := range slices.Sorted(maps.Keys(held)) {
		if i := largest[shard]; held[shard] > room {
			name := s.Config.Tables[i].Name
			problems = append(problems, side.Problem{
				Table: name,
				Text: fmt.Sprintf("no shard key keeps all its uniqueness rules, so its %s must stay on one shard, which would then have %s of such tables and has room for %s",
					human.Size(sizes[i].Bytes), human.Size(held[shard]), human.Size(room)),
				Fix: fmt.Sprintf("give the shards more disk, or choose a key in mapping.%s.shard_key, and check will name the rules that it gives up. %s", name, waysToShard(s.Config.Tables[i])),
			})
		}
	}
	return problems
}

// LostRules implements side.Arranger.
func (s *Shaper) LostRules(t *record.Table) []record.Rule {
	return placement.LostRules(t, s.CollectionOf(t).Place.ShardKey)
}
