package main

import (
	"fmt"
	"math/rand/v2"
	"net"
	"testing"
)

// reservePorts returns the first of a run of ports that no other story will choose,
// even while this one's nodes are down. It holds the port before them as a lock.
func reservePorts(t *testing.T) int {
	const first, blockPorts, blocks = 10000, 64, 350
	for range 100 {
		lock := first + rand.IntN(blocks)*blockPorts
		var held []net.Listener
		for port := lock; port < lock+blockPorts; port++ {
			listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", fmt.Sprint("127.0.0.1:", port))
			if err != nil {
				break
			}
			held = append(held, listener)
		}
		free := len(held) == blockPorts
		for i, listener := range held {
			if free && i == 0 {
				t.Cleanup(func() { listener.Close() })
			} else {
				listener.Close()
			}
		}
		if free {
			return lock + 1
		}
	}
	t.Fatal("no run of ports is free")
	return 0
}
