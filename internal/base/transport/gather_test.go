package transport

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc/credentials"
)

// counted is a connection that counts its writes, and fails them once it is broken.
type counted struct {
	net.Conn
	writes atomic.Int64
	broken atomic.Bool
}

func (c *counted) Write(b []byte) (int, error) {
	if c.writes.Add(1); c.broken.Load() {
		return 0, io.ErrShortWrite
	}
	return c.Conn.Write(b)
}

// secure returns both ends of a connection within TLS.
func secure(tb testing.TB, wrap func(credentials.TransportCredentials) credentials.TransportCredentials, near, far net.Conn) (client, server net.Conn) {
	server, _, err := wrap((&Network{token: "secret"}).eitherWayCredentials()).ServerHandshake(far)
	if err != nil {
		tb.Fatal(err)
	}
	greeted := make(chan error)
	go func() {
		_, err := server.Read(make([]byte, 1))
		greeted <- err
	}()
	if client, _, err = wrap(credentials.NewTLS(uncheckedTLS())).ClientHandshake(tb.Context(), "node", near); err != nil {
		tb.Fatal(err)
	}
	_, err = client.Write([]byte{0})
	if err = errors.Join(err, <-greeted); err != nil {
		tb.Fatal(err)
	}
	tb.Cleanup(func() { _ = errors.Join(near.Close(), far.Close()) })
	return client, server
}

func gathered(c credentials.TransportCredentials) credentials.TransportCredentials { return gathering{c} }

func TestEachWriteWithinTLSIsOneSystemCall(t *testing.T) {
	near, far := net.Pipe()
	below := [2]*counted{{Conn: near}, {Conn: far}}
	var ends [2]net.Conn
	ends[0], ends[1] = secure(t, gathered, below[0], below[1])
	for from, end := range ends {
		for _, size := range []int{writeBufferBytes, 1, recordBytes, recordBytes + 1, 3 * writeBufferBytes} {
			sent, got, before := make([]byte, size), make([]byte, size), below[from].writes.Load()
			rand.Read(sent)
			written := make(chan error)
			go func() {
				_, err := end.Write(sent)
				written <- err
			}()
			_, err := io.ReadFull(ends[1-from], got)
			if err = errors.Join(err, <-written); err != nil || !bytes.Equal(got, sent) {
				t.Fatalf("%d bytes from end %d did not arrive: %v", size, from, err)
			}
			if writes := below[from].writes.Load() - before; writes != 1 {
				t.Errorf("%d bytes from end %d took %d writes", size, from, writes)
			}
		}
	}
}

func TestAGatheredWriteThatFailsEndsTheConnection(t *testing.T) {
	near, far := net.Pipe()
	below := &counted{Conn: near}
	client, _ := secure(t, gathered, below, far)
	below.broken.Store(true)
	if _, err := client.Write(make([]byte, writeBufferBytes)); !errors.Is(err, io.ErrShortWrite) {
		t.Errorf("the write gave %v", err)
	}
	if err := near.SetDeadline(time.Time{}); err == nil {
		t.Error("the connection is still open")
	}
}

func TestClosingBreaksOffAGatheredWriteThatNobodyReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		near, far := net.Pipe()
		client, _ := secure(t, gathered, near, far)
		began, written := time.Now(), make(chan error)
		go func() {
			_, err := client.Write(make([]byte, writeBufferBytes))
			written <- err
		}()
		synctest.Wait()
		if closed, err := client.Close(), <-written; closed != nil || err == nil || time.Since(began) > 0 {
			t.Errorf("after %v, closing gave %v and the write %v", time.Since(began), closed, err)
		}
	})
}

// BenchmarkBulkWithinTLS gives the CPU time of both ends.
func BenchmarkBulkWithinTLS(b *testing.B) {
	cpu := func() time.Duration {
		var usage syscall.Rusage
		_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
		return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
	}
	for _, gathers := range []bool{false, true} {
		b.Run(fmt.Sprint("gathered=", gathers), func(b *testing.B) {
			listener, err := new(Network).Listen(b.Context(), "127.0.0.1:0")
			if err != nil {
				b.Fatal(err)
			}
			defer listener.Close()
			near, dialErr := new(net.Dialer).DialContext(b.Context(), "tcp", listener.Addr().String())
			far, err := listener.Accept()
			if err = errors.Join(dialErr, err); err != nil {
				b.Fatal(err)
			}
			client, server := secure(b, func(c credentials.TransportCredentials) credentials.TransportCredentials {
				if gathers {
					return gathering{c}
				}
				return c
			}, near, far)
			go func() { _, _ = io.Copy(io.Discard, client) }()
			content, before := make([]byte, writeBufferBytes), cpu()
			for b.Loop() {
				if _, err := server.Write(content); err != nil {
					b.Fatal(err)
				}
			}
			b.ReportMetric((cpu()-before).Seconds()*1e3/(float64(b.N)*writeBufferBytes/1e6), "CPU-ms/MB")
		})
	}
}
