package sim

import (
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/knownbug"
)

// At the peak, the proof takes half a minute to read the keys of the last second before a cutover. Here each of its reads is slow instead.
func TestRollbackIsTakenSoonAfterACutoverAtThePeak(t *testing.T) {
	var verdict error
	calmCrowd(t, func(o *operator) {
		if _, err := command(o, api.Switch, api.SwitchRequest{To: side.Target}); err != nil {
			t.Errorf("the cutover failed: %v", err)
		}
		caughtUp := time.Now().Add(25 * time.Second)
		o.ambush.Store(new(func(m message) {
			if m.method == "Lookup" {
				o.sleep(time.Until(caughtUp))
			}
		}))
		o.sleep(15 * time.Second)
		_, verdict = command(o, api.Switch, api.SwitchRequest{To: side.Source})
		o.ambush.Store(nil)
		o.insist("get ready", o.tend)
	})
	knownbug.Expect(t, "a rollback waits for the proof after a cutover at the peak", "proof", verdict)
}
