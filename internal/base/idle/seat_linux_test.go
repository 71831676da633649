package idle

import (
	"errors"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"
)

func TestASeatIsGivenUpAndTakenBack(t *testing.T) {
	if session, _ := unix.Getsid(0); session != os.Getpid() {
		leader := exec.CommandContext(t.Context(), os.Args[0], "-test.run", t.Name())
		leader.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
		if output, err := leader.CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, output)
		}
		return
	}
	var all unix.CPUSet
	if err := unix.SchedGetaffinity(0, &all); err != nil {
		t.Fatal(err)
	}
	var s seat
	for _, aside := range []bool{true, true, false} {
		for err := s.move(aside); err != nil; err = s.move(aside) {
			if !errors.Is(err, unix.EAGAIN) {
				t.Fatal(err)
			}
		}
		err := eachThread(func(thread int) error {
			var cores unix.CPUSet
			err := unix.SchedGetaffinity(thread, &cores)
			if err == nil && (aside && cores.Count() != (all.Count()+1)/2 || !aside && cores != all) {
				t.Errorf("aside %v: a thread has %d cores of %d", aside, cores.Count(), all.Count())
			}
			return err
		})
		if err != nil {
			t.Fatal(err)
		}
		if group, err := os.ReadFile("/proc/self/autogroup"); err == nil && strings.HasSuffix(string(group), "nice 0\n") == aside {
			t.Errorf("aside %v: the session is %s", aside, group)
		}
	}
}
