package transport

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"
)

const (
	apiPrefix      = "/v1/"
	headerTimeout  = 10 * time.Second
	maxHeaderBytes = 64 << 10
	// A client drops an idle connection well before a server does, so that no
	// request goes out on one that is closing.
	clientIdleTimeout = time.Minute
	serverIdleTimeout = 2 * clientIdleTimeout
)

// HTTPClient returns the client for the HTTP APIs of other nodes. It uses no
// proxy, and leaves deadlines to each request's context.
func (n *Network) HTTPClient() *http.Client {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.http != nil {
		return n.http
	}
	dialer := &net.Dialer{Timeout: connectTimeout, KeepAliveConfig: net.KeepAliveConfig{Enable: true, Idle: pingAfter, Interval: deadAfter / 2, Count: 2}}
	n.http = &http.Client{Transport: n.Bearing(&http.Transport{
		DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
			if err := n.CheckAddress(address); err != nil {
				return nil, &net.OpError{Op: "dial", Net: network, Err: err}
			}
			return dialer.DialContext(ctx, network, address)
		},
		Proxy:           n.refuseClear,
		TLSClientConfig: n.TLS(), TLSHandshakeTimeout: headerTimeout,
		MaxIdleConns: 1024, MaxIdleConnsPerHost: 256, IdleConnTimeout: clientIdleTimeout,
		DisableCompression: true,
	}, false)}
	return n.http
}

// refuseClear sees each request before it is sent, as a Proxy that names none.
func (n *Network) refuseClear(r *http.Request) (*url.URL, error) {
	if n.identity != nil && r.URL.Scheme != "https" {
		return nil, errors.New("with credentials, a node's URL starts with https://")
	}
	return nil, nil
}

// URL returns the base URL of the HTTP API at an address.
func (n *Network) URL(address string) string {
	if n.identity != nil {
		return "https://" + address
	}
	return "http://" + address
}

// ServeHTTP serves handler on a listener from Listen until ctx ends. With
// credentials it accepts every role, except monitors under apiPrefix, and Allow
// narrows that. With a token it serves only openPaths to those who lack it.
func (n *Network) ServeHTTP(ctx context.Context, listener net.Listener, handler http.Handler) error {
	anyone, callers := n.Allow(handler, allRoles...), n.Allow(handler, Node, Operator, Application)
	server := &http.Server{
		Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			switch {
			case n.lacksToken(r):
				w.Header().Add("WWW-Authenticate", `Bearer realm="Tidemark"`)
				w.Header().Add("WWW-Authenticate", `Basic realm="Tidemark"`)
				refuse(w, http.StatusUnauthorized, "unauthorized", ErrToken)
			case strings.HasPrefix(r.URL.Path, apiPrefix):
				callers.ServeHTTP(w, r)
			default:
				anyone.ServeHTTP(w, r)
			}
		}),
		ReadHeaderTimeout: headerTimeout, IdleTimeout: serverIdleTimeout, MaxHeaderBytes: maxHeaderBytes,
		ErrorLog: slog.NewLogLogger(slog.Default().Handler(), slog.LevelWarn),
	}
	if n.identity != nil {
		listener = tls.NewListener(listener, n.identity.serverTLS(n.identity.everyone))
	} else if n.token != "" {
		listener = eitherWayListener{listener, n.eitherWayServer()}
	}
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	if err := server.Serve(listener); ctx.Err() == nil {
		return err
	}
	return nil
}

// Allow passes only requests from the given roles to handler. Without
// credentials there are no roles, and it passes those addressed to loopback.
// Either way it refuses a change that another site's page asks a browser for.
func (n *Network) Allow(handler http.Handler, roles ...Role) http.Handler {
	sameOrigin := http.NewCrossOriginProtection()
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		err := sameOrigin.Check(r)
		if err == nil {
			err = n.admit(r, roles)
		}
		if err == nil {
			handler.ServeHTTP(w, r)
			return
		}
		refuse(w, http.StatusForbidden, "forbidden", err)
	})
}

// refuse answers in the form of the gateway's errors.
func refuse(w http.ResponseWriter, status int, code string, cause error) {
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(status)
	_ = json.NewEncoder(w).Encode(map[string]any{"error": map[string]any{
		"code": code, "message": cause.Error(), "retryable": false, "applied": "no",
	}})
}

func (n *Network) admit(r *http.Request, roles []Role) error {
	if n.identity == nil {
		// Any site can point its own name at loopback, and is then its own origin.
		if host := (&url.URL{Host: r.Host}).Hostname(); !isLoopback(host) {
			return fmt.Errorf("without credentials a request must be addressed to loopback, not to %q", host)
		}
		return nil
	}
	if r.TLS == nil || len(r.TLS.VerifiedChains) == 0 {
		return errors.New("the request has no credentials")
	}
	if role := roleOf(r.TLS.VerifiedChains[0][0]); !slices.Contains(roles, role) {
		return fmt.Errorf("the role %s may not do this; it needs one of %v", role, roles)
	}
	return nil
}
