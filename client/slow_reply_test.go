package client

import (
	"encoding/binary"
	"errors"
	"net"
	"sync/atomic"
	"testing"

	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/base/wire"
)

func TestGatewayInMidReplyIsNotTakenForSilent(t *testing.T) {
	t.Parallel()
	near, far := net.Pipe()
	s := newStream(near)
	defer s.drain()
	var sentAll atomic.Bool
	go func() {
		defer far.Close()
		_, err := far.Write(binary.BigEndian.AppendUint32(nil, 1<<20))
		for i := 0; i < 4*lostBeats && err == nil && retry.Sleep(t.Context(), wire.HeartbeatPeriod/2) == nil; i++ {
			_, err = far.Write([]byte{0})
		}
		sentAll.Store(err == nil)
	}()
	if err := s.run(t.Context()); !sentAll.Load() || errors.Is(err, errSilent) {
		t.Errorf("before the gateway hung up, the stream ended with: %v", err)
	}
}
