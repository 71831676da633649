package main

import (
	"context"
	"errors"
	"fmt"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/role/node"
	"github.com/tidemark/tidemark/test/faults/history"
	"github.com/tidemark/tidemark/test/faults/pair"
)

// scenes are faults that do harm only at a moment which chance would seldom hit. Each forces
// that moment. They draw on no seed, and so leave the other faults' order alone.
var scenes = map[string]func(*siege, context.Context) error{
	"late-commit":       (*siege).commitLateInARollback,
	"schema-change":     (*siege).pauseLeaderInASchemaChange,
	"config-in-opening": (*siege).freezeConfigInAnOpening,
}

const (
	// lateness outlasts a rollback that does not wait. One that does is given up.
	lateness = 6 * time.Second
	// sceneTries is how often a scene asks for a switch, which a busy machine may have given up.
	sceneTries = 8
)

// switchTo tries a switch under some trouble until that side is live.
func (s *siege) switchTo(ctx context.Context, to side.Role, t trouble) error {
	for tries := 0; ; tries++ {
		if status, err := s.awaitReady(ctx); err != nil || status.Live == to {
			return err
		} else if tries == sceneTries {
			return fmt.Errorf("no %s was made in %d tries", verbOf(to), tries)
		}
		if err := s.switchOver(ctx, t); err != nil {
			return err
		}
	}
}

// commitLateInARollback asks for a rollback while a gateway's transfer has committed on one shard, and not yet on the other.
func (s *siege) commitLateInARollback(ctx context.Context) error {
	if err := s.switchTo(ctx, side.Target, calm{}); err != nil {
		return err
	}
	away, err := s.pair.AwayShard(ctx)
	if err != nil {
		return err
	}
	f := fault{Fault: history.Fault{Kind: "late commit", Role: string(primary), Node: away.Name}}
	f.inject = func() (func() error, error) {
		// Another call's late commit could hold a ticket, and the freeze would wait for that alone.
		release, began := s.load.Hold(), s.recorder.Now()
		err := errors.Join(pair.RefuseCommits(ctx, away, true), await(ctx, "a transfer across shards", func(ctx context.Context) error {
			s.load.Transfer()
			if age, err := s.pair.OldestPreparedByGateway(ctx, away); age == 0 {
				return errors.Join(errors.New("none has prepared"), err)
			}
			return nil
		}))
		var late errgroup.Group
		late.Go(func() error {
			defer release()
			defer s.recordOutage(began, history.Prepared)
			return errors.Join(retry.Sleep(ctx, lateness), pair.RefuseCommits(ctx, away, false))
		})
		return late.Wait, err
	}
	var failure error
	err = s.suffer(ctx, f, "rollback asked", func() { failure = s.switchOver(ctx, calm{}) }, s.recover)
	return errors.Join(err, failure)
}

// pauseLeaderInASchemaChange pauses the leader as it removes a dropped column's field, and wakes it once the column is back and filled.
func (s *siege) pauseLeaderInASchemaChange(ctx context.Context) error {
	settled := func(note string) error {
		err := await(ctx, "the notes on the target", func(ctx context.Context) error { return s.pair.NotesAre(ctx, note) })
		_, failure := s.awaitReady(ctx)
		return errors.Join(err, failure)
	}
	if err := s.switchTo(ctx, side.Source, calm{}); err != nil {
		return err
	}
	if err := errors.Join(s.pair.MakeNotes(ctx, "old"), settled("old")); err != nil {
		return err
	}
	leader := s.Leader(ctx, s.Role(node.Control)[0])
	f := fault{Fault: history.Fault{Kind: "pause", Role: string(node.Control), Node: leader.Name}}
	f.inject = func() (func() error, error) {
		dropping, cancel := context.WithTimeout(ctx, patience)
		defer cancel()
		return func() error { return s.wakeUnheard(ctx, leader) }, s.pair.DropNotes(dropping, leader.Pause)
	}
	var failure error
	err := s.suffer(ctx, f, "schema change", func() { failure = errors.Join(settled(""), s.pair.AddNotes(ctx, "new"), settled("new")) }, s.recover)
	return errors.Join(err, failure, retry.Sleep(ctx, takeOverTime), s.pair.NotesAre(ctx, "new"))
}

// freezeConfigInAnOpening freezes the config servers' primary between a cutover's decision and its grant.
func (s *siege) freezeConfigInAnOpening(ctx context.Context) error {
	if err := s.switchTo(ctx, side.Source, calm{}); err != nil {
		return err
	}
	return s.switchTo(ctx, side.Target, lostOpening{s})
}

type lostOpening struct{ *siege }

func (s lostOpening) duringSwitch(ctx context.Context, to side.Role, begin, _ func(), done <-chan struct{}) error {
	victim, name, err := s.serverOf(ctx, config)
	err = errors.Join(err, s.pair.RefuseGrants(ctx, true))
	if begin(); err != nil {
		return err
	}
	for s.load.Live() != to {
		select {
		case <-done:
			if s.load.Live() != to {
				return s.pair.RefuseGrants(ctx, false)
			}
		case <-time.After(time.Millisecond):
		}
	}
	f := fault{Fault: history.Fault{Kind: "pause", Role: string(config), Node: name}}
	f.inject = func() (func() error, error) {
		err := errors.Join(pair.PutOffElection(ctx, s.pair.Mongo.Config), signalAll(victim.PID(), syscall.SIGSTOP), s.pair.RefuseGrants(ctx, false))
		return func() error { return signalAll(victim.PID(), syscall.SIGCONT) }, err
	}
	defer s.watchOutages(ctx, f, to)()
	return s.suffer(ctx, f, "cutover decided", func() { s.hold(ctx, f, done, time.Second) }, s.recover)
}
