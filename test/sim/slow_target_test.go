package sim

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/core/side"
)

// afterCutover is calm, from a target that is live and ready for a rollback.
func afterCutover(t *testing.T, script func(*operator)) {
	calm(t, func(o *operator) {
		o.startAndGetReady()
		o.cutOver()
		o.insist("get ready", o.tend)
		script(o)
		o.refuse.Store(nil)
	})
}

func (o *operator) cutOver() {
	if _, err := command(o, api.Switch, api.SwitchRequest{To: side.Target}); err != nil {
		o.violate("no progress", "the cutover failed: %v", err)
	}
}

func (o *operator) askToRollBack(waivers api.Waivers, dry bool) (api.SwitchReport, error) {
	return api.Switch.Do(o.ctx, o.caller, api.SwitchRequest{To: side.Source, DryRun: dry, Waivers: waivers})
}

// rollBack demands that a dry run passes, and then the rollback.
func (o *operator) rollBack(waivers api.Waivers) (report api.SwitchReport) {
	for _, live := range []side.Role{side.Target, side.Source} {
		var err error
		if report, err = o.askToRollBack(waivers, live == side.Target); err != nil || o.oracle.state().Live != live {
			o.violate("no progress", "with %q the %s should be live: %v", waivers.Flags(), live, err)
		}
	}
	return report
}

// cannotRollBack demands that a dry run and a rollback are refused with some words, before any pause.
func (o *operator) cannotRollBack(waivers api.Waivers, words string) {
	before := o.oracle.state().Attempt
	for _, dry := range []bool{true, false} {
		if _, err := o.askToRollBack(waivers, dry); !strings.Contains(fmt.Sprint(err), words) || o.oracle.state().Attempt != before {
			o.violate("wrong answer", "with %q, want a refusal with %q, and have %v", waivers.Flags(), words, err)
		}
	}
}

func callsTo(role side.Role, method string) func(message) bool {
	return func(m message) bool { return m.to == string(role) && m.method == method }
}

func (o *operator) delaying(calls func(message) bool, by time.Duration) {
	o.refuse.Store(new(func(ctx context.Context, m message) error {
		if calls(m) {
			return retry.Sleep(ctx, by)
		}
		return nil
	}))
}

// forgo makes the source's version of a key the true one.
func (o *oracle) forgo(row rowID) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.truth[row] = append(o.truth[row], o.sides[side.Source].rows[row])
}

func (o *operator) wantKept(stranded bool, want ...string) {
	var got []string
	for request := (api.KeptRequest{Stranded: stranded}); ; {
		page, _ := command(o, api.KeptRows, request)
		for _, row := range page.Rows {
			got = append(got, fmt.Sprintf("%s %s", row.Side, row.Values))
		}
		if request.After = page.Last; len(page.Rows) == 0 {
			break
		}
	}
	if !slices.Equal(got, want) {
		o.violate("lost write", "the kept rows (stranded: %t) are %q, want %q", stranded, got, want)
	}
}

// spoilSource gives a cold key one row on the live target, and another on the source.
func (o *operator) spoilSource(id int) (onTarget string) {
	o.oracle.allow(repairs)
	o.stores[side.Target].Write(shapeOf(accounts), keyOf(id), rowOf(int64(id), 1, 1, 1))
	o.sleep(time.Second)
	o.wroteForeign(side.Source, accounts, id)
	o.stores[side.Source].Write(shapeOf(accounts), keyOf(id), rowOf(int64(id), 2, 2, 2))
	return fmt.Sprintf(`target {"id":%d,"stamp":1,"first":1,"second":1}`, id)
}

