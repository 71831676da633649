package leader

import (
	"context"
	"fmt"

	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/side"
)

// readerGrants returns what the source's readers need to go on reading its tables after finish. It can be asked before that, and after.
func (l *Leader) readerGrants(ctx context.Context, state *plan.State) (grants []string, err error) {
	if p, err := l.term.Plan(ctx); err != nil || state.Live != side.Target || len(p.File.Source.Readers) == 0 {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, briefLook)
	defer cancel()
	err = l.term.WithSource(ctx, state, func(sides *plan.Sides) (err error) {
		if fencer := sides.Source.As.TableFencer; fencer != nil {
			grants, err = fencer.ReaderGrants(ctx)
		}
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("the grants that the source's readers need from now on could not be listed: %w", err)
	}
	return grants, nil
}
