package idle

import (
	"errors"
	"os/exec"
	"runtime"
	"strings"
	"testing"
)

func TestOnlyAnIdleProcessHasLateTimers(t *testing.T) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	slack := func(start func(*exec.Cmd) error) string {
		var out strings.Builder
		command := exec.CommandContext(t.Context(), "cat", "/proc/self/timerslack_ns")
		command.Stdout = &out
		if err := errors.Join(start(command), command.Wait()); err != nil {
			t.Fatal(err)
		}
		return strings.TrimSpace(out.String())
	}
	before := slack((*exec.Cmd).Start)
	if late, after := slack(Start), slack((*exec.Cmd).Start); late != "1000000" || after != before {
		t.Errorf("the slack was %s ns, %s for the idle process, and then %s", before, late, after)
	}
}
