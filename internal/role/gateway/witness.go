package gateway

import (
	"context"
	"log/slog"
	"time"

	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/core/spec"
	"github.com/tidemark/tidemark/internal/core/witness"
)

const tradePeriod = 500 * time.Millisecond

// tradeMarks trades marks with the control plane, which saves them and passes them
// on to the other gateways. The built-in engines are not served before the first trade.
func (g *gateway) tradeMarks(ctx context.Context) {
	for pause := time.Duration(0); retry.Sleep(ctx, pause) == nil; {
		if pause = tradePeriod; g.trade(ctx) != nil {
			pause = retryPause
		}
	}
}

func (g *gateway) trade(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	heard, err := api.TradeMarks.Do(ctx, g.Control, g.witnesses.Report())
	if err == nil {
		g.witnesses.Hear(heard)
	}
	return err
}

// leaveMarks comes after the gateway's last answer. Nothing else may know of the writes since its last trade.
func (g *gateway) leaveMarks(ctx context.Context) {
	if g.witnesses.Turn() == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), reportTimeout)
	defer cancel()
	if _, err := api.LeaveMarks.Do(ctx, g.Control, g.witnesses.Known()); err != nil {
		slog.Warn("no control node has saved how far the stores had come when this gateway stopped", "error", err)
	}
}

// migratesHome reports whether a view's source is known to be the gateway's own row store.
func (g *gateway) migratesHome(v *view) bool {
	url := v.plan.File.Source.URL
	return url == g.Source || g.witnesses.ShareHolder(plan.Place(v.plan.Migration, side.Source), witness.HomePlace) || spec.SamePlace(url, g.Source)
}

// locate finds the source of a migration that is not running at the gateway's own
// URL, if that is the same store. The plan's URL cannot follow a store that moves.
func (g *gateway) locate(config side.Config) side.Config {
	if config.Migration == "" && g.Source != "" && g.witnesses.ShareHolder(config.Place, witness.HomePlace) {
		config.URL = g.Source
	}
	return config
}

// inspectUnseen takes a mark from each shard that has none, of a side that is
// served outside a migration. Within one, the control plane does.
func (g *gateway) inspectUnseen(ctx context.Context, config side.Config, opened side.Side) {
	store := opened.As.Witnessed
	if store == nil || config.Migration != "" {
		return
	}
	w := g.witnesses.Of(config, store)
	for pause, failed := time.Duration(0), true; failed && retry.Sleep(ctx, pause) == nil; pause = tradePeriod {
		failed = false
		for shard := range opened.Layout().Shards {
			call, cancel := context.WithTimeout(ctx, executeTimeout)
			failed = w.InspectUnseen(call, shard) != nil || failed
			cancel()
		}
	}
}
