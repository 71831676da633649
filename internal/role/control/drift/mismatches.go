package drift

import (
	"cmp"
	"context"
	"errors"
	"strings"

	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/role/control/kv"
)

const mismatchesPerPage = 16384

// withStore repeats a call, since a store that is busy with much drift times out now and then.
func withStore(ctx context.Context, call func() error) error {
	return retry.Until(ctx, func() (bool, error) {
		err := call()
		return !errors.Is(err, kv.ErrUnavailable), err
	})
}

// eachPage visits all the drift, in order of table and key.
func (k *Keeper) eachPage(ctx context.Context, visit func([]plan.Verdict) error) error {
	for after := ""; ; {
		var verdicts []plan.Verdict
		var next string
		err := withStore(ctx, func() (err error) {
			verdicts, next, err = k.term.Drift(ctx, after, mismatchesPerPage)
			return err
		})
		if err == nil && len(verdicts) > 0 {
			err = visit(verdicts)
		}
		if after = next; err != nil || after == "" {
			return err
		}
	}
}

// Recheck sends every mismatched key to its lane again, and waits for the verdicts.
func (k *Keeper) Recheck(ctx context.Context) error {
	_, err := k.retryAll(ctx, false, func(page []plan.Verdict) ([]plan.Verdict, error) { return page, nil })
	return err
}

// retryAll sends to the lanes only what admit returns of each page. If that comes with an error, it is the last.
func (k *Keeper) retryAll(ctx context.Context, repair bool, admit func([]plan.Verdict) ([]plan.Verdict, error)) (tried int64, err error) {
	err = k.eachPage(ctx, func(page []plan.Verdict) error {
		verdicts, refusal := admit(page)
		if len(verdicts) == 0 {
			return refusal
		}
		suspects := make([]plan.Suspect, len(verdicts))
		for i, verdict := range verdicts {
			if suspects[i] = verdict.Retrial(); repair {
				suspects[i].Repair, suspects[i].Only = true, ""
			}
		}
		tried += int64(len(suspects))
		err := withStore(ctx, func() error {
			_, err := k.Accuse(ctx, api.Accusation{Migration: k.term.Latest().Migration, Suspects: suspects, Patient: true})
			return err
		})
		if err == nil && refusal != nil {
			err = k.AwaitVerdicts(ctx) // so that the next try does not keep these rows again
		}
		return cmp.Or(refusal, err)
	})
	if err != nil {
		return tried, err
	}
	return tried, k.AwaitVerdicts(ctx)
}

// Keys returns every mismatched key, in order, by table.
func (k *Keeper) Keys(ctx context.Context) (map[string][]record.Key, error) {
	keys := map[string][]record.Key{}
	err := k.eachPage(ctx, func(verdicts []plan.Verdict) error {
		for _, v := range verdicts {
			keys[v.Table] = append(keys[v.Table], v.Key)
		}
		return nil
	})
	return keys, err
}

// Mismatches implements api.Mismatches.
func (k *Keeper) Mismatches(ctx context.Context, request api.MismatchesRequest) (api.MismatchPage, error) {
	verdicts, episodes, next, err := k.term.DriftWithEpisodes(ctx, string(request.After), mismatchesPerPage)
	page := api.MismatchPage{Mismatches: []api.Mismatch{}}
	if len(verdicts) == 0 || err != nil {
		return page, err
	}
	now, err := k.term.Running(ctx)
	if err != nil {
		return page, err
	}
	if next != "" {
		page.Next = []byte(next)
	}
	for i, v := range verdicts {
		if t := now.Sides.Member(v.Table); t != nil {
			m := mismatchOf(now.State, t, v)
			m.Episode = episodes[i]
			page.Mismatches = append(page.Mismatches, m)
		}
	}
	return page, nil
}

func mismatchOf(state *plan.State, t *record.Table, v plan.Verdict) api.Mismatch {
	return api.Mismatch{Table: v.Table, Key: t.AppendKeyJSON(nil, v.Key), Kind: v.Kind, Detail: cmp.Or(v.Detail, damageIn(state, v.Table))}
}

// damageIn says what the scrub knows of a mismatch in a table.
func damageIn(state *plan.State, table string) string {
	var texts []string
	for _, f := range state.Findings {
		if f.Open && f.Table == table {
			texts = append(texts, f.String())
		}
	}
	return strings.Join(texts, "; ")
}
