package sim

import (
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/core/side/memside"
	"github.com/tidemark/tidemark/internal/tool/testbed/knownbug"
)

var rescueSeeds = flag.Uint64("rescues", 8, "how many seeds roll back without the target")

var withoutTarget = api.Waivers{WithoutTarget: true, AcceptLoss: []string{"target"}}

func toTarget(m message) bool { return m.to == string(side.Target) }

// fromTidemark picks all the calls to the target but the application's.
func fromTidemark(m message) bool { return toTarget(m) && m.method != "Execute" }

func (o *operator) cutOverForRescue() {
	o.insist("get ready", o.tend)
	o.oracle.expectRescue()
	o.insist("cut over", func() bool {
		_, _ = command(o, api.Switch, api.SwitchRequest{To: side.Target})
		return o.oracle.state().Live == side.Target
	})
}

func (o *operator) rescue() {
	waivers := withoutTarget
	o.insist("roll back without the target", func() bool {
		_, err := command(o, api.Switch, api.SwitchRequest{To: side.Source, Waivers: waivers})
		// A write to etcd that is repeated late brings back an earlier rescue's suspects, which look like refused rows.
		if o.stormy.Load() && o.oracle.state().Epoch > 1 && strings.Contains(fmt.Sprint(err), "without the refused rows") {
			waivers.AcceptLoss = append(o.tables(), "target")
		}
		return o.oracle.fence(side.Source, 0).Step == side.Live
	})
}

func (o *operator) stranded(apply bool) (page api.StrandedPage) {
	o.insist("list the stranded writes", func() bool {
		var err error
		page, err = command(o, api.Stranded, api.StrandedRequest{Apply: apply})
		return err == nil
	})
	return page
}

func (o *operator) dismissStranded(page api.StrandedPage) {
	o.insist("dismiss the list", func() bool {
		_, _ = command(o, api.Dismiss, api.Dismissal{Stranded: page.List})
		return o.oracle.state().Rescue == nil
	})
}

func (o *operator) restartNow(names ...string) {
	for _, name := range names {
		o.tell("%s restarts", name)
		o.process(name).kill()
		o.launch(name)
	}
}

// Messages are lost and repeated throughout, and nodes restart at any moment.
func TestSeededRollbacksWithoutTheTarget(t *testing.T) {
	for seed := range *rescueSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			all := newSettings(seed)
			w := playScript(t, seed, settings{options: all.options, workers: all.workers, faultRate: all.faultRate}, func(o *operator) {
				o.sleep(time.Second)
				o.start()
				for round := 0; round < 2 && o.ctx.Err() == nil; round++ {
					o.loseTargetAndTakeItBack(newDice(seed, "rescue", fmt.Sprint(round)))
				}
				o.settle()
				o.end()
			})
			if w.violation != "" {
				t.Errorf("%s\n%s", strings.Join(w.story, "\n"), w.violation)
			}
		})
	}
}

func (o *operator) loseTargetAndTakeItBack(d *dice) {
	restartSoon := func() {
		after, names := d.between(time.Millisecond, pick(d, 50*time.Millisecond, 2200*time.Millisecond)), pick(d, nil, controlNames, o.names()[3:3+o.workers])
		o.running.Go(func() {
			if o.sleep(after) {
				o.restartNow(names...)
			}
		})
	}
	o.cutOverForRescue()
	o.storm = o.startStorm()
	o.sleep(d.between(time.Millisecond, pick(d, 50*time.Millisecond, 6*time.Second, 6*time.Second)))
	lost := pick(d, toTarget, fromTidemark, fromTidemark, func(m message) bool { return fromTidemark(m) && strings.HasPrefix(m.detail, "0") })
	if d.chance(0.5) {
		o.hanging(lost)
	} else {
		o.failing(lost, side.ErrUnavailable)
	}
	restartSoon()
	o.sleep(d.between(time.Millisecond, 2*time.Second))
	o.rescue()
	o.sleep(d.between(time.Millisecond, 3*time.Second))
	o.refuse.Store(nil)
	restartSoon()
	page := o.stranded(false)
	if !o.sleep(2 * time.Second) { // The target's last answers may still be on their way.
		return
	}
	o.oracle.checkStranded(page.Transactions)
	o.dismissStranded(page)
	o.storm.end()
	o.sleep(3 * time.Second)
}

