package local

import (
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

func findPorts(ctx context.Context, count int) (base int, err error) {
	for range 100 {
		base = firstChosenPort + rand.IntN(endOfChosenPorts-firstChosenPort-count)
		if err = checkPorts(ctx, base, count); err == nil {
			return base, nil
		}
	}
	return 0, fmt.Errorf("found no free run of ports: %w", err)
}
