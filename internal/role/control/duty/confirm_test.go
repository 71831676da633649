package duty_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/core/side/memside"
	"github.com/tidemark/tidemark/internal/core/side/memside/memtest"
	"github.com/tidemark/tidemark/internal/core/spec"
	"github.com/tidemark/tidemark/internal/role/control/duty"
	"github.com/tidemark/tidemark/internal/role/control/kv/memkv"
	"github.com/tidemark/tidemark/internal/role/control/migration"
	"github.com/tidemark/tidemark/internal/role/control/records"
)

// restarted is a source that waits to be confirmed.
type restarted struct {
	side.TableFencer
	confirmed atomic.Bool
}

func (r *restarted) ConfirmRun(ctx context.Context, live func(context.Context) (bool, error)) error {
	is, err := live(ctx)
	r.confirmed.Store(is)
	return err
}

func TestSourceIsConfirmedWithoutWaitingForATargetThatIsDown(t *testing.T) {
	started := migration.Started{Plan: &plan.Plan{Migration: "story", Revision: 1, File: spec.File{Source: spec.Endpoint{URL: "source"}}}}
	for name, events := range map[string][]migration.Event{"starting": {started}, "running": {started, migration.Prepared{Migration: "story"}}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				pair, source, opens := memtest.NewPair(t, memside.Options{}, memside.Options{}), &restarted{}, new(atomic.Int32)
				c := duty.NewConnections(records.New(&memkv.Store{}, memkv.NoSeal{}), func(ctx context.Context, config side.Config) (side.Side, error) {
					if config.URL != "source" {
						<-ctx.Done()
						return side.Side{}, ctx.Err()
					}
					opens.Add(1)
					s, err := pair.Source.Open(ctx, config)
					s.As.TableFencer = source
					return s, err
				})
				for _, event := range events {
					_, err := c.Records.Apply(t.Context(), event)
					pair.Must(err)
				}
				var loop sync.WaitGroup
				loop.Go(func() { c.ConfirmSource(t.Context()) })
				t.Cleanup(func() { loop.Wait(); c.Close() })
				if time.Sleep(time.Second); !source.confirmed.Load() || opens.Load() != 1 {
					t.Errorf("after a second, confirmed is %t, and the source has been opened %d times", source.confirmed.Load(), opens.Load())
				}
			})
		})
	}
}
