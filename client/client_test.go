package client

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"runtime"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/base/wire"
	"github.com/tidemark/tidemark/internal/core/record"
)

// frozenGateway accepts streams, and then neither answers nor sends heartbeats.
func frozenGateway(t *testing.T) string {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Connection", "Upgrade")
		w.Header().Set("Upgrade", wire.Protocol)
		w.WriteHeader(http.StatusSwitchingProtocols)
		if conn, _, err := http.NewResponseController(w).Hijack(); err == nil {
			defer conn.Close()
			<-t.Context().Done()
		}
	}))
	t.Cleanup(server.Close)
	return server.URL
}

func expect(t *testing.T, err error, code, applied string) {
	t.Helper()
	if failure, _ := errors.AsType[*Error](err); failure == nil || failure.Code != code || failure.Applied != applied {
		t.Errorf("got %#v, want %s with applied %q", err, code, applied)
	}
}

func TestUnansweredTransactionsSayWhatIsKnown(t *testing.T) {
	c, err := Dial(t.Context(), Config{Gateways: []string{frozenGateway(t)}})
	if err != nil {
		t.Fatal(err)
	}
	read := make(chan error, 1)
	c.Submit([]Op{Get("t", 1)}, func(_ Result, err error) { read <- err })
	_, err = c.Do(t.Context(), Delete("t", 1))
	if expect(t, err, CodeUnknown, AppliedUnknown); !errors.Is(err, errSilent) {
		t.Errorf("the cause is %v", err)
	}
	expect(t, <-read, CodeUnavailable, AppliedNo)

	ended, cancel := context.WithCancel(t.Context())
	cancel()
	_, err = c.Do(ended, Delete("t", 1))
	expect(t, err, CodeUnavailable, AppliedNo)
	c.Close()
	_, err = c.Do(t.Context(), Delete("t", 1))
	expect(t, err, CodeUnavailable, AppliedNo)
}

func TestDialSaysWhyItFails(t *testing.T) {
	other := httptest.NewServer(http.NotFoundHandler())
	defer other.Close()
	for url, cause := range map[string]string{other.URL: "404", other.Listener.Addr().String(): "http or https"} {
		if _, err := Dial(t.Context(), Config{Gateways: []string{url}}); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("%s gave %v", url, err)
		}
	}
}

// FuzzReply demands that a reply either answers its call once or is refused.
func FuzzReply(f *testing.F) {
	row := record.NewRow(record.IntValue(1))
	result := wire.Message{}.Number(wire.ReplyResult).Number(1).Text("source").Number(5).Number(0).Count(1).Number(0).Bytes(row)
	for _, typ := range []string{"int64", "uuid", "timestamp", "array", "date"} {
		f.Add(`{"columns":[{"name":"a","type":"`+typ+`"}]}`, []byte(result))
	}
	f.Add("{}", []byte(wire.Message{}.Number(wire.ReplyError).Number(1).Text(CodeExists).Text("it does")))
	f.Fuzz(func(t *testing.T, table string, reply []byte) {
		answers := 0
		s := &stream{tables: map[uint64]*record.Table{}, calls: map[uint64]*call{1: {done: func(result Result, _ error) {
			answers++
			for _, row := range result.Rows {
				row.Map()
			}
		}}}}
		if s.deliver(wire.Message{}.Number(wire.ReplyTable).Number(0).Text(table)) != nil {
			return
		}
		if err := s.deliver(reply); answers+len(s.calls) != 1 || err != nil && answers > 0 {
			t.Fatalf("%d answers, %d calls left, and %v", answers, len(s.calls), err)
		}
	})
}

func TestCallbackThatSubmitsAgainDoesNotRunWithinSubmit(t *testing.T) {
	c, err := Dial(t.Context(), Config{Gateways: []string{frozenGateway(t)}})
	if err != nil {
		t.Fatal(err)
	}
	c.Close() // so no gateway is connected
	const tries = 1000
	depth := make(chan int, 1)
	var try func(n int)
	try = func(n int) {
		c.Submit([]Op{Delete("t", 1)}, func(_ Result, err error) {
			if expect(t, err, CodeUnavailable, AppliedNo); n < tries {
				try(n + 1)
			} else {
				depth <- runtime.Callers(0, make([]uintptr, tries))
			}
		})
	}
	if try(1); <-depth == tries {
		t.Error("the stack grows with each try")
	}
}
