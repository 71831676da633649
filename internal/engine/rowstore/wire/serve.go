package wire

import (
	"context"
	"net"
	"sync"

	"google.golang.org/grpc"

	"github.com/tidemark/tidemark/internal/transport"
)

// Serve runs a server until ctx ends, on listener or else at address. No handler
// is running when it returns.
func Serve(ctx context.Context, network *transport.Network, server *grpc.Server, listener net.Listener, address string) (err error) {
	if listener == nil {
		if listener, err = network.Listen(ctx, address); err != nil {
			return err
		}
	}
	var stopping sync.WaitGroup
	defer stopping.Wait()
	serving, cancel := context.WithCancel(ctx)
	defer cancel()
	stopping.Go(func() {
		<-serving.Done()
		server.Stop()
		server.GracefulStop() // only to wait for the handlers, which Stop has cancelled
	})
	if err := server.Serve(listener); ctx.Err() == nil {
		return err
	}
	return nil
}
