package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/tidemark/tidemark/internal/base/retry"
)

// rollBackAtOnce asks for a rollback as a cutover ends, and after the next one when the target has had the whole load for a moment.
func rollBackAtOnce(ctx context.Context, t *trial, m *tidemark, source rowStore, target documentStore) error {
	if err := rollBackAfter(ctx, 0, t, m, source, target); err != nil {
		return err
	}
	return rollBackAfter(ctx, 3*time.Second, t, m, source, target)
}

// rollBackAfter cuts over under a steady load, waits, and asks for a rollback until it is accepted.
// Its seconds run from the first request to the end of the rollback, less the rollback's pause.
func rollBackAfter(ctx context.Context, wait time.Duration, t *trial, m *tidemark, source rowStore, target documentStore) error {
	before := t.startLoad(ctx, source)
	defer before.stop()
	if err := retry.Sleep(ctx, t.duration); err != nil {
		return err
	}
	if _, err := m.flip(ctx, "cutover"); err != nil {
		return err
	}
	before.cancel()
	after := t.startLoad(ctx, target)
	defer after.stop()
	if err := retry.Sleep(ctx, wait); err != nil {
		return err
	}
	elapsed, written := t.stopwatch(fmt.Sprint("after ", wait), m.label(), m.pids), after.written.Load()
	for {
		output, err := m.run(ctx, "rollback", "--json")
		if err == nil {
			res := elapsed(after.written.Load() - written)
			var report lag
			err = json.Unmarshal(output, &report)
			res.Seconds -= report.PauseSeconds
			t.report(res)
			fmt.Fprintf(os.Stderr, "the rollback paused writes for %.2f s\n", report.PauseSeconds)
			return err
		}
		if fmt.Fprintln(os.Stderr, err); retry.Sleep(ctx, 100*time.Millisecond) != nil {
			return errors.Join(err, ctx.Err())
		}
	}
}
