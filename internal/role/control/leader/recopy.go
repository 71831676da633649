package leader

import (
	"context"
	"errors"
	"fmt"

	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/role/control/migration"
	"github.com/tidemark/tidemark/internal/role/control/schedule"
)

// Recopy implements api.Recopy.
func (l *Leader) Recopy(ctx context.Context, request api.RecopyRequest) (api.Nothing, error) {
	if err := migration.RefuseDuringRescue(l.term.Latest().State, "copy again"); err != nil {
		return api.Nothing{}, err
	}
	now, err := l.term.Running(ctx)
	if err == nil && len(request.Tables) == 0 {
		err = recreateLost(ctx, now)
	}
	if err == nil && now.State.Live == side.Target {
		err = l.spareOpenSource(ctx, now)
	}
	if err != nil {
		return api.Nothing{}, err
	}
	return l.Schema.Recopy(ctx, request)
}

// spareOpenSource fails if the source has been open, and has taken writes that the operator has yet to see.
func (l *Leader) spareOpenSource(ctx context.Context, now schedule.Situation) error {
	l.Warden.CloseSource(ctx, now)
	now, err := l.term.Running(ctx)
	if err != nil || !now.State.Halt.Is(plan.SourceDataLost) {
		return err
	}
	return l.Foreign.RefuseOverwrite(ctx, now)
}

// recreateLost makes the plan's tables again in a standby row store that has lost them, whatever the halt says.
// Nobody else can, since the gateways refuse that store until it has been taken back in.
func recreateLost(ctx context.Context, now schedule.Situation) error {
	creator := now.Sides.Source.As.TableCreator
	if creator == nil || now.State.Live == side.Source {
		return nil
	}
	for _, t := range now.Sides.Tables {
		plain := &record.Table{Name: t.Name, Key: t.Key}
		for _, c := range t.Columns {
			plain.Columns = append(plain.Columns, record.Column{Name: c.Name, Type: c.Type})
		}
		if err := creator.CreateTable(ctx, plain); err != nil && !errors.Is(err, side.ErrTableExists) {
			return fmt.Errorf("create table %q on the source again: %w", t.Name, err)
		}
	}
	return nil
}
