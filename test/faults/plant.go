package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/role/node"
	"github.com/tidemark/tidemark/test/faults/history"
)

// These end a run on PostgreSQL and MongoDB, once its load has stopped and both sides have been read.

const (
	// plantEvery is the distance between spoiled counters, and so the shortest range that a proof cannot skip unseen.
	plantEvery = 5
	// checkpointTime is long enough for a log's checkpoint to move several times.
	checkpointTime = 3 * time.Second
)

type listed []struct {
	Table string
	Key   []int64
}

func (l listed) keys() (keys []history.Key) {
	for _, entry := range l {
		keys = append(keys, history.Key{Table: entry.Table, ID: append(entry.Key, -1)[0]})
	}
	return keys
}

type proof struct {
	Mismatches    listed
	ForeignWrites listed `json:"foreign_writes"`
}

func (s *siege) verify(ctx context.Context, flags ...string) (p proof, err error) {
	err = await(ctx, "a proof", func(ctx context.Context) error {
		output, _ := s.command(ctx, append([]string{"verify", "--json"}, flags...)...).Output() // It exits 1 over drift.
		if json.Unmarshal(output, &p) != nil || p.Mismatches == nil {
			return fmt.Errorf("verify printed %s", output)
		}
		return nil
	})
	return p, err
}

// plantForeignWrites writes to the standby while nodes are lost, and has replay overwrite
// each key. It records which of the writes are on record, and demands that finish refuse over them.
func (s *siege) plantForeignWrites(ctx context.Context) error {
	planted, live := history.Planted{As: "foreign writes"}, s.latest.Load().Live
	intrude := func(length time.Duration) (err error) {
		for begun := time.Now(); time.Since(begun) < length && err == nil; time.Sleep(20 * time.Millisecond) {
			key := history.Key{Table: history.Registers, ID: int64(len(planted.Keys))}
			if planted.Keys = append(planted.Keys, key); !s.load.Intrude(ctx, live, key) {
				err = fmt.Errorf("a foreign write of %s, or the one after it, failed", key)
			}
		}
		return err
	}
	// Nothing says which worker reads the standby's log, so a whole role goes at once.
	for _, role := range []node.Role{node.Worker, node.Control} {
		err := intrude(checkpointTime)
		for _, n := range s.Role(role) {
			err = errors.Join(err, n.Kill())
		}
		err = errors.Join(err, intrude(checkpointTime/10))
		for _, n := range s.Role(role) {
			err = errors.Join(err, n.Start())
		}
		if err := errors.Join(err, s.awaitNodes(ctx)); err != nil {
			return err
		}
	}
	p, err := s.verify(ctx)
	planted.Reported = p.ForeignWrites.keys()
	s.recorder.Add(history.Event{Planted: &planted})
	if live == side.Source {
		return err // Finish is refused anyway.
	}
	if output, refusal := s.command(ctx, "finish").CombinedOutput(); refusal == nil || !strings.Contains(string(output), "dismiss") {
		err = errors.Join(err, fmt.Errorf("finish did not refuse over foreign writes: %s", output))
	}
	return err
}

// plantDrift takes rows from PostgreSQL. While that is live they are extra keys, which the proof finds
// in another way than missing ones. So it then mends them, cuts over, and takes others.
func (s *siege) plantDrift(ctx context.Context) error {
	if err := s.spoil(ctx, 0); err != nil || s.latest.Load().Live == side.Target {
		return err
	}
	for _, command := range []string{"repair", "dismiss", "cutover"} {
		if err := s.insist(ctx, nil, command); err != nil {
			return err
		}
	}
	return s.spoil(ctx, 1)
}

// spoil removes counters all over the table, from so far within each end, in a way
// that no log shows, and records which keys a full proof then lists.
func (s *siege) spoil(ctx context.Context, margin int64) error {
	planted := history.Planted{As: "mismatches"}
	for id := range s.keys {
		if id%plantEvery == margin || id == s.keys-1-margin {
			planted.Keys = append(planted.Keys, history.Key{Table: history.Counters, ID: id})
		}
	}
	if err := s.pair.Spoil(ctx, planted.Keys); err != nil {
		return err
	}
	p, err := s.verify(ctx, "--full")
	planted.Reported = p.Mismatches.keys()
	s.recorder.Add(history.Event{Planted: &planted})
	return err
}
