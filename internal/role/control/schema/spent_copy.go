package schema

import (
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/tidemark/tidemark/internal/base/private"
	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/role/control/migration"
)

// SpendCopy comes before an abort, and reports whether the target may drop its copy. As before
// a recopy, it keeps the rows that are known to differ, and refuses over any greater loss.
// A side that does not answer holds up no abort, and the copy then stays.
func (f *Follower) SpendCopy(ctx context.Context, request api.AbortRequest) (spent bool, err error) {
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
	var s catalog
	if err == nil {
		s, err = readCatalog(ctx, now)
	}
	if err == nil {
		err = f.spareLastCopies(ctx, now, s, api.RecopyRequest{AcceptLoss: request.AcceptLoss})
	}
	if _, refused := errors.AsType[*api.Refusal](err); err != nil && !refused {
		_, err = f.term.Apply(ctx, migration.Noted{Text: "the abort keeps the target's copy, since it is not known whether the source has lost rows: " + private.Withhold(err)})
		return false, err
	}
	return err == nil, err
}
