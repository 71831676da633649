package stranded

import (
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/role/control/migration"
	"github.com/tidemark/tidemark/internal/role/control/schedule"
	"github.com/tidemark/tidemark/internal/role/control/schema"
)

const (
	// A page ends with the transaction that takes it past pageBytes of changes.
	pageBytes = 256 << 10
	// listPatience is how long a call waits for a list, since the target may only just have come back.
	listPatience = 10 * time.Second
)

// storedTxn is a transaction of a list. Its Number counts from 1.
type storedTxn struct {
	Number int64         `json:"number"`
	Time   time.Time     `json:"time"`
	Writes []storedWrite `json:"writes"`
}

// storedWrite has a write as it is shown, which no later change to its table alters, and as it is applied while the table has that Shape.
type storedWrite struct {
	Shown api.StrandedWrite `json:"shown"`
	Shape uint64            `json:"shape"`
	// Files, which v0.7.0 did not note, must be the table's too.
	Files uint64     `json:"files,omitempty"`
	Key   record.Key `json:"key"`
	Row   record.Row `json:"row"`
	Was   baseline   `json:"was"`
	// Follows numbers the transaction that wrote the key before this one, if any did.
	Follows int64 `json:"follows,omitempty"`
}

// list makes and stores the next list. Its keys are accused, so that the lanes repair them once they run.
func (k *Keeper) list(ctx context.Context, now schedule.Situation) error {
	// This removes what earlier tries have left. It may arrive late, so it has an earlier name than the list.
	if err := k.term.ForgetStranded(ctx, path.Base(k.term.NextBatchName())); err != nil {
		return err
	}
	outside, err := schema.NewCollections(ctx, now)
	if err != nil {
		return fmt.Errorf("look for new collections: %w", err)
	}
	list := plan.StrandedList{Name: path.Base(k.term.NextBatchName()), Outside: append(outside, now.State.Rescue.Lagging...)}
	found, err := k.gather(ctx, now, &list)
	if err != nil {
		return fmt.Errorf("read the stranded writes: %w", err)
	}
	keys := keySet{}
	for _, c := range found.changes {
		keys.add(c.Table, c.Key)
	}
	known, err := baselines(ctx, now, keys)
	if err != nil {
		return fmt.Errorf("see which stranded keys the source has written: %w", err)
	}
	if err := k.store(ctx, &list, found.transactions(), known); err != nil {
		return err
	}
	if _, err := k.drift.Accuse(ctx, api.Accusation{Migration: now.State.Migration, Suspects: suspects(found.changes)}); err != nil {
		return err
	}
	list.Through = found.through
	_, err = k.term.Apply(ctx, migration.StrandedListed{Attempt: migration.AttemptOf(now.State), Passed: now.State.Rescue.Passed, List: list})
	return err
}

func suspects(changes []side.Change) (each []plan.Suspect) {
	seen := map[side.RowID]bool{}
	for _, c := range changes {
		if id := side.IDOf(c.Table, c.Key); len(c.Key) > 0 && !seen[id] {
			seen[id], each = true, append(each, plan.Suspect{Table: c.Table.Name, Key: c.Key, Repair: true})
		}
	}
	return each
}

func (k *Keeper) store(ctx context.Context, list *plan.StrandedList, transactions [][]side.Change, known map[side.RowID]baseline) error {
	var page []storedTxn
	bytes, shapes, files, writers := 0, shapeSums{}, fileSums{}, map[side.RowID]int64{}
	for i, changes := range transactions {
		list.Transactions++
		txn := storedTxn{Number: list.Transactions, Time: changes[0].Order.Time().UTC()}
		for _, c := range changes {
			id := side.IDOf(c.Table, c.Key)
			txn.Writes, bytes = append(txn.Writes, storedWrite{shownWrite(c), shapes.of(c.Table), files.of(c.Table), c.Key, c.Row, known[id], writers[id]}), bytes+c.Bytes()
		}
		for _, c := range changes {
			writers[side.IDOf(c.Table, c.Key)] = txn.Number
		}
		if page = append(page, txn); bytes >= pageBytes || i == len(transactions)-1 {
			stored, err := k.term.PutStranded(ctx, list.Name, len(list.Pages), page)
			if err != nil {
				return err
			}
			list.Pages, page, bytes = append(list.Pages, stored), nil, 0
		}
	}
	return nil
}

