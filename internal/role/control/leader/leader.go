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
	"github.com/tidemark/tidemark/internal/role/control/stranded"
	"github.com/tidemark/tidemark/internal/role/control/switches"
	"github.com/tidemark/tidemark/internal/role/control/warden"
)

// Leader is one term of leadership. Its parts answer the calls of package api.
type Leader struct {
	Drift    *drift.Keeper
	Foreign  *foreign.Record
	Stranded *stranded.Keeper
	Guard    *integrity.Guard
	Warden   *warden.Warden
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
	if l.Warden, err = warden.New(ctx, term); err != nil {
		return nil, err
	}
	l.Guard, l.Stranded = integrity.New(term, l.Drift, l.governor), stranded.New(term, l.Drift, l.Warden)
	l.Schema, l.jobs = schema.New(term, l.Drift, l.Warden, l.governor.PaceTask), jobs.New(term, l.Drift, l.Foreign, l.Guard, l.Warden, l.governor)
	l.Reporter = status.New(term, l.Drift, l.Foreign, l.Guard, l.Warden, l.governor, l.rehearser)
	l.Switcher = switches.New(term, switches.Finisher{Connections: connections}, l.Drift, l.Guard, l.Warden, l.Schema, l.rehearser, l.Reporter)
	return l, nil
}

// Run does the leader's duties until ctx ends.
func (l *Leader) Run(ctx context.Context) {
	defer l.term.Wait()
	for _, part := range []interface{ Start(context.Context) }{l.Switcher, l.Drift, l.Warden, l.Guard, l.Schema, l.governor, l.rehearser} {
		part.Start(ctx)
	}
	save := func(ctx context.Context, _ schedule.Situation) error { return l.term.Save(ctx) }
	l.term.Loop(ctx, duty.Chore{What: "hand out work", Every: duty.Tick, Do: l.handOut}, l.Reporter.Forecast())
	l.term.Loop(ctx, duty.Chore{What: "save progress", Every: saveInterval, ByTables: true, Do: save}, l.Guard.ClosingFindings())
	l.term.Loop(ctx, l.Reporter.Attendance(), l.Warden.SavingMarks())
	// The search calls a side only during a halt, when no work waits for a doubt to be settled.
	l.term.Loop(ctx, duty.Chore{What: "reach the sides", Every: doubtInterval, Do: l.settleDoubts}, l.Reporter.Diagnosis(), l.Foreign.Search())
	l.term.KeepSides(ctx)
	l.term.Go(func() { l.handleFaults(ctx) })
	l.term.Go(func() { l.follow(ctx) })
	close(l.started)
	l.drive(ctx)
}

// Traffic implements api.ReportTraffic.
func (l *Leader) Traffic(ctx context.Context, traffic api.Traffic) (api.TrafficReply, error) {
	l.Reporter.HearFrom("gateway", traffic.Gateway)
	reply, err := l.governor.Traffic(ctx, traffic)
	reply.WriteOpsPerSecond, reply.ComparePercent = l.Switcher.WriteShare(traffic), l.Reporter.HearComparisons(ctx, traffic.Compared)
	reply.Attempt = l.term.Latest().Epoch
	return reply, err
}
