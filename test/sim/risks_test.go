package sim

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/core/side"
)

func TestRiskBlocksAStartAndACutoverUntilItIsAcceptedButNoRollback(t *testing.T) {
	var risk atomic.Pointer[string]
	s := crowded(1)
	s.bytesPerSecond, s.retainedBytes, s.oneLoss = 0, 0, false
	target := s.options[side.Target]
	target.Risks = func() []side.Problem {
		if name := risk.Load(); name != nil {
			return []side.Problem{{Text: "the roof leaks", Fix: "mend it", Lost: *name}}
		}
		return nil
	}
	s.options[side.Target] = target
	w := playScript(t, 1, s, func(o *operator) {
		switchTo := func(to side.Role, refusal string) {
			_, err := command(o, api.Switch, api.SwitchRequest{To: to})
			if (err == nil) != (refusal == "") || err != nil && !strings.Contains(err.Error(), refusal) {
				t.Errorf("the switch to the %s should give %q, and gave %v", to, refusal, err)
			}
		}
		o.sleep(time.Second)
		risk.Store(new("roof"))
		file := o.file()
		if report, err := command(o, api.Check, file); err != nil || report.OK() {
			t.Errorf("check passes a risk: %v, %v", report, err)
		}
		file.AcceptLost = []string{"roof"}
		if report, err := command(o, api.Check, file); err != nil || !report.OK() {
			t.Errorf("check refuses a risk that is accepted: %v, %v", report, err)
		}
		risk.Store(nil)
		o.start()
		o.insist("get ready", o.tend)

		risk.Store(new("roof")) // Only the look just before the switch can see it.
		switchTo(side.Target, "tidemark waive roof")
		if _, err := command(o, api.Waive, api.WaiveRequest{Names: []string{"cellar"}}); err == nil {
			t.Error("a name that stands for nothing was accepted")
		}
		if _, err := command(o, api.Waive, api.WaiveRequest{Names: []string{"roof"}}); err != nil {
			t.Errorf("waive: %v", err)
		}
		o.insist("get ready", o.tend)
		switchTo(side.Target, "")

		risk.Store(new("cellar"))
		o.insist("get ready", o.tend)
		switchTo(side.Source, "")
		switchTo(side.Target, "tidemark waive cellar")
		risk.Store(nil)
		o.settle()
		o.end()
	})
	if w.violation != "" {
		t.Errorf("%s\n%s", strings.Join(w.story, "\n"), w.violation)
	}
}
