package mongo

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/connector/mongo/call"
	"github.com/tidemark/tidemark/internal/connector/mongo/changestream"
	"github.com/tidemark/tidemark/internal/connector/mongo/guard"
	"github.com/tidemark/tidemark/internal/core/side"
)

var _ side.RollCaller = (*Side)(nil)

// CallRoll implements side.RollCaller. It calls the old roll first, since a new one takes the shards as they are.
func (s *Side) CallRoll(ctx context.Context) error {
	if !s.sharded() {
		return nil
	}
	roll, err := s.guards.Enrolled(ctx)
	if err == nil && roll.Collection != "" {
		err = s.callRoll(ctx)
	}
	if err != nil {
		return err
	}
	shards := s.listShards(ctx)
	if !slices.ContainsFunc(shards, func(name string) bool { return !slices.Contains(roll.Shards, name) }) {
		return nil
	}
	if v, err := s.view(ctx); err != nil || v.in(s.config.Migration) != nil {
		return err
	}
	err = s.guards.Enroll(ctx, roll, shards)
	// A call that was overtaken by Retire has just made what nobody would remove.
	v, failure := s.view(ctx)
	if failure == nil && v.in(s.config.Migration) != nil {
		failure = s.guards.DropRolls(ctx)
	}
	return errors.Join(err, failure)
}

func (s *Side) callRoll(ctx context.Context) error {
	now, err := s.clock.now(ctx)
	if err != nil {
		return err
	}
	var roll guard.Roll
	var behind int
	err = s.atReading(ctx, timedReading{now, time.Now()}, func(ctx context.Context) (err error) {
		roll, behind, err = s.guards.Roll(ctx)
		return err
	})
	// A shard that has gone back to before the roll was made has no snapshot of it.
	if hasCode(err, changestream.CodeSnapshotUnavailable) {
		roll, behind, err = s.guards.Roll(ctx)
	}
	if err != nil {
		return err
	} else if behind > 0 {
		return fmt.Errorf("%w: a shard of MongoDB has gone back in time, as after a restore", side.ErrLostData)
	}
	return call.Limited(ctx, func(ctx context.Context) error { return s.guards.Call(ctx, roll, now) })
}

// listShards names, in order, the shards that are not draining. It names none if the user may not list them, of which
// check warns, or if the config servers are silent: no shard can be added or given documents meanwhile.
func (s *Side) listShards(ctx context.Context) (names []string) {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	found, err := s.client.Database("config").Collection("shards").Find(ctx, doc("draining", doc("$ne", true)))
	listed, err := all[struct {
		Name string `bson:"_id"`
	}](ctx, found, err)
	if err != nil {
		return nil
	}
	for _, shard := range listed {
		names = append(names, shard.Name)
	}
	slices.Sort(names)
	return names
}
