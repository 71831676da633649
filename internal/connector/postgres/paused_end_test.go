package postgres_test

import (
	"context"
	"testing"

	"github.com/tidemark/tidemark/internal/tool/testbed/lossy"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

// To the server, a process that never hears a reply is one that has been paused.
func TestProcessThatIsPausedAsItDropsTheSchemaHoldsNoLock(t *testing.T) {
	f := parallel(t, acct)
	ctx, resume := context.WithCancel(f.ctx)
	defer resume()
	paused := make(chan struct{}, 1)
	f.config.URL = lossy.Through(f, f.url(pgtest.Migrator), lossy.Rule{
		Marker: "DROP SCHEMA _tidemark", Skip: func() int { return 0 },
		Lost: func() { paused <- struct{}{}; <-ctx.Done() },
	})
	ending, ended := f.open(), make(chan error, 1)
	go func() { ended <- ending.Retire(ctx, true) }()
	select {
	case <-paused:
	case err := <-ended:
		t.Fatalf("the migration ended with no schema dropped: %v", err)
	}
	f.await("SELECT to_regnamespace('_tidemark') IS NULL")
}
