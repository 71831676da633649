package control

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/base/transport"
	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/core/numbers"
	"github.com/tidemark/tidemark/internal/role/control/drift"
	"github.com/tidemark/tidemark/internal/role/control/foreign"
	"github.com/tidemark/tidemark/internal/role/control/kv"
	"github.com/tidemark/tidemark/internal/role/control/leader"
	"github.com/tidemark/tidemark/internal/role/control/records"
	"github.com/tidemark/tidemark/internal/role/control/schema"
	"github.com/tidemark/tidemark/internal/role/control/status"
	"github.com/tidemark/tidemark/internal/role/control/stranded"
	"github.com/tidemark/tidemark/internal/role/control/switches"
	"github.com/tidemark/tidemark/internal/role/control/warden"
)

// endpoint answers one call, for callers in one role.
type endpoint struct {
	name    string
	role    transport.Role
	handler func(*Node) api.Handler
}

var endpoints = []endpoint{
	byLeader(api.Check, transport.Operator, whole, (*leader.Leader).Check),
	byLeader(api.Start, transport.Operator, whole, (*leader.Leader).Start),
	byLeader(api.GetStatus, transport.Operator, reporter, (*status.Reporter).Status),
	byLeader(api.Barrier, transport.Operator, whole, (*leader.Leader).Barrier),
	byLeader(api.GetMapped, transport.Operator, whole, (*leader.Leader).Mapped),
	byLeader(api.Verify, transport.Operator, whole, (*leader.Leader).Verify),
	byLeader(api.Repair, transport.Operator, whole, (*leader.Leader).Repair),
	byLeader(api.Mismatches, transport.Operator, keeper, (*drift.Keeper).Mismatches),
	byLeader(api.Unrecorded, transport.Operator, whole, (*leader.Leader).Unrecorded),
	byLeader(api.Orphans, transport.Operator, keeper, (*drift.Keeper).Orphans),
	byLeader(api.KeptRows, transport.Operator, keeper, (*drift.Keeper).KeptRows),
	byLeader(api.DiscardKept, transport.Operator, keeper, (*drift.Keeper).DiscardKept),
	byLeader(api.SetAside, transport.Operator, keeper, (*drift.Keeper).SetAside),
	byLeader(api.Switch, transport.Operator, switcher, (*switches.Switcher).Switch),
	byLeader(api.Adjust, transport.Operator, whole, (*leader.Leader).Adjust),
	byLeader(api.Recopy, transport.Operator, whole, (*leader.Leader).Recopy),
	byLeader(api.Waive, transport.Operator, follower, (*schema.Follower).Waive),
	byLeader(api.Allow, transport.Operator, follower, (*schema.Follower).Allow),
	byLeader(api.Leave, transport.Operator, switcher, (*switches.Switcher).Leave),
	byLeader(api.Finish, transport.Operator, whole, (*leader.Leader).Finish),
	byLeader(api.TryFinish, transport.Operator, whole, (*leader.Leader).TryFinish),
	byLeader(api.Abort, transport.Operator, whole, (*leader.Leader).Abort),
	byLeader(api.ChangePasswords, transport.Operator, whole, (*leader.Leader).ChangePasswords),
	byLeader(api.AcceptLoss, transport.Operator, wardenOf, (*warden.Warden).AcceptLoss),
	byLeader(api.TradeMarks, transport.Node, wardenOf, (*warden.Warden).TradeMarks),
	byLeader(api.LeaveMarks, transport.Node, wardenOf, (*warden.Warden).LeaveMarks),
	byLeader(api.Observe, transport.Node, reporter, (*status.Reporter).Status),
	byLeader(api.Heartbeat, transport.Node, whole, (*leader.Leader).Heartbeat),
	byLeader(api.Accuse, transport.Node, keeper, (*drift.Keeper).Accuse),
	byLeader(api.ReportTraffic, transport.Node, whole, (*leader.Leader).Traffic),
	byLeader(api.RecordForeign, transport.Node, whole, (*leader.Leader).RecordForeign),
	byLeader(api.ForeignWrites, transport.Operator, foreignWrites, (*foreign.Record).List),
	byLeader(api.Dismiss, transport.Operator, whole, (*leader.Leader).Dismiss),
	byLeader(api.Stranded, transport.Operator, strandedWrites, (*stranded.Keeper).Page),
	byAnyNode(api.GetHistory, transport.Operator, (*Node).history),
	byAnyNode(api.GetRoute, transport.Node, (*Node).route),
	byAnyNode(api.NoteNumbers, transport.Node, (*Node).noteNumbers),
	{name: api.GetPlan.Name, role: transport.Node, handler: func(n *Node) api.Handler { return n.plan }},
}

