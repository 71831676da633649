package wal

import (
	"errors"
	"net"
	"os"
	"syscall"
	"time"

	"github.com/tidemark/tidemark/internal/connector/postgres/silence"
)

const (
	// A read of less than eagerBytes, or none within eagerWait, has caught up with the server.
	eagerBytes = 16 << 10
	eagerWait  = time.Millisecond
	shortRest  = 500 * time.Microsecond

	loopbackWindowBytes = 64 << 10
	loopbackRest        = 10 * time.Millisecond
	// From busyBytesPerSecond on, a rest lasts until about restBytes have gathered,
	// which the server's socket can hold.
	busyBytesPerSecond = 4 << 20
	restBytes          = 1 << 20
	longestRest        = 40 * time.Millisecond

	// A network link is near if one of its first pings shows that nearWindowBytes can carry all that the server can decode.
	pings           = 5
	nearRoundTrip   = 5 * time.Millisecond
	nearWindowBytes = 416 << 10 // Linux doubles it, but first cuts it to net.core.rmem_max
	// A near link rests longer, since more of each burst goes as small packets.
	nearRestBytes, nearLongestRest = 2 << 20, 70 * time.Millisecond
	// A near link is read for fillTime at once. It has caught up if the last message
	// took under freshness longer to arrive than the quickest of the last quickestLife.
	fillTime     = 2 * time.Millisecond
	freshness    = 5 * time.Millisecond
	quickestLife = 10 * time.Second
)

// pacedConn reads a socket in bursts, and rests whenever it has caught up. It
// lies beneath TLS, whose reads return one message each.
//
// The server sends each message by itself, and a send that makes a packet costs it
// more than decoding does. A small window that stays shut during a long rest turns
// most sends into appends to the server's own buffer. A distant link is left as it is,
// since the window would bound its rate. See journal/postgres-a-shut-window.md.
type pacedConn struct {
	net.Conn
	// loopback is nil on any other link.
	loopback syscall.RawConn
	near     bool
	// drained is called whenever all that has arrived has been read. Until it
	// is set, reads are plain.
	drained func() error

	buffer, unread []byte
	// A burst is what has arrived since caughtUp. The next may start at due.
	burstBytes int
	// sent is when the server sent the last message that has been taken, by its own clock, and filled when that had arrived.
	sent, filled time.Time
	// quickest is the least difference of the two since quickestAt.
	quickest      time.Duration
	quickestAt    time.Time
	caughtUp, due time.Time
}

func newPacedConn(conn net.Conn) (net.Conn, error) {
	paced := &pacedConn{Conn: conn}
	if tcp, ok := silence.Under[*net.TCPConn](conn); ok && tcp.RemoteAddr().(*net.TCPAddr).IP.IsLoopback() {
		raw, err := tcp.SyscallConn()
		if err = errors.Join(err, tcp.SetReadBuffer(loopbackWindowBytes)); err != nil {
			return nil, errors.Join(err, conn.Close())
		}
		paced.loopback = raw
	}
	return paced, nil
}

// measure bounds the window of a network link if one of a few pings shows that it is near.
func (c *pacedConn) measure(ping func() error) error {
	tcp, ok := silence.Under[*net.TCPConn](c.Conn)
	for try := 0; ok && c.loopback == nil && try < pings; try++ {
		began := time.Now()
		if err := ping(); err != nil {
			return err
		}
		if c.near = time.Since(began) <= nearRoundTrip; c.near {
			return tcp.SetReadBuffer(nearWindowBytes)
		}
	}
	return nil
}

// NetConn is for silence.Under.
func (c *pacedConn) NetConn() net.Conn { return c.Conn }

func (c *pacedConn) Read(p []byte) (int, error) {
	if c.drained == nil {
		return c.Conn.Read(p)
	}
	if len(c.unread) == 0 {
		if err := c.drained(); err != nil {
			return 0, err
		}
		if c.near && c.fresh() {
			c.catchUp()
		}
		if err := c.sleepUntil(c.due); err != nil {
			return 0, err
		}
		if err := c.fill(); len(c.unread) == 0 {
			return 0, err // otherwise the next read meets it again
		}
	}
	n := copy(p, c.unread)
	c.unread = c.unread[n:]
	return n, nil
}

