package e2e

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/connector"
	"github.com/tidemark/tidemark/internal/connector/docstore"
	"github.com/tidemark/tidemark/internal/connector/mongo"
	"github.com/tidemark/tidemark/internal/connector/postgres"
	"github.com/tidemark/tidemark/internal/connector/rowstore"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/role/worker"
	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
)

// spoiler is a bug in a worker, between its lanes or its copy and the standby.
type spoiler struct {
	// hot, if set, has what replay writes in place of a change to the hot account.
	hot atomic.Pointer[func(side.Change) []side.Change]
	// skipped is the accounts that the copy leaves out.
	skipped []int64
}

func keyOf(t *record.Table, id int64) record.Key { return t.AppendKey(nil, record.IntValue(id)) }

func (s *spoiler) batch(batch side.Batch) side.Batch {
	if spoil := s.hot.Load(); spoil != nil {
		changes := batch.Changes
		batch.Changes = nil
		for _, change := range changes {
			if slices.Equal(change.Key, keyOf(change.Table, hotAccount)) {
				batch.Changes = append(batch.Changes, (*spoil)(change)...)
			} else {
				batch.Changes = append(batch.Changes, change)
			}
		}
	}
	return batch
}

func (s *spoiler) load(load side.Load) side.Load {
	skipped := map[string]bool{}
	for _, id := range s.skipped {
		skipped[string(keyOf(load.Table, id))] = true
	}
	load.Entries = slices.DeleteFunc(slices.Clone(load.Entries), func(e side.Entry) bool { return skipped[string(e.Key)] })
	return load
}

// Each side is wrapped by its own type, which keeps its optional interfaces.
type (
	spoiltRowStore struct {
		*rowstore.Store
		*spoiler
	}
	spoiltDocStore struct {
		*docstore.Side
		*spoiler
	}
	spoiltPostgres struct {
		*postgres.Side
		*spoiler
	}
	spoiltMongo struct {
		*mongo.Side
		*spoiler
	}
)

func (s spoiltRowStore) Apply(ctx context.Context, b side.Batch) error {
	return s.Store.Apply(ctx, s.batch(b))
}

func (s spoiltDocStore) Apply(ctx context.Context, b side.Batch) error {
	return s.Side.Apply(ctx, s.batch(b))
}

func (s spoiltPostgres) Apply(ctx context.Context, b side.Batch) error {
	return s.Side.Apply(ctx, s.batch(b))
}

func (s spoiltMongo) Apply(ctx context.Context, b side.Batch) error {
	return s.Side.Apply(ctx, s.batch(b))
}

func (s spoiltDocStore) Load(ctx context.Context, l side.Load) (int, error) {
	return s.Side.Load(ctx, s.load(l))
}

func (s spoiltMongo) Load(ctx context.Context, l side.Load) (int, error) {
	return s.Side.Load(ctx, s.load(l))
}

// runWorker runs a worker that has the bug, until the test ends.
func (r *proofRig) runWorker(bug *spoiler) {
	r.runWorkerOn(func(opened side.Side) side.Side {
		switch s := opened.Store.(type) {
		case *rowstore.Store:
			return side.Of(spoiltRowStore{s, bug})
		case *docstore.Side:
			return side.Of(spoiltDocStore{s, bug})
		case *postgres.Side:
			return side.Of(spoiltPostgres{s, bug})
		case *mongo.Side:
			return side.Of(spoiltMongo{s, bug})
		}
		return opened
	})
}

// runWorkerOn is runWorker with any wrapping of its sides.
func (r *proofRig) runWorkerOn(wrap func(side.Side) side.Side) {
	network := r.Network()
	open := func(ctx context.Context, config side.Config) (side.Side, error) {
		opened, err := connector.Opener(network)(ctx, config)
		return wrap(opened), err
	}
	var running sync.WaitGroup
	r.t.Cleanup(func() { running.Wait(); network.Close() })
	running.Go(func() {
		if err := worker.Run(r.t.Context(), worker.Config{Name: "spoilt", Control: r.control, Open: open}); err != nil && r.t.Context().Err() == nil {
			r.t.Error(err)
		}
	})
}

