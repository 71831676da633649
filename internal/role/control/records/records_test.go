package records_test

import (
	"context"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/role/control/kv"
	"github.com/tidemark/tidemark/internal/role/control/kv/memkv"
	"github.com/tidemark/tidemark/internal/role/control/migration"
	"github.com/tidemark/tidemark/internal/role/control/records"
)

// link is a way to a store on which a write or its answer can go astray.
type link struct {
	memkv.Store
	// The next write that names the key hold stays in held, and the next that
	// names mute lands with no answer.
	hold, mute string
	held       kv.Txn
}

func (l *link) Commit(ctx context.Context, txn kv.Txn) (int64, error) {
	names := func(key string) bool { return txn.Put[key] != nil || slices.Contains(txn.Delete, key) }
	if names(l.hold) {
		l.hold, l.held = "", txn
		return 0, kv.ErrUnavailable
	}
	revision, err := l.Store.Commit(ctx, txn)
	if names(l.mute) {
		l.mute = ""
		return 0, kv.ErrUnavailable
	}
	return revision, err
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func takeOver(t *testing.T, store kv.Store) *records.Term {
	r := records.New(store, memkv.NoSeal{})
	pulse, err := r.Pulse(t.Context())
	must(t, err)
	term, err := r.TakeOver(t.Context(), pulse, "node")
	must(t, err)
	return term
}

// addJob is an event that would count twice if it were applied twice.
var addJob = migration.DamageFound{}

func verdict(kind plan.MismatchKind, repair bool, detail string) []plan.Verdict {
	return []plan.Verdict{{Suspect: plan.Suspect{Table: "t", Key: record.Key("k"), Repair: repair}, Kind: kind, Detail: detail}}
}

func TestAChangeWhoseAnswerIsLostIsMadeOnce(t *testing.T) {
	state, err := takeOver(t, &link{mute: "state"}).Apply(t.Context(), addJob)
	if err != nil || state.LastJob != 1 {
		t.Errorf("%d jobs were added (%v)", state.LastJob, err)
	}
}

func TestADeposedLeaderWritesNothing(t *testing.T) {
	ctx, store := t.Context(), &memkv.Store{}
	old := takeOver(t, store)
	takeOver(t, store)
	if state, err := old.Apply(ctx, addJob); !errors.Is(err, records.ErrDeposed) || state.LastJob != 0 {
		t.Errorf("a change gave %d jobs and %v", state.LastJob, err)
	}
	for what, err := range map[string]error{
		"a beat": old.Beat(ctx, false), "progress": old.SaveProgress(ctx, 0, 1),
		"a verdict": old.Record(ctx, verdict(plan.Extra, false, "")), "a suspect": old.Accuse(ctx, []plan.Suspect{{}}),
	} {
		if !errors.Is(err, kv.ErrConflict) {
			t.Errorf("%s gave %v", what, err)
		}
	}
}

func TestLateProgressDoesNotReplaceLaterProgress(t *testing.T) {
	ctx, store := t.Context(), &link{hold: "progress"}
	term := takeOver(t, store)
	_ = term.SaveProgress(ctx, 0, 900)
	must(t, term.SaveProgress(ctx, 0, 950))
	_, _ = store.Commit(ctx, store.held)
	var progress int
	if must(t, term.LoadProgress(ctx, &progress)); progress != 950 || store.hold != "" {
		t.Errorf("the progress is %d", progress)
	}
}

func TestALateAcquittalDoesNotEraseDrift(t *testing.T) {
	ctx, store := t.Context(), &link{hold: "drift/t\x00k"}
	term := takeOver(t, store)
	_ = term.Record(ctx, verdict(plan.Equal, false, ""))
	must(t, term.Record(ctx, verdict(plan.Missing, false, "")))
	_, _ = store.Commit(ctx, store.held)
	if drift, err := term.CountDrift(ctx); drift != 1 || store.hold != "" {
		t.Errorf("%d keys differ (%v)", drift, err)
	}
}

func TestARejectionStandsUntilTheKeyIsEqual(t *testing.T) {
	ctx, term := t.Context(), takeOver(t, &memkv.Store{})
	judge := func(kind plan.MismatchKind, repair bool, detail string) []plan.Verdict {
		must(t, term.Record(ctx, verdict(kind, repair, detail)))
		drift, _, err := term.Drift(ctx, "", 10)
		must(t, err)
		return drift
	}
	judge(plan.Different, true, "it collides")
	if drift := judge(plan.Missing, false, ""); !reflect.DeepEqual(drift, verdict(plan.Missing, true, "it collides")) {
		t.Errorf("after a plain verdict, the drift is %v", drift)
	}
	judge(plan.Equal, false, "")
	if drift := judge(plan.Missing, false, ""); !reflect.DeepEqual(drift, verdict(plan.Missing, false, "")) {
		t.Errorf("after the key was equal, the drift is %v", drift)
	}
}

func TestSuspectsAndDriftBlockAChangeThatNeedsProof(t *testing.T) {
	ctx, term := t.Context(), stored(t, `"attempt":1,"switch":{}`)
	try := func(when string, want error) {
		_, err := term.Records.Apply(ctx, migration.SwitchFenced{Attempt: migration.Attempt{Migration: "m", Number: 1}})
		if !errors.Is(err, want) {
			t.Errorf("%s: %v", when, err)
		}
	}
	must(t, term.Accuse(ctx, []plan.Suspect{{Table: "t"}}))
	try("with a suspect", records.ErrUnproven)
	batches, err := term.Suspects(ctx, "", 1)
	must(t, errors.Join(err, term.Record(ctx, verdict(plan.Extra, false, "")), term.Rewrite(ctx, records.Batch{Name: batches[0].Name})))
	try("with drift", records.ErrUnproven)
	must(t, term.Record(ctx, verdict(plan.Equal, false, "")))
	try("with neither", nil)
}

func TestManyVerdictsFitTheLimitOfATransaction(t *testing.T) {
	ctx, term := t.Context(), takeOver(t, &memkv.Store{})
	var verdicts []plan.Verdict
	for i := range 3 * kv.MaxOps {
		verdicts = append(verdicts, verdict(plan.Missing, true, "it is too large")...)
		verdicts[i].Table = fmt.Sprint(i)
	}
	must(t, term.Record(ctx, verdicts))
	if drift, err := term.CountDrift(ctx); drift != 3*kv.MaxOps {
		t.Errorf("%d keys differ (%v)", drift, err)
	}
}

func TestAnUnknownFormatIsRefusedByName(t *testing.T) {
	store := &memkv.Store{}
	_, err := store.Commit(t.Context(), kv.Txn{Put: map[string][]byte{"state": {9}}})
	must(t, err)
	if _, err := records.New(store, memkv.NoSeal{}).Refresh(t.Context()); err == nil || !strings.Contains(err.Error(), "format 9") {
		t.Errorf("the state was read with %v", err)
	}
}

// counter notes the most keys that one transaction has removed.
type counter struct {
	memkv.Store
	most int64
}

func (c *counter) Commit(ctx context.Context, txn kv.Txn) (int64, error) {
	if txn.DeleteRange == nil {
		return c.Store.Commit(ctx, txn)
	}
	before, _ := c.Count(ctx, "")
	revision, err := c.Store.Commit(ctx, txn)
	after, _ := c.Count(ctx, "")
	c.most = max(c.most, before-after)
	return revision, err
}

func TestDriftIsForgottenInPages(t *testing.T) {
	const keys = 40_000
	ctx, store := t.Context(), &counter{}
	term := takeOver(t, store)
	verdicts, suspects := make([]plan.Verdict, keys), make([]plan.Suspect, keys)
	for i := range verdicts {
		verdicts[i] = verdict(plan.Missing, true, "it is too large")[0]
		verdicts[i].Table = fmt.Sprint(i)
	}
	must(t, errors.Join(term.Record(ctx, verdicts), term.Accuse(ctx, suspects), term.ForgetDrift(ctx)))
	for _, prefix := range []string{"drift/", "reject/", "suspect/"} {
		if left, err := store.Count(ctx, prefix); left > 0 || err != nil {
			t.Errorf("%d keys are left under %s (%v)", left, prefix, err)
		}
	}
	if store.most > keys/2 {
		t.Errorf("one transaction removed %d keys", store.most)
	}
}
