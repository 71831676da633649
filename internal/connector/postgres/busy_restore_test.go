package postgres_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

func TestRestoredSourceIsClosedThoughTheApplicationKeepsWriting(t *testing.T) {
	for name, closing := range map[string]func(context.Context, *fixture){
		"while the target is live": func(ctx context.Context, f *fixture) {
			f.config.StandsBy = func(context.Context) (bool, error) { return true, nil }
			f.side = f.open()
			f.ok(f.side.Prepare(ctx))
			f.move(side.Standby)
		},
		"after finish": func(ctx context.Context, f *fixture) { f.ok(f.side.CloseForGood(ctx, []string{"acct"})) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := unprepared(t, sharedDatabase(t), acct)
			open := f.session(pgtest.App).do("BEGIN; DELETE FROM acct WHERE id = 1")
			f.session(pgtest.App).do("BEGIN; LOCK acct IN SHARE UPDATE EXCLUSIVE MODE") // as a VACUUM does
			ctx, cancel := context.WithTimeout(f.ctx, 2*time.Minute)
			var clients sync.WaitGroup
			defer clients.Wait()
			defer cancel()
			for range 3 {
				clients.Go(func() {
					for ctx.Err() == nil {
						_ = f.run(ctx, pgtest.App, "SELECT pg_sleep(0.02); DELETE FROM acct WHERE id = 0; SELECT pg_sleep(0.4)") // It is ended or refused in the end.
					}
				})
			}
			closing(ctx, f)
			f.require(open.try("COMMIT") != nil, "the open transaction has committed")
			f.require(f.run(f.ctx, pgtest.App, "DELETE FROM acct WHERE id = 2") != nil, "the table takes writes")
		})
	}
}
