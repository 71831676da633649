package gateway

import (
	"errors"
	"io"
	"net/http"
	"time"

	"github.com/tidemark/tidemark/internal/base/wire"
)

// A request or a reply of up to smallBodyBytes is not worth a deadline.
const smallBodyBytes = 64 << 10

// readBody counts the body among the accepted bytes before it reads it. Unless it fails, the caller must free them.
func (g *gateway) readBody(w http.ResponseWriter, r *http.Request, maxBytes int) (body []byte, counted int, failure *wire.Error) {
	tooLarge := func() *wire.Error {
		return wire.Errorf(wire.CodeTooLarge, "the body is over the limit of %d bytes", maxBytes)
	}
	if r.ContentLength > int64(maxBytes) {
		return nil, 0, tooLarge()
	}
	if r.ContentLength < 0 || r.ContentLength > smallBodyBytes {
		_ = http.NewResponseController(w).SetReadDeadline(time.Now().Add(wire.ReceiveTimeout)) // Every connection of the server has deadlines.
	}
	size := int(r.ContentLength)
	if size < 0 {
		size = 4 << 10
	}
	for ; ; size = min(2*size, maxBytes+1) {
		if !g.accepted.grow(counted, bytesOfRequest(size)) {
			failure = outOfMemory()
			break
		}
		counted, body = bytesOfRequest(size), append(make([]byte, 0, size+1), body...)
		n, err := fillFrom(r.Body, body[len(body):size+1])
		if body = body[:len(body)+n]; len(body) > maxBytes {
			failure = tooLarge()
		} else if errors.Is(err, io.EOF) {
			return body, counted, nil
		} else if err != nil {
			failure = wire.Errorf(wire.CodeInvalid, "read the body: %v", err)
		}
		if failure != nil {
			break
		}
	}
	g.accepted.free(counted)
	return nil, 0, failure
}

// fillFrom is io.ReadFull, but tells the end of a body from one that was cut short.
func fillFrom(r io.Reader, b []byte) (n int, err error) {
	for n < len(b) && err == nil {
		var more int
		more, err = r.Read(b[n:])
		n += more
	}
	return n, err
}

// writeResult sends a transaction's rows as JSON, a piece at a time: a row can grow sixfold in that form.
func writeResult(w http.ResponseWriter, t *txn) {
	var failure error
	spill := func(text []byte) []byte {
		if len(text) <= smallBodyBytes {
			return text
		} else if failure == nil {
			failure = wire.WritePromptly(w, http.NewResponseController(w), text, t.returnedBytes)
		}
		return text[:0]
	}
	text := append(make([]byte, 0, 1024), `{"results":[`...)
	for i := 0; i < len(t.ops) && failure == nil; i++ {
		if i > 0 {
			text = append(text, ',')
		}
		text = append(t.ops[i].Table.SpillRowJSON(append(text, `{"row":`...), t.outcome.Rows[i], spill), '}')
	}
	// A client that has gone cannot be told.
	if text = appendResultEnd(text, t); t.returnedBytes <= smallBodyBytes {
		_, _ = w.Write(text)
	} else if failure == nil {
		_ = wire.WritePromptly(w, http.NewResponseController(w), text, t.returnedBytes)
	}
}
