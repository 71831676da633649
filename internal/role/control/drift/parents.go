package drift

import (
	"context"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/role/control/duty"
	"github.com/tidemark/tidemark/internal/role/control/schedule"
)

// This file keeps a key as drift while the live side has embedded rows under it, and no row. Both sides
// lack such a parent, so its lane finds it equal. One that is embedded itself has no lane.

// judge returns the lanes' verdicts, but finds a parent equal only if the live side says that it is not missing.
// The verdicts hold with an error too.
func (k *Keeper) judge(ctx context.Context, now schedule.Situation, suspects []plan.Suspect) (map[suspectID]plan.Verdict, error) {
	var search errgroup.Group
	var reasons map[suspectID]string
	auditor := now.Direction.Live.As.Auditor
	if auditor == nil {
		return k.gather(ctx, now, suspects), nil
	}
	search.Go(func() (err error) {
		reasons, err = askAboutParents(ctx, now, auditor, suspects)
		return err
	})
	verdicts := k.gather(ctx, now, suspects)
	err := search.Wait()
	for id, v := range verdicts {
		if t := now.Sides.Member(id.table); v.Kind != plan.Equal || t == nil || !t.Embeds() {
			continue
		}
		if reason, answered := reasons[id]; !answered {
			delete(verdicts, id)
		} else if reason != "" {
			verdicts[id] = plan.Verdict{Suspect: plan.Suspect{Table: v.Table, Key: v.Key}, Kind: plan.Missing, Detail: reason}
		}
	}
	return verdicts, err
}

// askAboutParents returns an entry for each parent that it has an answer about, which is empty unless that is missing.
func askAboutParents(ctx context.Context, now schedule.Situation, auditor side.Auditor, suspects []plan.Suspect) (reasons map[suspectID]string, failure error) {
	ctx, cancel := context.WithTimeout(ctx, duty.LookTimeout)
	defer cancel()
	byTable, unsettled := map[*record.Table][]record.Key{}, now.State.Unsettled()
	for _, s := range suspects {
		if t := now.Sides.Member(s.Table); t != nil && t.Embeds() && !unsettled(s.Table) {
			byTable[t] = append(byTable[t], s.Key)
		}
	}
	reasons = map[suspectID]string{}
	for t, keys := range byTable {
		missing, err := auditor.MissingParents(ctx, t, keys)
		if err != nil {
			failure = fmt.Errorf("look for embedded rows with no parent in table %q: %w", t.Name, err)
			continue
		}
		for _, key := range keys {
			reasons[suspectID{t.Name, string(key)}] = ""
		}
		for _, parent := range missing {
			reasons[suspectID{t.Name, string(parent.Key)}] = parent.Reason
		}
	}
	return reasons, failure
}
