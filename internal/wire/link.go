package wire

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/tidemark/tidemark/internal/chansync"
)

const (
	// HeartbeatPeriod is the longest that a working link stays silent.
	HeartbeatPeriod = 200 * time.Millisecond
	// MaxUnsentBytes bounds what waits to be written, and so any one message.
	MaxUnsentBytes = 256 << 20

	lengthBytes     = 4
	readBufferBytes = 128 << 10
	// keptBufferBytes is the largest write buffer that is used again.
	keptBufferBytes = 4 << 20
	// After a write of busyMessages or more, the next waits until busySpacing
	// has passed. Fewer, larger writes save much CPU, and a quiet link never waits.
	busyMessages = 4
	busySpacing  = 250 * time.Microsecond
)

// Errors of Send. In either case no part of the message is ever written.
var (
	ErrClosed = errors.New("the connection has closed")
	ErrFull   = errors.New("the other end is not reading fast enough")
)

// Link carries messages over one connection. Any goroutine may Send or Close,
// and one at a time may Receive.
type Link struct {
	conn   io.ReadWriteCloser
	reader *bufio.Reader
	wake   chansync.Signal

	mu     sync.Mutex
	unsent []byte
	// waiting counts the messages in unsent.
	waiting int
	closed  bool
}

// NewLink takes over a connection.
func NewLink(conn io.ReadWriteCloser) *Link {
	l := &Link{conn: conn, reader: bufio.NewReaderSize(conn, readBufferBytes), wake: chansync.NewSignal()}
	go l.write()
	return l
}

// Send queues a copy of a message. It never blocks.
func (l *Link) Send(message []byte) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.closed {
		return ErrClosed
	}
	if len(l.unsent)+len(message) > MaxUnsentBytes {
		return ErrFull
	}
	if l.waiting++; l.waiting == 1 {
		l.wake.Raise()
	}
	l.unsent = append(binary.BigEndian.AppendUint32(l.unsent, uint32(len(message))), message...)
	return nil
}

// write sends whatever has gathered during the last write.
func (l *Link) write() {
	defer l.Close()
	heartbeat := time.NewTicker(HeartbeatPeriod)
	defer heartbeat.Stop()
	var batch []byte
	for {
		select {
		case <-l.wake:
		case <-heartbeat.C:
			_ = l.Send(nil) // A link that cannot take it is closed, or not silent.
			continue
		}
		l.mu.Lock()
		batch, l.unsent = l.unsent, batch[:0]
		closed, busy := l.closed, l.waiting >= busyMessages
		l.waiting = 0
		l.mu.Unlock()
		if closed {
			return
		}
		began := time.Now()
		if _, err := l.conn.Write(batch); err != nil {
			return
		}
		if busy {
			time.Sleep(busySpacing - time.Since(began))
		}
		if cap(batch) > keptBufferBytes {
			batch = nil
		}
	}
}

// Receive returns the next message, which the caller may keep, and which is
// empty for a heartbeat. After an error the link is of no further use.
func (l *Link) Receive(maxBytes int) ([]byte, error) {
	header, err := l.reader.Peek(lengthBytes)
	if err != nil {
		return nil, err
	}
	size := int(binary.BigEndian.Uint32(header))
	if size > maxBytes {
		return nil, fmt.Errorf("a message of %d bytes is over the limit of %d", size, maxBytes)
	}
	if _, err := l.reader.Discard(lengthBytes); err != nil {
		return nil, err
	}
	message := make([]byte, size)
	_, err = io.ReadFull(l.reader, message)
	return message, err
}

// Ready reports whether Receive would return without waiting.
func (l *Link) Ready() bool {
	buffered, _ := l.reader.Peek(l.reader.Buffered())
	return len(buffered) >= lengthBytes && len(buffered)-lengthBytes >= int(binary.BigEndian.Uint32(buffered))
}

// Close drops what has not been written, and ends a Receive under way.
func (l *Link) Close() {
	l.mu.Lock()
	l.closed = true
	l.wake.Raise()
	l.mu.Unlock()
	_ = l.conn.Close()
}