var hotFaults = map[string]struct {
	want  plan.MismatchKind
	spoil func(side.Change) []side.Change
}{
	"dropped": {plan.Different, func(side.Change) []side.Change { return nil }},
	"corrupted": {plan.Different, func(c side.Change) []side.Change {
		c.Row = record.NewRow(record.IntValue(hotAccount), record.IntValue(-1))
		return []side.Change{c}
	}},
	"deleted": {plan.Missing, func(c side.Change) []side.Change {
		c.Kind, c.Row = side.Delete, nil
		return []side.Change{c}
	}},
}

func TestReplayThatSpoilsAVeryHotKeyIsReported(t *testing.T) {
	eachPair(t, func(t *testing.T, start starter) {
		r, bug := start(t, "", "--workers", "0"), new(spoiler)
		r.runWorker(bug)
		r.Ready()
		r.keepHot()
		r.offer("the hot key", 10_000, addToHot)
		for _, verb := range []string{"cutover", "rollback"} {
			for name, fault := range hotFaults {
				r.Must("verify")
				t.Logf("%s, with the %s live", name, r.Status().Live)
				bug.hot.Store(&fault.spoil)
				r.awaitDrift(mismatches{fmt.Sprintf("[%d]", hotAccount): fault.want})
				r.Refused("1 mismatched key", verb)
				bug.hot.Store(nil)
				r.awaitDrift(mismatches{})
			}
			switchOver(t, r.Cluster, verb)
		}
	})
}

func TestOneBadWriteOfAVeryHotKeyIsReported(t *testing.T) {
	for name, fault := range hotFaults {
		t.Run(name, func(t *testing.T) {
			eachPair(t, func(t *testing.T, start starter) {
				r, bug := start(t, "", "--workers", "0"), new(spoiler)
				r.runWorker(bug)
				r.Ready()
				r.keepHot()
				r.offer("the hot key", 10_000, addToHot)
				for earlier, verb := range []string{"cutover", "rollback"} {
					r.Must("verify")
					status := r.Status()
					if len(status.WrongVersions) != earlier {
						t.Fatalf("before the fault, these are on record: %v", status.WrongVersions)
					}
					began := time.Now()
					bug.hot.Store(new(func(c side.Change) []side.Change {
						bug.hot.Store(nil)
						return fault.spoil(c)
					}))
					clitest.Eventually(t, "the wrong version", func() bool { return len(r.Status().WrongVersions) > earlier })
					t.Logf("named after %v, with the %s live", time.Since(began).Round(time.Millisecond), status.Live)
					want := fmt.Sprintf(`key [%d] of table "accounts" was %s on the %s`, hotAccount, fault.want, status.Live.Other())
					for _, command := range []string{"status", "verify", "history"} {
						if text := r.Must(command); !strings.Contains(text, want) {
							t.Errorf("%s does not say %q:\n%s", command, want, text)
						}
					}
					var report struct {
						WrongVersions []struct{ Key []int64 } `json:"wrong_versions"`
					}
					if r.JSON(&report, "verify"); len(report.WrongVersions) <= earlier || !slices.Equal(report.WrongVersions[earlier].Key, []int64{hotAccount}) {
						t.Errorf("the report has the keys %v", report.WrongVersions)
					}
					switchOver(t, r.Cluster, verb)
				}
			})
		})
	}
}

func TestARangeThatTheCopySkippedIsNamedByTheFirstSweep(t *testing.T) {
	eachPair(t, func(t *testing.T, start starter) {
		r, bug, skipped := start(t, "", "--workers", "0"), new(spoiler), mismatches{}
		for id := int64(60); id <= 120; id++ {
			bug.skipped, skipped[fmt.Sprintf("[%d]", id)] = append(bug.skipped, id), plan.Missing
		}
		r.keepHot()
		r.runWorker(bug)
		r.awaitDrift(skipped)
		r.Refused("61 mismatched keys", "cutover")
		r.Must("repair")
		switchOver(t, r.Cluster, "cutover")
	})
}
