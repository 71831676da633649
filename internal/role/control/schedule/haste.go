package schedule

import (
	"time"

	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/core/plan"
)

// hasteTime is how long one report of a wait for replay counts. The next wait is then likely to find the lanes in haste.
const hasteTime = 2 * time.Second

// haste passes one worker's waits on to all, since any may have the lanes. The repeated sweep has time, so its waits do not count.
func (b *Board) haste(report api.Report) plan.Haste {
	if report.AwaitedReplay && len(b.State.Jobs) > 0 {
		b.replayAwaited = time.Now()
	}
	switch {
	case b.State.Switch != nil:
		return plan.SwitchWaits
	case b.hushes > 0 || time.Since(b.replayAwaited) < hasteTime+b.interval():
		return plan.TaskWaits
	}
	return plan.NobodyWaits
}
