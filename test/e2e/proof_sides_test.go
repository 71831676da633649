package e2e

import (
	"errors"
	"slices"
	"testing"

	"github.com/tidemark/tidemark/internal/connector"
	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
)

// openSides opens the sides of a cluster's migration, as a worker does.
func openSides(tb testing.TB, cluster *clitest.Cluster) *plan.Sides {
	network := clitest.Network(tb)
	p := must(api.GetPlan.Do(tb.Context(), api.NewClient(network, cluster.Control), api.Nothing{}))(tb)
	sides := must(p.Open(tb.Context(), connector.Opener(network)))(tb)
	tb.Cleanup(sides.Close)
	return sides
}

// loseFromStandby deletes rows from the standby. It does so as replay would,
// so no stream shows it.
func loseFromStandby(tb testing.TB, cluster *clitest.Cluster, table string, keys []record.Key) {
	changeStandby(tb, cluster, table, keys, side.Change{Kind: side.Delete})
}

// changeStandby makes one change to each of some keys, as replay would, so that no watch sees it.
func changeStandby(tb testing.TB, cluster *clitest.Cluster, table string, keys []record.Key, change side.Change) {
	cluster.Must("pause")
	defer cluster.Must("resume")
	sides := openSides(tb, cluster)
	d, t := sides.Direction(cluster.Status().Live), sides.Table(table)
	byLane := map[side.Lane][]side.Change{}
	for _, key := range keys {
		change.Table, change.Key = t, key
		byLane[d.LaneOf(t, key)] = append(byLane[d.LaneOf(t, key)], change)
	}
	for lane, changes := range byLane {
		for some := range slices.Chunk(changes, 10_000) {
			clitest.Eventually(tb, "the lane to stand still", func() bool {
				batch := side.Batch{Lane: lane, From: must(d.Standby.Cursors(tb.Context(), d.Standby.Layout().ShardOf(lane.Index)))(tb)[lane], Changes: some}
				batch.To = batch.From
				batch.To.Batches++
				err := d.Standby.Apply(tb.Context(), batch)
				if err != nil && !errors.Is(err, side.ErrCursorMoved) {
					tb.Fatal(err)
				}
				return err == nil
			})
		}
	}
}
