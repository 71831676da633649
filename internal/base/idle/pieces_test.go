package idle

import (
	"context"
	"fmt"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/base/latency"
)

func standAsideFor(tb testing.TB, aside bool) {
	process.away.Store(aside)
	tb.Cleanup(func() { process.away.Store(false) })
}

func newFile(tb testing.TB) *os.File {
	file, err := os.CreateTemp(tb.TempDir(), "")
	if err != nil {
		tb.Fatal(err)
	}
	tb.Cleanup(func() { file.Close() })
	return file
}

// A closed file fails whatever is asked of it.
func TestOnlyALargeWriteOfAProcessThatStandsAsideGoesInPieces(t *testing.T) {
	file := newFile(t)
	file.Close()
	for _, c := range []struct {
		aside bool
		bytes int64
		fails bool
	}{{false, 8 * pieceBytes, false}, {true, pieceBytes, false}, {true, 8 * pieceBytes, runtime.GOOS == "linux"}} {
		standAsideFor(t, c.aside)
		if err := WriteInPieces(file, 100, 100+c.bytes); (err != nil) != c.fails {
			t.Errorf("%+v: %v", c, err)
		}
	}
}

// BenchmarkASyncBesideLoads times a commit that is due every millisecond, while four others each sync 4 MiB 25 times a second.
func BenchmarkASyncBesideLoads(b *testing.B) {
	appendEvery := func(ctx context.Context, file *os.File, bytes int64, interval time.Duration, done func(time.Duration)) {
		content, due := make([]byte, bytes), time.Tick(interval)
		for end := bytes; ctx.Err() == nil; end += bytes {
			<-due
			began := time.Now()
			if _, err := file.Write(content); err != nil || WriteInPieces(file, end-bytes, end) != nil || file.Sync() != nil {
				b.Error("a write failed")
			}
			done(time.Since(began))
		}
	}
	for _, c := range []struct {
		loaders int
		pieces  bool
	}{{0, false}, {4, false}, {4, true}} {
		b.Run(fmt.Sprintf("%+v", c), func(b *testing.B) {
			const length = 2 * time.Second
			standAsideFor(b, c.pieces)
			ctx, cancel := context.WithTimeout(b.Context(), length)
			defer cancel()
			var loaders sync.WaitGroup
			var loads atomic.Int64
			for range c.loaders {
				file := newFile(b)
				loaders.Go(func() { appendEvery(ctx, file, 4<<20, time.Second/25, func(time.Duration) { loads.Add(1) }) })
			}
			var waits latency.Histogram
			appendEvery(ctx, newFile(b), 6000, time.Millisecond, func(took time.Duration) {
				for ; took > 0; took -= time.Millisecond {
					waits.Record(took)
				}
			})
			loaders.Wait()
			b.ReportMetric(1000*latency.Quantile(waits.Drain(), 0.99).Seconds(), "p99-ms")
			b.ReportMetric(4*float64(loads.Load())/length.Seconds(), "MiB/s")
		})
	}
}
