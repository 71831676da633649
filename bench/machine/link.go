package main

import (
	"context"
	"encoding/binary"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
)

// A message is its length in four bytes, and then so many more. Its answer is one byte.
const lengthBytes = 4

func sink(ctx context.Context, address string) error {
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", address)
	for err == nil {
		var conn net.Conn
		if conn, err = listener.Accept(); err == nil {
			go swallow(conn)
		}
	}
	return err
}

func swallow(conn net.Conn) {
	defer conn.Close()
	buffer := make([]byte, 64<<10)
	for {
		_, err := io.ReadFull(conn, buffer[:lengthBytes])
		for left := int(binary.BigEndian.Uint32(buffer)); err == nil && left > 0; left -= len(buffer) {
			_, err = io.ReadFull(conn, buffer[:min(left, len(buffer))])
		}
		if err == nil {
			_, err = conn.Write(buffer[:1])
		}
		if err != nil {
			return
		}
	}
}

// send gives each message to the connection that has waited longest, so a slow sink gets fewer.
func send(ctx context.Context, sinks []string, bytes, inFlight int, period time.Duration) (figures, error) {
	idle := make(chan net.Conn, max(len(sinks), inFlight))
	for _, i := range rand.Perm(cap(idle)) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", sinks[i%len(sinks)])
		if err != nil {
			return figures{}, err
		}
		defer conn.Close()
		idle <- conn
	}
	message := make([]byte, lengthBytes+bytes)
	binary.BigEndian.PutUint32(message, uint32(bytes))
	var group errgroup.Group
	steps, began := make([][]time.Duration, inFlight), time.Now()
	for i := range steps {
		group.Go(func() (err error) {
			steps[i], err = repeat(period, func() error {
				conn := <-idle
				defer func() { idle <- conn }()
				_, err := conn.Write(message)
				if err == nil {
					_, err = conn.Read(make([]byte, 1))
				}
				return err
			})
			return err
		})
	}
	err := group.Wait()
	return figuresOf(slices.Concat(steps...), bytes, time.Since(began)), err
}