// The oracle objects if the application's last writes on the source pass for foreign ones, or for versions that replay got wrong.
func TestKeysThatACutoverLeftUnreadAreCheckedAfterTheRollback(t *testing.T) {
	calm(t, func(o *operator) {
		o.startAndGetReady()
		table := shapeOf(accounts)
		o.ambush.Store(new(func(m message) {
			if callsTo(side.Source, "MoveFence")(m) && o.oracle.fence(side.Source, 0).Step == side.Live {
				o.stores[side.Source].Write(table, keyOf(warmIDs), rowOf(warmIDs, 1, 1, 1))
				o.stores[side.Source].Write(table, keyOf(warmIDs+1), rowOf(warmIDs+1, 1, 1, 1))
			} else if callsTo(side.Target, "MoveFence")(m) {
				o.hanging(callsTo(side.Target, "Lookup"))
			}
		}))
		o.cutOver()
		o.ambush.Store(nil)
		o.stores[side.Target].Write(table, keyOf(warmIDs), rowOf(warmIDs, 2, 2, 2))
		began := time.Now()
		if _, err := o.askToRollBack(api.Waivers{}, false); err != nil || time.Since(began) > 2*time.Second {
			t.Errorf("the rollback took %v: %v", time.Since(began), err)
		}
		o.oracle.allow(repairs)
		o.stores[side.Target].Corrupt(table, keyOf(warmIDs+1), nil)
		o.refuse.Store(nil)
		o.sleep(5 * time.Second)
		if status, _ := o.status(); status.Drift != 1 || status.ForeignWrites != 0 || len(status.WrongVersions) != 0 {
			t.Errorf("want only the damaged key reported, and not repaired: %+v", status)
		}
	})
}

func TestLagYieldsToALongerPause(t *testing.T) {
	afterCutover(t, func(o *operator) {
		o.delaying(callsTo(side.Source, "Apply"), 6*time.Second)
		o.sleep(3 * time.Second)
		o.cannotRollBack(api.Waivers{}, "--max-pause")
		if status, _ := o.status(); !strings.HasPrefix(status.History[0].Text, "refused to switch to the source: lag is") || strings.HasPrefix(status.History[1].Text, "refused") {
			t.Errorf("want one refusal in the history, which is %v", status.History)
		}
		if report := o.rollBack(api.Waivers{MaxPause: time.Minute}); report.PauseSeconds < 5 {
			t.Errorf("the pause was meant to be long: %+v", report)
		}
	})
}

func TestSlowFreezeYieldsToALongerPauseWhichIsKept(t *testing.T) {
	afterCutover(t, func(o *operator) {
		o.delaying(func(m message) bool { return m.method == "MoveFence" && strings.Contains(m.detail, "frozen") }, 9*time.Second)
		for _, pause := range []time.Duration{0, 8 * time.Second} {
			began := time.Now()
			_, err := o.askToRollBack(api.Waivers{MaxPause: pause}, false)
			if took := time.Since(began); !strings.Contains(fmt.Sprint(err), "--max-pause") || took > max(pause, maxPause) {
				t.Errorf("with %v, it took %v: %v", pause, took, err)
			}
		}
		o.rollBack(api.Waivers{MaxPause: 20 * time.Second})
	})
}

func TestSlowingIsGivenUpIfReplayDoesNotGain(t *testing.T) {
	afterCutover(t, func(o *operator) {
		o.hanging(callsTo(side.Source, "Apply"))
		o.sleep(2 * time.Second)
		if _, err := o.askToRollBack(api.Waivers{SlowWrites: true}, false); !strings.Contains(fmt.Sprint(err), "slowed for 15 s") {
			t.Error(err)
		}
	})
}

func TestForeignWriteThatWasNotCheckedIsFoundAfterTheRollback(t *testing.T) {
	afterCutover(t, func(o *operator) {
		o.hanging(callsTo(side.Target, "Lookup"))
		o.spoilSource(warmIDs)
		o.cannotRollBack(api.Waivers{}, "--accept-unchecked")
		o.sleep(2 * time.Second)
		o.everyStatus(time.Second, api.Replicating, "--accept-unchecked")
		o.oracle.forgo(rowID{accounts, warmIDs})
		o.rollBack(api.Waivers{AcceptUnchecked: true})
		o.refuse.Store(nil)
		o.insist("find the drift", func() bool { status, _ := o.status(); return status.Drift == 1 && status.ForeignWrites == 1 })
	})
}

