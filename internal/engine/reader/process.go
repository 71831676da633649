package reader

import (
	"context"
	"errors"
	"net"
	"net/rpc"
	"os"
	"runtime"
	"sync"
	"syscall"
	"time"
"golang.org/x/sys/unix"

	"github.com/tidemark/tidemark/internal/base/idle"
)

const (
	restartGap = 250 * time.Millisecond
	// Even to die, a reader needs an idle core. It gets exitWait.
	exitWait = 2 * time.Second
	// linkFD is the first of the two descriptors that a reader's process inherits.
	linkFD = 3
)

var errUnused, errStopped = errors.New("the reader asked for nothing"), errors.New("the reader stopped")

// Link is a reader's ends of the two sockets that join it to its node. It asks for
// grants on the first, and gets connections on the second.
type Link [2]*os.File

// InheritedLink returns the Link of a process that Command started.
func InheritedLink() Link {
	return Link{os.NewFile(linkFD, "grants"), os.NewFile(linkFD+1, "connections")}
}

// Launcher runs a reader until it fails or ctx ends, and closes the link.
type Launcher func(ctx context.Context, link Link) error

// Command returns a Launcher that runs this program with these arguments, its name included.
func Command(args []string) Launcher {
	return func(ctx context.Context, link Link) error {
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		if os.Getenv("XSLACK") != "" {
			_ = unix.Prctl(unix.PR_SET_TIMERSLACK, 1e6, 0, 0, 0)
			defer unix.Prctl(unix.PR_SET_TIMERSLACK, 0, 0, 0, 0)
		}
		command := idle.Self(ctx)
		command.Args, command.ExtraFiles, command.Stderr = args, link[:], os.Stderr
		if err := errors.Join(command.Start(), link[0].Close(), link[1].Close()); err != nil {
			return err
		}
		_ = idle.Lower(command.Process.Pid) // The reader does this too, but only after 50 ms of starting up.
		return command.Wait()
	}
}

// grants serves the reader's calls.
type grants struct {
	ctx  context.Context
	host *Host
}

// Grant has the signature that package rpc wants.
func (g grants) Grant(least Point, id *uint64) (err error) {
	g.host.asked.Store(time.Now().UnixNano())
	*id, err = g.host.grant(g.ctx, least)
	return err
}

// Hear notes that the reader is at work.
func (g grants) Hear(bool, *bool) error {
	g.host.asked.Store(time.Now().UnixNano())
	return nil
}

// keepReader runs one reader, and hands it connections until it ends or falls silent.
func (h *Host) keepReader(ctx context.Context, first handed) error {
	defer first.Close()
	ours, theirs, err := newLink()
	if err != nil {
		return err
	}
	var serving sync.WaitGroup
	defer serving.Wait()
	defer ours[0].Close()
	defer ours[1].Close()
	ctx, end := context.WithCancelCause(ctx)
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		end(errors.Join(errStopped, h.launch(ctx, theirs)))
	}()
	defer func() {
		end(nil)
		select {
		case <-stopped:
		case <-time.After(exitWait):
		}
	}()
	server := rpc.NewServer()
	if err := server.RegisterName("Host", grants{ctx, h}); err != nil {
		return err
	}
	serving.Go(func() { server.ServeConn(ours[0]) })
	h.asked.Store(time.Now().UnixNano())
	for err = send(ours[1], first); err == nil; {
		silent := time.Since(time.Unix(0, h.asked.Load()))
		if silent >= unusedFor {
			return errUnused
		}
		select {
		case next := <-h.handed:
			err = send(ours[1], next)
		case <-time.After(unusedFor - silent):
		case <-ctx.Done():
			err = context.Cause(ctx)
		}
	}
	return err
}

func newLink() (ours [2]*net.UnixConn, theirs Link, err error) {
	if ours[0], theirs[0], err = socketPair(); err != nil {
		return ours, theirs, err
	}
	if ours[1], theirs[1], err = socketPair(); err != nil {
		err = errors.Join(err, ours[0].Close(), theirs[0].Close())
	}
	return ours, theirs, err
}

func socketPair() (*net.UnixConn, *os.File, error) {
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	fds, err := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM, 0)
	if err != nil {
		return nil, nil, os.NewSyscallError("socketpair", err)
	}
	syscall.CloseOnExec(fds[1])
	theirs := os.NewFile(uintptr(fds[1]), "link")
	ours, err := connOf(os.NewFile(uintptr(fds[0]), "link"))
	if err != nil {
		return nil, nil, errors.Join(err, theirs.Close())
	}
	return ours.(*net.UnixConn), theirs, nil
}

// connOf closes the file.
func connOf(socket *os.File) (net.Conn, error) {
	defer socket.Close()
	return net.FileConn(socket)
}
