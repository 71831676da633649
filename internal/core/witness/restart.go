package witness

import (
	"context"
	"errors"
	"fmt"

	"github.com/tidemark/tidemark/internal/core/side"
)

// Consulting is Watching for a gateway. Refresh hears what the control nodes know now.
func (ws *Witnesses) Consulting(config side.Config, refresh func(context.Context) error) side.Config {
	config = ws.Watching(config)
	config.Witness = func(store side.Witnessed) side.Witness {
		w := ws.Of(config, store)
		w.refresh = refresh
		return w
	}
	return config
}

// vetRestart is for a shard that has answered in another epoch than that of its mark. If all its replicas
// have restarted since, they may have been put back, and lack what only another gateway saw.
// So the shard must then show the control nodes' mark too, and is not served while they are out of reach.
func (w *Witness) vetRestart(ctx context.Context, a *admission, shard int) error {
	seen, _ := a.account.evidence(shard)
	if !w.store.RunsSince(ctx, shard, seen) {
		if err := w.refresh(ctx); err != nil {
			return fmt.Errorf("%w, and it has restarted: %w", errUninformed, err)
		}
		latest, rivals := a.account.evidence(shard)
		if err := w.show(ctx, a, shard, append(rivals, latest)); err != nil {
			return err
		}
	}
	a.account.unvetted.Delete(shard)
	return nil
}

// show fails unless a shard holds each of some marks.
func (w *Witness) show(ctx context.Context, a *admission, shard int, marks []side.Mark) error {
	for _, mark := range marks {
		if _, err := w.store.Show(ctx, shard, mark); mark.Lost || errors.Is(err, side.ErrAhead) {
			return a.lose(shard, mark)
		} else if err != nil {
			return fmt.Errorf("%w: %w", side.ErrUnavailable, err)
		}
		a.account.settle(shard, mark)
	}
	return nil
}
