package verify_test

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/core/side/memside"
	"github.com/tidemark/tidemark/internal/core/side/memside/memtest"
	"github.com/tidemark/tidemark/internal/core/snapshot"
	"github.com/tidemark/tidemark/internal/core/verify"
)

func TestASweepReadsOnWhileItsSuspectsWaitAndCountsNoChunkBeforeThem(t *testing.T) {
	const chunks, chunkRows = 12, 10
	for _, failure := range []error{nil, errors.New("the suspects are not on record")} {
		synctest.Test(t, func(t *testing.T) {
			p := memtest.NewPair(t, memside.Options{ChunkRows: chunkRows}, memside.Options{})
			p.StartReplay()
			for id := range int64(chunks * chunkRows) {
				row := record.NewRow(record.IntValue(id), record.IntValue(id), record.TextValue(strings.Repeat("x", 2000)))
				if p.Source.Corrupt(p.Table, p.Key(id), row); id%chunkRows != 1 {
					p.Target.Corrupt(p.Table, p.Key(id), row)
				}
			}
			var accused atomic.Int64
			caughtUp, ended := make(chan struct{}), make(chan error)
			sweeper := verify.Sweeper{Table: p.Table, Checker: verify.Checker{Direction: p.Direction, Bytes: new(atomic.Int64), Accuse: func(_ context.Context, suspects []plan.Suspect) error {
				accused.Add(int64(len(suspects)))
				<-caughtUp
				return failure
			}}}
			walk := snapshot.NewWalk(side.Range{}, 3)
			go func() {
				ended <- walk.RunDivided(t.Context(), p.Live, side.ScanRequest{Table: p.Table, MaxBytes: 1 << 20}, unpaced, sweeper.Divider(verify.Sweeper.LiveRows))
			}()
			time.Sleep(time.Minute)
			if progress := walk.Progress(); accused.Load() != chunks || progress.Tally.Rows > 0 || !progress.Waiting {
				t.Errorf("%d keys of %d chunks wait for replay, and the walk is at %+v", accused.Load(), chunks, progress)
			}
			close(caughtUp)
			err := <-ended
			if progress := walk.Progress(); !errors.Is(err, failure) || progress.Waiting || progress.Done != (err == nil) || progress.Tally.Rows > 0 != (err == nil) {
				t.Errorf("the walk ended with %v at %+v", err, progress)
			}
		})
	}
}
