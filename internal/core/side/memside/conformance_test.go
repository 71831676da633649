package memside_test

import (
	"context"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/core/side/memside"
	"github.com/tidemark/tidemark/internal/core/side/sidetest"
)

func harness(options memside.Options) sidetest.Harness {
	return sidetest.Harness{Role: options.Role, Parallel: 4, New: func(*testing.T) sidetest.Database {
		store := memside.New(options)
		return sidetest.Database{
			Open: store.Open,
			Write: func(_ context.Context, t *record.Table, key record.Key, row record.Row) error {
				store.Write(t, key, row)
				return nil
			},
			Truncate: func(_ context.Context, t *record.Table) error {
				store.Truncate(t)
				return nil
			},
			AddColumn: func(_ context.Context, t *record.Table, column record.Column) error {
				return store.AddColumn(t.Name, column)
			},
			UniqueIndexes: options.UniqueIndexes,
		}
	}}
}

func TestConformance(t *testing.T) {
	for name, options := range map[string]memside.Options{
		"SlicedSource":  {Role: side.Source, Lanes: 4, Sliced: true, BatchChanges: 2, Gap: time.Millisecond},
		"PartialSource": {Role: side.Source, Lanes: 4, Partial: true, UniqueIndexes: true},
		"ShardedTarget": {Role: side.Target, Shards: 3, Lanes: 6, Sliced: true},
		"DirectSource":  {Role: side.Source, Kind: memside.Direct},
		"DirectTarget":  {Role: side.Target, Kind: memside.Direct},
		"UniqueTarget":  {Role: side.Target, Lanes: 2, UniqueIndexes: true},
	} {
		t.Run(name, func(t *testing.T) { sidetest.Run(t, harness(options)) })
	}
}

// The suite reports through a testing.T, so a run that must fail needs a
// process of its own: this test's, with brokenVariable naming the promise.
func TestSuiteFailsOnABrokenStore(t *testing.T) {
	const brokenVariable = "MEMSIDE_BREAKS"
	broken := map[string]memside.Rule{
		"ApplyNeedsTheStoredCursor":         memside.CursorCheck,
		"ApplyTakesOneOfRacingOwners":       memside.CursorCheck,
		"LoadDiscardsKeysThatReplayWrote":   memside.Discard,
		"LoadDiscardsKeysThatReplayDeleted": memside.Marker,
		"LoadNeedsItsGateOpen":              memside.GateClose,
		"GateCloseEndsLoadsUnderWay":        memside.GateClose,
		"FenceOnlyMovesForward":             memside.ForwardFence,
		"FenceTakesOneOfTwoDecisions":       memside.ForwardFence,
		"FenceStepsGovernReplay":            memside.Seal,
		"CopyNeedsAStandbyFence":            memside.Seal,
	}
	if promise := os.Getenv(brokenVariable); promise != "" {
		sidetest.Run(t, harness(memside.Options{Role: side.Target, Shards: 2, Without: broken[promise]}))
		return
	}
	for promise := range broken {
		name := t.Name() + "/" + promise
		child := exec.CommandContext(t.Context(), os.Args[0], "-test.run="+name)
		child.Env = append(os.Environ(), brokenVariable+"="+promise)
		if output, err := child.CombinedOutput(); err == nil || !strings.Contains(string(output), "--- FAIL: "+name) {
			t.Errorf("%s did not fail without its rule: %v\n%s", promise, err, output)
		}
	}
}
