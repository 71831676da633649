// Package status tells the operator how a migration stands, and what blocks a switch.
package status

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/role/control/drift"
	"github.com/tidemark/tidemark/internal/role/control/duty"
	"github.com/tidemark/tidemark/internal/role/control/foreign"
	"github.com/tidemark/tidemark/internal/role/control/governor"
	"github.com/tidemark/tidemark/internal/role/control/integrity"
	"github.com/tidemark/tidemark/internal/role/control/migration"
	"github.com/tidemark/tidemark/internal/role/control/rehearsal"
	"github.com/tidemark/tidemark/internal/role/control/schedule"
	"github.com/tidemark/tidemark/internal/role/control/warden"
)

const historyEvents = 20

// Reporter sums up one term's duties.
type Reporter struct {
	term      *duty.Term
	drift     *drift.Keeper
	foreign   *foreign.Record
	guard     *integrity.Guard
	warden    *warden.Warden
	governor  *governor.Governor
	rehearser *rehearsal.Rehearser
	forecast  forecast
	nodes     nodes
	silence   silence
	compared  compared
}

// New returns a term's reporter.
func New(term *duty.Term, keeper *drift.Keeper, writes *foreign.Record, guard *integrity.Guard, sides *warden.Warden, budget *governor.Governor, rehearser *rehearsal.Rehearser) *Reporter {
	return &Reporter{term: term, drift: keeper, foreign: writes, guard: guard, warden: sides, governor: budget, rehearser: rehearser, nodes: nodes{heard: map[api.Node]time.Time{}},
		silence: silence{parts: map[side.Role][]side.Part{}}}
}

// Forecast is the chore that notes how fast the tables get on.
func (r *Reporter) Forecast() duty.Chore {
	return duty.Chore{What: "forecast", Every: forecastInterval, ByTables: true, Do: func(_ context.Context, now schedule.Situation) error {
		tables := r.term.Board.Tables(now.State.Migration)
		r.forecast.observe(tables)
		r.governor.HearProgress(tables.Copy.Fraction, tables.Sweep.Fraction)
		return nil
	}}
}

// Status implements api.GetStatus.
func (r *Reporter) Status(ctx context.Context, _ api.Nothing) (api.Status, error) {
	state, err := r.term.Refresh(ctx)
	if err != nil {
		return api.Status{}, err
	}
	history, err := r.term.History(ctx, historyEvents)
	if err != nil {
		return api.Status{}, err
	}
	lasting, passing := r.Blockers(state.State, api.Waivers{})
	if len(lasting)+len(passing) > 0 {
		lasting = append(r.Outage(state.State), lasting...)
	}
	workers, _ := r.term.Board.Workers()
	tables := r.term.Board.Tables(state.Migration)
	status := api.Status{
		Name: state.Name, Phase: migration.Phase(state.State), Started: state.Started, Live: state.Live,
		Ready: len(lasting)+len(passing) == 0, Blockers: append(append([]string{}, lasting...), passing...), Errors: r.term.Notices.Failures(),
		Damage: state.Findings, WrongVersions: state.WrongVersions, Tables: tables.Each, MaxBytesPerSecond: state.MaxBytesPerSecond,
		Nodes: append(r.Nodes(), workers...), History: history,
	}
	_, stalls := r.stalls(state.State, api.Waivers{})
	status.Errors = append(stalls, status.Errors...)
	r.markHalts(state.State, &status)
	status.Lost, status.NotClosed = r.warden.Losses(), state.Rescue != nil && !state.Rescue.Closed
	status.Rejoining = state.Rescue.Rejoining()
	if list := state.Rescue.Awaiting(); list != nil {
		status.Stranded = list.Transactions
	}
	status.Copy, status.Sweep = r.forecast.complete(tables)
	opened := r.term.Board.OpenSides()
	status.RemainingSeconds = remainingSeconds(status.Copy, status.Sweep, opened != nil && opened.Target.Layout().Nodes == 0)
	status.Production, status.Throttle = r.governor.Describe(state.State, status.RemainingSeconds)
	slices.SortFunc(status.Nodes, func(m, n api.Node) int { return cmp.Or(cmp.Compare(m.Role, n.Role), cmp.Compare(m.Name, n.Name)) })
	if state.Stage == plan.Ended && !state.Reclosing {
		status.Errors = nil // Work that the end cut short is not tried again.
	}
	if state.Stage == plan.Running {
		feeds := r.term.Board.Replication()
		status.Replay, status.LagSeconds, status.ProofAgeSeconds = feeds.Replay, feeds.Lag.Seconds(), feeds.ProofAge.Seconds()
		status.Drift, status.RetainedLogBytes = r.drift.Count(), r.guard.RetainedBytes(state.Live)
		status.Claims = r.guard.Claims(state.State)
		status.Scrub, status.DriftSample = r.term.Board.Scrubs(), r.drift.Sample(state.State)
		for i, scrub := range status.Scrub {
			if len(state.Jobs) == 0 && max(scrub.PeriodSeconds, scrub.AgeSeconds) > plan.PromisedPeriod.Seconds() {
				status.Scrub[i].Advice = r.governor.ToScrubSooner(state.State)
			}
		}
		if sides := r.term.Board.OpenSides(); sides != nil {
			if status.Databases = r.databases(sides); sides.File.CompareReadsPercent > 0 {
				status.ComparedReads = r.compared.sum(r.drift.Misread())
			}
			status.HotKeys, status.MaxRetainedLogBytes = r.governor.HotKeys(sides), integrity.MaxRetainedBytes(sides.Plan)
		}
		r.addLogOutlook(state.State, &status)
		status.Warnings = append(status.Warnings, r.Warnings(state.State, api.Waivers{})...)
	}
	status.ForeignWrites, err = r.foreign.Count(ctx)
	return status, err
}

// addLogOutlook adds the databases' own limits on their logs.
func (r *Reporter) addLogOutlook(state *plan.State, status *api.Status) {
	live, source := r.guard.LogOutlook(state, state.Live), r.guard.LogOutlook(state, side.Source)
	if live.MaxBytes > 0 {
		status.MaxRetainedLogBytes = min(status.MaxRetainedLogBytes, live.MaxBytes)
	}
	status.LogWindowSeconds, status.Warnings = live.Window.Seconds(), slices.Concat(source.Warnings, source.Leftovers)
}
