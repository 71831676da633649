package local

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"time"

	"github.com/tidemark/tidemark/internal/base/idle"
	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/role/node"
)

const (
	// stopWait is how long a node has to stop by itself before it is killed.
	stopWait = 10 * time.Second
	// processWait is how long a process may take to start, or to die once killed.
	processWait = time.Minute
	// reapWait is how long a process that has let go of its lock gets to vanish.
	reapWait     = 500 * time.Millisecond
	logTailBytes = 2000
)

// Node is one process of a cluster.
type Node struct {
	Name string    `json:"name"`
	Role node.Role `json:"role"`
	// PID is the process that Start last made.
	PID  int      `json:"pid"`
	Dir  string   `json:"dir"`
	Argv []string `json:"argv"`
	// Address is where the role serves, and Debug where metrics and profiles are.
	Address string `json:"address,omitempty"`
	Debug   string `json:"debug"`
}

// LogFile is where the node logs.
func (n *Node) LogFile() string { return filepath.Join(n.Dir, "node.log") }

// Start returns once the node's process runs, which is before it serves.
func (n *Node) Start() error {
	if pid, err := node.Holder(n.Dir); err != nil || pid != 0 {
		return cmp.Or(err, fmt.Errorf("%s is running as process %d", n.Name, pid))
	}
	if err := os.MkdirAll(n.Dir, 0o700); err != nil {
		return err
	}
	log, err := node.OpenLog(n.LogFile())
	if err != nil {
		return err
	}
	defer log.Close()
	command := exec.Command(n.Argv[0], n.Argv[1:]...)
	command.Stdout, command.Stderr = log, log
	command.Env = append([]string{idle.SharedVariable + "=true"}, os.Environ()...) // The last value counts.
	command.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	if err := command.Start(); err != nil {
		return fmt.Errorf("start %s: %w", n.Name, err)
	}
	n.PID = command.Process.Pid
	exited := make(chan error, 1)
	go func() { exited <- command.Wait() }()
	if retry.Within(processWait, func() bool { return len(exited) > 0 || n.is(n.PID) }) && len(exited) == 0 {
		return nil
	}
	_ = command.Process.Kill() // It has most likely gone already.
	return n.failure()
}

func (n *Node) is(pid int) bool {
	holder, _ := node.Holder(n.Dir)
	return holder == pid
}

// failure describes a node that should be running and is not.
func (n *Node) failure() error {
	log, err := os.Open(n.LogFile())
	if err != nil {
		return fmt.Errorf("%s is not running: %w", n.Name, err)
	}
	defer log.Close()
	_, _ = log.Seek(-logTailBytes, io.SeekEnd) // A shorter log is read from its start.
	tail, _ := io.ReadAll(log)
	return fmt.Errorf("%s is not running; %s ends:\n%s", n.Name, n.LogFile(), bytes.TrimSpace(tail))
}

// signal returns the process that it signalled, or 0 if the node is not running.
func (n *Node) signal(signals ...syscall.Signal) (int, error) {
	pid, err := node.Holder(n.Dir)
	if err != nil || pid == 0 {
		return 0, err
	}
	for _, signal := range signals {
		if err := syscall.Kill(pid, signal); err != nil && !errors.Is(err, syscall.ESRCH) {
			return 0, fmt.Errorf("signal %s: %w", n.Name, err)
		}
	}
	return pid, nil
}

func (n *Node) end(limit time.Duration, signals ...syscall.Signal) (ended bool, err error) {
	pid, err := n.signal(signals...)
	if err != nil || pid == 0 {
		return err == nil, err
	}
	if ended = retry.Within(limit, func() bool { return !n.is(pid) }); ended {
		retry.Within(reapWait, func() bool { return syscall.Kill(pid, 0) != nil })
	}
	return ended, nil
}

// Stop ends the node, even a paused one: gently at first.
func (n *Node) Stop() error {
	if ended, err := n.end(stopWait, syscall.SIGTERM, syscall.SIGCONT); ended || err != nil {
		return err
	}
	return n.Kill()
}

// Kill ends the node as a crash would.
func (n *Node) Kill() error {
	if ended, err := n.end(processWait, syscall.SIGKILL); ended || err != nil {
		return err
	}
	return fmt.Errorf("%s was killed and is still there", n.Name)
}

// Pause freezes the node. Its connections stay open.
func (n *Node) Pause() error { return n.signalRunning(syscall.SIGSTOP) }

// Resume wakes a paused node.
func (n *Node) Resume() error { return n.signalRunning(syscall.SIGCONT) }

func (n *Node) signalRunning(signal syscall.Signal) error {
	if pid, err := n.signal(signal); err != nil || pid != 0 {
		return err
	}
	return n.failure()
}

// Wipe kills the node if it runs, and removes its data. Its log stays.
func (n *Node) Wipe() error {
	if err := n.Kill(); err != nil {
		return err
	}
	return os.RemoveAll(node.DataDir(n.Dir))
}
