package client

import (
	"encoding/binary"
	"net"
	"testing"

	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/base/wire"
	"github.com/tidemark/tidemark/internal/tool/testbed/knownbug"
)

func TestGatewayInMidReplyIsNotTakenForSilent(t *testing.T) {
	t.Parallel()
	near, far := net.Pipe()
	s := &stream{link: wire.NewLink(near)}
	defer s.drain()
	go func() {
		defer far.Close()
		_, err := far.Write(binary.BigEndian.AppendUint32(nil, 1<<20))
		for i := 0; i < 20*lostBeats && err == nil && retry.Sleep(t.Context(), wire.HeartbeatPeriod/2) == nil; i++ {
			_, err = far.Write([]byte{0})
		}
	}()
	knownbug.Expect(t, "the client drops a gateway that is sending a large reply", errSilent.Error(), s.run(t.Context()))
}
