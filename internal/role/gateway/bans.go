package gateway

import (
	"context"
	"time"

	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/base/wire"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/side"
)

// Under `fence: gateway` the application has no user on the target, so its rights on the source bound it there.

var errBanned = wire.Errorf(wire.CodeForbidden, "none of the source's app_users may do this, and under `fence: gateway` their rights hold on the target too")

// followBans has a view learn those for as long as it has the source. While that is silent, the last ones stand.
func (g *gateway) followBans(v, old *view) {
	source := v.sides[side.Source]
	if !v.plan.File.Target.GatewayFence || source == nil || v.stage != plan.Running {
		return
	}
	if old.plan != nil && old.plan.Migration == v.plan.Migration {
		v.bans.Store(old.bans.Load())
	}
	g.running.Go(func() {
		for pause := time.Duration(0); retry.Sleep(source.life, pause) == nil; pause = describePeriod {
			_ = source.put(source.life, func(ctx context.Context, opened side.Side) error {
				if opened.As.TableFencer == nil {
					return nil
				}
				bans, err := opened.As.TableFencer.Bans(ctx)
				if err == nil {
					v.bans.Store(&bans)
				}
				return err
			})
		}
	})
}

func (v *view) forbids(t *txn, b *backend) bool {
	bans := v.bans.Load()
	return bans != nil && b.role == side.Target && bans.Forbid(t.given)
}
