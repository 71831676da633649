// Package client is the Go client of Tidemark's gateways. It runs transactions
// on whichever side of a migration is live.
//
// A Client keeps one connection to each gateway and spreads transactions over
// those that answer. Transactions from concurrent callers share network writes,
// and each is answered by itself, so a write that a switch holds delays no read.
// Two transactions are ordered only if one ends before the other starts.
//
// When a gateway fails, reads that it had are sent to another. Writes that it
// had are never sent again: they fail with Applied set to AppliedUnknown.
//
// Every method may be called from many goroutines.
package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/tidemark/tidemark/internal/base/transport"
	"github.com/tidemark/tidemark/internal/base/wire"
)

// Config says how to reach the gateways.
type Config struct {
	// Gateways are base URLs, such as "http://127.0.0.1:7400".
	Gateways []string
	// TLS holds the credentials for https gateways. See LoadCredentials.
	TLS *tls.Config
	// Token is the token of a cluster without credentials. Empty means $TIDEMARK_TOKEN.
	Token string
	// TokenInClear sends the token to an http:// gateway that has not proved that it knows it. Set it only for a gateway behind
	// an HTTP proxy, or of v0.4.0 or earlier: whoever takes the port of a gateway that is down then learns the token.
	TokenInClear bool
}

// LoadCredentials reads the application folder that tidemark credentials made.
func LoadCredentials(dir string) (*tls.Config, error) {
	network, err := transport.Load(dir)
	if err != nil {
		return nil, err
	}
	return network.TLS(), nil
}

// Client runs transactions through gateways.
type Client struct {
	gateways []*gateway
	http     *http.Client
	lastID   atomic.Uint64
	turn     atomic.Uint64
	stop     context.CancelFunc
	running  sync.WaitGroup
}

// Dial tries every gateway, for a few seconds at most, and fails only if none
// answers. From then on the client connects by itself to any that it lacks.
func Dial(ctx context.Context, config Config) (*Client, error) {
	if len(config.Gateways) == 0 {
		return nil, errors.New("no gateway given")
	}
	network := transport.WithToken(cmp.Or(config.Token, os.Getenv(transport.TokenVariable)))
	c := &Client{http: &http.Client{Transport: network.Bearing(&http.Transport{TLSClientConfig: config.TLS}, config.TokenInClear)}}
	for _, base := range config.Gateways {
		if u, err := url.Parse(base); err != nil || u.Host == "" || u.Scheme != "http" && u.Scheme != "https" {
			return nil, fmt.Errorf("gateway %q is not an http or https URL", base)
		}
		c.gateways = append(c.gateways, &gateway{client: c, url: strings.TrimSuffix(base, "/")})
	}
	life, stop := context.WithCancel(context.Background())
	c.stop = stop
	firstTries := make(chan error, len(c.gateways))
	for _, g := range c.gateways {
		c.running.Go(func() { g.keepConnected(life, firstTries) })
	}
	var failures []error
	for range c.gateways {
		select {
		case err := <-firstTries:
			failures = append(failures, err)
		case <-ctx.Done():
			failures = append(failures, ctx.Err())
		}
	}
	if slices.Contains(failures, nil) {
		return c, nil
	}
	c.Close()
	return nil, fmt.Errorf("no gateway answered: %w", errors.Join(failures...))
}

// Close fails the transactions under way and closes the connections. It must
// not be called from a callback of Submit.
func (c *Client) Close() {
	c.stop()
	c.running.Wait()
	c.http.CloseIdleConnections()
}

// Do runs the ops as one atomic transaction. Any error is an *Error. If ctx
// ends first, a write may still be applied.
func (c *Client) Do(ctx context.Context, ops ...Op) (Result, error) {
	if ctx.Err() != nil {
		return Result{}, lost(false, ctx.Err())
	}
	type outcome struct {
		result Result
		err    error
	}
	done := make(chan outcome, 1)
	c.Submit(ops, func(result Result, err error) { done <- outcome{result, err} })
	select {
	case o := <-done:
		return o.result, o.err
	case <-ctx.Done():
		return Result{}, lost(writes(ops), ctx.Err())
	}
}

// Submit starts a transaction and never blocks. The ops may be reused as soon
// as it returns. It calls done exactly once, perhaps before it returns. While
// done runs, no other reply of that gateway is delivered: done may Submit, but
// must not block or call Do.
func (c *Client) Submit(ops []Op, done func(Result, error)) {
	id := c.lastID.Add(1)
	request, err := encode(id, ops)
	if err != nil {
		done(Result{}, err)
		return
	}
	c.send(&call{id: id, request: request, writes: writes(ops), done: done})
}

// call is a transaction that has yet to be answered.
type call struct {
	id      uint64
	request []byte
	writes  bool
	resends int
	done    func(Result, error)
}

// send hands a call to a gateway, trying last those that have fallen quiet.
func (c *Client) send(call *call) {
	code, cause := CodeUnavailable, errors.New("no gateway is connected")
	first := int(c.turn.Add(1) % uint64(len(c.gateways)))
	for _, quiet := range [...]bool{false, true} {
		for i := range c.gateways {
			s := c.gateways[(first+i)%len(c.gateways)].stream.Load()
			if s == nil || !quiet && s.quiet() {
				continue
			}
			err := s.send(call)
			if err == nil {
				return
			}
			if errors.Is(err, wire.ErrFull) {
				code, cause = CodeOverloaded, errors.New("too many transactions await an answer")
			}
		}
	}
	// A callback that tries again would otherwise recur for as long as this lasts, perhaps in the goroutine that reconnects.
	go call.done(Result{}, newError(code, cause))
}

// abandon deals with a call whose gateway failed before it answered.
func (c *Client) abandon(call *call, cause error) {
	if call.resends++; call.writes || call.resends > len(c.gateways) {
		call.done(Result{}, lost(call.writes, cause))
		return
	}
	c.send(call)
}
