package records

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"strings"

	"github.com/tidemark/tidemark/internal/base/fanout"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/role/control/kv"
)

const (
	suspectPrefix = "suspect/"
	driftPrefix   = "drift/"
	rejectPrefix  = "reject/"

	// batchSuspects bounds one stored batch of suspects.
	batchSuspects = 256
	// detailBytes is how much of a verdict's reason is stored.
	detailBytes = 8 << 10
	// writesInFlight bounds the transactions that record one set of verdicts.
	writesInFlight = 8
	readsInFlight  = 64
	// One transaction removes at most forgetKeys of drift, or batches with as many suspects.
	forgetKeys = 16384
)

// Batch is suspects that were stored together. Names rise with time.
type Batch struct {
	Name     string
	Suspects []plan.Suspect
}

// NextBatchName returns a name after that of every batch stored so far.
func (t *Term) NextBatchName() string {
	return fmt.Sprintf("%s%016x%08x", suspectPrefix, t.Number, t.batches.Add(1))
}

// Accuse stores suspects.
func (t *Term) Accuse(ctx context.Context, suspects []plan.Suspect) error {
	for _, some := range cutByBytes(suspects, batchSuspects, storedBytes) {
		if err := t.Rewrite(ctx, Batch{Name: t.NextBatchName(), Suspects: some}); err != nil {
			return err
		}
	}
	return nil
}

// Rewrite replaces a batch, or removes it if it has no suspects left.
func (t *Term) Rewrite(ctx context.Context, batch Batch) error {
	if len(batch.Suspects) == 0 {
		return t.commit(ctx, kv.Txn{Delete: []string{batch.Name}})
	}
	stored := make([]plan.Suspect, len(batch.Suspects))
	for i, suspect := range batch.Suspects {
		var err error
		if stored[i], err = t.shorten(ctx, suspect); err != nil {
			return err
		}
	}
	value, err := encode(stored)
	if err != nil {
		return err
	}
	return t.commit(ctx, kv.Txn{Put: map[string][]byte{batch.Name: value}})
}

// Suspects returns the batches whose names follow after.
func (t *Term) Suspects(ctx context.Context, after string, limit int) ([]Batch, error) {
	items, err := t.store.List(ctx, suspectPrefix, after, limit)
	batches := make([]Batch, len(items))
	for i, item := range items {
		batches[i].Name = item.Key
		err = errors.Join(err, decode(item.Key, item.Value, &batches[i].Suspects))
		for j := 0; j < len(batches[i].Suspects) && err == nil; j++ {
			err = t.lengthen(ctx, &batches[i].Suspects[j])
		}
	}
	return batches, err
}

// Cleared returns a test of whether every suspect stored so far has had its verdict.
func (t *Term) Cleared() func(context.Context) (bool, error) {
	mark := t.NextBatchName()
	return func(ctx context.Context) (bool, error) {
		first, err := t.store.List(ctx, suspectPrefix, "", 1)
		return err == nil && (len(first) == 0 || first[0].Key > mark), err
	}
}

func nameOf(v plan.Verdict) string { return v.Table + "\x00" + string(v.Key) }

// Record stores verdicts, no two about one key: a mismatch becomes drift, and
// an equal key stops being drift. A rejection stands until the key is equal,
// whatever other verdicts come between. Calls must not overlap.
func (t *Term) Record(ctx context.Context, verdicts []plan.Verdict) error {
	turn, err := t.takeTurn(ctx, "drift")
	if err != nil {
		return err
	}
	// A verdict is in two names and two values.
	size := func(v plan.Verdict) int { return 4*storedBytes(v.Suspect) + 12*min(len(v.Detail), detailBytes) }
	return fanout.Each(ctx, cutByBytes(verdicts, kv.MaxOps/2, size), writesInFlight, func(ctx context.Context, some []plan.Verdict) (err error) {
		txn := kv.Txn{Unchanged: maps.Clone(turn), Put: map[string][]byte{}}
		for _, verdict := range some {
			if verdict.Suspect, err = t.shorten(ctx, verdict.Suspect); err != nil {
				return err
			}
			verdict.Detail = verdict.Detail[:min(len(verdict.Detail), detailBytes)]
			key := nameOf(verdict)
			if verdict.Kind == plan.Equal {
				txn.Delete = append(txn.Delete, driftPrefix+key, rejectPrefix+key)
			} else if txn.Put[driftPrefix+key], err = encode(verdict); err != nil {
				return err
			} else if verdict.Rejected() {
				txn.Put[rejectPrefix+key] = txn.Put[driftPrefix+key]
			}
		}
		return t.commit(ctx, txn)
	})
}

