// Package ports chooses TCP ports on loopback for processes that have yet to start.
package ports

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"net"
)

// Ports are chosen below the range that the kernel gives to outgoing
// connections, one of which could otherwise take the port of a node that is down.
const firstChosen, endOfChosen = 10000, 32768

// Address returns the address of a port.
func Address(port int) string { return fmt.Sprint("127.0.0.1:", port) }

// Run is successive ports that no Find on this machine returns, in any
// process, until it is released. Its locks are the UDP ports of the same
// numbers, which leave the nodes free to listen and end with their process.
type Run struct {
	Base  int
	locks []net.PacketConn
}

// Find returns a run of ports that are free.
func Find(ctx context.Context, count int) (run Run, err error) {
	for range 100 {
		run, err = lockAll(ctx, firstChosen+rand.IntN(endOfChosen-firstChosen-count), count)
		// Without the locks, the check could take a port from under another cluster's node.
		if err == nil {
			err = checkFree(ctx, run.Base, count)
		}
		if err == nil {
			return run, nil
		}
		run.Release()
	}
	return Run{}, fmt.Errorf("found no free run of ports: %w", err)
}

// Take returns a run that was chosen before. Whoever chose it may hold its locks.
func Take(ctx context.Context, base, count int) (Run, error) {
	if err := checkFree(ctx, base, count); err != nil {
		return Run{}, err
	}
	return Hold(ctx, base, count), nil
}

// Hold keeps Find away from a run that is in use, whose ports are free while a node is down.
func Hold(ctx context.Context, base, count int) Run {
	run, _ := lockAll(ctx, base, count) // Whoever has a lock keeps Find away too.
	return run
}

// lockAll takes every lock of a run that it can, and fails if that is not all.
func lockAll(ctx context.Context, base, count int) (run Run, failure error) {
	run.Base = base
	for port := base; port < base+count; port++ {
		lock, err := new(net.ListenConfig).ListenPacket(ctx, "udp", Address(port))
		if failure = cmp.Or(failure, err); err == nil {
			run.locks = append(run.locks, lock)
		}
	}
	return run, failure
}

// Release lets others choose the ports.
func (r Run) Release() {
	for _, lock := range r.locks {
		_ = lock.Close() // Nothing was written.
	}
}

func checkFree(ctx context.Context, base, count int) error {
	for port := base; port < base+count; port++ {
		listener, err := new(net.ListenConfig).Listen(ctx, "tcp", Address(port))
		if err != nil {
			return fmt.Errorf("the cluster needs ports %d to %d, and port %d is not free: %w", base, base+count-1, port, err)
		}
		if err := listener.Close(); err != nil {
			return err
		}
	}
	return nil
}
