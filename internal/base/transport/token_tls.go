package transport

import (
	"bufio"
	"context"
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"math/big"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"
)

// Any user can take the port of a node that is down. So a caller sends the token only within TLS, to a server whose key is derived
// from that token. Each port also takes calls in clear, for programs such as curl, and tells the two apart by the first byte.

const tlsHandshakeByte = 0x16

func tokenKey(token string) ed25519.PrivateKey {
	seed, _ := hkdf.Key(sha256.New, []byte(token), nil, "tidemark peer key", ed25519.SeedSize) // It fails only for other lengths.
	return ed25519.NewKeyFromSeed(seed)
}

// tokenCertificate is its own authority, and the same for all who know the token.
func tokenCertificate(token string) (*tls.Certificate, error) {
	private, template := tokenKey(token), roleTemplate(Node, nil)
	template.NotBefore, template.NotAfter = time.Unix(0, 0), time.Date(9999, time.December, 31, 0, 0, 0, 0, time.UTC)
	template.IsCA, template.BasicConstraintsValid, template.KeyUsage = true, true, template.KeyUsage|x509.KeyUsageCertSign
	template.SerialNumber = big.NewInt(1)
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, private.Public(), private)
	return &tls.Certificate{Certificate: [][]byte{certificate}, PrivateKey: private}, err
}

// PeerCredentials returns a folder with a node's CertificateFile, KeyFile and
// AuthorityFile, for a library that can check certificates but no token. With a
// token it writes that token's in dir. With neither credentials nor a token it returns "".
func (n *Network) PeerCredentials(dir string) (string, error) {
	if n.identity != nil {
		return n.identity.dir, nil
	}
	if n.token == "" {
		return "", nil
	}
	certificate, err := tokenCertificate(n.token)
	if err != nil {
		return "", err
	}
	key, err := x509.MarshalPKCS8PrivateKey(certificate.PrivateKey)
	return dir, errors.Join(err,
		writePrivate(filepath.Join(dir, KeyFile), keyPEM(key), os.Rename),
		writePrivate(filepath.Join(dir, CertificateFile), certificatePEM(certificate.Certificate[0]), os.Rename),
		writePrivate(filepath.Join(dir, AuthorityFile), certificatePEM(certificate.Certificate[0]), os.Rename))
}

// provesToken returns a check that fails with ErrToken unless a server has the token's key.
func provesToken(token string) func(tls.ConnectionState) error {
	public := tokenKey(token).Public().(ed25519.PublicKey)
	return func(state tls.ConnectionState) error {
		if len(state.PeerCertificates) == 0 || !public.Equal(state.PeerCertificates[0].PublicKey) {
			return ErrToken
		}
		return nil
	}
}

// uncheckedTLS leaves the check of the server to provesToken.
func uncheckedTLS() *tls.Config {
	return &tls.Config{MinVersion: tls.VersionTLS13, InsecureSkipVerify: true}
}

// bearer adds a token to each gRPC call. A server that fails the check gets no call, and its caller the usual answer to a wrong token.
type bearer struct {
	header map[string]string
	check  func(tls.ConnectionState) error
}

func (n *Network) bearer() bearer {
	b := bearer{header: map[string]string{"authorization": "Bearer " + n.token}}
	if n.guardsToken() {
		b.check = provesToken(n.token)
	}
	return b
}

func (n *Network) guardsToken() bool { return n.token != "" && !n.clear }

func (b bearer) GetRequestMetadata(ctx context.Context, _ ...string) (map[string]string, error) {
	if b.check != nil {
		request, _ := credentials.RequestInfoFromContext(ctx)
		if secured, _ := request.AuthInfo.(credentials.TLSInfo); b.check(secured.State) != nil {
			return nil, status.Error(codes.Unauthenticated, ErrToken.Error())
		}
	}
	return b.header, nil
}

func (bearer) RequireTransportSecurity() bool { return false }

