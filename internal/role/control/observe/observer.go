// Package observe keeps a control node's view of the migration, and serves it as
// a page, as Prometheus metrics and as a readiness check.
//
// Every control node asks the leader for the status once a second, so each of
// them can show it, and has a past to plot whichever one leads. Requests read the
// latest view and never reach the leader. An Observer is safe for concurrent use.
package observe

import (
	"context"
	"io"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/role/control/observe/page"
)

const (
	sampleInterval = time.Second
	sampleTimeout  = 3 * time.Second
	maxSamples     = 600
)

// Observer holds the latest view.
type Observer struct {
	view atomic.Pointer[page.View]
}

// New returns the observer of the control node with this name.
func New(node string) *Observer {
	o := &Observer{}
	o.view.Store(&page.View{Node: node})
	return o
}

// Run keeps the view current until ctx ends.
func (o *Observer) Run(ctx context.Context, control api.Caller) {
	for pause := time.Duration(0); retry.Sleep(ctx, pause) == nil; pause = sampleInterval { //nolint:forbidigo // it is a client of the nodes, with no records of its own
		call, cancel := context.WithTimeout(ctx, sampleTimeout)
		status, err := api.Observe.Do(call, control, api.Nothing{})
		cancel()
		if err == nil { // A view that ages says so itself.
			o.record(time.Now(), status)
		}
	}
}

func (o *Observer) record(at time.Time, status api.Status) {
	last := o.view.Load()
	sample := page.Sample{At: at, LagSeconds: status.LagSeconds, ProofAgeSeconds: status.ProofAgeSeconds, Production: status.Production}
	if !last.At.IsZero() {
		// A count falls when its pass or the leader's term starts again.
		perSecond := func(now, before int64) float64 { return float64(max(now-before, 0)) / at.Sub(last.At).Seconds() }
		sample.CopyBytesPerSecond = perSecond(status.Copy.Bytes, last.Copy.Bytes)
		sample.SweepBytesPerSecond = perSecond(status.Sweep.Bytes, last.Sweep.Bytes)
		sample.ChangesPerSecond = perSecond(status.Replay.Changes, last.Replay.Changes)
		sample.WritesPerSecond = perSecond(status.Replay.Writes, last.Replay.Writes)
	}
	kept := last.Samples[max(len(last.Samples)+1-maxSamples, 0):]
	o.view.Store(&page.View{Node: last.Node, At: at, Status: status, Samples: append(kept, sample)})
}

// Handler serves the page, /metrics and /readyz.
func (o *Observer) Handler() http.Handler {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collector{o})
	mux := http.NewServeMux()
	mux.Handle("/", page.Handler(o.view.Load))
	mux.Handle("GET /metrics", promhttp.HandlerFor(prometheus.Gatherers{registry, prometheus.DefaultGatherer}, promhttp.HandlerOpts{}))
	mux.HandleFunc("GET /readyz", func(w http.ResponseWriter, _ *http.Request) {
		if o.view.Load().Stale() {
			http.Error(w, "no leading control node has answered lately", http.StatusServiceUnavailable)
			return
		}
		_, _ = io.WriteString(w, "ok\n")
	})
	return mux
}