// Drifted reports for each suspect whether its key is on record as a mismatch.
func (t *Term) Drifted(ctx context.Context, suspects []plan.Suspect) ([]bool, error) {
	drifted := make([]bool, len(suspects))
	return drifted, cmp.Or(fanout.All(len(suspects), readsInFlight, func(i int) error {
		short, err := t.shorten(ctx, suspects[i])
		if err != nil {
			return err
		}
		item, err := t.store.Get(ctx, driftPrefix+nameOf(plan.Verdict{Suspect: short}))
		drifted[i] = item.Revision != 0
		return err
	})...)
}

// ForgetDrift removes all drift and all suspects, a page at a time, so that the
// store goes on answering. Once it has returned nil, it removes nothing more.
func (t *Term) ForgetDrift(ctx context.Context) error {
	turn, err := t.takeTurn(ctx, "forget")
	if err == nil {
		err = t.removeAll(ctx, turn, suspectPrefix, forgetKeys/batchSuspects)
	}
	for _, prefix := range []string{driftPrefix, rejectPrefix} {
		if err == nil {
			err = t.removeAll(ctx, turn, prefix, forgetKeys)
		}
	}
	return err
}

func (t *Term) removeAll(ctx context.Context, turn map[string]int64, prefix string, pageKeys int) error {
	for after := ""; ; {
		items, err := t.store.List(ctx, prefix, after, pageKeys)
		if err != nil || len(items) == 0 {
			return err
		}
		after = items[len(items)-1].Key
		if err := t.commit(ctx, kv.Txn{Unchanged: maps.Clone(turn), DeleteRange: &kv.Range{First: items[0].Key, Last: after}}); err != nil {
			return err
		}
	}
}

// Drift returns the mismatches that follow after, in order of table and key,
// and what to pass for the next ones: "" if there are no more.
func (r *Records) Drift(ctx context.Context, after string, limit int) (verdicts []plan.Verdict, next string, err error) {
	verdicts, _, next, err = r.DriftWithEpisodes(ctx, after, limit)
	return verdicts, next, err
}

// DriftWithEpisodes is Drift, with a number for each mismatch that stays the same until its key is found equal.
func (r *Records) DriftWithEpisodes(ctx context.Context, after string, limit int) (verdicts []plan.Verdict, episodes []int64, next string, err error) {
	items, err := r.store.List(ctx, driftPrefix, after, limit)
	if len(items) == 0 {
		return nil, nil, "", err
	}
	rejections, err := r.store.List(ctx, rejectPrefix, rejectPrefix+strings.TrimPrefix(after, driftPrefix), limit)
	rejected := map[string][]byte{}
	for _, item := range rejections {
		rejected[driftPrefix+strings.TrimPrefix(item.Key, rejectPrefix)] = item.Value
	}
	verdicts = make([]plan.Verdict, len(items))
	for i, item := range items {
		episodes = append(episodes, item.Created)
		var rejection plan.Verdict
		err = errors.Join(err, decode(item.Key, item.Value, &verdicts[i]), decode(item.Key, rejected[item.Key], &rejection))
		if err == nil {
			err = r.lengthen(ctx, &verdicts[i].Suspect)
		}
		if rejection.Rejected() {
			verdicts[i].Repair, verdicts[i].Detail = true, rejection.Detail
		}
	}
	if len(items) == limit {
		next = items[limit-1].Key
	}
	return verdicts, episodes, next, err
}

// CountDriftOf counts one table's mismatches.
func (r *Records) CountDriftOf(ctx context.Context, table string) (int64, error) {
	return r.store.Count(ctx, driftPrefix+nameOf(plan.Verdict{Suspect: plan.Suspect{Table: table}}))
}

// CountDrift counts the mismatches.
func (r *Records) CountDrift(ctx context.Context) (int64, error) {
	return r.store.Count(ctx, driftPrefix)
}
