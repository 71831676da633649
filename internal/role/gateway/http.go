package gateway

import (
	"encoding/json"
	"io"
	"net/http"
	"strconv"
	"time"

	"github.com/tidemark/tidemark/internal/base/wire"
	"github.com/tidemark/tidemark/internal/core/api"
)

// endpoint is a handler that returns its error for others to write.
type endpoint func(http.ResponseWriter, *http.Request) *wire.Error

func (e endpoint) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("Content-Type", "application/json")
	if err := e(w, r); err != nil {
		refuse(w, r, err)
	}
}

// refuse answers first, and then reads what is left of the request. Most clients
// read no answer until they have sent all, and would see only a broken connection.
func refuse(w http.ResponseWriter, r *http.Request, failure *wire.Error) {
	text, _ := json.Marshal(wire.ErrorBody{Error: failure}) // Plain data cannot fail.
	conn := http.NewResponseController(w)
	_ = conn.EnableFullDuplex() // A client that has gone cannot be told.
	w.Header().Set("Content-Length", strconv.Itoa(len(text)+1))
	w.WriteHeader(failure.Status())
	_, _ = w.Write(append(text, '\n'))
	if conn.Flush() == nil && conn.SetReadDeadline(time.Now().Add(wire.ReceiveTimeout)) == nil {
		_, _ = io.CopyN(io.Discard, r.Body, 2*wire.MaxRequestBytes)
		_ = r.Body.Close()
	}
}

// reply has no error to give: a client that has gone cannot be told.
func reply(w http.ResponseWriter, body any) { _ = json.NewEncoder(w).Encode(body) }

func (g *gateway) handler() http.Handler {
	mux := http.NewServeMux()
	mux.Handle("POST /v1/txn", endpoint(g.serveTxn))
	mux.Handle("GET "+wire.StreamPath, endpoint(g.serveStream))
	mux.Handle("POST /v1/numbers", endpoint(g.serveNumbers))
	mux.Handle("GET /v1/route", endpoint(g.serveRoute))
	mux.Handle("GET /v1/tables", endpoint(g.listTables))
	mux.Handle("GET /v1/tables/{name}", endpoint(g.showTable))
	mux.Handle("PUT /v1/tables/{name}", endpoint(g.createTable))
	mux.Handle("GET /metrics", g.meter.handler())
	mux.HandleFunc(api.HealthPath, func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, "ok\n") })
	return mux
}

// waiter is closed once its transaction has its answer.
type waiter chan struct{}

func (w waiter) answer(*txn) { close(w) }

func (g *gateway) serveTxn(w http.ResponseWriter, r *http.Request) *wire.Error {
	body, counted, failure := g.readBody(w, r, wire.MaxRequestBytes)
	if failure != nil {
		return failure
	}
	request, err := requestOfJSON(body)
	if err != nil {
		g.accepted.free(counted)
		return badRequest(err)
	}
	answered := make(waiter)
	t := newTxn(request, counted, answered, time.Now())
	g.submit(t)
	if <-answered; t.failure == nil {
		writeResult(w, t)
	}
	g.returned.giveBack(t.returnedBytes)
	return t.failure
}
