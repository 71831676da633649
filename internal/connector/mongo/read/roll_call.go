package read

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tidemark/tidemark/internal/base/chansync"
	"github.com/tidemark/tidemark/internal/base/fanout"
	"github.com/tidemark/tidemark/internal/connector/mongo/access"
	"github.com/tidemark/tidemark/internal/connector/mongo/call"
	"github.com/tidemark/tidemark/internal/connector/mongo/changestream"
	"github.com/tidemark/tidemark/internal/connector/mongo/guard"
	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/core/side"
)

// rollCalls is what this process has seen of the rolls.
type rollCalls struct {
	// made says that a roll has a collection, which it then has for good.
	made atomic.Bool
	// laned names the shards for which lanes stand witness, once the records have been read.
	laned atomic.Pointer[[]string]
	// unlisted says that replay's log takes in a new shard without being opened again.
	unlisted atomic.Bool
	// marking guards marked, which is when the last MarkWrites that succeeded began. Those who waited for it need no other.
	marking chansync.Lock
	marked  time.Time
}

// CallRoll implements side.RollCaller.
func (s *Reader) CallRoll(ctx context.Context) error {
	if !s.Sharded() {
		return nil
	}
	return s.callRolls(ctx, s.shardsAtHand(ctx))
}

// MarkWrites implements side.RollCaller. While every shard has a lane, it only lists them.
func (s *Reader) MarkWrites(ctx context.Context) error {
	if !s.Sharded() {
		return nil
	}
	asked := time.Now()
	if err := s.rolls.marking.Acquire(ctx); err != nil {
		return err
	}
	defer s.rolls.marking.Release()
	if s.rolls.marked.After(asked) {
		return nil
	}
	began, shards := time.Now(), s.shardsAtHand(ctx)
	if laned := s.rolls.laned.Load(); laned == nil || s.rolls.made.Load() || lacksAny(*laned, shards) {
		if err := s.callRolls(ctx, shards); err != nil {
			return err
		}
	}
	s.rolls.marked = began
	return nil
}

// EnrollReadShards gives a witness to every shard that replay's log reads, which has just been opened.
func (s *Reader) EnrollReadShards(ctx context.Context, byShard bool) error {
	if !s.Sharded() {
		return nil
	}
	s.rolls.unlisted.Store(!byShard)
	shards, err := s.listShards(ctx)
	if err = store.Ignoring(err, store.CodeUnauthorized); err != nil {
		return fmt.Errorf("list the shards: %w", err)
	}
	return s.callRolls(ctx, shards)
}

// markReadShards is MarkWrites for the shards that replay's log reads. As a rule it
// needs no listing, so a rollback does not wait for the config servers here.
func (s *Reader) markReadShards(ctx context.Context) error {
	if s.rolls.unlisted.Load() {
		return s.MarkWrites(ctx)
	} else if s.rolls.made.Load() {
		return s.callRolls(ctx, nil)
	}
	return nil
}

func lacksAny(have, want []string) bool {
	return slices.ContainsFunc(want, func(name string) bool { return !slices.Contains(have, name) })
}

// callRolls also replaces the rolls that lack one of these shards. A new roll takes the
// shards as they are, so both are called before and after the making of each.
func (s *Reader) callRolls(ctx context.Context, shards []string) error {
	rolls, heldBack, err := s.callTwins(ctx)
	for twin := 0; twin < guard.Twins && err == nil && len(shards) > 0; twin++ {
		if heldBack[twin] == nil && !lacksAny(rolls[twin].Shards, shards) {
			err = s.Guards.StrikeOthers(ctx, rolls[twin], shards)
			continue
		}
		if err = s.enroll(ctx, rolls[twin], shards); err == nil {
			rolls, heldBack, err = s.callTwins(ctx)
		}
	}
	if err = cmp.Or(err, cmp.Or(heldBack[:]...)); err == nil {
		s.rolls.laned.Store(&rolls[0].Shards)
	}
	return err
}

