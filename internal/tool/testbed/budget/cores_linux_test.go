package budget

import (
	"fmt"
	"os/exec"
	"strings"
	"testing"
)

// grandchildCores returns the list of cores of a process that a shell starts.
func grandchildCores(t *testing.T, run func(*exec.Cmd) error) string {
	var output strings.Builder
	command := exec.Command("sh", "-c", "grep Cpus_allowed_list /proc/self/status | cut -f 2")
	command.Stdout = &output
	if err := run(command); err != nil {
		t.Error(err)
	}
	return strings.TrimSpace(output.String())
}

func TestProcessesOfAnAdmittedTestRunOnItsCores(t *testing.T) {
	all, own := grandchildCores(t, (*exec.Cmd).Run), fmt.Sprint(allowed[0])
	want := func(t *testing.T, what, cores string, run func(*exec.Cmd) error) {
		if got := grandchildCores(t, run); got != cores {
			t.Errorf("%s runs on %s, and not on %s", what, got, cores)
		}
	}
	t.Run("admitted", func(t *testing.T) {
		cores := Admit(t, 1)
		want(t, "a server that tests share", all, Cores(nil).Run)
		want(t, "a process of the test's goroutine", own, (*exec.Cmd).Run)
		t.Run("subtest", func(t *testing.T) {
			want(t, "a process of another goroutine", own, cores.Run)
			Admit(t, 1)
			want(t, "a subtest's process", own, (*exec.Cmd).Run)
		})
	})
	want(t, "a later process", all, (*exec.Cmd).Run)
}
