package gateway

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/tidemark/tidemark/internal/base/wire"
	"github.com/tidemark/tidemark/internal/core/record"
)

const upgraded = "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: " + wire.Protocol + "\r\n\r\n"

// keptReplyBytes is the largest reply buffer that a stream uses again.
const keptReplyBytes = 128 << 10

// stream is one client's connection in the binary form.
type stream struct {
	link *wire.Link

	mu sync.Mutex
	// tables numbers those that the client has been told of.
	tables map[*record.Table]uint64
	reply  wire.Message
}

func (g *gateway) serveStream(w http.ResponseWriter, r *http.Request) *wire.Error {
	if asked := r.Header.Get("Upgrade"); asked != wire.Protocol {
		return wire.Errorf(wire.CodeInvalid, "this gateway upgrades to %s, not to %.32q", wire.Protocol, asked)
	}
	conn, _, err := http.NewResponseController(w).Hijack()
	if err != nil {
		return wire.Errorf(wire.CodeInvalid, "a stream needs HTTP/1.1: %v", err)
	}
	defer conn.Close()
	if _, err := conn.Write([]byte(upgraded)); err == nil {
		g.receive(&stream{link: wire.NewGatewayLink(conn, g.returned.giveBack), tables: map[*record.Table]uint64{}})
	}
	return nil
}

// receive submits together the requests that arrived together.
func (g *gateway) receive(s *stream) {
	defer s.link.Close()
	defer context.AfterFunc(g.life, s.link.Close)()
	var arrived []*txn
	var now time.Time
	for {
		request, err := g.nextRequest(s)
		if len(arrived) == 0 {
			now = time.Now()
		}
		if len(request) > 0 {
			arrived = append(arrived, newTxn(request, bytesOfRequest(len(request)), s, now))
		}
		if err != nil || !s.link.Ready() || len(arrived) == maxBatchTxns {
			g.submit(arrived...)
			clear(arrived)
			arrived = arrived[:0]
		}
		if err != nil {
			return
		}
	}
}

// nextRequest returns a request that it has counted among the accepted bytes. It
// returns none for a heartbeat, or for one that it has refused from its id alone.
func (g *gateway) nextRequest(s *stream) ([]byte, error) {
	size, err := s.link.Next(wire.MaxRequestBytes)
	if err != nil || size == 0 {
		return nil, err
	}
	if g.accepted.grow(0, bytesOfRequest(size)) {
		request, err := s.link.Take(size)
		if err != nil {
			g.accepted.free(bytesOfRequest(size))
			return nil, err
		}
		return request, nil
	}
	head, err := s.link.Take(min(size, binary.MaxVarintLen64))
	if err != nil {
		return nil, err
	}
	g.openTxns.Add(1)
	g.finish(newTxn(head, 0, s, time.Time{}), outOfMemory())
	return nil, s.link.Skip(size - len(head))
}

func (s *stream) answer(t *txn) {
	s.mu.Lock()
	defer s.mu.Unlock()
	m := slices.Grow(s.reply[:0], t.returnedBytes+len(t.ops)*opBytes)
	if t.failure != nil {
		m = m.Number(wire.ReplyError).Number(t.id).Text(t.failure.Code).Text(t.failure.Message)
	} else {
		position := t.outcome.Position
		m = m.Number(wire.ReplyResult).Number(t.id).Text(string(t.side))
		m = m.Number(position.Commit).Number(uint64(position.Index)).Count(len(t.ops))
		for i := range t.ops {
			m = m.Number(s.number(t.ops[i].Table)).Bytes(t.outcome.Rows[i])
		}
	}
	if s.send(m, t.returnedBytes); cap(m) <= keptReplyBytes {
		s.reply = m
	}
}

// number returns a table's number, and tells the client of it the first time.
func (s *stream) number(table *record.Table) uint64 {
	n, told := s.tables[table]
	if !told {
		n = uint64(len(s.tables))
		s.tables[table] = n
		definition, _ := json.Marshal(record.Table{Name: table.Name, Columns: table.Columns}) // Plain data cannot fail.
		s.send(wire.Message{}.Number(wire.ReplyTable).Number(n).Bytes(definition), 0)
	}
	return n
}

// send drops a client that does not keep up, so that it waits for no lost reply.
func (s *stream) send(m wire.Message, heldBytes int) {
	if err := s.link.SendHolding(m, heldBytes); err != nil {
		s.link.Close()
	}
}