func TestDriftAndRefusedRowsEachYieldToTheirOwnWaiver(t *testing.T) {
	afterCutover(t, func(o *operator) {
		drifted := o.spoilSource(warmIDs)
		o.cannotRollBack(api.Waivers{}, "--accept-drift")
		o.stores[side.Target].Write(shapeOf(accounts), keyOf(warmIDs+1), rowOf(warmIDs+1, 1, 1, poisons[side.Source]))
		refused := fmt.Sprintf(`target {"id":%d,"stamp":1,"first":1,"second":%d}`, warmIDs+1, poisons[side.Source])
		o.sleep(2 * time.Second)
		o.cannotRollBack(api.Waivers{AcceptUnchecked: true}, "--accept-loss "+accounts)
		o.cannotRollBack(api.Waivers{AcceptDrift: true, AcceptLoss: []string{entries}}, "--accept-loss "+accounts)
		o.cannotRollBack(api.Waivers{AcceptLoss: []string{accounts}}, "--accept-drift")
		o.cannotRollBack(api.Waivers{AcceptLoss: []string{"target"}}, "cannot roll back without the target")
		o.cannotRollBack(api.Waivers{AcceptLoss: []string{"acounts"}}, "no such table")

		// An attempt that is given up after it has kept the row strands nothing.
		both := api.Waivers{AcceptDrift: true, AcceptLoss: []string{accounts}}
		o.ambush.Store(new(func(m message) {
			if strings.Contains(m.detail, "stranded/") && o.ambush.Swap(nil) != nil {
				o.sleep(4 * time.Second)
			}
		}))
		if _, err := o.askToRollBack(both, false); err == nil {
			t.Error("the attempt was meant to be given up")
		}
		o.wantKept(true)

		o.oracle.forgo(rowID{accounts, warmIDs})
		o.oracle.forgo(rowID{accounts, warmIDs + 1})
		if report := o.rollBack(both); report.Drift.Count != 1 || report.Stranded.Count != 1 {
			t.Errorf("the report is %+v", report)
		}
		o.wantKept(true, refused)
		o.wantKept(false, drifted, refused, refused)
	})
}

// Nobody knows of the refusal until the drain.
func TestRowThatIsRefusedInThePauseGivesTheRollbackUp(t *testing.T) {
	afterCutover(t, func(o *operator) {
		o.ambush.Store(new(func(m message) {
			if m.steers() && o.ambush.Swap(nil) != nil {
				o.stores[side.Target].Write(shapeOf(accounts), keyOf(warmIDs), rowOf(warmIDs, 1, 1, poisons[side.Source]))
			}
		}))
		if _, err := o.askToRollBack(api.Waivers{AcceptUnchecked: true, AcceptDrift: true}, false); !strings.Contains(fmt.Sprint(err), "--accept-loss "+accounts) {
			t.Error(err)
		}
		o.stores[side.Target].Write(shapeOf(accounts), keyOf(warmIDs), nil)
	})
}

func TestRehearsalOnTheTargetOnlyWarnsUnlessItConcernsTheFreeze(t *testing.T) {
	afterCutover(t, func(o *operator) {
		o.failing(callsTo(side.Source, "Rehearse"), errReset)
		o.cannotRollBack(api.Waivers{}, "the source: connection reset")
		o.failing(callsTo(side.Target, "Rehearse"), side.UnfenceableError{Err: errReset})
		o.sleep(6 * time.Second)
		o.cannotRollBack(api.Waivers{}, "the target: connection reset")
		o.failing(callsTo(side.Target, "Rehearse"), errReset)
		if report := o.rollBack(api.Waivers{}); !strings.Contains(fmt.Sprint(report.Warnings), "the target: connection reset") {
			t.Errorf("the report is %+v", report)
		}
	})
}

func TestChecksOfASlowTargetYieldToALongerPause(t *testing.T) {
	afterCutover(t, func(o *operator) {
		o.delaying(func(m message) bool { return m.to == string(side.Target) && m.from.node != nil }, 6*time.Second)
		o.cannotRollBack(api.Waivers{}, "--max-pause")
		o.rollBack(api.Waivers{MaxPause: time.Minute})
	})
}

func TestShardThatDoesNotAnswerIsNamedAndNoWaiverPassesIt(t *testing.T) {
	afterCutover(t, func(o *operator) {
		o.hanging(func(m message) bool { return m.to == string(side.Target) && !strings.HasPrefix(m.detail, "0") })
		o.sleep(6 * time.Second)
		o.cannotRollBack(api.Waivers{MaxPause: 6 * time.Second, AcceptUnchecked: true, AcceptDrift: true}, "the target is live, but shard 1 does not answer")
		began := time.Now()
		if _, err := o.askToRollBack(api.Waivers{SlowWrites: true, AcceptUnchecked: true}, false); !strings.Contains(fmt.Sprint(err), "shard 1 does not answer") || time.Since(began) > 10*time.Second {
			t.Errorf("slowing the writes ended after %v with %v", time.Since(began), err)
		}
		o.refuse.Store(nil)
		o.insist("see it answer", func() bool { status, _ := o.status(); return !status.Troubled() })
	})
}
