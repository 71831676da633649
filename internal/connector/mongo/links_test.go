package mongo

import (
	"net"
	"strings"
	"sync/atomic"
	"time"

	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
)

// link is a proxy between a fixture's side and one process.
type link struct {
	// delay is added to each reply.
	delay atomic.Int64
	// The connections up to number silenced pass nothing more, and stay open.
	made, silenced atomic.Int64
}

// linkTo puts one in the fixture's URL.
func (f *fixture) linkTo(p *mongotest.Process) *link {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	f.ok(err)
	f.Cleanup(func() { _ = listener.Close() })
	f.config.URL = strings.Replace(f.config.URL, p.Addr, listener.Addr().String(), 1)
	l := new(link)
	go func() {
		for {
			client, err := listener.Accept()
			if err != nil {
				return
			}
			server, err := net.Dial("tcp", p.Addr)
			if err != nil {
				_ = client.Close()
				continue
			}
			number := l.made.Add(1)
			go l.pass(number, client, server, new(atomic.Int64))
			go l.pass(number, server, client, &l.delay)
		}
	}()
	return l
}

func (l *link) pass(number int64, from, to net.Conn, delay *atomic.Int64) {
	type piece struct {
		due  time.Time
		data []byte
	}
	line := make(chan piece, 1024)
	defer close(line)
	go func() {
		defer to.Close()
		for p := range line {
			time.Sleep(time.Until(p.due))
			_, _ = to.Write(p.data) // the other direction notices a connection that has ended
		}
	}()
	for {
		buffer := make([]byte, 16<<10)
		n, err := from.Read(buffer)
		if err != nil {
			return
		}
		if number > l.silenced.Load() {
			line <- piece{time.Now().Add(time.Duration(delay.Load())), buffer[:n]}
		}
	}
}