func (s *Reader) callTwins(ctx context.Context) (rolls [guard.Twins]guard.Roll, heldBack [guard.Twins]error, err error) {
	var failures [guard.Twins]error
	// Only a loss cuts the other's call short.
	err = fanout.Run(ctx, guard.Twins, fanout.NoLimit, func(ctx context.Context, twin int) error {
		rolls[twin], failures[twin] = s.Guards.Enrolled(ctx, twin)
		if failures[twin] == nil && rolls[twin].Collection != "" {
			s.rolls.made.Store(true)
			failures[twin] = s.callRoll(ctx, twin)
		}
		if errors.Is(failures[twin], side.ErrLostData) {
			return failures[twin]
		}
		return nil
	})
	for _, failure := range failures {
		err = cmp.Or(err, call.IgnoringError(failure, guard.ErrHeldBack))
	}
	return rolls, failures, err
}

func (s *Reader) enroll(ctx context.Context, old guard.Roll, shards []string) error {
	if v, err := s.View(ctx); err != nil || v.In(s.Config.Migration) != nil {
		return err
	}
	err := s.Guards.Enroll(ctx, old, shards)
	// A call that was overtaken by Retire has just made what nobody would remove.
	v, failure := s.View(ctx)
	if failure == nil && v.In(s.Config.Migration) != nil {
		failure = s.Guards.DropRolls(ctx)
	}
	return errors.Join(err, failure)
}

func (s *Reader) callRoll(ctx context.Context, twin int) error {
	now, err := s.Clock.Now(ctx)
	if err != nil {
		return err
	}
	var roll guard.Roll
	var behind int
	read := func(ctx context.Context) (err error) {
		roll, behind, err = s.Guards.Roll(ctx, twin)
		return err
	}
	err = s.AtReading(ctx, store.TimedReading{Commit: now, At: time.Now()}, read)
	// A shard that has gone back to before the roll was made has no snapshot of it.
	if store.HasCode(err, changestream.CodeSnapshotUnavailable) {
		err = read(ctx)
	}
	if err != nil {
		return err
	} else if behind > 0 {
		return fmt.Errorf("%w: a shard of MongoDB has gone back in time, as after a restore", side.ErrLostData)
	}
	return call.Limited(ctx, func(ctx context.Context) error { return s.Guards.Call(ctx, roll, now) })
}

// shardsAtHand is listShards, but names none if the user may not list them, which is a risk
// accepted by name, or if the config servers are silent: no shard can be added or given documents meanwhile.
func (s *Reader) shardsAtHand(ctx context.Context) []string {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	names, _ := s.listShards(ctx)
	return names
}

// listShards names, in order, the shards that are not draining.
func (s *Reader) listShards(ctx context.Context) (names []string, err error) {
	found, err := s.Client.Database("config").Collection("shards").Find(ctx, store.Doc("draining", store.Doc("$ne", true)))
	listed, err := store.All[struct {
		Name string `bson:"_id"`
	}](ctx, found, err)
	if err != nil {
		return nil, err
	}
	for _, shard := range listed {
		names = append(names, shard.Name)
	}
	slices.Sort(names)
	return names, nil
}

// UnlistedShards is the risk of a user who may not list the shards.
func (s *Reader) UnlistedShards(ctx context.Context) ([]side.Problem, error) {
	if !s.Sharded() {
		return nil, nil
	}
	login, err := access.ReadLogin(ctx, s.Admin)
	if err != nil || len(login.Users) == 0 || login.Allows("config", "shards", "find") {
		return nil, err
	}
	return []side.Problem{{
		Text: "Tidemark may not list MongoDB's shards, so it would not notice the writes that are lost when a shard is removed, or when one that was added is restored",
		Fix:  login.Grant("tidemark_shards_"+s.DB.Name(), `{resource: {db: "config", collection: "shards"}, actions: ["find"]}`),
		Lost: "unlisted_shards",
	}}, nil
}
