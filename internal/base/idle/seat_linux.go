package idle

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// asideNice is a ninth of the usual weight. At the least weight, replay would starve on a full machine.
const asideNice = 10

// seat is a process's cores and its session's weight. Unlike a class or a nice value, both can be taken back with no privilege.
type seat struct {
	// cores is what the process had, while it is held to half.
	cores *unix.CPUSet
	light bool
}

func (s *seat) move(aside bool) error { return errors.Join(s.moveCores(aside), s.moveWeight(aside)) }

// moveCores keeps the upper half, so that all who stand aside leave the same cores free.
func (s *seat) moveCores(aside bool) error {
	if aside == (s.cores != nil) {
		return nil
	}
	var cores unix.CPUSet
	if aside {
		if err := unix.SchedGetaffinity(os.Getpid(), &cores); err != nil {
			return err
		}
		s.cores = new(cores)
		for _, core := range lowerHalf(cores) {
			cores.Clear(core)
		}
	} else {
		cores = *s.cores
	}
	err := eachThread(func(thread int) error { return unix.SchedSetaffinity(thread, &cores) })
	if err == nil && !aside {
		s.cores = nil
	}
	return err
}

func lowerHalf(cores unix.CPUSet) (half []int) {
	for core := 0; len(half) < cores.Count()/2; core++ {
		if cores.IsSet(core) {
			half = append(half, core)
		}
	}
	return half
}

// moveWeight leaves a session alone that another process leads.
func (s *seat) moveWeight(aside bool) error {
	if session, err := unix.Getsid(0); err != nil || session != os.Getpid() || aside == s.light {
		return err
	}
	nice := 0
	if aside {
		nice = asideNice
	}
	err := weighSession(nice)
	if err == nil {
		s.light = aside
	}
	return err
}
