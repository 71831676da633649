package drift

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/tidemark/tidemark/internal/base/human"
	"github.com/tidemark/tidemark/internal/base/private"
	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/core/verify"
	"github.com/tidemark/tidemark/internal/role/control/duty"
	"github.com/tidemark/tidemark/internal/role/control/schedule"
)

// This file says which keys stand in a rollback's way. A rollback rests on the drain, and so does not
// wait for the proof. It is refused over what is known or suspected, which it judges itself, in its pause.

// judgedKeys bounds the rows that a pause holds at a time.
const judgedKeys = 512

// WayThrough names the flag that lets a rollback pass a mismatch.
func WayThrough(table string, refused bool) string {
	if refused {
		return fmt.Sprintf("roll back without the refused rows, which `tidemark stranded` then lists, with `tidemark rollback --accept-loss %s`", human.Word(table))
	}
	return "open the source as it is with `tidemark rollback --accept-drift`"
}

// AwaitSearch waits until the keys of the source's foreign writes so far have been read, and are suspects if they differ.
func (k *Keeper) AwaitSearch(ctx context.Context, now schedule.Situation) error {
	goal, err := duty.Heads(ctx, now.Direction.Standby)
	if err != nil {
		return err
	}
	return k.term.Await(ctx, func() (bool, error) { return k.term.Board.Searched().Reach(goal), nil })
}

// AwaitPressing waits until the suspects so far have their verdicts, unless they would
// wait behind the keys that a cutover has left unread. The pause then judges them.
func (k *Keeper) AwaitPressing(ctx context.Context) error {
	mark := k.term.NextBatchName()
	return k.term.Await(ctx, func() (bool, error) {
		first, err := k.term.Suspects(ctx, "", 1)
		return err == nil && (len(first) == 0 || first[0].Name > mark || !first[0].Suspects[0].Pressing()), err
	})
}

// Preview returns what a rollback would accept of the drift and the orphans that are known, or fails for a key that no waiver covers.
func (k *Keeper) Preview(ctx context.Context, now schedule.Situation, waivers api.Waivers) (api.Accepted, error) {
	a := acceptance{now: now, waivers: waivers}
	err := k.eachPage(ctx, func(verdicts []plan.Verdict) error {
		for _, v := range verdicts {
			if t := now.Sides.Table(v.Table); t != nil {
				if err := a.admit(t, v); err != nil {
					return err
				}
			}
		}
		return nil
	})
	if err == nil {
		err = a.admitOrphans(ctx, func(api.Orphan) {})
	}
	return a.Accepted, err
}

// Refused is the keys that a rollback leaves behind because the source cannot hold their rows.
type Refused struct {
	// Batches have the target's rows, and Held the source's.
	Batches []string
	Held    map[side.RowID]side.Entry
}

// Settle is Preview for a pause, in which both sides are closed and it is exact. It keeps the
// target's row of each key that it accepts.
func (k *Keeper) Settle(ctx context.Context, now schedule.Situation, waivers api.Waivers) (api.Accepted, Refused, error) {
	doubted, err := k.doubted(ctx, waivers)
	if err != nil {
		return api.Accepted{}, Refused{}, err
	}
	s := settlement{acceptance: acceptance{now: now, waivers: waivers}, held: map[side.RowID]side.Entry{}}
	if len(doubted) > 0 || waivers.AcceptDrift {
		keep, err := k.beginKeeping(ctx, now, true)
		if err != nil {
			return api.Accepted{}, Refused{}, err
		}
		keep.from = side.Target
		s.drifted, s.stranded = *keep, *keep
		s.stranded.stranding = true
	}
	for _, t := range now.Sides.Tables {
		for some := range slices.Chunk(doubted[t.Name], judgedKeys) {
			if err := s.judge(ctx, t, some); err != nil {
				return api.Accepted{}, Refused{}, err
			}
		}
	}
	// The source forgets its orphans as it opens.
	var keeping error
	err = s.admitOrphans(ctx, func(o api.Orphan) {
		if keeping == nil {
			_, keeping = s.drifted.addRow(ctx, api.KeptRow{Table: o.Table, Key: o.Key, Detail: o.Detail})
		}
	})
	err = cmp.Or(err, keeping, s.drifted.store(ctx), s.stranded.store(ctx))
	return s.Accepted, Refused{s.stranded.batches, s.held}, err
}

