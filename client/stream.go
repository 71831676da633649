package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/base/wire"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

const (
	dialTimeout = 3 * time.Second
	redialPause = 100 * time.Millisecond
	// A gateway that has missed quietBeats heartbeats gets no new transactions
	// while another answers. After lostBeats its connection is closed.
	quietBeats = 3
	lostBeats  = 15
	// maxCalls bounds the transactions that await one gateway's answer.
	maxCalls = 1 << 19
)

var errSilent = errors.New("it stopped answering")

// gateway is one of the client's gateways.
type gateway struct {
	client *Client
	url    string
	// stream is nil while there is no connection.
	stream atomic.Pointer[stream]
}

func (g *gateway) keepConnected(ctx context.Context, firstTry chan<- error) {
	_ = retry.Pace{First: redialPause, Longest: redialPause}.Until(ctx, func() (bool, error) {
		s, err := g.connect(ctx)
		g.stream.Store(s)
		if firstTry != nil {
			firstTry <- err
			firstTry = nil
		}
		if err == nil {
			cause := fmt.Errorf("lost gateway %s: %w", g.url, s.run(ctx))
			g.stream.Store(nil)
			for _, call := range s.drain() {
				g.client.abandon(call, cause)
			}
		}
		return false, nil
	})
}

func (g *gateway) connect(ctx context.Context) (*stream, error) {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, g.url+wire.StreamPath, nil)
	if err != nil {
		return nil, err
	}
	request.Header.Set("Connection", "Upgrade")
	request.Header.Set("Upgrade", wire.Protocol)
	response, err := g.client.http.Do(request)
	if err != nil {
		return nil, lost(false, err)
	}
	conn, upgraded := response.Body.(io.ReadWriteCloser)
	if response.StatusCode != http.StatusSwitchingProtocols || !upgraded {
		defer response.Body.Close()
		return nil, fmt.Errorf("%s: %w", g.url, refusal(response, false))
	}
	return newStream(conn), nil
}

// stream is one connection to a gateway.
type stream struct {
	link        *wire.Link
	missedBeats atomic.Int32
	// tables are those that the gateway has defined. Only run uses them.
	tables map[uint64]*record.Table

	mu    sync.Mutex
	calls map[uint64]*call
}

func newStream(conn io.ReadWriteCloser) *stream {
	s := &stream{calls: map[uint64]*call{}, tables: map[uint64]*record.Table{}}
	s.link = wire.NewLink(heard{conn, &s.missedBeats})
	return s
}

// heard takes any bytes for a heartbeat, since none can come in the middle of a reply.
type heard struct {
	io.ReadWriteCloser
	missedBeats *atomic.Int32
}

func (h heard) Read(b []byte) (int, error) {
	n, err := h.ReadWriteCloser.Read(b)
	if n > 0 {
		h.missedBeats.Store(0)
	}
	return n, err
}

func (s *stream) quiet() bool { return s.missedBeats.Load() >= quietBeats }

// send takes charge of a call, unless it fails.
func (s *stream) send(call *call) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.calls) >= maxCalls {
		return wire.ErrFull
	}
	if err := s.link.Send(call.request); err != nil {
		return err
	}
	if s.calls[call.id] = call; call.writes {
		call.request = nil
	}
	return nil
}

// drain closes the stream and returns the calls that it did not answer.
func (s *stream) drain() map[uint64]*call {
	s.link.Close()
	s.mu.Lock()
	defer s.mu.Unlock()
	calls := s.calls
	s.calls = nil
	return calls
}

// run delivers replies until the stream fails.
func (s *stream) run(ctx context.Context) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer context.AfterFunc(ctx, s.link.Close)()
	go func() { cancel(s.watch(ctx)) }()
	for {
		message, err := s.link.Receive(wire.MaxUnsentBytes)
		if err == nil && len(message) > 0 {
			err = s.deliver(message)
		}
		if err != nil {
			cancel(err)
			return context.Cause(ctx)
		}
		s.missedBeats.Store(0)
	}
}

// watch counts ticks and reads no clock, so that a pause of this process is not
// taken for the gateway's.
func (s *stream) watch(ctx context.Context) error {
	ticker := time.NewTicker(wire.HeartbeatPeriod)
	defer ticker.Stop()
	for s.missedBeats.Add(1) <= lostBeats {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-ticker.C:
		}
	}
	return errSilent
}

func (s *stream) deliver(message []byte) error {
	d := wire.Decode(message)
	kind, id := d.Number(), d.Number()
	var result Result
	var failure error
	switch kind {
	case wire.ReplyTable:
		s.tables[id] = &record.Table{}
		return json.Unmarshal(d.Bytes(), s.tables[id])
	case wire.ReplyResult:
		result.Side = string(d.Bytes())
		result.Position = side.Position{Commit: d.Number(), Index: uint32(d.Number())}.String()
		result.Rows = make([]Row, d.Count())
		for i := range result.Rows {
			if result.Rows[i] = (Row{table: s.tables[d.Number()], packed: d.Bytes()}); result.Rows[i].table == nil {
				return errors.New("a reply names a table that was not defined")
			}
		}
	case wire.ReplyError:
		failure = fromWire(wire.Errorf(string(d.Bytes()), "%s", d.Bytes()))
	default:
		return fmt.Errorf("a reply is of unknown kind %d", kind)
	}
	if err := d.Err(); err != nil {
		return err
	}
	s.mu.Lock()
	call := s.calls[id]
	delete(s.calls, id)
	s.mu.Unlock()
	if call == nil {
		return errors.New("a reply answers no request")
	}
	call.done(result, failure)
	return nil
}
