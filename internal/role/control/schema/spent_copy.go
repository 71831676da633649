package schema

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/tidemark/tidemark/internal/base/fanout"
	"github.com/tidemark/tidemark/internal/base/human"
	"github.com/tidemark/tidemark/internal/base/private"
	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/role/control/drift"
	"github.com/tidemark/tidemark/internal/role/control/duty"
	"github.com/tidemark/tidemark/internal/role/control/migration"
	"github.com/tidemark/tidemark/internal/role/control/schedule"
)

const (
	// spentBytes is the largest copy that an abort compares with the source. An abort may be all that saves a source, so it has to be quick.
	spentBytes = 64 << 20
	// spentAtOnce is how many tables it compares at a time.
	spentAtOnce = 8
)

// Fate is what an abort does with the target's copy. The zero value leaves it as it is.
type Fate struct {
	// Spent lets the target drop it.
	Spent bool
	// Doubt says why it may have rows that the source lacks.
	Doubt string
}

// SpendCopy comes before an abort. A copy is spent once all of it has been compared with the source and the rows that differ have been kept,
// or if the request accepts their loss. It refuses over a loss that is known and cannot be kept, and has searchLog put the target's foreign writes on record.
// Whatever else is in the way holds up no abort, and the copy then stays.
func (f *Follower) SpendCopy(ctx context.Context, request api.AbortRequest, searchLog func(context.Context, schedule.Situation) error) (Fate, error) {
	state := f.term.Latest()
	switch {
	case state.Live != side.Source || state.Stage != plan.Running: // The abort is refused, or nothing has been copied.
		return Fate{}, nil
	case slices.Contains(request.AcceptLoss, string(side.Source)):
		return Fate{Spent: true}, nil
	case request.WithoutTarget || state.Switch != nil:
		return Fate{}, nil
	}
	now, err := f.term.Situation(ctx)
	if err == nil && (now.State.Stage != plan.Running || !now.Sides.Target.Layout().Direct) { // Nobody can reach that copy, so it may as well stay.
		return Fate{}, nil
	}
	var s catalog
	var unkept []*record.Table
	if err == nil {
		s, unkept, err = f.spareWholeCopy(ctx, now, api.RecopyRequest{AcceptLoss: request.AcceptLoss})
	}
	if err == nil && now.State.Rescue == nil { // The list of stranded writes has that log.
		err = searchLog(ctx, now)
	}
	if _, refused := errors.AsType[*api.Refusal](err); refused {
		return Fate{}, err
	} else if err == nil {
		err = f.compareCopy(ctx, now, s, unkept)
	}
	if err == nil {
		return Fate{Spent: true}, nil
	}
	doubt := private.Withhold(err)
	_, err = f.term.Apply(ctx, migration.Noted{Text: "the abort keeps the target's copy, which may have rows that the source lacks: " + doubt})
	return Fate{Doubt: doubt}, err
}

// spareWholeCopy is spareLastCopies for a copy from which no table is meant to go. It returns the tables that it has not kept whole, and whose loss is not accepted.
func (f *Follower) spareWholeCopy(ctx context.Context, now schedule.Situation, request api.RecopyRequest) (s catalog, unkept []*record.Table, err error) {
	if halt := now.State.Halt; halt.Is(plan.RecordBehind) {
		return s, nil, errors.New("the record has gone back, and may have lost the list of them")
	} else if halt.Is(plan.TooMuchDrift) || halt.Is(plan.TooManySuspects) {
		return s, nil, refuseRecopy(side.Source, map[string]string{string(side.Source): "not all the rows that differ are on record: " + halt.String()})
	}
	if s, err = readCatalog(ctx, now); err == nil {
		err = f.spareLastCopies(ctx, now, s, request)
	}
	if err == nil {
		err = s.findUnfit(ctx, now.Sides.Source)
	}
	if err != nil {
		return s, nil, err
	}
	losses := map[string]string{}
	for _, t := range now.Sides.Tables {
		switch {
		case !atRiskOf(request)(t.Name), s.madeAgain(t):
		case s.tables[t.Name] == nil && !s.renamed(t) && !s.unfit[t.Name]:
			if err := f.drift.KeepTable(ctx, now, t); err != nil {
				losses[t.Name] = fmt.Sprintf("table %q is gone from the source, and the target's rows of it could not be kept: %v", t.Name, err)
			}
		default:
			unkept = append(unkept, t)
		}
	}
	if len(losses) > 0 {
		return s, nil, refuseRecopy(side.Source, losses)
	}
	return s, unkept, nil
}

// compareCopy keeps each row of some tables that the source lacks or has otherwise. No sweep can stand in for it, since the source may have lost a row since.
func (f *Follower) compareCopy(ctx context.Context, now schedule.Situation, s catalog, tables []*record.Table) error {
	changed := s.diff(now).Names()
	for _, t := range tables {
		if slices.Contains(changed, t.Name) || now.State.Tables[t.Name].Halt != nil {
			return fmt.Errorf("table %q has changed or halted, and cannot be compared", t.Name)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, duty.LookTimeout)
	defer cancel()
	if kept, err := now.Sides.Target.LandOrKeep(ctx, true, tables...); err != nil {
		return err
	} else if len(kept) > 0 {
		return fmt.Errorf("the rows in %q could not be given their table's name, and cannot be compared", kept)
	}
	sizes, err := now.Sides.Target.Sizes(ctx)
	if err != nil {
		return err
	}
	var bytes int64
	for i, t := range now.Sides.Tables {
		if slices.Contains(tables, t) {
			bytes += sizes[i].Bytes
		}
	}
	if bytes > spentBytes {
		return fmt.Errorf("it has %s, and an abort compares no more than %s", human.Size(bytes), human.Size(int64(spentBytes)))
	}
	// The throttle's floor, a cap or a pause could hold the abort up for much longer than so few bytes can hold up production.
	unpaced := func(_ context.Context, maxBytes int, step func(int) int64) error {
		step(maxBytes)
		return nil
	}
	return fanout.Each(ctx, tables, spentAtOnce, func(ctx context.Context, t *record.Table) error {
		if err := f.drift.KeepDiffering(ctx, now, t, plan.RowScrutiny, unpaced, new(drift.Bookmark)); err != nil {
			return fmt.Errorf("compare table %q: %w", t.Name, err)
		}
		return nil
	})
}
