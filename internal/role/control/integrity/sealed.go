package integrity

import (
	"context"
	"errors"

	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/base/transport"
)

// FormerKey is the way on from a plan that was sealed with another key.
const FormerKey = "restart the control nodes with the former secret.key, in their credentials' folder or as --secret-file"

// tryKey notes a plan that this node's key does not open. Only this node seals another during its term.
func (g *Guard) tryKey(ctx context.Context) {
	migration := g.term.Latest().Migration
	_ = retry.Steady.Until(ctx, func() (bool, error) {
		_, err := g.term.Plan(ctx)
		if errors.Is(err, transport.ErrOtherKey) {
			g.sealedOff.Store(&migration)
			return true, nil
		}
		return err == nil, nil
	})
}

// unopenedPlan says that the latest migration's plan cannot be read, if that is so.
func (g *Guard) unopenedPlan() []string {
	if migration := g.sealedOff.Load(); migration == nil || *migration != g.term.Latest().Migration {
		return nil
	}
	return []string{"the latest migration's tables, since its plan was sealed with another key; " + FormerKey}
}
