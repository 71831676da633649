package status

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/role/control/duty"
)

// What the operator is told of a worker's work that stands still without an error.
const (
	feedWaiting   = "a database has stopped answering it, or is busy with one large transaction; see that both are up and can be reached from the workers, and it goes on by itself"
	workerWaiting = "it cannot open the databases; see that both are up and can be reached from it"
	taskWaiting   = "it waits for replay, for the throttle or for a database; see the other blockers, or loosen the throttle with `tidemark throttle`"
)

// HearProgress notes how the feeds and tasks fare that a worker has reported and is to go on with.
func (r *Reporter) HearProgress(report api.Report, orders api.Orders) {
	state := r.term.Latest()
	if report.Opening && state.Working() {
		var failure *plan.Failure
		if report.Error != "" {
			failure = &plan.Failure{Text: report.Error}
		}
		r.term.Progress.Hear(duty.Work{ID: report.Worker, Name: report.Worker, Waiting: workerWaiting, Optional: true}, false, failure)
	} else {
		r.term.Progress.End(report.Worker)
	}
	if report.Migration != state.Migration || report.Generation != state.Generation || !state.Working() {
		return
	}
	for _, f := range report.Feeds {
		if slices.ContainsFunc(orders.Feeds, func(order api.FeedOrder) bool { return order.Feed == f.Feed }) {
			work := duty.Work{ID: f.Feed, Name: f.Feed.Name(state.Live), Waiting: feedWaiting}
			r.term.Progress.Hear(work, f.Moved, f.Failure)
			r.hearReread(f)
		}
	}
	for _, t := range report.Tasks {
		i := slices.IndexFunc(orders.Tasks, func(order api.TaskOrder) bool { return order.Task.ID == t.ID })
		if i < 0 {
			r.term.Progress.End(t.ID)
			continue
		}
		task := orders.Tasks[i].Task
		_, needed := state.Job(task.Job)
		r.term.Progress.Hear(duty.Work{ID: t.ID, Name: task.Name(), Table: task.Table, Waiting: taskWaiting, Optional: !needed}, t.Moved, t.Failure)
	}
}

func (r *Reporter) hearReread(f api.FeedReport) {
	type reread struct{ plan.Feed }
	if f.Reread == nil {
		r.term.Progress.End(reread{f.Feed})
		return
	}
	work := duty.Work{ID: reread{f.Feed}, Name: "the second reading of the rows that changed during the copy", Waiting: taskWaiting}
	r.term.Progress.Hear(work, f.Reread.Moved, f.Reread.Failure)
}

// stalls describes the work that has stalled: that which holds a switch up, and the rest.
func (r *Reporter) stalls(state *plan.State, waivers api.Waivers) (blocking, other []string) {
	for _, t := range r.term.Progress.Troubles() {
		switch feed, _ := t.ID.(plan.Feed); {
		case t.Halted && state.Working(), state.Stage == plan.Running && (state.Paused || state.Halt != nil):
		case t.Optional, feed.Watch && waivers.AcceptUnchecked:
			other = append(other, t.Text)
		default:
			blocking = append(blocking, t.Text)
		}
	}
	return fewOf(blocking), fewOf(other)
}

func fewOf(texts []string) []string {
	if more := len(texts) - duty.MaxNamed; more > 0 {
		return append(texts[:duty.MaxNamed], fmt.Sprintf("%d more have made no progress", more))
	}
	return texts
}

// markHalts shows the work that has halted in the phase, and beside its table.
func (r *Reporter) markHalts(state *plan.State, status *api.Status) {
	for _, t := range r.term.Progress.Troubles() {
		if !t.Halted || !state.Working() || state.Switch != nil {
			continue
		}
		status.Phase = api.Halted
		if i := slices.IndexFunc(status.Tables, func(table api.TableStatus) bool { return table.Name == t.Table }); i >= 0 {
			status.Tables[i].Halt = cmp.Or(status.Tables[i].Halt, t.Text)
		}
	}
}