// payOnTarget is one transaction that gives some cold keys a value.
func (o *operator) payOnTarget(value int64, ids ...int) {
	var txn side.Txn
	for _, id := range ids {
		txn = append(txn, payment(id, value))
	}
	o.putOnTarget(txn...)
}

func payment(id int, value int64) record.Op {
	return record.Op{Kind: record.Put, Key: keyOf(warmIDs + id), Row: rowOf(int64(warmIDs+id), value, value, value)}
}

func (o *operator) putOnTarget(txn ...record.Op) {
	p, _ := o.oracle.etcd.Plan(o.ctx)
	sides, _ := p.Open(o.ctx, o.stores[side.Target].Open)
	for i := range txn {
		txn[i].Table = sides.Table(accounts)
	}
	if err := sides.Target.Execute(o.ctx, 0, []side.Txn{txn})[0].Err; err != nil {
		o.violate("no progress", "pay on the target: %v", err)
	}
}

// withLostTarget is calm, from a live target that only the application reaches. That only reads.
func withLostTarget(o *operator) {
	o.start()
	o.cutOverForRescue()
	o.oracle.quiet.Store(true)
	o.sleep(3 * time.Second)
	o.failing(fromTidemark, side.ErrUnavailable)
	o.restartNow("worker1", "worker2") // Each had a read of the log under way.
	o.sleep(time.Second)
}

func outcomes(page api.StrandedPage) (texts []string) {
	for _, txn := range page.Transactions {
		var states []string
		for _, w := range txn.Writes {
			states = append(states, string(w.State))
		}
		slices.Sort(states)
		texts = append(texts, fmt.Sprint(txn.Applied, " ", strings.Join(states, " ")))
	}
	return texts
}

func TestStrandedTransactionsAreAppliedInOrderWholeAndOnce(t *testing.T) {
	calm(t, func(o *operator) {
		withLostTarget(o)
		for value, ids := range [][]int{{0}, {0}, {1}, {2}, {2, 3}, {3}, {-1}} {
			o.sleep(time.Second)
			o.payOnTarget(int64(100+value), ids...)
		}
		o.rescue()
		// Only the source's log shows a key that has been changed back.
		table, key := shapeOf(accounts), keyOf(warmIDs+1)
		was := o.oracle.latest(rowID{accounts, warmIDs + 1})
		o.stores[side.Source].Write(table, key, rowOf(warmIDs+1, 7, 7, 7))
		o.stores[side.Source].Write(table, key, was)
		o.refuse.Store(nil)
		o.oracle.checkStranded(o.stranded(false).Transactions)
		o.stores[side.Source].Write(table, keyOf(warmIDs+2), rowOf(warmIDs+2, 8, 8, 8))

		for range 2 {
			page := o.stranded(true)
			got := fmt.Sprintf("%q", outcomes(page))
			if got !=
				`["true unchanged" "true unchanged" "false changed" "false changed" "false changed unchanged" "false unchanged" "true unchanged"]` ||
				!strings.Contains(page.Transactions[5].NotApplied, "earlier stranded write") {
				t.Errorf("the outcomes are %s, of %+v", got, page)
			}
			if first := o.oracle.truth[rowID{accounts, warmIDs}]; valueOf(first[len(first)-2], firstColumn) != 100 || valueOf(first[len(first)-1], firstColumn) != 101 {
				t.Errorf("the first key went through %v", first)
			}
			o.restartNow(controlNames...)
		}
		o.dismissStranded(o.stranded(false))
	})
}

func TestNothingEndsOrOverwritesATargetThatWasLeftBehind(t *testing.T) {
	calm(t, func(o *operator) {
		withLostTarget(o)
		o.payOnTarget(100, 0, 1)
		if _, err := o.askToRollBack(api.Waivers{WithoutTarget: true}, false); !strings.Contains(fmt.Sprint(err), "--accept-loss target") {
			t.Errorf("without the acceptance: %v", err)
		}
		o.rollBack(withoutTarget)
		allRefuse := func(withoutTargetToo bool) {
			_, cutover := command(o, api.Switch, api.SwitchRequest{To: side.Target})
			_, recopy := command(o, api.Recopy, api.RecopyRequest{})
			for _, err := range []error{cutover, recopy, o.endAlone(side.Source, withoutTargetToo), o.endAlone(side.Target, true)} {
				if !strings.Contains(fmt.Sprint(err), "stranded") {
					t.Errorf("want a refusal over the stranded writes, and have %v", err)
				}
			}
		}
		allRefuse(false)
		if _, err := command(o, api.Stranded, api.StrandedRequest{}); !strings.Contains(fmt.Sprint(err), "not known yet") {
			t.Errorf("with the target down, the list gave %v", err)
		}
		o.refuse.Store(nil)
		page := o.stranded(false)
		o.oracle.checkStranded(page.Transactions)
		o.insist("repair the target", func() bool { return len(o.oracle.wrong(side.Target)) == 0 })
		allRefuse(true)
		o.dismissStranded(page)
	})
}

