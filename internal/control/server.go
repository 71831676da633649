package control

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/internal/api"
	"github.com/tidemark/tidemark/internal/control/kv"
	"github.com/tidemark/tidemark/internal/side"
	"github.com/tidemark/tidemark/internal/transport"
)

// maxRequestBytes bounds a call's request.
const maxRequestBytes = 64 << 20

// Config is what a control node needs.
type Config struct {
	Name, Dir string
	// Listen is where the node serves, and Advertise how others reach that.
	Listen, Advertise string
	// PeerListen is the embedded etcd's address, and Peers has name=address for
	// every control node. Etcd has the endpoints of an external cluster instead.
	PeerListen string
	Peers      []string
	Etcd       []string
	// SecretFile holds the key that seals the plan, where Network has none. All
	// control nodes need the same.
	SecretFile string
	Network    *transport.Network
	Open       side.Opener
}

// Run runs a control node until ctx ends.
func Run(ctx context.Context, config Config) (err error) {
	secret := config.Network.Secret()
	if secret == nil {
		if secret, err = transport.LoadOrCreateSecret(config.SecretFile); err != nil {
			return err
		}
	}
	listener, err := config.Network.Listen(ctx, config.Listen)
	if err != nil {
		return err
	}
	defer listener.Close()
	etcd, err := openEtcd(ctx, config)
	if err != nil {
		return err
	}
	defer etcd.close()
	node := NewNode(cmp.Or(config.Advertise, config.Listen), kv.Etcd{KV: etcd.client}, secret, config.Open)
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { node.Run(ctx); return nil })
	group.Go(func() error { return etcd.wait(ctx) })
	group.Go(func() error { return config.Network.ServeHTTP(ctx, listener, node.handler(config.Network)) })
	return group.Wait()
}

func (n *Node) handler(network *transport.Network) http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("GET "+api.HealthPath, func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, "ok\n") })
	for _, e := range endpoints {
		call := func(w http.ResponseWriter, r *http.Request) { n.serveCall(w, r, e.name) }
		mux.Handle("POST "+api.PathPrefix+e.name, network.Allow(http.HandlerFunc(call), e.role))
	}
	return mux
}

func (n *Node) serveCall(w http.ResponseWriter, r *http.Request, name string) {
	request, err := io.ReadAll(http.MaxBytesReader(w, r.Body, maxRequestBytes))
	if err != nil {
		http.Error(w, err.Error(), http.StatusRequestEntityTooLarge)
		return
	}
	w.Header().Set("Content-Type", "application/json")
	reply, err := n.Answer(api.WithRequestID(r.Context(), r.Header.Get(api.RequestHeader)), name, request)
	if err == nil {
		_, _ = w.Write(reply)
		return
	}
	status := http.StatusConflict
	if _, ok := errors.AsType[*api.NotLeader](err); ok {
		status = http.StatusMisdirectedRequest
	}
	w.WriteHeader(status)
	_ = json.NewEncoder(w).Encode(err)
}
