package gateway

import (
	"context"
	"encoding/json"
	"net/http"
	"sync"
	"time"

	"github.com/tidemark/tidemark/internal/record"
	"github.com/tidemark/tidemark/internal/wire"
)

const upgraded = "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: " + wire.Protocol + "\r\n\r\n"

// keptReplyBytes is the largest reply buffer that a stream uses again.
const keptReplyBytes = 1 << 20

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
		g.receive(&stream{link: wire.NewLink(conn), tables: map[*record.Table]uint64{}})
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
		request, err := s.link.Receive(wire.MaxRequestBytes)
		if err != nil {
			return
		}
		if len(arrived) == 0 {
			now = time.Now()
		}
		if len(request) > 0 {
			arrived = append(arrived, newTxn(request, s, now))
		}
		if !s.link.Ready() {
			g.submit(arrived...)
			clear(arrived)
			arrived = arrived[:0]
		}
	}
}

func (s *stream) answer(t *txn) {
	s.mu.Lock()
	defer s.mu.Unlock()
	m := s.reply[:0]
	if t.failure != nil {
		m = m.Number(wire.ReplyError).Number(t.id).Text(t.failure.Code).Text(t.failure.Message)
	} else {
		position := t.outcome.Position
		m = m.Number(wire.ReplyResult).Number(t.id).Text(string(t.side))
		m = m.Number(position.Commit).Number(uint64(position.Index)).Count(len(t.ops))
		for i := 0; i < len(t.ops) && len(m) <= wire.MaxUnsentBytes; i++ {
			m = m.Number(s.number(t.ops[i].Table)).Bytes(t.outcome.Rows[i])
		}
	}
	if s.send(m); cap(m) <= keptReplyBytes {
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
		s.send(wire.Message{}.Number(wire.ReplyTable).Number(n).Bytes(definition))
	}
	return n
}

// send drops a client that does not keep up, so that it waits for no lost reply.
func (s *stream) send(m wire.Message) {
	if err := s.link.Send(m); err != nil {
		s.link.Close()
	}
}
