//go:build !linux

package idle

import (
	"context"
	"os"
	"os/exec"
	"syscall"
)

// Become gives this process the lowest priority, for good.
func Become() error { return Lower(0) }

// Lower gives a process the lowest priority.
func Lower(pid int) error { return syscall.Setpriority(syscall.PRIO_PROCESS, pid, lowest) }

// Self returns a command for the running program.
func Self(ctx context.Context) *exec.Cmd {
	path, _ := os.Executable() // Starting an empty path fails with a clear error.
	return exec.CommandContext(ctx, path)
}

// Start starts a command.
func Start(command *exec.Cmd) error { return command.Start() }

// seat stays as it is, since a lower priority could not be taken back.
type seat struct{}

func (*seat) move(bool) error { return nil }

func sparedSeconds() (busy, free float64, _ error) { return 0, 0, nil }

// writeOut leaves it all to the sync.
func writeOut(*os.File, int64, int64) error { return nil }
