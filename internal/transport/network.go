// Package transport is how a Tidemark process reaches others and is reached.
package transport

import (
	"context"
	"net"
	"net/http"
	"sync"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
)

// MaxMessageBytes bounds one gRPC message.
const MaxMessageBytes = 128 << 20

// Network holds a process's credentials and its connections to other nodes.
// The zero Network has no credentials.
type Network struct {
	mu    sync.Mutex
	conns map[string]*grpc.ClientConn
}

// Dial returns the process's one connection to a node. Callers do not close it.
func (n *Network) Dial(address string) (*grpc.ClientConn, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if conn := n.conns[address]; conn != nil {
		return conn, nil
	}
	conn, err := grpc.NewClient("passthrough:///"+address,
		grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(MaxMessageBytes)))
	if err != nil {
		return nil, err
	}
	if n.conns == nil {
		n.conns = map[string]*grpc.ClientConn{}
	}
	n.conns[address] = conn
	return conn, nil
}

// Listen opens a node's port.
func (n *Network) Listen(ctx context.Context, address string) (net.Listener, error) {
	return new(net.ListenConfig).Listen(ctx, "tcp", address)
}

// NewServer returns a gRPC server for a listener from Listen.
func (n *Network) NewServer() *grpc.Server {
	return grpc.NewServer(grpc.MaxRecvMsgSize(MaxMessageBytes))
}

// HTTPClient returns the client for the HTTP APIs of other nodes.
func (n *Network) HTTPClient() *http.Client { return http.DefaultClient }

// URL returns the base URL of the HTTP API at an address.
func (n *Network) URL(address string) string { return "http://" + address }

// ServeHTTP serves handler on a listener from Listen until ctx ends.
func (n *Network) ServeHTTP(ctx context.Context, listener net.Listener, handler http.Handler) error {
	server := &http.Server{Handler: handler}
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	if err := server.Serve(listener); ctx.Err() == nil {
		return err
	}
	return nil
}

// Close closes the connections.
func (n *Network) Close() {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, conn := range n.conns {
		_ = conn.Close()
	}
	n.conns = nil
}
