package leader

import (
	"context"

	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/core/plan"
)

// RecordForeign implements api.RecordForeign. Under a record that has missed a switch, a worker
// watches the side that is really live, and takes the application's writes for foreign.
func (l *Leader) RecordForeign(ctx context.Context, report api.ForeignReport) (outdated bool, err error) {
	if err := l.inspectRecordOnce(ctx); err != nil {
		return false, err
	}
	if l.term.Latest().Halt.Is(plan.RecordBehind) {
		return true, nil
	}
	return l.Foreign.Add(ctx, report)
}

// Dismiss implements api.Dismiss.
func (l *Leader) Dismiss(ctx context.Context, seen api.Dismissal) (api.Nothing, error) {
	if err := l.Stranded.Dismiss(ctx, seen.Stranded); err != nil {
		return api.Nothing{}, err
	}
	return l.Foreign.Dismiss(ctx, seen)
}

// inspectRecordOnce needs one look in a term, since putting the record back ends the term.
func (l *Leader) inspectRecordOnce(ctx context.Context) error {
	if err := l.inspecting.Acquire(ctx); err != nil {
		return err
	}
	defer l.inspecting.Release()
	if l.inspected {
		return nil
	}
	err := l.Warden.ConfirmRecord(ctx)
	l.inspected = err == nil
	return err
}
