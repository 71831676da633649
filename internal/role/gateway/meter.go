package gateway

import (
	"cmp"
	"context"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/tidemark/tidemark/internal/base/latency"
	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/core/side"
)

const (
	reportPeriod  = 200 * time.Millisecond
	confirmedFor  = 500 * time.Millisecond
	reportTimeout = 2 * time.Second
)

var (
	latencyMetric = prometheus.NewDesc("tidemark_gateway_transaction_seconds",
		"Latency of the transactions that committed, less any time behind a fence.", []string{"kind"}, nil)
	heldMetric = prometheus.NewDesc("tidemark_gateway_held_transactions",
		"Transactions that wait for a side to take them.", []string{"kind"}, nil)
	openMetric = prometheus.NewDesc("tidemark_gateway_open_transactions",
		"Transactions that have yet to be answered.", nil, nil)

	latencyBoundsSeconds = prometheus.ExponentialBuckets(0.000125, 2, 17)
)

// meter measures the traffic, for the control plane's throttle and for Prometheus.
type meter struct {
	gateway       *gateway
	reads, writes latency.Histogram
	failures      *prometheus.CounterVec
	// answered is when the leader last answered, and had no switch that the gateway does not know of.
	answered atomic.Pointer[time.Time]

	mu sync.Mutex
	// total is all that has been drained from reads and writes.
	total api.Traffic
}

func newMeter(g *gateway) *meter {
	return &meter{
		gateway: g,
		total:   api.Traffic{Reads: latency.Counts{}, Writes: latency.Counts{}},
		failures: prometheus.NewCounterVec(prometheus.CounterOpts{
			Name: "tidemark_gateway_errors_total", Help: "Transactions that failed.",
		}, []string{"code"}),
	}
}

func (m *meter) served(writes bool, took time.Duration) {
	if writes {
		m.writes.Record(took)
	} else {
		m.reads.Record(took)
	}
}

func (m *meter) failed(code string) { m.failures.WithLabelValues(code).Inc() }

func (m *meter) report(ctx context.Context) {
	for next := reportPeriod; retry.Sleep(ctx, next) == nil; {
		traffic := api.Traffic{Gateway: m.gateway.Name, Reads: m.reads.Drain(), Writes: m.writes.Drain()}
		traffic.OfferedOps, traffic.AdmittedOps = m.gateway.valve.drain()
		traffic.Compared = m.gateway.comparer.drain()
		m.mu.Lock()
		latency.Merge(m.total.Reads, traffic.Reads)
		latency.Merge(m.total.Writes, traffic.Writes)
		m.mu.Unlock()
		v := m.gateway.view.Load()
		if live := v.live.Load(); live != nil && live.role == side.Source {
			traffic.OnSource = v.attempts.known()
		}
		call, cancel := context.WithTimeout(ctx, reportTimeout)
		reply, err := api.ReportTraffic.Do(call, m.gateway.Control, traffic) // A late report would only mislead.
		cancel()
		if err == nil && reply.Attempt <= v.attempts.known() {
			m.answered.Store(new(time.Now()))
		}
		m.gateway.valve.limit(reply.WriteOpsPerSecond)
		m.gateway.comparer.setPercent(reply.ComparePercent)
		next = cmp.Or(reply.Next, reportPeriod)
	}
}

// confirmed reports whether the leader has borne out the gateway's route just now.
func (m *meter) confirmed() bool {
	at := m.answered.Load()
	return at != nil && time.Since(*at) < confirmedFor
}

func (m *meter) handler() http.Handler {
	registry := prometheus.NewRegistry()
	registry.MustRegister(m.failures, prometheus.CollectorFunc(m.collect))
	return promhttp.HandlerFor(prometheus.Gatherers{registry, prometheus.DefaultGatherer}, promhttp.HandlerOpts{})
}

func (m *meter) collect(metrics chan<- prometheus.Metric) {
	g := m.gateway
	metrics <- prometheus.MustNewConstMetric(openMetric, prometheus.GaugeValue, float64(g.openTxns.Load()))
	metrics <- prometheus.MustNewConstMetric(heldMetric, prometheus.GaugeValue, float64(g.heldReads.length()), "read")
	metrics <- prometheus.MustNewConstMetric(heldMetric, prometheus.GaugeValue, float64(g.heldWrites.length()), "write")
	m.mu.Lock()
	defer m.mu.Unlock()
	metrics <- histogramOf(m.total.Reads, "read")
	metrics <- histogramOf(m.total.Writes, "write")
}

func histogramOf(counts latency.Counts, kind string) prometheus.Metric {
	sum, below := 0.0, map[float64]uint64{}
	for _, bound := range latencyBoundsSeconds {
		below[bound] = 0
	}
	for bucket, n := range counts {
		seconds := latency.Middle(bucket).Seconds()
		sum += seconds * float64(n)
		for bound := range below {
			if seconds <= bound {
				below[bound] += uint64(n)
			}
		}
	}
	return prometheus.MustNewConstHistogram(latencyMetric, uint64(latency.Total(counts)), sum, below, kind)
}
