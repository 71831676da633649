package local

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"net"
)

const (
	lastPort = 65535
	// Ports are chosen below the range that the kernel gives to outgoing
	// connections, one of which could otherwise take the port of a node that is down.
	firstChosenPort, endOfChosenPorts = 10000, 32768
)

func loopback(port int) string { return fmt.Sprint("127.0.0.1:", port) }

// Ports is a run of TCP ports that no FindPorts on this machine returns, in any
// process, until it is released. Its locks are the UDP ports of the same
// numbers, which leave the nodes free to listen and end with their process.
type Ports struct {
	Base  int
	locks []net.PacketConn
}

// FindPorts returns a run of ports that are free.
func FindPorts(ctx context.Context, count int) (ports Ports, err error) {
	for range 100 {
		ports, err = lockPorts(ctx, firstChosenPort+rand.IntN(endOfChosenPorts-firstChosenPort-count), count)
		// Without the locks, the check could take a port from under another cluster's node.
		if err == nil {
			err = checkPorts(ctx, ports.Base, count)
		}
		if err == nil {
			return ports, nil
		}
		ports.Release()
	}
	return Ports{}, fmt.Errorf("found no free run of ports: %w", err)
}

// takePorts returns a run that was chosen before. Whoever chose it may hold its locks.
func takePorts(ctx context.Context, base, count int) (Ports, error) {
	if err := checkPorts(ctx, base, count); err != nil {
		return Ports{}, err
	}
	ports, _ := lockPorts(ctx, base, count)
	return ports, nil
}

// lockPorts takes every lock of a run that it can, and fails if that is not all.
func lockPorts(ctx context.Context, base, count int) (ports Ports, failure error) {
	ports.Base = base
	for port := base; port < base+count; port++ {
		lock, err := new(net.ListenConfig).ListenPacket(ctx, "udp", loopback(port))
		if failure = cmp.Or(failure, err); err == nil {
			ports.locks = append(ports.locks, lock)
		}
	}
	return ports, failure
}

// Release lets others choose the ports.
func (p Ports) Release() {
	for _, lock := range p.locks {
		_ = lock.Close() // Nothing was written.
	}
}

func checkPorts(ctx context.Context, base, count int) error {
	for port := base; port < base+count; port++ {
		listener, err := new(net.ListenConfig).Listen(ctx, "tcp", loopback(port))
		if err != nil {
			return fmt.Errorf("the cluster needs ports %d to %d, and port %d is not free: %w", base, base+count-1, port, err)
		}
		if err := listener.Close(); err != nil {
			return err
		}
	}
	return nil
}
