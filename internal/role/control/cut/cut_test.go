package cut

import (
	"context"
	"fmt"
	"reflect"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/role/control/schedule"
)

func TestSmallExtentsJoinTheirNeighbours(t *testing.T) {
	extent := func(from, to string, node int, bytes int64) side.Extent {
		return side.Extent{Range: side.Range{From: []byte(from), To: []byte(to)}, Node: node, Size: side.Size{Bytes: bytes}}
	}
	got := gather([]side.Extent{
		extent("", "a", 0, 0), extent("a", "b", 1, 100), extent("b", "c", 2, 100), extent("c", "d", 3, 0),
		extent("d", "e", 4, 20), extent("e", "f", 5, 40), extent("f", "g", 6, 10), extent("g", "", 7, 0),
	}, 50)
	want := []side.Extent{extent("", "b", 1, 100), extent("b", "d", 2, 100), extent("d", "f", 5, 60), extent("f", "", 6, 10)}
	if !reflect.DeepEqual(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

// spreadTable is a source with one table, which has a gigabyte on each of its nodes. A split takes a second.
type spreadTable struct {
	side.Store
	nodes int
}

func (s spreadTable) Extents(context.Context) ([][]side.Extent, error) {
	extents := make([]side.Extent, s.nodes)
	for i := range extents {
		extents[i] = side.Extent{Range: side.Range{From: []byte{byte(i)}, To: []byte{byte(i + 1)}}, Node: i, Size: side.Size{Bytes: 1 << 30}}
	}
	return [][]side.Extent{extents}, nil
}

func (spreadTable) Split(_ context.Context, _ *record.Table, r side.Range, _ int) ([]side.Range, error) {
	time.Sleep(time.Second)
	middle := []byte{r.From[0], 128}
	return []side.Range{{From: r.From, To: middle}, {From: middle, To: r.To}}, nil
}

func TestOneTableIsSplitOnManyNodesAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const nodes = 250
		tables, began := []*record.Table{{Name: "entries"}}, time.Now()
		now := schedule.Situation{State: &plan.State{Live: side.Source}, Sides: &plan.Sides{Plan: &plan.Plan{Tables: tables}, Source: side.Of(spreadTable{nodes: nodes})}}
		_, tasks, err := Tasks(t.Context(), now, plan.Job{Kind: plan.Copy}, tables, nodes)
		if err != nil || len(tasks) != 2*nodes || time.Since(began) > 5*time.Second {
			t.Fatalf("got %d tasks and %v after %v", len(tasks), err, time.Since(began))
		}
		for i, task := range tasks[1:] {
			if before := tasks[i]; !reflect.DeepEqual(before.Range.To, task.Range.From) || task.Node != (i+1)/2+1 {
				t.Fatalf("%+v follows %+v", task, before)
			}
		}
	})
}

// sizedTables is a source that knows its tables' sizes, and cuts a range into any number of parts.
type sizedTables struct {
	side.Store
	sizes []side.Size
}

func (s sizedTables) Sizes(context.Context) ([]side.Size, error) { return s.sizes, nil }

func (sizedTables) Split(_ context.Context, _ *record.Table, _ side.Range, n int) ([]side.Range, error) {
	return make([]side.Range, n), nil
}

func TestACopyStagesFewTablesAtATimeAndTheBusiestLast(t *testing.T) {
	const slots, large = 16, 20
	tables, sizes := []*record.Table{{Name: "unstaged"}}, []side.Size{{Bytes: 101 << 30}}
	placement := side.Placement{Staged: map[string]int64{}}
	for rank := range int64(large) {
		name := fmt.Sprint(rank)
		tables, sizes, placement.Staged[name] = append(tables, &record.Table{Name: name}), append(sizes, side.Size{Bytes: 100 << 30, Updates: 1e6 / (rank + 1)}), 1
	}
	now := schedule.Situation{State: &plan.State{Live: side.Source}, Sides: &plan.Sides{Plan: &plan.Plan{Tables: tables, Placement: placement}, Source: side.Of(sizedTables{sizes: sizes})}}
	_, tasks, err := Tasks(t.Context(), now, plan.Job{Kind: plan.Copy}, slices.Clone(tables), slots)
	if err != nil {
		t.Fatal(err)
	}
	var turns []string
	for _, task := range tasks {
		turns = append(turns, task.Table)
	}
	for i := 0; i+slots <= len(turns); i++ {
		if open := slices.Compact(slices.Clone(turns[i : i+slots])); len(open) > 2 {
			t.Fatalf("the tables %q are loaded at once", open)
		}
	}
	if turns = slices.Compact(turns); len(turns) != large+1 || turns[0] != "19" || turns[large-1] != "0" {
		t.Errorf("the turns are %q", turns)
	}
}
