package gateway

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/base/wire"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// beginRead asks for the first account so many times, and returns once the reply has begun.
func (r *rig) beginRead(times int) *http.Response {
	const get = `{"op":"get","table":"accounts","key":[1]}`
	body := `{"ops":[` + strings.Repeat(get+",", times-1) + get + `]}`
	conn := r.beginPost(len(body))
	r.must(conn.(*net.TCPConn).SetReadBuffer(64 << 10))
	_, err := io.WriteString(conn, body)
	r.must(err)
	response, err := http.ReadResponse(bufio.NewReader(conn), nil)
	r.must(err)
	return response
}

func TestSlowReadersOfLargeRepliesHoldUpNoSmallTransaction(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.do(client.Put("accounts", client.Values{"note": strings.Repeat("x", 11<<20)}, 1), client.Put("accounts", client.Values{"balance": 0}, 2))
	var readers sync.WaitGroup
	defer readers.Wait()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	// Readers come until one is refused. Each goes just fast enough to be kept.
	for {
		refusal := make(chan string, 1)
		readers.Go(func() {
			response := r.beginRead(4) //nolint:bodyclose // That would read the rest. The connection is closed.
			if response.StatusCode != http.StatusOK {
				text, _ := io.ReadAll(response.Body)
				refusal <- string(text)
				return
			}
			refusal <- ""
			for err := error(nil); err == nil; err = retry.Sleep(ctx, 20*time.Millisecond) {
				_, _ = io.CopyN(io.Discard, response.Body, 64<<10)
			}
		})
		for len(refusal) == 0 {
			r.do(deposit(2))
			time.Sleep(time.Millisecond)
		}
		if text := <-refusal; strings.Contains(text, wire.CodeOverloaded) {
			return
		} else if text != "" {
			t.Fatalf("a reader got %s", text)
		}
	}
}

// stalledReply is a client that has stopped reading.
type stalledReply struct {
	http.ResponseWriter
	stalled chan<- int
	resume  <-chan struct{}
}

func (stalledReply) SetWriteDeadline(time.Time) error { return nil }

func (s stalledReply) Write(text []byte) (int, error) {
	s.stalled <- cap(text)
	<-s.resume
	return 0, errors.New("the client has gone")
}

func TestStalledReadersOfWideRowsHoldLittleAndKeepNobodyWaiting(t *testing.T) {
	t.Parallel()
	const readers = 8
	stalled, resume := make(chan int, readers), make(chan struct{})
	defer close(resume)
	table := &record.Table{Columns: []record.Column{{Name: "note", Type: record.Text}}}
	row := record.NewRow(record.Value{State: record.Present, Bytes: bytes.Repeat([]byte{1}, 4<<20)})
	wide := &txn{ops: side.Txn{{Table: table}}, outcome: side.Outcome{Rows: []record.Row{row}}, returnedBytes: len(row)}
	for range readers {
		go writeResult(stalledReply{stalled: stalled, resume: resume}, wide)
	}
	for range readers {
		if held := <-stalled; held > 2<<20 {
			t.Errorf("a reader holds %d bytes of text", held)
		}
	}
}

func TestWideRowIsSentWhole(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	note := strings.Repeat("é\x01\"𝄞", 100_001)
	r.do(client.Put("accounts", client.Values{"note": note}, 1))
	response := r.beginRead(2)
	defer response.Body.Close()
	var reply struct {
		Results []struct{ Row struct{ Note string } }
	}
	r.must(json.NewDecoder(response.Body).Decode(&reply))
	if len(reply.Results) != 2 || reply.Results[0].Row.Note != note || reply.Results[1].Row.Note != note {
		t.Error("the rows came back changed")
	}
}
