package schedule_test

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/role/control/schedule"
)

// replan puts a job 2 with these tasks in the place of the first.
func (b board) replan(tasks []plan.Task) {
	job := plan.Job{ID: 2, Kind: plan.Copy}
	now := b.Situation
	state := *now.State
	state.Jobs, now.State, now.Revision = []plan.Job{job}, &state, now.Revision+1
	b.Follow(now)
	b.Plan(job, nil, tasks)
}

// placed plans ranges that follow each other and lie on these nodes.
func (b board) placed(nodes []int) {
	tasks := make([]plan.Task, len(nodes))
	for i, node := range nodes {
		tasks[i] = plan.Task{Kind: plan.CopyRows, Table: b.Sides.Tables[0].Name, Node: node, Bytes: 100}
		if i > 0 {
			tasks[i].Range.From = fmt.Appendf(nil, "%05d", i)
			tasks[i-1].Range.To = tasks[i].Range.From
		}
	}
	b.replan(tasks)
}

func TestScansGoToIdleNodesAndThenToTheFullest(t *testing.T) {
	story(t, func(t *testing.T, b board) {
		b.placed([]int{1, 1, 1, 2, 2, 2, 2, 2, 3, 3})
		var nodes []int
		var last api.TaskOrder
		for worker := range 4 {
			last = b.task(fmt.Sprint(worker))
			nodes = append(nodes, last.Task.Node)
		}
		if want := []int{2, 1, 3, 2}; !slices.Equal(nodes, want) {
			t.Errorf("the scans went to the nodes %v, want %v", nodes, want)
		}
		if next := b.task("3", progressOf(last, 1, 10, "")); next.Task.Node != 2 {
			t.Errorf("the next scan went to node %d, which has less left than node 2", next.Task.Node)
		}
	})
}

func TestANewLeaderHasFewerTasksThatCoverTheSameRanges(t *testing.T) {
	story(t, func(t *testing.T, b board) {
		nodes := make([]int, 1000)
		for i := range nodes {
			nodes[i] = 1 + i%37
		}
		b.placed(nodes)
		var covered []side.Range
		for worker := range 50 {
			order := b.task(fmt.Sprint(worker))
			if worker%2 == 0 {
				b.Heartbeat(api.Report{Worker: fmt.Sprint(worker), Migration: "m", Tasks: []api.TaskReport{progressOf(order, 1, 10, "")}})
				covered = append(covered, order.Task.Range)
			}
		}
		var saved schedule.Progress
		if err := b.Save(func(_ int64, progress json.RawMessage) error { return json.Unmarshal(progress, &saved) }); err != nil {
			t.Fatal(err)
		}
		next := schedule.NewBoard(2, saved)
		next.Follow(b.Situation)
		time.Sleep(2 * time.Second)
		orders, _ := next.Heartbeat(api.Report{Worker: "a", Slots: len(nodes), Migration: "m"})
		if len(orders.Tasks) > len(nodes)/8 {
			t.Errorf("%d tasks were saved", len(orders.Tasks))
		}
		for _, order := range orders.Tasks {
			covered = append(covered, order.Task.Range)
		}
		slices.SortFunc(covered, func(r, s side.Range) int { return slices.Compare(r.From, s.From) })
		var reached []byte
		for _, r := range append(covered, side.Range{}) {
			if !slices.Equal(r.From, reached) {
				t.Fatalf("a range ends at %q, and the next starts at %q", reached, r.From)
			}
			reached = r.To
		}
	})
}

func TestAFeedMovesOnlyToAWorkerThatHasTheSidesOpen(t *testing.T) {
	story(t, func(t *testing.T, b board) {
		feeds := func(opening bool) map[string]int {
			b.Heartbeat(api.Report{Worker: "b", Migration: "m", Opening: opening})
			b.Tick()
			counts := map[string]int{}
			workers, _ := b.Workers()
			for _, w := range workers {
				counts[w.Name] = w.Feeds
			}
			return counts
		}
		b.task("a")
		b.Tick()
		if got := feeds(true); !maps.Equal(got, map[string]int{"a": 2, "b": 0}) {
			t.Errorf("while b opens the sides, the feeds are %v", got)
		}
		if got := feeds(false); !maps.Equal(got, map[string]int{"a": 1, "b": 1}) {
			t.Errorf("once it has, they are %v", got)
		}
	})
}

func TestIdleWorkersDoNotAllFallOnTheLastNode(t *testing.T) {
	story(t, func(t *testing.T, b board) {
		const workers, nodes = 40, 20
		b.placed(append(slices.Repeat([]int{1}, workers), nodes))
		scans := 0
		for worker := range workers {
			orders, _ := b.Heartbeat(api.Report{Worker: fmt.Sprint(worker), Slots: 1, Migration: "m"})
			scans += len(orders.Tasks)
		}
		if want := 1 + 2*workers/nodes; scans != want {
			t.Errorf("%d scans run on two nodes, want %d", scans, want)
		}
	})
}

func TestAWorkerThatJoinsTakesTheWatchAndLeavesReplayRunning(t *testing.T) {
	story(t, func(t *testing.T, b board) {
		b.task("a")
		b.Tick()
		b.Heartbeat(api.Report{Worker: "b", Migration: "m"})
		b.Tick()
		if orders, _ := b.Heartbeat(api.Report{Worker: "b", Migration: "m"}); len(orders.Feeds) != 1 || !orders.Feeds[0].Feed.Watch {
			t.Errorf("it is given %v", orders.Feeds)
		}
	})
}