func TestAbortWithoutATargetThatWasLeftBehindRecordsTheLoss(t *testing.T) {
	calmToItsEnd(t, func(o *operator) {
		withLostTarget(o)
		o.rescue()
		err := o.endAlone(side.Source, true)
		if status, _ := o.status(); err != nil || !strings.Contains(fmt.Sprint(status.History), "gave up the target's writes from 2000-") {
			t.Errorf("the abort gave %v, and the history is %v", err, status.History)
		}
		o.refuse.Store(nil)
		o.insist("close the target that is back", func() bool { return o.oracle.fence(side.Target, 1).Step == side.Retired })
	})
}

func TestRollbackWithoutTheTargetTakesThePlaceOfASwitchThatLostIt(t *testing.T) {
	for name, step := range map[string]side.FenceStep{"a cutover": side.Live, "a rollback": side.Frozen} {
		t.Run(name, func(t *testing.T) {
			calm(t, func(o *operator) {
				if o.startAndGetReady(); step == side.Frozen {
					o.cutOverForRescue()
					o.insist("get ready", o.tend)
				} else {
					o.oracle.expectRescue()
				}
				o.switchLosing(side.Target, step)
				o.rollBack(withoutTarget)
				o.refuse.Store(nil)
				page := o.stranded(false)
				o.oracle.checkStranded(page.Transactions)
				o.dismissStranded(page)
			})
		})
	}
}

func TestRollbackWithoutAHealthyTargetStrandsNothing(t *testing.T) {
	calm(t, func(o *operator) {
		o.start()
		o.cutOverForRescue()
		o.sleep(3 * time.Second)
		o.rollBack(withoutTarget)
		o.insist("take the target back", func() bool { return o.oracle.state().Rescue == nil })
		o.oracle.checkStranded(nil)
	})
}

func TestRefusedRowNeedsItsOwnWaiverWithoutTheTargetToo(t *testing.T) {
	calm(t, func(o *operator) {
		o.start()
		o.cutOverForRescue()
		o.payOnTarget(poisons[side.Source], 0)
		o.sleep(3 * time.Second)
		o.failing(toTarget, side.ErrUnavailable)
		o.cannotRollBack(withoutTarget, "--accept-loss "+accounts)
		o.rollBack(api.Waivers{WithoutTarget: true, AcceptLoss: []string{"target", accounts}})
		o.refuse.Store(nil)
		o.dismissStranded(o.stranded(false))
		o.wantKept(true, fmt.Sprintf(`target {"id":%d,"stamp":%[2]d,"first":%[2]d,"second":%[2]d}`, warmIDs, poisons[side.Source]))
	})
}

// wantTorn takes the states of each torn transaction's writes, in sorted order.
func (o *operator) wantTorn(want ...string) error {
	page, _ := command(o, api.KeptRows, api.KeptRequest{Stranded: true})
	var got []string
	for _, txn := range page.Torn {
		var states []string
		for _, w := range txn.Writes {
			states = append(states, string(w.State))
		}
		slices.Sort(states)
		got = append(got, strings.Join(states, " "))
	}
	if !slices.Equal(got, want) {
		return fmt.Errorf("the torn transactions are %q, want %q", got, want)
	}
	return nil
}

