package precheck

import (
	"math"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/core/spec"
)

// The work takes an hour at full speed, and 13.2 more at the floor.
func TestCheckGivesTheLatestEndAndWhatGivesWay(t *testing.T) {
	for _, test := range []struct {
		file    spec.File
		lone    bool
		hours   float64
		warning string
	}{
		{spec.File{}, true, 14.2, ""},
		{spec.File{MaxSlowdownPercent: new(0)}, true, 1, ""},
		{spec.File{FinishWithin: 24 * time.Hour}, true, 14.2, ""},
		{spec.File{FinishWithin: 2 * time.Hour}, false, 2, ""},
		{spec.File{FinishWithin: 2 * time.Hour}, true, 2, "max_slowdown gives way if the source cannot spare that; allow more time, or give the source a standby"},
		{spec.File{FinishWithin: time.Minute}, false, 1, "finish_within gives way, since"},
		{spec.File{FinishWithin: time.Minute, MaxBytesPerSecond: 1e8}, false, 1, "finish_within gives way to max_rate"},
	} {
		var c checker
		c.Size, c.Seconds, c.plan.File, c.pace.lone = side.Size{Bytes: 100e9}, 3600, test.file, test.lone
		c.estimateLatest()
		said := ""
		if len(c.Problems) > 0 {
			said = c.Problems[0].Text + "; " + c.Problems[0].Fix
		}
		if math.Abs(c.LatestSeconds/3600-test.hours) > 0.1 || !strings.Contains(said, test.warning) || test.warning == "" && said != "" || !c.OK() {
			t.Errorf("%+v: %.1f hours, and %q", test, c.LatestSeconds/3600, said)
		}
	}
}
