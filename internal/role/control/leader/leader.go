// Package leader is what the one leading control node does. It starts the duties
// of a term, each of which has its own package, takes a migration from start to
// finish or abort, and passes the workers' reports on.
package leader

import (
	"context"
	"time"

	"github.com/tidemark/tidemark/internal/base/chansync"
	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/role/control/drift"
	"github.com/tidemark/tidemark/internal/role/control/duty"
	"github.com/tidemark/tidemark/internal/role/control/foreign"
	"github.com/tidemark/tidemark/internal/role/control/governor"
	"github.com/tidemark/tidemark/internal/role/control/integrity"
	"github.com/tidemark/tidemark/internal/role/control/jobs"
	"github.com/tidemark/tidemark/internal/role/control/records"
	"github.com/tidemark/tidemark/internal/role/control/rehearsal"
	"github.com/tidemark/tidemark/internal/role/control/schedule"
	"github.com/tidemark/tidemark/internal/role/control/schema"
	"github.com/tidemark/tidemark/internal/role/control/status"
	"github.com/tidemark/tidemark/internal/role/control/switches"
)

// Leader is one term of leadership. Its parts answer the calls of package api.
type Leader struct {
	Drift    *drift.Keeper
	Foreign  *foreign.Record
	Guard    *integrity.Guard
	Schema   *schema.Follower
	Reporter *status.Reporter
	Switcher *switches.Switcher

	term      *duty.Term
	governor  *governor.Governor
	rehearser *rehearsal.Rehearser
	jobs      *jobs.Runner
	faults    chan schedule.Fault
	// started is closed once every duty has been.
	started chan struct{}
	// handedOut belongs to the duty that hands out work.
	handedOut time.Time
	// preparing keeps an abort from cleaning up ahead of the start that it cuts short.
	preparing chansync.Lock
	// inspecting guards inspected, which says that the record has been compared with the fences.
	inspecting chansync.Lock
	inspected  bool
}

// New returns the leader of a term, going on from the saved progress.
func New(ctx context.Context, connections *duty.Connections, stored *records.Term) (*Leader, error) {
	term, err := duty.NewTerm(ctx, connections, stored)
	if err != nil {
		return nil, err
	}
	l := &Leader{
		term: term, Foreign: foreign.New(term), governor: governor.New(term), rehearser: rehearsal.New(term), started: make(chan struct{}),
		faults: make(chan schedule.Fault, waitingFaults), preparing: chansync.NewLock(), inspecting: chansync.NewLock(),
	}
	if l.Drift, err = drift.New(ctx, term); err != nil {
		return nil, err
	}
	if l.Guard, err = integrity.New(ctx, term, l.Drift, l.governor); err != nil {
		return nil, err
	}
	l.Schema, l.jobs = schema.New(term, l.Drift, l.Guard, l.governor.PaceTask), jobs.New(term, l.Drift, l.Foreign, l.Guard, l.governor)
	l.Reporter = status.New(term, l.Drift, l.Foreign, l.Guard, l.governor, l.rehearser)
	l.Switcher = switches.New(term, switches.Finisher{Connections: connections}, l.Drift, l.Guard, l.Schema, l.rehearser, l.Reporter)
	return l, nil
}

// Run does the leader's duties until ctx ends.
func (l *Leader) Run(ctx context.Context) {
	defer l.term.Wait()
	for _, part := range []interface{ Start(context.Context) }{l.Switcher, l.Drift, l.Foreign, l.Guard, l.Schema, l.Reporter, l.governor, l.rehearser} {
		part.Start(ctx)
	}
	l.term.Every(ctx, duty.Tick, "hand out work", l.handOut)
	l.term.Every(ctx, saveInterval, "save progress", func(ctx context.Context, _ schedule.Situation) error { return l.term.Save(ctx) })
	l.term.Every(ctx, doubtInterval, "reach the sides", l.settleDoubts)
	l.term.Go(func() { l.handleFaults(ctx) })
	l.term.Go(func() { l.follow(ctx) })
	close(l.started)
	l.drive(ctx)
}

// Traffic implements api.ReportTraffic.
func (l *Leader) Traffic(ctx context.Context, traffic api.Traffic) (api.TrafficReply, error) {
	l.Reporter.HearFrom("gateway", traffic.Gateway)
	return l.governor.Traffic(ctx, traffic)
}