// sleepUntil keeps Go's poller asleep too. Over loopback, the server would pay for waking it with each message.
func (c *pacedConn) sleepUntil(due time.Time) error {
	if c.loopback == nil || time.Until(due) <= 0 {
		time.Sleep(time.Until(due))
		return nil
	}
	err := c.wakeAt(loopbackWindowBytes)
	time.Sleep(time.Until(due))
	return errors.Join(err, c.wakeAt(1))
}

// wakeAt sets how much has to arrive for the socket to count as readable.
func (c *pacedConn) wakeAt(bytes int) (err error) {
	failure := c.loopback.Control(func(fd uintptr) {
		err = syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_RCVLOWAT, bytes)
	})
	return errors.Join(failure, err)
}

// fill takes all of a burst that fits, so that a small window does not make small batches.
func (c *pacedConn) fill() error {
	if c.buffer == nil {
		c.buffer = make([]byte, 2*restBytes)
	}
	if c.unread = c.buffer[:0]; c.near {
		return c.fillNear()
	}
	for deadline := (time.Time{}); len(c.buffer)-len(c.unread) >= eagerBytes; deadline = time.Now().Add(eagerWait) {
		if err := c.SetReadDeadline(deadline); err != nil {
			return err
		}
		n, err := c.Conn.Read(c.buffer[len(c.unread):])
		c.unread, c.burstBytes = c.buffer[:len(c.unread)+n], c.burstBytes+n
		if err != nil && (deadline.IsZero() || !errors.Is(err, os.ErrDeadlineExceeded)) {
			return err
		}
		if n < eagerBytes {
			c.catchUp()
			break
		}
	}
	return nil
}

// fillNear takes what arrives within fillTime of the first byte.
func (c *pacedConn) fillNear() error {
	for deadline := (time.Time{}); len(c.unread) < len(c.buffer); {
		if err := c.SetReadDeadline(deadline); err != nil {
			return err
		}
		n, err := c.Conn.Read(c.buffer[len(c.unread):])
		c.unread, c.burstBytes = c.buffer[:len(c.unread)+n], c.burstBytes+n
		if errors.Is(err, os.ErrDeadlineExceeded) && !deadline.IsZero() {
			break
		} else if err != nil {
			return err
		}
		if deadline.IsZero() {
			deadline = time.Now().Add(fillTime)
		}
	}
	c.filled = time.Now()
	return nil
}

// fresh reports whether the last message came without waiting in a buffer. The size of a
// read cannot tell: a small one may be the end of a window, or all that a slow link carries.
func (c *pacedConn) fresh() bool {
	if c.sent.IsZero() {
		return false
	}
	took := c.filled.Sub(c.sent)
	if took < c.quickest || c.filled.Sub(c.quickestAt) > quickestLife {
		c.quickest, c.quickestAt = took, c.filled
	}
	return took < c.quickest+freshness
}

// catchUp ends a burst.
func (c *pacedConn) catchUp() {
	now := time.Now()
	c.due = now.Add(c.rest(now.Sub(c.caughtUp)))
	c.burstBytes, c.caughtUp = 0, now
}

func (c *pacedConn) rest(period time.Duration) time.Duration {
	bytesPerSecond := float64(c.burstBytes) / period.Seconds()
	switch {
	case c.loopback == nil && (!c.near || bytesPerSecond < busyBytesPerSecond):
		return shortRest
	case c.near:
		return min(time.Duration(nearRestBytes/bytesPerSecond*float64(time.Second)), nearLongestRest)
	case bytesPerSecond >= busyBytesPerSecond:
		return min(time.Duration(restBytes/bytesPerSecond*float64(time.Second)), longestRest)
	}
	return loopbackRest
}
