package switches

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/role/control/migration"
	"github.com/tidemark/tidemark/internal/role/control/schema"
)

// Leave implements api.Leave. No switch and no other leave comes between its checks and its end.
func (s *Switcher) Leave(ctx context.Context, request api.LeaveRequest) (api.Nothing, error) {
	if err := s.switching.Acquire(ctx); err != nil {
		return api.Nothing{}, err
	}
	defer s.switching.Release()
	served, err := s.schema.Leave(ctx, request.Names)
	if err != nil {
		return api.Nothing{}, err
	} else if len(served) == 0 {
		return api.Nothing{}, s.schema.ReleaseLeavers(ctx)
	}
	return api.Nothing{}, s.term.Releasing(ctx, func() error {
		err := s.giveBack(ctx, served)
		if refused, ok := errors.AsType[*api.Refusal](err); ok {
			refused.Message = fmt.Sprintf("table %q stays in the migration, since it leaves a live target only when a rollback could be made", served[0])
		}
		if err != nil {
			return err
		}
		return s.schema.ReleaseLeavers(ctx)
	})
}

// giveBack rolls back some tables alone. The attempt is a whole rollback's up to its
// decision, which takes them out of the plan and opens the target again for the rest.
func (s *Switcher) giveBack(ctx context.Context, names []string) error {
	defer s.term.Board.Hush()()

	_ = s.schema.CatchUp(ctx) // If this fails, awaitClearance still finds the change.
	now, err := s.term.Running(ctx)
	if err != nil {
		return err
	}
	o := order{SwitchRequest: api.SwitchRequest{To: side.Source, By: api.Operator(ctx)}, tables: new(schema.Guard), leavers: slices.Clone(names)}
	for _, name := range names {
		if t := now.Sides.Table(name); t != nil {
			o.leavers = append(o.leavers, record.Names(t.Family()[1:])...)
		}
	}
	report := &api.SwitchReport{Live: side.Target}
	if now, err = s.awaitClearance(ctx, o, report); err == nil { // The pause looks again.
		err = now.Sides.Source.As.TableFencer.CanRelease(ctx, o.leavers)
	}
	if err != nil {
		return err
	}
	return s.schema.GiveBack(ctx, now, names, func(revised migration.Revised, collections []string) error {
		o.leaving, o.yielded = &revised, collections
		return s.pause(ctx, now, o, report)
	})
}
