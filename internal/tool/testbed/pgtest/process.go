package pgtest

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"time"
)

// nobody is the user and group id that servers run as under root.
const nobody = 65534

// Command returns a command for one of PostgreSQL's programs, such as pgbench.
func (s *Server) Command(ctx context.Context, program string, args ...string) *exec.Cmd {
	return exec.CommandContext(ctx, filepath.Join(s.options.BinDir, program), args...)
}

// serverCommand is Command for the programs that own the data directory. The
// process gets SIGQUIT if this one dies, so that a test that times out leaves
// no server running.
func (s *Server) serverCommand(ctx context.Context, program string, args ...string) *exec.Cmd {
	cmd := s.Command(ctx, program, args...)
	cmd.Dir, cmd.Env = s.Dir, append(os.Environ(), s.options.Env...)
	cmd.SysProcAttr = &syscall.SysProcAttr{}
	quitWithParent(cmd.SysProcAttr)
	if os.Geteuid() == 0 {
		cmd.SysProcAttr.Credential = &syscall.Credential{Uid: nobody, Gid: nobody}
	}
	return cmd
}

func (s *Server) run(ctx context.Context, program string, args ...string) error {
	if output, err := s.serverCommand(ctx, program, args...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w\n%s", program, err, output)
	}
	return nil
}

// Start starts a stopped or killed server on its old port, and waits until it
// takes connections.
func (s *Server) Start(ctx context.Context) error {
	log, err := os.OpenFile(s.logPath(), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o644)
	if err != nil {
		return err
	}
	defer log.Close()
	process := s.serverCommand(context.WithoutCancel(ctx), "postgres", "-D", s.dataDir())
	process.Stdout, process.Stderr = log, log
	if err := s.options.cores.Start(process); err != nil {
		return err
	}
	exited := make(chan struct{})
	s.process, s.exited = process, exited
	go func() {
		_ = process.Wait() // a killed server's exit status says nothing
		close(exited)
	}()
	for s.execIn(ctx, Admin, "postgres", "SELECT") != nil {
		select {
		case <-exited:
			return fmt.Errorf("PostgreSQL did not start:\n%s", s.Log())
		case <-ctx.Done():
			return fmt.Errorf("start PostgreSQL: %w\n%s", ctx.Err(), s.Log())
		case <-time.After(20 * time.Millisecond):
		}
	}
	return nil
}

// Stop shuts the server down cleanly.
func (s *Server) Stop() { s.end(syscall.SIGINT) }

// Kill crashes the server: every process exits at once, with no checkpoint,
// and the next Start recovers from the log.
func (s *Server) Kill() { s.end(syscall.SIGQUIT) }

func (s *Server) end(signal syscall.Signal) {
	if s.process != nil {
		_ = s.process.Process.Signal(signal) // it may have exited already
		<-s.exited
		s.process = nil
	}
}

// PID returns the process id of the running postmaster.
func (s *Server) PID() int { return s.process.Process.Pid }

// Log returns what the server has logged.
func (s *Server) Log() string {
	text, err := os.ReadFile(s.logPath())
	if err != nil {
		return err.Error()
	}
	return string(text)
}

func (s *Server) logPath() string { return filepath.Join(s.Dir, "log") }
