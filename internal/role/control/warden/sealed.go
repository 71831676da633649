package warden

import (
	"context"
	"errors"

	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/base/transport"
)

// FormerKey is the way on from a plan that was sealed with another key.
const FormerKey = "restart the control nodes with the former secret.key, in their credentials' folder or as --secret-file"

// tryKey notes a plan that this node's key does not open. Only this node seals another during its term.
func (w *Warden) tryKey(ctx context.Context) {
	migration := w.term.Latest().Migration
	_ = retry.Steady.Until(ctx, func() (bool, error) {
		_, err := w.term.Plan(ctx)
		if errors.Is(err, transport.ErrOtherKey) {
			w.sealedOff.Store(&migration)
			return true, nil
		}
		return err == nil, nil
	})
}

// unopenedPlan says that the latest migration's plan cannot be read, if that is so.
func (w *Warden) unopenedPlan() []string {
	if migration := w.sealedOff.Load(); migration == nil || *migration != w.term.Latest().Migration {
		return nil
	}
	return []string{"the latest migration's tables, since its plan was sealed with another key; " + FormerKey}
}
