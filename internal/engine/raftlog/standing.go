package raftlog

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/engine/raftlog/disk"
	"github.com/tidemark/tidemark/internal/engine/raftlog/raftlogpb"
)

// Standing is what one replica is worth to its group.
type Standing struct {
	Address string
	Leading bool
	// Behind is nil if the replica votes, and holds all that was committed before the call.
	Behind error
}

const standInPatience = 30 * time.Second

var (
	errLeaderless = errors.New("its group has no leader")
	errRecovering = errors.New("it has yet to hear from both peers and catch up with them")
)

// Standings waits until every replica has caught up or ctx ends, and describes each.
func (g *Group) Standings(ctx context.Context) []Standing {
	standings := make([]Standing, len(g.replicas))
	for place, r := range g.replicas {
		standings[place] = Standing{Address: r.address, Behind: errors.New("it does not answer")}
	}
	var goal *disk.Mark
	for waiting := true; waiting; waiting = waiting && retry.Sleep(ctx, retryEvery) == nil {
		descriptions, failures := g.describeAll(ctx)
		if goal == nil {
			goal = leadersEnd(descriptions)
		}
		waiting = false
		for place, d := range descriptions {
			s := &standings[place]
			if d != nil {
				s.Leading, s.Behind = d.Leading, shortOf(d, goal)
			} else if ctx.Err() == nil {
				s.Leading, s.Behind = false, fmt.Errorf("it does not answer: %w", failures[place])
			}
			waiting = waiting || s.Behind != nil
		}
	}
	return standings
}

// AwaitStandIns is for the two peers of a damaged replica. It fails unless both have caught up within standInPatience,
// or have started with it, from disks of one term, and so wait for nothing but its answer.
func (g *Group) AwaitStandIns(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, standInPatience)
	defer cancel()
	return retry.Until(ctx, func() (bool, error) {
		if d, _ := g.describeAll(ctx); d[0].GetRecovering() && d[1].GetRecovering() && d[0].LastTerm != 0 && d[0].LastTerm == d[1].LastTerm {
			return true, nil
		}
		ctx, cancel := context.WithTimeout(ctx, giveUpAfter)
		defer cancel()
		for _, peer := range g.Standings(ctx) {
			if peer.Behind != nil {
				return false, fmt.Errorf("the replica at %s cannot stand in: %w", peer.Address, peer.Behind)
			}
		}
		return true, nil
	})
}

// RunsSince reports whether a replica is known to have run since before an entry was logged.
// The group cannot have been put back to a backup in that time.
func (g *Group) RunsSince(ctx context.Context, index uint64) bool {
	ctx, cancel := context.WithTimeout(ctx, silentAfter)
	defer cancel()
	answers := make(chan bool, len(g.replicas))
	for _, r := range g.replicas {
		go func() {
			d, err := r.description(ctx)
			answers <- err == nil && d.Inherited < index
		}()
	}
	for range g.replicas {
		if <-answers {
			return true
		}
	}
	return false
}

func (r *remote) description(ctx context.Context) (*raftlogpb.Description, error) {
	if r.dialErr != nil {
		return nil, r.dialErr
	}
	return raftlogpb.NewReplicaClient(r.conn).Describe(ctx, &raftlogpb.DescribeRequest{})
}

func (g *Group) describeAll(ctx context.Context) ([]*raftlogpb.Description, []error) {
	ctx, cancel := context.WithTimeout(ctx, silentAfter)
	defer cancel()
	descriptions, failures := make([]*raftlogpb.Description, len(g.replicas)), make([]error, len(g.replicas))
	var all sync.WaitGroup
	for place, r := range g.replicas {
		all.Go(func() { descriptions[place], failures[place] = r.description(ctx) })
	}
	all.Wait()
	return descriptions, failures
}

// leadersEnd returns the last entry of the leader of the latest term, once that has logged one.
func leadersEnd(descriptions []*raftlogpb.Description) (end *disk.Mark) {
	var term uint64
	for _, d := range descriptions {
		term = max(term, d.GetTerm())
	}
	for _, d := range descriptions {
		if d.GetLeading() && d.LastTerm == term {
			end = &disk.Mark{Term: d.LastTerm, Index: d.LastIndex}
		}
	}
	return end
}

func shortOf(d *raftlogpb.Description, goal *disk.Mark) error {
	switch last := (disk.Mark{Term: d.LastTerm, Index: d.LastIndex}); {
	case goal == nil:
		return errLeaderless
	case last.Before(*goal):
		return fmt.Errorf("its log ends at entry %d, and the leader's had reached %d", last.Index, goal.Index)
	case d.Recovering:
		return errRecovering
	}
	return nil
}
