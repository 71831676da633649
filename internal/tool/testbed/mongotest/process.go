package mongotest

import (
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/tidemark/tidemark/internal/base/ports"
)

// Process is one mongod or mongos.
type Process struct {
	// Addr is its host and port.
	Addr string

	cluster *Cluster
	argv    []string
	logPath string
	// reserved keeps the port from other tests until the cluster stops.
	reserved ports.Run
	command  *exec.Cmd
	exited   chan struct{}
}

func (c *Cluster) newProcess(ctx context.Context, program, name string, args ...string) (*Process, error) {
	reserved, err := ports.Find(ctx, 1)
	if err != nil {
		return nil, err
	}
	p := &Process{Addr: ports.Address(reserved.Base), cluster: c, logPath: filepath.Join(c.dir, name+".log"), reserved: reserved}
	c.processes = append(c.processes, p)
	p.argv = append([]string{
		program, "--bind_ip", "127.0.0.1", "--port", fmt.Sprint(reserved.Base),
		"--nounixsocket", "--quiet", "--setParameter", "diagnosticDataCollectionEnabled=false",
	}, args...)
	p.argv = append(p.argv, c.tlsArgs()...)
	if c.options.FailPoints {
		p.argv = append(p.argv, "--setParameter", "enableTestCommands=1")
	}
	if !c.options.NoAuth {
		p.argv = append(p.argv, "--keyFile", c.keyFile())
	}
	return p, nil
}

// Start runs the process, at first or after Kill, and returns once it listens.
func (p *Process) Start(ctx context.Context) error {
	log, err := os.OpenFile(p.logPath, os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	command := exec.Command(p.argv[0], p.argv[1:]...)
	command.Stdout, command.Stderr, command.SysProcAttr = log, log, diesWithParent()
	if err := p.cluster.cores.Start(command); err != nil {
		return err
	}
	exited := make(chan struct{})
	p.command, p.exited = command, exited
	go func() {
		_ = command.Wait() // the log says why it ended
		close(exited)
	}()
	for {
		if conn, err := net.Dial("tcp", p.Addr); err == nil {
			return conn.Close()
		}
		select {
		case <-exited:
			text, _ := os.ReadFile(p.logPath)
			return fmt.Errorf("%s exited; its log ends:\n%s", p.argv[0], text[max(0, len(text)-4000):])
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(pollInterval):
		}
	}
}

// Kill ends the process as a crash would. Its data stays.
func (p *Process) Kill() {
	if p.command != nil {
		_ = p.command.Process.Kill() // it may have exited already
		<-p.exited
	}
}

// Pause freezes the process. Its connections stay open, and it answers nothing.
func (p *Process) Pause() error { return p.command.Process.Signal(syscall.SIGSTOP) }

// Resume wakes a paused process.
func (p *Process) Resume() error { return p.command.Process.Signal(syscall.SIGCONT) }

// PID returns the id of the latest run of the process.
func (p *Process) PID() int { return p.command.Process.Pid }

// DataDir returns where a mongod keeps its files.
func (p *Process) DataDir() string { return p.argv[slices.Index(p.argv, "--dbpath")+1] }

// Log returns what the process has printed.
func (p *Process) Log() string {
	text, _ := os.ReadFile(p.logPath)
	return string(text)
}