// doubted returns, by table, each key that is known or suspected to differ. With Repair set, the source may have refused its row.
func (k *Keeper) doubted(ctx context.Context, waivers api.Waivers) (map[string][]plan.Verdict, error) {
	byTable, places := map[string][]plan.Verdict{}, map[suspectID]int{}
	add := func(v plan.Verdict) {
		if i, again := places[idOf(v.Suspect)]; again {
			v.Suspect = v.With(byTable[v.Table][i].Suspect)
			byTable[v.Table][i] = v
		} else {
			places[idOf(v.Suspect)], byTable[v.Table] = len(byTable[v.Table]), append(byTable[v.Table], v)
		}
	}
	// A verdict is recorded before its suspect is struck off, so in this order neither is missed.
	err := k.term.EachSuspect(ctx, func(s plan.Suspect) {
		if s.Repair || s.Pressing() && !waivers.AcceptUnchecked {
			add(plan.Verdict{Suspect: s})
		}
	})
	if err != nil {
		return nil, err
	}
	return byTable, k.eachPage(ctx, func(verdicts []plan.Verdict) error {
		for _, v := range verdicts {
			add(v)
		}
		return nil
	})
}

// acceptance gathers what one rollback's waivers let through.
type acceptance struct {
	now     schedule.Situation
	waivers api.Waivers
	api.Accepted
}

// refused reports whether a key differs because the source cannot hold the target's row.
func refused(v plan.Verdict) bool { return v.Repair || v.Detail != "" }

func (a *acceptance) admit(t *record.Table, v plan.Verdict) error {
	switch m := mismatchOf(a.now.State, t, v); {
	case refused(v) && slices.Contains(a.waivers.AcceptLoss, t.Name):
		a.Stranded.Add(m)
	case !refused(v) && a.waivers.AcceptDrift:
		a.Drift.Add(m)
	default:
		return private.Errorf("drift: table %q has the mismatched key %s; list all with `tidemark verify`, or %s", t.Name, private.Data(m.Key), WayThrough(t.Name, refused(v)))
	}
	return nil
}

// admitOrphans leaves it to the source's own Vet to refuse them.
func (a *acceptance) admitOrphans(ctx context.Context, visit func(api.Orphan)) error {
	if !a.waivers.AcceptDrift {
		return nil
	}
	return eachOrphan(ctx, a.now, func(o side.Orphan) {
		a.Orphans.Add(orphanOf(o))
		visit(orphanOf(o))
	})
}

// settlement is an acceptance that keeps the target's rows.
type settlement struct {
	acceptance
	drifted, stranded keeping
	held              map[side.RowID]side.Entry
}

func (s *settlement) judge(ctx context.Context, t *record.Table, doubted []plan.Verdict) error {
	rows, kinds, err := verify.Checker{Direction: s.now.Direction, Bytes: new(atomic.Int64)}.AtRest(ctx, t, keysOf(doubted))
	altered := s.now.State.Rescue.LeftTarget() && errors.Is(err, side.ErrAltered)
	if altered { // The source has been live since, and its table can no longer be compared.
		kinds = slices.Repeat([]plan.MismatchKind{plan.Different}, len(doubted))
	} else if err != nil {
		return fmt.Errorf("compare the doubted keys of table %q: %w", t.Name, err)
	}
	var left []record.Key
	for i, v := range doubted {
		if v.Kind, v.Detail = kinds[i], cmp.Or(rows[i].Problem, v.Detail); v.Kind == plan.Equal {
			continue
		}
		if err := s.admit(t, v); err != nil {
			return err
		}
		keep := &s.drifted
		if refused(v) {
			keep, left = &s.stranded, append(left, v.Key)
		}
		if _, err := keep.add(ctx, t, rows[i:i+1]); err != nil {
			return err
		}
	}
	if len(left) == 0 || altered {
		return nil
	}
	held, err := lookUp(ctx, s.now.Sides.Source, side.LookupRequest{Table: t, Keys: left})
	for i, entry := range held {
		entry.Key = left[i]
		s.held[side.IDOf(t, entry.Key)] = entry
	}
	return err
}
