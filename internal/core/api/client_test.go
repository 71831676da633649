package api

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/base/transport"
)

type handshakeKey struct{}

// serve starts a node whose every connection takes some time to be of use.
func serve(t *testing.T, handshake time.Duration, answer http.HandlerFunc) string {
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		r.Context().Value(handshakeKey{}).(*sync.Once).Do(func() { time.Sleep(handshake) })
		if r.URL.Path != HealthPath {
			answer(w, r)
		}
	}))
	server.Config.ConnContext = func(ctx context.Context, _ net.Conn) context.Context {
		return context.WithValue(ctx, handshakeKey{}, new(sync.Once))
	}
	server.Start()
	t.Cleanup(server.Close)
	return server.Listener.Addr().String()
}

func TestLongCallToADistantNodeIsAnswered(t *testing.T) {
	t.Parallel()
	distant := serve(t, probeTimeout+100*time.Millisecond, func(w http.ResponseWriter, _ *http.Request) {
		time.Sleep(4 * probeTimeout)
		_, _ = io.WriteString(w, "{}")
	})
	if err := NewClient(new(transport.Network), []string{distant}).Call(t.Context(), "verify", Nothing{}, new(Nothing)); err != nil {
		t.Fatal(err)
	}
}

func TestLongCallThatWasSentOnOutlivesItsLeader(t *testing.T) {
	t.Parallel()
	var lost atomic.Bool
	leader := serve(t, 0, func(http.ResponseWriter, *http.Request) {
		time.Sleep(searchTimeout + probeTimeout)
		lost.Store(true)
		panic(http.ErrAbortHandler)
	})
	heir := serve(t, 0, func(w http.ResponseWriter, _ *http.Request) {
		if !lost.Load() {
			w.WriteHeader(http.StatusMisdirectedRequest)
		}
		_, _ = io.WriteString(w, "{}")
	})
	if err := NewClient(new(transport.Network), []string{heir, leader}).Call(t.Context(), "verify", Nothing{}, new(Nothing)); err != nil {
		t.Fatal(err)
	}
}