// onlyLook has the operator's calls that put no command in the history.
var onlyLook = []string{
	api.Check.Name, api.GetStatus.Name, api.Barrier.Name, api.GetMapped.Name, api.Mismatches.Name, api.Unrecorded.Name, api.Orphans.Name, api.KeptRows.Name, api.ForeignWrites.Name,
}

// These pick the part of the leader that answers a call.
func whole(l *leader.Leader) *leader.Leader            { return l }
func reporter(l *leader.Leader) *status.Reporter       { return l.Reporter }
func keeper(l *leader.Leader) *drift.Keeper            { return l.Drift }
func wardenOf(l *leader.Leader) *warden.Warden         { return l.Warden }
func follower(l *leader.Leader) *schema.Follower       { return l.Schema }
func foreignWrites(l *leader.Leader) *foreign.Record   { return l.Foreign }
func strandedWrites(l *leader.Leader) *stranded.Keeper { return l.Stranded }
func switcher(l *leader.Leader) *switches.Switcher     { return l.Switcher }

func byAnyNode[Request, Reply any](call api.Call[Request, Reply], role transport.Role, method func(*Node, context.Context, Request) (Reply, error)) endpoint {
	return endpoint{name: call.Name, role: role, handler: func(n *Node) api.Handler {
		return call.Handle(func(ctx context.Context, request Request) (Reply, error) { return method(n, ctx, request) })
	}}
}

func byLeader[Part, Request, Reply any](call api.Call[Request, Reply], role transport.Role, part func(*leader.Leader) Part, method func(Part, context.Context, Request) (Reply, error)) endpoint {
	return byAnyNode(call, role, func(n *Node, ctx context.Context, request Request) (reply Reply, err error) {
		r := n.leading.Load()
		if r == nil {
			return reply, n.notLeader()
		}
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		defer context.AfterFunc(r.ctx, cancel)()
		if role == transport.Operator && !slices.Contains(onlyLook, call.Name) {
			err = n.records.NoteCommand(ctx) // before it acts, so that nothing is done off the record
		}
		if err == nil {
			reply, err = method(part(r.Leader), ctx, request)
		}
		if err != nil && (r.ctx.Err() != nil || errors.Is(err, kv.ErrUnavailable)) {
			return reply, n.notLeader()
		}
		return reply, err
	})
}

func (n *Node) notLeader() error { return &api.NotLeader{Leader: *n.leaderAddress.Load()} }

// Answer answers a call whose request is JSON. The error is a *api.NotLeader or a *api.Refusal.
func (n *Node) Answer(ctx context.Context, name string, request []byte) ([]byte, error) {
	i := slices.IndexFunc(endpoints, func(e endpoint) bool { return e.name == name })
	if i < 0 {
		return nil, &api.Refusal{Message: fmt.Sprintf("there is no call %q", name)}
	}
	return endpoints[i].handler(n)(ctx, request)
}

func (n *Node) route(ctx context.Context, request api.RouteRequest) (api.Route, error) {
	if state := n.records.Latest(); state.Serial <= request.After {
		select {
		case <-state.Outdated:
			return routeOf(n.records.Latest()), nil
		case <-time.After(api.RouteWait):
		case <-ctx.Done():
		}
	}
	// A node that is cut off from the others must not pass its route off as the latest.
	if _, err := n.records.Refresh(ctx); err != nil || n.records.Outnumber(ctx, request.After, request.Migration) != nil {
		return api.Route{}, n.notLeader()
	}
	return routeOf(n.records.Latest()), nil
}

func routeOf(state records.Snapshot) api.Route {
	route := api.Route{
		Revision: state.Serial, Live: state.Live, Attempt: state.Epoch, Switching: state.Switch != nil,
		Migration: state.Migration, PlanRevision: state.PlanRevision, Stage: state.Stage,
	}
	if len(state.OnBothSides) > 0 {
		route.OnBothSides = state.OnBothSides[0]
	}
	return route
}

func (n *Node) plan(ctx context.Context, _ []byte) ([]byte, error) {
	text, err := n.records.PlanJSON(ctx)
	if errors.Is(err, kv.ErrUnavailable) {
		return nil, n.notLeader()
	} else if err != nil {
		return nil, &api.Refusal{Message: err.Error()}
	}
	return text, nil
}

func (n *Node) noteNumbers(ctx context.Context, mark numbers.Mark) (numbers.Mark, error) {
	heard, err := n.records.NoteNumbers(ctx, mark)
	if errors.Is(err, kv.ErrUnavailable) {
		err = n.notLeader()
	}
	return heard, err
}

func (n *Node) history(ctx context.Context, _ api.Nothing) ([]api.Event, error) {
	events, err := n.records.HistoryWithCommands(ctx, api.MaxHistoryEvents)
	if errors.Is(err, kv.ErrUnavailable) {
		err = n.notLeader()
	}
	return events, err
}
