package sim

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/core/api"
)

func TestStatusNamesWhatLimitsTheCopy(t *testing.T) {
	for want, slow := range map[api.Wait]func(message) bool{
		api.WaitForThrottle: nil,
		api.WaitForSource:   calls("Scan", entries),
		api.WaitForReplay:   calls("Cursors", ""),
		api.WaitForTarget:   calls("Load", ""),
		api.WaitForIndexes:  buildsIndexes,
	} {
		t.Run(string(want), func(t *testing.T) {
			calm(t, func(o *operator) {
				var copying atomic.Bool
				file := o.file()
				if slow == nil {
					file.MaxBytesPerSecond = 150
				} else {
					o.hanging(func(m message) bool {
						copying.CompareAndSwap(false, m.method == "Settle")
						return copying.Load() && slow(m)
					})
				}
				_, _ = command(o, api.Start, file)
				var status api.Status
				o.awhile(5*time.Second, func() bool { status, _ = o.status(); return status.Copy.Limit == want })
				o.sleep(time.Second)
				if status, _ = o.status(); status.Copy.Limit != want {
					t.Errorf("the limit is %q", status.Copy.Limit)
				}
				o.refuse.Store(nil)
				o.awhile(time.Minute, o.ready)
				if status, _ = o.status(); !status.Ready || status.Copy.Limit != "" {
					t.Errorf("in the end, the limit is %q and the blockers are %q", status.Copy.Limit, status.Blockers)
				}
			})
		})
	}
}
