package idle

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"os/exec"
	"strconv"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// These are from linux/ioprio.h.
	ioprioWhoThread = 1
	ioprioIdle      = 3 << 13

	timerSlack = time.Millisecond
)

// Become moves every thread of this process into the idle classes, for good. Later threads inherit them.
func Become() error {
	if err := eachThread(Lower); err != nil {
		return err
	}
	return leaveLoneSession()
}

// eachThread also reaches the threads that start meanwhile.
func eachThread(move func(thread int) error) error {
	for moved, more := map[int]bool{}, true; more; {
		threads, err := os.ReadDir("/proc/self/task")
		if err != nil {
			return err
		}
		more = false
		for _, thread := range threads {
			if id, err := strconv.Atoi(thread.Name()); err == nil && !moved[id] {
				if err := move(id); err != nil && !errors.Is(err, unix.ESRCH) {
					return err
				}
				moved[id], more = true, true
			}
		}
	}
	return nil
}

// Lower moves one thread into the idle classes. A process that has just started has few others, and later ones inherit them.
func Lower(thread int) error {
	if err := unix.SchedSetAttr(thread, &unix.SchedAttr{Policy: unix.SCHED_IDLE, Nice: lowest}, 0); err != nil {
		return err
	}
	if _, _, errno := unix.Syscall(unix.SYS_IOPRIO_SET, ioprioWhoThread, uintptr(thread), ioprioIdle); errno != 0 {
		return errno
	}
	return nil
}

// leaveLoneSession is for a parent that has a session to itself, as each node of a local cluster does.
//
// Outside a cgroup, Linux shares the cores between sessions before it looks at a class. In the parent's session
// this process would give way to the parent alone, so it starts another, which has the least weight.
func leaveLoneSession() error {
	if session, err := unix.Getsid(0); err != nil || session != os.Getppid() {
		return err
	}
	if _, err := unix.Setsid(); err != nil {
		return err
	}
	for {
		if err := weighSession(lowest); !errors.Is(err, unix.EAGAIN) {
			return err
		}
		time.Sleep(time.Second / 10)
	}
}

// weighSession fails with EAGAIN once the whole machine has done it ten times in a second.
func weighSession(nice int) error {
	err := os.WriteFile("/proc/self/autogroup", []byte(strconv.Itoa(nice)), 0)
	if errors.Is(err, fs.ErrNotExist) { // This kernel does not group by session.
		return nil
	}
	return err
}

// writeOut returns once the disk has taken a part of a file.
func writeOut(file *os.File, offset, bytes int64) error {
	return os.NewSyscallError("sync_file_range", unix.SyncFileRange(int(file.Fd()), offset, bytes, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT))
}

// Self returns a command for the running program, even once an upgrade has replaced its file.
// Its process is killed, frozen or not, when the thread that started it ends.
func Self(ctx context.Context) *exec.Cmd {
	command := exec.CommandContext(ctx, "/proc/self/exe")
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return command
}

// Start starts a process whose timers may be timerSlack late. Go's monitor thread would otherwise wake
// every 20 µs, on the little time that the process has. The caller is locked to its thread.
func Start(command *exec.Cmd) error {
	// The process inherits this thread's slack, and works with any.
	_ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(timerSlack), 0, 0, 0)
	err := command.Start()
	_ = unix.Prctl(unix.PR_SET_TIMERSLACK, 0, 0, 0, 0)
	return err
}