// BearerTransport adds a token, unless that is empty, to each HTTP request.
type BearerTransport struct {
	*http.Transport
	token string
	// guarded, if set, takes the requests for http:// URLs.
	guarded *http.Transport
}

// Bearing returns a transport that sends the Network's token. With inClear, it does so as if ClearVariable were set.
func (n *Network) Bearing(base *http.Transport, inClear bool) BearerTransport {
	b := BearerTransport{Transport: base, token: n.token}
	if n.guardsToken() && !inClear {
		b.guarded = base.Clone()
		b.guarded.TLSClientConfig = uncheckedTLS()
		b.guarded.TLSClientConfig.VerifyConnection = provesToken(n.token)
	}
	return b
}

// RoundTrip implements http.RoundTripper.
func (b BearerTransport) RoundTrip(r *http.Request) (*http.Response, error) {
	// A request with a Response follows a redirect, which may lead to another server.
	if b.token == "" || r.Response != nil {
		return b.Transport.RoundTrip(r)
	}
	r = r.Clone(r.Context())
	r.Header.Set("Authorization", "Bearer "+b.token)
	if b.guarded == nil || r.URL.Scheme != "http" {
		return b.Transport.RoundTrip(r)
	}
	r.URL.Scheme = "https"
	response, err := b.guarded.RoundTrip(r)
	if _, plain := errors.AsType[tls.RecordHeaderError](err); plain {
		err = errors.New("the server does not prove that it knows the token; if it is a node of v0.4.0, or behind an HTTP proxy, set " + ClearVariable + "=1")
	}
	return response, err
}

// CloseIdleConnections is what http.Client's method of that name calls.
func (b BearerTransport) CloseIdleConnections() {
	if b.Transport.CloseIdleConnections(); b.guarded != nil {
		b.guarded.CloseIdleConnections()
	}
}

// eitherWay serves a connection in clear or within TLS, as its caller begins it.
type eitherWay struct {
	net.Conn
	stream func() net.Conn
}

func (c eitherWay) Read(b []byte) (int, error)  { return c.stream().Read(b) }
func (c eitherWay) Write(b []byte) (int, error) { return c.stream().Write(b) }

// peeked is a connection whose first bytes are in a buffer.
type peeked struct {
	net.Conn
	reader *bufio.Reader
}

func (c peeked) Read(b []byte) (int, error) { return c.reader.Read(b) }

// eitherWayServer returns the function that wraps each connection of a port. That reads nothing until the connection is used.
func (n *Network) eitherWayServer() func(net.Conn) net.Conn {
	certificate := sync.OnceValues(func() (*tls.Certificate, error) { return tokenCertificate(n.token) })
	config := &tls.Config{
		MinVersion: tls.VersionTLS13, NextProtos: []string{"http/1.1", "h2"}, SessionTicketsDisabled: true,
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return certificate() },
	}
	return func(conn net.Conn) net.Conn {
		return eitherWay{conn, sync.OnceValue(func() net.Conn {
			plain := peeked{conn, bufio.NewReaderSize(conn, 16)} // Larger reads pass it by.
			if first, err := plain.reader.Peek(1); err == nil && first[0] == tlsHandshakeByte {
				return tls.Server(plain, config)
			}
			return plain
		})}
	}
}

type eitherWayListener struct {
	net.Listener
	wrap func(net.Conn) net.Conn
}

func (l eitherWayListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return l.wrap(conn), nil
}

// eitherWayCredentials are those of a gRPC server, which knows its callers by the token alone.
type eitherWayCredentials struct {
	credentials.TransportCredentials
	wrap func(net.Conn) net.Conn
}

func (n *Network) eitherWayCredentials() credentials.TransportCredentials {
	return eitherWayCredentials{insecure.NewCredentials(), n.eitherWayServer()}
}

func (c eitherWayCredentials) ServerHandshake(conn net.Conn) (net.Conn, credentials.AuthInfo, error) {
	return c.TransportCredentials.ServerHandshake(c.wrap(conn))
}
