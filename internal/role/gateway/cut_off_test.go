package gateway

import (
	"context"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/core/side"
)

// mutable is a store that can fall silent.
type mutable struct {
	side.Store
	silent *atomic.Bool
}

func (m mutable) Fence(ctx context.Context, shard int) (side.Fence, error) {
	if m.silent.Load() {
		<-ctx.Done()
		return side.Fence{}, ctx.Err()
	}
	return m.Store.Fence(ctx, shard)
}

func (m mutable) Execute(ctx context.Context, attempt uint64, txns []side.Txn) []side.Outcome {
	if m.silent.Load() {
		<-ctx.Done()
		return slices.Repeat([]side.Outcome{{Err: ctx.Err()}}, len(txns))
	}
	return m.Store.Execute(ctx, attempt, txns)
}

func (r *rig) awaitLive(live string) {
	r.Helper()
	r.eventually("the route name the "+live, func() bool {
		route, err := r.client.RouteOf(r.Context(), "accounts")
		return err == nil && route.Live == live
	})
}

func TestCutOffGatewayTakesTheRouteFromTheFences(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	silent := map[string]*atomic.Bool{"source": {}, "target": {}}
	r.url, _ = r.startGateway(plainNetwork(), func(ctx context.Context, config side.Config) (side.Side, error) {
		s, err := r.open(ctx, config)
		s.Store = mutable{s.Store, silent[config.URL]}
		return s, err
	})
	r.client = r.dial(client.Config{Gateways: []string{r.url}})
	r.migrate()
	before, err := r.client.RouteOf(t.Context(), "accounts")
	r.must(err)

	r.control.change(func() { r.control.down = true })
	silent["source"].Store(true)
	r.freeze()
	r.decide(true)
	r.awaitLive("target")
	if next, err := r.client.NextRouteOf(t.Context(), "accounts", before); err != nil || next.Live != "target" {
		t.Errorf("a watch gave %+v, %v", next, err)
	}
	if result := r.do(client.Get("accounts", 1)); result.Side != "target" {
		t.Errorf("the %s served a read", result.Side)
	}

	silent["target"].Store(true)
	r.eventually("no route from a gateway that reaches nothing", func() bool {
		_, err := r.client.RouteOf(t.Context(), "accounts")
		return err != nil
	})
	r.freeze()
	r.decide(true)
	silent["source"].Store(false)
	r.awaitLive("source")
}

func TestClientTakesTheRouteFromAGatewayThatKnowsIt(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.migrate()
	// Each passes all else on to the real gateway, so that the client asks it first.
	for name, answer := range map[string]http.HandlerFunc{
		"silent": func(_ http.ResponseWriter, request *http.Request) { <-request.Context().Done() },
		"cut off": func(w http.ResponseWriter, _ *http.Request) {
			reply(w, map[string]any{"revision": 1, "live": "target", "cut_off": true})
		},
	} {
		address, err := url.Parse(r.url)
		r.must(err)
		mux := http.NewServeMux()
		mux.Handle("/v1/route", answer)
		mux.Handle("/", httputil.NewSingleHostReverseProxy(address))
		first := httptest.NewServer(mux)
		t.Cleanup(first.Close)
		c := r.dial(client.Config{Gateways: []string{first.URL, r.url}})
		r.eventually("the route past a gateway that is "+name, func() bool {
			ctx, cancel := context.WithTimeout(t.Context(), watchWait)
			defer cancel()
			route, err := c.RouteOf(ctx, "accounts")
			return err == nil && route.Live == "source"
		})
	}
}
