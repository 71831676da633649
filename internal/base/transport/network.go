// Package transport is how a Tidemark process reaches others and is reached.
//
// Without credentials a process stays on loopback, where a token keeps out the
// machine's other users. With them, every connection is mutual TLS 1.3, and each
// end checks the other's authority and role, not its host name.
// A Network is safe for concurrent use.
package transport

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/encoding/gzip"
	"google.golang.org/grpc/keepalive"

	"github.com/tidemark/tidemark/internal/base/ports"
	"github.com/tidemark/tidemark/internal/base/transport/bulk"
)

// MaxMessageBytes bounds one gRPC message.
const MaxMessageBytes = 128 << 20

// Compressor is the one that every node knows. A call has to ask for it.
const Compressor = gzip.Name

const (
	// A stream whose reader stalls holds streamWindowBytes, or one message. The
	// connection's window holds no memory, and write buffers are pooled.
	streamWindowBytes = 2 << 20
	connWindowBytes   = 32 << 20
	readBufferBytes   = 64 << 10
	writeBufferBytes  = 256 << 10

	// streamWorkers keep their grown stacks from call to call. Further calls get new goroutines.
	streamWorkers = 32

	connectTimeout = 2 * time.Second
	// A connection ends if a ping after pingAfter of silence, or any data that
	// it sent, goes unacknowledged for deadAfter.
	pingAfter = 10 * time.Second
	deadAfter = 4 * time.Second
)

// Network holds a process's credentials and its connections to other nodes.
// The zero Network has no credentials and no token.
type Network struct {
	// Intercept, if set, wraps each connection that Dial opens. Tests cut links with it.
	Intercept func(address string, conn net.Conn) net.Conn
	// Reserved has the addresses that the cluster's nodes keep with ports.Reserve.
	Reserved []string

	identity *identity
	token    string
	// clear says that the token is sent to any server.
	clear bool

	mu    sync.Mutex
	conns map[string]*grpc.ClientConn
	http  *http.Client
}

// CheckAddress refuses an address beyond loopback unless there are credentials.
func (n *Network) CheckAddress(address string) error {
	host, _, err := net.SplitHostPort(address)
	if err != nil {
		return err
	}
	if n.identity == nil && !isLoopback(host) {
		return fmt.Errorf("%q is beyond loopback, which needs credentials: make them with `tidemark credentials --dir D`, "+
			"and name one of its folders with --credentials or TIDEMARK_CREDENTIALS", address)
	}
	return nil
}

func isLoopback(host string) bool {
	ip, err := netip.ParseAddr(host)
	return err == nil && ip.IsLoopback() || strings.EqualFold(host, "localhost")
}

// Dial returns the process's one connection to a node. Callers do not close it.
func (n *Network) Dial(address string) (*grpc.ClientConn, error) {
	if n.Intercept == nil {
		return n.dial(address, address)
	}
	return n.dial(address, address, grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		if err != nil {
			return nil, err
		}
		return n.Intercept(address, conn), nil
	}))
}

// ReaderByte starts a connection that a node is to hand to its reader. Neither TLS nor HTTP/2 starts so.
const ReaderByte = 0xB5

// DialReader is Dial for the reader beside a node.
func (n *Network) DialReader(address string) (*grpc.ClientConn, error) {
	return n.dial("reader at "+address, address, grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		if err == nil {
			_, _ = conn.Write([]byte{ReaderByte}) // The handshake fails if this does.
		}
		return conn, err
	}))
}

func (n *Network) dial(name, address string, more ...grpc.DialOption) (*grpc.ClientConn, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if conn := n.conns[name]; conn != nil {
		return conn, nil
	}
	if err := n.CheckAddress(address); err != nil {
		return nil, err
	}
	security := insecure.NewCredentials()
	if n.identity != nil {
		security = xg(credentials.NewTLS(n.TLS()))
	} else if n.guardsToken() {
		security = xg(credentials.NewTLS(uncheckedTLS()))
	}
	conn, err := grpc.NewClient("passthrough:///"+address, append(more,
		grpc.WithTransportCredentials(security), grpc.WithNoProxy(), grpc.WithPerRPCCredentials(n.bearer()),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(MaxMessageBytes), grpc.ForceCodecV2(bulk.Codec())),
		grpc.WithStaticStreamWindowSize(streamWindowBytes), grpc.WithStaticConnWindowSize(connWindowBytes),
		grpc.WithReadBufferSize(readBufferBytes), grpc.WithWriteBufferSize(writeBufferBytes),
		grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: pingAfter, Timeout: deadAfter}),
		grpc.WithConnectParams(grpc.ConnectParams{
			MinConnectTimeout: connectTimeout,
			Backoff:           backoff.Config{BaseDelay: 20 * time.Millisecond, Multiplier: 1.6, Jitter: 0.2, MaxDelay: 250 * time.Millisecond},
		}))...)
	if err != nil {
		return nil, err
	}
	if n.conns == nil {
		n.conns = map[string]*grpc.ClientConn{}
	}
	n.conns[name] = conn
	return conn, nil
}

// Listen opens a node's port, for NewServer or ServeHTTP, which add TLS.
func (n *Network) Listen(ctx context.Context, address string) (net.Listener, error) {
	if n.identity != nil && n.identity.role != Node {
		return nil, fmt.Errorf("a node needs the %s credentials, and %s holds those of the role %s", Node, n.identity.dir, n.identity.role)
	}
	if err := n.CheckAddress(address); err != nil {
		return nil, err
	}
	var config net.ListenConfig
	if slices.Contains(n.Reserved, address) {
		config.Control = ports.Share
	}
	return config.Listen(ctx, "tcp", address)
}

// NewServer returns a gRPC server for a listener from Listen. With credentials
// it accepts nodes and operators only, and with a token only those who send it.
func (n *Network) NewServer() *grpc.Server {
	security := insecure.NewCredentials()
	if n.identity != nil {
		security = xg(credentials.NewTLS(n.ServerTLS()))
	} else if n.token != "" {
		security = xg(n.eitherWayCredentials())
	}
	return grpc.NewServer(
		grpc.NumStreamWorkers(streamWorkers), grpc.ForceServerCodecV2(bulk.Codec()), grpc.InTapHandle(n.admitCall),
		grpc.Creds(security), grpc.ConnectionTimeout(headerTimeout), grpc.MaxRecvMsgSize(MaxMessageBytes),
		grpc.StaticStreamWindowSize(streamWindowBytes), grpc.StaticConnWindowSize(connWindowBytes),
		grpc.ReadBufferSize(readBufferBytes), grpc.WriteBufferSize(writeBufferBytes),
		grpc.KeepaliveParams(keepalive.ServerParameters{Time: pingAfter, Timeout: deadAfter}),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: pingAfter / 2, PermitWithoutStream: true}))
}

// Close closes the connections.
func (n *Network) Close() {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, conn := range n.conns {
		_ = conn.Close()
	}
	n.conns = nil
	if n.http != nil {
		n.http.CloseIdleConnections()
	}
}
