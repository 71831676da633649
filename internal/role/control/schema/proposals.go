package schema

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/role/control/schedule"
)

// A transaction that adds a check while the target is live waits to commit until the target keeps it. Its table is described with the
// check meanwhile. So the check is followed as any other, by this leader or the next, and goes as any other if the transaction fails.

// proposalInterval is short, since such a transaction holds its tables against the way back.
const proposalInterval = time.Second

func (f *Follower) hearProposals(ctx context.Context, now schedule.Situation) error {
	fencer := now.Sides.Source.As.TableFencer
	if fencer == nil || now.State.Live != side.Target || now.State.Switch != nil {
		return nil
	}
	brief, cancel := context.WithTimeout(ctx, schemaInterval) // a silent source must not hold up the loop's other chores once more
	defer cancel()
	proposals, err := fencer.Proposals(brief)
	for _, p := range proposals {
		err = errors.Join(err, f.answer(ctx, p))
	}
	return err
}

// answer gives no verdict after an error. The transaction is then heard again, for as long as it waits.
func (f *Follower) answer(ctx context.Context, p side.Proposal) error {
	ctx, cancel := context.WithTimeout(ctx, p.Patience)
	defer cancel()
	if len(p.Made) > 0 {
		now, err := f.term.Running(ctx)
		if err != nil {
			return err
		}
		f.expected = p.Made
		err = f.inspectCollections(ctx, now)
		if f.expected = nil; err != nil {
			return err
		}
		return now.Sides.Source.As.TableFencer.Answer(ctx, p, side.Holds)
	}
	if err := f.inspectLatest(ctx); err != nil {
		return err
	}
	now, err := f.term.Running(ctx)
	if err != nil {
		return err
	}
	s, err := readCatalog(ctx, now)
	if err != nil {
		return err
	}
	checks, verdict := s.weigh(p, now.Sides, now.State)
	changed := s.diff(now).Names()
	for name, names := range checks {
		if slices.Contains(changed, name) {
			return fmt.Errorf("the new checks of table %q have yet to be followed", name)
		} else if indexer := now.Sides.Target.As.Indexer; indexer != nil && verdict == side.Holds {
			if verdict, err = indexer.Enforce(ctx, now.Sides.Table(name), names); err != nil {
				return err
			}
		}
	}
	return now.Sides.Source.As.TableFencer.Answer(ctx, p, verdict)
}

// weigh returns a proposal's checks by the planned table whose documents must keep them, or else why they cannot.
func (s catalog) weigh(p side.Proposal, planned *plan.Sides, state *plan.State) (map[string][]string, side.Verdict) {
	checks, found := map[string][]string{}, 0
	for name, root := range s.tables {
		for _, t := range root.Family() {
			names := p.Checks[t.Identity]
			unaccepted := func(takeover record.Takeover) bool {
				return takeover.Kind == record.CheckTakeover && slices.Contains(names, takeover.Name) && !takeover.AcceptedBy(planned.File.AcceptLost...)
			}
			switch {
			case len(names) == 0 || len(t.Proposed) == 0:
			case planned.Table(name) == nil || state.Tables[name].Halt != nil:
				return nil, side.Unfollowed
			case slices.ContainsFunc(t.Takeovers, unaccepted):
				return nil, side.Unkept
			default:
				checks[name], found = append(checks[name], names...), found+1
			}
		}
	}
	if found < len(p.Checks) {
		return nil, side.Unfollowed
	}
	return checks, side.Holds
}

// proposed says which checks may yet come to nothing. The target would keep those for good if the migration finished now.
func (s catalog) proposed() (texts []string) {
	for _, root := range s.tables {
		for _, t := range root.Family() {
			for _, name := range t.Proposed {
				texts = append(texts, fmt.Sprintf("table %q: a transaction that adds the check %q is still open; let it end", t.Name, name))
			}
		}
	}
	return texts
}