func TestRefusedRowIsListedWithTheTransactionThatItTore(t *testing.T) {
	for _, target := range []string{"answers", "has trimmed its log", "comes back", "comes back after the key was written"} {
		var verdict error
		story := func(o *operator) {
			if target != "has trimmed its log" {
				o.stores[side.Target].KeepLog()
			}
			o.start()
			o.cutOverForRescue()
			o.payOnTarget(100, 0)
			o.payOnTarget(101, 0)
			o.sleep(3 * time.Second)
			o.putOnTarget(payment(1, 102), payment(0, poisons[side.Source]), payment(2, 103), payment(3, 104))
			o.payOnTarget(105, 1)
			o.sleep(3 * time.Second)
			if !strings.HasPrefix(target, "comes back") {
				o.rollBack(api.Waivers{AcceptLoss: []string{accounts}})
			} else {
				o.failing(toTarget, side.ErrUnavailable)
				o.rollBack(api.Waivers{WithoutTarget: true, AcceptLoss: []string{"target", accounts}})
				if target != "comes back" {
					o.stores[side.Source].Write(shapeOf(accounts), keyOf(warmIDs), rowOf(warmIDs, 106, 106, 106))
				}
				o.refuse.Store(nil)
				o.dismissStranded(o.stranded(false))
			}
			verdict = o.wantTorn("refused replayed replayed replayed")
		}
		t.Run(target, func(t *testing.T) {
			if calm(t, story); target != "answers" && target != "comes back" {
				knownbug.Expect(t, "a refused row is listed without its transaction", "the torn transactions are []", verdict)
			} else if verdict != nil {
				t.Error(verdict)
			}
		})
	}
}

func TestTargetThatComesBackWithoutItsLogIsLeftAloneUntilThatIsDismissed(t *testing.T) {
	calm(t, func(o *operator) {
		withLostTarget(o)
		o.payOnTarget(100, 0)
		o.rescue()
		o.oracle.allow(drift | repairs | recopies)
		o.dropLog(side.Target)
		o.refuse.Store(nil)
		page := o.stranded(false)
		if o.sleep(5 * time.Second); !strings.Contains(page.Incomplete, "log cannot be read") || !o.oracle.state().Halt.Is(plan.TargetLeft) {
			t.Errorf("the list is %+v, and the halt %v", page, o.oracle.state().Halt)
		}
		o.dismissStranded(page)
		o.insist("get ready", o.tend)
		o.wantKept(false, fmt.Sprintf(`target {"id":%d,"stamp":100,"first":100,"second":100}`, warmIDs))
	})
}

func TestTargetThatComesBackEmptyIsCopiedAgainOnceThatIsDismissed(t *testing.T) {
	calm(t, func(o *operator) {
		withLostTarget(o)
		o.rescue()
		o.oracle.allow(gaps | recopies)
		o.stores[side.Target].Restore(1, memside.Disk{})
		o.refuse.Store(nil)
		page := o.stranded(false)
		if o.sleep(5 * time.Second); !strings.Contains(page.Incomplete, "has lost data (shard 1") || len(o.oracle.state().Jobs) > 0 {
			t.Errorf("the list is %+v, and the jobs are %v", page, o.oracle.state().Jobs)
		}
		o.dismissStranded(page)
	})
}

// The shards that are left have only their own parts of it.
func TestNoPartOfATransactionIsAppliedOnceAShardHasLostTheRest(t *testing.T) {
	calm(t, func(o *operator) {
		withLostTarget(o)
		ids := []int{0, 1, 2, 3}
		o.payOnTarget(100, ids...)
		o.rescue()
		o.oracle.allow(gaps | recopies)
		o.stores[side.Target].Restore(1, memside.Disk{})
		o.refuse.Store(nil)
		page := o.stranded(true)
		if len(page.Transactions) != 1 || len(page.Transactions[0].Writes) == len(ids) {
			t.Errorf("want a part of one transaction, and have %+v", page)
		} else if part := page.Transactions[0]; part.Applied || !strings.Contains(part.NotApplied, "may not be whole") {
			t.Errorf("of %d writes, these were tried: %+v", len(ids), part)
		}
		o.dismissStranded(page)
	})
}

func TestKeysAreUnknownOnceTheSourceHasLetItsLogGo(t *testing.T) {
	calm(t, func(o *operator) {
		withLostTarget(o)
		o.payOnTarget(100, 0)
		o.rescue()
		o.oracle.allow(gaps | recopies)
		o.stores[side.Source].Write(shapeOf(accounts), keyOf(warmIDs), rowOf(warmIDs, 7, 7, 7))
		o.dropLog(side.Source)
		o.refuse.Store(nil)
		page := o.stranded(true)
		if got := outcomes(page); !slices.Equal(got, []string{"false unknown"}) {
			t.Errorf("the outcomes are %q", got)
		}
		o.dismissStranded(page)
	})
}

func (o *operator) dropLog(role side.Role) {
	p, _ := o.oracle.etcd.Plan(o.ctx)
	s, _ := o.stores[role].Open(o.ctx, p.Config(role))
	if err := side.EachShard(o.ctx, s, s.DropLog); err != nil {
		o.violate("no progress", "drop the log: %v", err)
	}
}
