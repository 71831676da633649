package schema

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/tidemark/tidemark/internal/base/private"
	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/role/control/migration"
	"github.com/tidemark/tidemark/internal/role/control/schedule"
)

// SpendCopy comes before an abort, and reports whether the target may drop its copy. As before a recopy, it keeps the rows that are
// known to differ, and refuses over any greater loss. It has searchLog put the target's foreign writes on record.
// A side that does not answer holds up no abort, and the copy then stays.
func (f *Follower) SpendCopy(ctx context.Context, request api.AbortRequest, searchLog func(context.Context, schedule.Situation) error) (spent bool, err error) {
	state := f.term.Latest()
	switch {
	case state.Live != side.Source || state.Stage != plan.Running: // The abort is refused, or nothing has been copied.
		return false, nil
	case slices.Contains(request.AcceptLoss, string(side.Source)):
		return true, nil
	case request.WithoutTarget || state.Switch != nil:
		return false, nil
	}
	// The built-in store keeps its copy closed.
	if p, err := f.term.Plan(ctx); err != nil || strings.HasPrefix(p.File.Target.URL, "docstore:") {
		return false, err
	}
	now, err := f.term.Running(ctx)
	if err == nil {
		err = f.spareWholeCopy(ctx, now, api.RecopyRequest{AcceptLoss: request.AcceptLoss})
	}
	if err == nil && now.State.Rescue == nil { // The list of stranded writes has that log.
		err = searchLog(ctx, now)
	}
	if _, refused := errors.AsType[*api.Refusal](err); err != nil && !refused {
		_, err = f.term.Apply(ctx, migration.Noted{Text: "the abort keeps the target's copy, which may have rows that the source lacks: " + private.Withhold(err)})
		return false, err
	}
	return err == nil, err
}

// spareWholeCopy is spareLastCopies for a copy that no job will compare, and from which no table is meant to go.
func (f *Follower) spareWholeCopy(ctx context.Context, now schedule.Situation, request api.RecopyRequest) error {
	if halt := now.State.Halt; halt.Is(plan.RecordBehind) {
		return errors.New("the record has gone back, and may have lost the list of them")
	} else if halt.Is(plan.TooMuchDrift) || halt.Is(plan.TooManySuspects) {
		return refuseRecopy(side.Source, map[string]string{string(side.Source): "not all the rows that differ are on record: " + halt.String()})
	}
	s, err := readCatalog(ctx, now)
	if err == nil {
		err = f.spareLastCopies(ctx, now, s, request)
	}
	missing := slices.DeleteFunc(slices.Clone(now.Sides.Tables), func(t *record.Table) bool {
		return !atRiskOf(request)(t.Name) || s.tables[t.Name] != nil || s.renamed(t)
	})
	if err != nil || len(missing) == 0 {
		return err
	} else if err := s.findUnfit(ctx, now.Sides.Source); err != nil {
		return err
	}
	losses := map[string]string{}
	for _, t := range missing {
		if s.unfit[t.Name] {
			continue
		}
		if err := f.drift.KeepTable(ctx, now, t); err != nil {
			losses[t.Name] = fmt.Sprintf("table %q is gone from the source, and the target's rows of it could not be kept: %v", t.Name, err)
		}
	}
	if len(losses) > 0 {
		return refuseRecopy(side.Source, losses)
	}
	return nil
}