func shownWrite(c side.Change) api.StrandedWrite {
	w := plan.ForeignWriteOf(side.Target, 0, &c)
	return api.StrandedWrite{Table: w.Table, Key: w.Key, Op: w.Op, Values: w.Values, Detail: w.Detail}
}

// Page implements api.Stranded.
func (k *Keeper) Page(ctx context.Context, request api.StrandedRequest) (page api.StrandedPage, err error) {
	state, err := k.awaitList(ctx)
	if err != nil {
		return page, err
	}
	list := state.Rescue.Awaiting()
	if request.Page != 0 && (list == nil || list.Name != request.List || request.Page < 0 || request.Page >= len(list.Pages)) {
		return page, errors.New("the list of stranded writes has been dismissed meanwhile")
	} else if list == nil {
		return page, nil
	}
	if page = (api.StrandedPage{List: list.Name, Pages: len(list.Pages), Incomplete: incomplete(list)}); page.Pages == 0 {
		return page, nil
	}
	var stored []storedTxn
	if err := k.term.Stranded(ctx, list.Name, request.Page, list.Pages[request.Page], &stored); err != nil {
		return page, err
	} else if len(stored) == 0 {
		return page, fmt.Errorf("page %d of the stranded writes is missing from the control nodes' store", request.Page)
	}
	page.Transactions, err = k.show(ctx, state, stored, request.Apply)
	return page, err
}

// awaitList fails if there is a rescue whose list has yet to be made.
func (k *Keeper) awaitList(ctx context.Context) (*plan.State, error) {
	state, err := k.term.Refresh(ctx)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, listPatience)
	defer cancel()
	if retry.Until(ctx, func() (bool, error) {
		state = k.term.Latest()
		return state.Rescue == nil || state.Rescue.List != nil, nil
	}) != nil {
		return nil, &api.Refusal{Message: "the stranded writes are not known yet", Reasons: []string{state.Rescue.WayOn()}}
	}
	return state.State, nil
}

func incomplete(list *plan.StrandedList) string {
	var reasons []string
	if len(list.Damaged) > 0 {
		reasons = append(reasons, list.Gap+"; save what you need from the target, which is copied again after `tidemark dismiss`")
	} else if list.Gap != "" {
		reasons = append(reasons, list.Gap+"; after `tidemark dismiss` a sweep finds each document that differs, and `tidemark repair` keeps it")
	}
	if len(list.Outside) > 0 {
		reasons = append(reasons, fmt.Sprintf("the target may have the only copy of the writes to %q, which were not being replayed, so the source may hold parts of transactions; save them before `tidemark dismiss`", list.Outside))
	}
	if list.Lacks() && list.Transactions > 0 {
		reasons = append(reasons, "a transaction that is listed may lack some of its writes, or be on the source already")
	}
	if list.Thinned {
		reasons = append(reasons, "the target no longer has every version of these rows, so a transaction lacks any write that a later one replaced")
	}
	if list.Through != 0 {
		reasons = append(reasons, "it is full; the next part follows `tidemark dismiss`")
	}
	return strings.Join(reasons, "; ")
}

// noteGap puts a loss on the list, and returns any other error.
func noteGap(list *plan.StrandedList, shard int, err error) error {
	if named, ok := errors.AsType[side.ShardError](err); ok {
		shard = named.OnShard()
	}
	fault, lost := errors.AsType[*plan.Fault](plan.Blame(err, false, shard))
	if !lost {
		return err
	}
	if fault.Kind == plan.LostData && !slices.Contains(list.Damaged, shard) {
		list.Damaged, list.Gap = append(list.Damaged, shard), fmt.Sprintf("the target has lost data (shard %d: %s)", shard, fault.Detail)
	} else if list.Gap == "" {
		list.Gap = fmt.Sprintf("a part of the target's log cannot be read (stream %d: %s)", shard, fault.Detail)
	}
	return nil
}

// Dismiss ends a list that the operator has seen.
func (k *Keeper) Dismiss(ctx context.Context, list string) error {
	if awaiting := k.term.Latest().Rescue.Awaiting(); awaiting == nil || awaiting.Name != list {
		return nil
	}
	if _, err := k.term.Apply(ctx, migration.StrandedDismissed{List: list}); err != nil {
		return err
	}
	return k.term.ForgetStranded(ctx, list)
}
