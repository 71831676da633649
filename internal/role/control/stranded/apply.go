package stranded

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/tidemark/tidemark/internal/base/human"
	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/role/control/duty"
	"github.com/tidemark/tidemark/internal/role/control/migration"
	"github.com/tidemark/tidemark/internal/role/control/records"
	"github.com/tidemark/tidemark/internal/role/control/schedule"
	"github.com/tidemark/tidemark/internal/role/control/schema"
)

// tries sums up the tries to apply one list's transactions.
type tries struct {
	list   string
	latest map[int64]records.Try
	// sums has what the applied ones have left, as in a try.
	sums map[uint64]uint64
}

func (t *tries) note(try records.Try) {
	maps.Copy(t.sums, try.Sums)
	t.latest[try.Txn] = records.Try{Applied: try.Applied, Refused: try.Refused}
}

// inDoubt reports whether the source may have taken a transaction, and has not said so.
func (t *tries) inDoubt(txn int64) bool {
	try, tried := t.latest[txn]
	return tried && !try.Applied && !try.Refused
}

// viewing is one call's look at one page.
type viewing struct {
	*Keeper
	state *plan.State
	// sides has only the source, and is nil if that does not answer.
	sides *plan.Sides
	// apart is as in editing.
	apart map[string]*record.Table
	// altered has the tables that the source has altered, and the plan has yet to follow.
	altered map[string]bool
	// present has the rowSum of each key of the page.
	present map[side.RowID]uint64
	taken   map[place]bool
	shapes  shapeSums
	files   fileSums
}

// show gives a page's transactions their keys' present states, and with apply first makes those that it can.
func (k *Keeper) show(ctx context.Context, state *plan.State, page []storedTxn, apply bool) (shown []api.StrandedTxn, err error) {
	if err := k.lock.Acquire(ctx); err != nil {
		return nil, err
	}
	defer k.lock.Release()
	if list := state.Rescue.List.Name; k.tries == nil || k.tries.list != list {
		loaded := &tries{list, map[int64]records.Try{}, map[uint64]uint64{}}
		if err := k.term.EachTry(ctx, list, loaded.note); err != nil {
			return nil, err
		}
		k.tries = loaded
	}
	v, reasons := &viewing{Keeper: k, state: state, taken: map[place]bool{}, shapes: shapeSums{}, files: fileSums{}}, make([]string, len(page))
	err = k.term.WithSource(ctx, state, func(sides *plan.Sides) (err error) {
		if v.altered, err = schema.Altered(ctx, schedule.Situation{State: state, Sides: sides}); err != nil {
			return err
		}
		if v.sides, v.apart = sides, apartByName(sides.Tables); apply {
			if err := v.applyAll(ctx, page, reasons); err != nil {
				return err
			}
		}
		return v.look(ctx, page)
	})
	if err != nil && apply { // Otherwise the states are only unknown.
		return nil, err
	}
	for i, txn := range page {
		shown = append(shown, api.StrandedTxn{Time: txn.Time, Applied: k.tries.latest[txn.Number].Applied, NotApplied: reasons[i]})
		for j, w := range txn.Writes {
			sum, found := v.present[side.IDOf(v.table(w), w.Key)]
			if w.Shown.State = v.stateOf(w, sum); w.Was.State != api.Changed && !found || k.tries.inDoubt(txn.Number) {
				w.Shown.State = api.Unknown
			} else if w.Shown.State == api.Unchanged && v.taken[place{i, j}] {
				w.Shown.State = api.Taken
			}
			shown[i].Writes = append(shown[i].Writes, w.Shown)
		}
	}
	return shown, nil
}

// table is nil unless a write's table is as it was.
func (v *viewing) table(w storedWrite) *record.Table {
	if v.sides == nil {
		return nil
	}
	t := v.sides.Table(w.Shown.Table)
	if t == nil || v.shapes.of(t) != w.Shape || v.altered[t.Name] || v.state.Tables[t.Name].Halt != nil || w.Files != 0 && w.Files != v.files.of(t) {
		return nil
	}
	return t
}

func (v *viewing) look(ctx context.Context, page []storedTxn) error {
	keys := keySet{}
	for _, txn := range page {
		for _, w := range txn.Writes {
			if t := v.table(w); t != nil && w.Was.State == api.Unchanged {
				keys.add(t, w.Key)
			}
		}
	}
	sums, rows := map[side.RowID]uint64{}, map[side.RowID]record.Row{}
	err := keys.each(ctx, v.sides.Source, func(id side.RowID, row record.Row) {
		if sums[id] = rowSum(id.Table, row); id.Table.HasUniqueIndex() {
			rows[id] = row
		}
	})
	if err == nil {
		err = v.findTaken(ctx, page, rows)
	}
	if err == nil {
		v.present = sums
	}
	return err
}

// stateOf returns the state of a write's key, given the rowSum of what the source now has.
func (v *viewing) stateOf(w storedWrite, sum uint64) api.KeyState {
	expected, applied := v.tries.sums[keySum(w.Shown.Table, w.Key)]
	switch {
	case w.Was.State == "":
		return api.Unknown
	case w.Was.State == api.Changed, applied && sum != expected, !applied && sum != w.Was.Sum:
		return api.Changed
	}
	return api.Unchanged
}

// applyAll leaves in reasons why each transaction that it has not applied was not.
func (v *viewing) applyAll(ctx context.Context, page []storedTxn, reasons []string) error {
	rules, err := v.describe(ctx, page)
	applied := 0
	for i := 0; i < len(page) && err == nil; i++ {
		if v.tries.latest[page[i].Number].Applied {
			continue
		}
		if reasons[i] = v.obstacle(page[i]); reasons[i] == "" {
			if reasons[i], err = v.apply(ctx, page[i], rules); reasons[i] == "" && err == nil {
				applied++
			}
		}
	}
	if applied > 0 {
		_, failure := v.term.Apply(ctx, migration.Noted{By: api.Operator(ctx), Text: "applied " + human.Plural(applied, "stranded transaction")})
		err = errors.Join(err, failure)
	}
	return err
}

// sourceRules is what the source now has on a page's tables, and on those embedded in them.
type sourceRules struct {
	// triggers has the ops that fire one, and ranks is as in editing.
	triggers map[string][]record.OpKind
	ranks    map[string]int
}

func (v *viewing) describe(ctx context.Context, page []storedTxn) (sourceRules, error) {
	fired := map[string][]record.OpKind{}
	for _, txn := range page {
		for _, w := range txn.Writes {
			if t := v.table(w); t != nil {
				for _, member := range t.Family() {
					fired[member.Name] = []record.OpKind{record.Insert, record.Update, record.Delete} // unless it can be described
				}
			}
		}
	}
	tables, _, err := v.sides.Source.As.Catalog.Describe(ctx, slices.Sorted(maps.Keys(fired)))
	for _, t := range tables {
		fired[t.Name] = t.Triggered
	}
	return sourceRules{fired, rankByReferences(tables)}, err
}

// firing says why some ops are not to be sent, if one would fire a trigger.
func firing(byKind map[record.OpKind]side.Txn, triggers map[string][]record.OpKind) string {
	for _, op := range inOrder(byKind) {
		if slices.Contains(triggers[op.Table.Name], op.Kind) {
			return fmt.Sprintf("table %q has a trigger that would repeat the application's work; have the application make it again", op.Table.Name)
		}
	}
	return ""
}

// inOrder inserts first and deletes last, as foreign keys need.
func inOrder(byKind map[record.OpKind]side.Txn) side.Txn {
	return slices.Concat(byKind[record.Expect], byKind[record.Insert], byKind[record.Update], byKind[record.Delete])
}

// obstacle says why a transaction is not to be tried, whatever the source holds.
func (v *viewing) obstacle(txn storedTxn) string {
	if v.tries.inDoubt(txn.Number) {
		return "an earlier try got no answer, so it may have been applied; look at its rows"
	} else if list := v.state.Rescue.List; list.Thinned || list.Lacks() {
		return "it may not be whole"
	}
	for _, w := range txn.Writes {
		switch name := w.Shown.Table; {
		case v.table(w) == nil:
			return fmt.Sprintf("table %q has changed", name)
		case len(w.Key) == 0 || w.Shown.Detail != "":
			return fmt.Sprintf("its write to table %q is not that of a row", name)
		case w.Was.State != api.Unchanged:
			return keyIs(w, v.stateOf(w, 0))
		case w.Follows != 0 && !v.tries.latest[w.Follows].Applied:
			return fmt.Sprintf("key %s of table %q has an earlier stranded write, which is not applied", w.Shown.Key, name)
		}
	}
	return ""
}

func keyIs(w storedWrite, state api.KeyState) string {
	return fmt.Sprintf("key %s of table %q is %s", w.Shown.Key, w.Shown.Table, state)
}

// apply makes a transaction only if its keys hold the rows that were just read. It is on record before the source hears of it, so it is never made twice.
func (v *viewing) apply(ctx context.Context, txn storedTxn, rules sourceRules) (reason string, _ error) {
	var reads side.Txn
	places := map[side.RowID]int{}
	for _, w := range txn.Writes {
		if id := side.IDOf(v.table(w), w.Key); places[id] == 0 {
			reads = append(reads, record.Op{Kind: record.Get, Table: id.Table, Key: w.Key})
			places[id] = len(reads)
		}
	}
	before, err := v.read(ctx, reads)
	if err != nil {
		return refusal(err)
	}
	after := slices.Clone(before)
	for _, w := range txn.Writes {
		t := v.table(w)
		i := places[side.IDOf(t, w.Key)] - 1
		if state := v.stateOf(w, rowSum(t, before[i])); state != api.Unchanged {
			return keyIs(w, state), nil
		} else if after[i] == nil && w.Row != nil && (t.Excludes() || w.Row.Partial()) {
			return fmt.Sprintf("the target lacks some columns of key %s of table %q", w.Shown.Key, t.Name), nil
		}
		after[i] = record.Merge(after[i], w.Row)
	}
	edits := editing{apart: v.apart, ranks: rules.ranks, byRow: map[side.RowID]*edit{}}
	for i, op := range reads {
		edits.replace(op.Table, before[i], after[i])
	}
	ops := edits.ops()
	if reason := firing(ops, rules.triggers); reason != "" {
		return reason, nil
	}
	if err := v.record(ctx, records.Try{Txn: txn.Number}); err != nil {
		return "", err
	}
	failure := v.write(ctx, ops)
	if failure != nil && !side.Refused(failure) {
		return "", fmt.Errorf("it is not known whether the source has taken transaction %d, which is not tried again: %w", txn.Number, failure)
	}
	try := records.Try{Txn: txn.Number, Applied: failure == nil, Refused: failure != nil, Sums: map[uint64]uint64{}}
	for i := 0; i < len(reads) && try.Applied; i++ {
		try.Sums[keySum(reads[i].Table.Name, reads[i].Key)] = rowSum(reads[i].Table, after[i])
	}
	if err := v.record(ctx, try); err != nil || try.Applied {
		return "", err
	}
	return refusal(failure)
}

// refusal tells a reason that is one transaction's from a failure that would be all the others' too.
func refusal(err error) (reason string, _ error) {
	if !side.Refused(err) || errors.Is(err, side.ErrUnavailable) {
		return "", err
	}
	return "the source refuses it: " + err.Error(), nil
}

// read returns the rows of some gets with every column: those that are excluded, which only a transaction gives, and the embedded rows, which only a lookup does.
func (v *viewing) read(ctx context.Context, gets side.Txn) ([]record.Row, error) {
	own, roots := slices.Clone(gets), keySet{}
	for i, op := range gets {
		if own[i].Table = v.apart[op.Table.Name]; op.Table.Embeds() {
			roots.add(op.Table, op.Key)
		}
	}
	found := v.execute(ctx, own)
	if found.Err != nil {
		return nil, found.Err
	}
	families := map[side.RowID]record.Row{}
	err := roots.each(ctx, v.sides.Source, func(id side.RowID, row record.Row) { families[id] = row })
	for i := 0; i < len(gets) && err == nil; i++ {
		t := gets[i].Table
		switch family, read := families[side.IDOf(t, gets[i].Key)]; {
		case !t.Embeds():
		case !read:
			err = fmt.Errorf("%w: a row of table %q cannot be read with its embedded rows", side.ErrInvalid, t.Name)
		case family == nil || found.Rows[i] == nil:
			found.Rows[i] = family
		default:
			found.Rows[i] = record.NewRow(append(found.Rows[i].Values(nil, t.Own()), family.Values(nil, len(t.Columns))[t.Own():]...)...)
		}
	}
	return found.Rows, err
}

// write also tries deletesFirst, and each kind's ops in the opposite order, since the log has none between shards.
func (v *viewing) write(ctx context.Context, byKind map[record.OpKind]side.Txn) (err error) {
	if len(byKind) == 0 {
		return nil
	}
	for _, order := range []func(map[record.OpKind]side.Txn) side.Txn{inOrder, inOrder, deletesFirst, deletesFirst} {
		txn := order(byKind)
		failure := v.execute(ctx, txn).Err
		if !errors.Is(failure, side.ErrInvalid) || len(txn)-len(byKind[record.Expect]) < 2 {
			return failure
		}
		err = cmp.Or(err, failure)
		for _, ops := range byKind {
			slices.Reverse(ops)
		}
	}
	return err
}

// deletesFirst lets a unique value pass from one row to another.
func deletesFirst(byKind map[record.OpKind]side.Txn) side.Txn {
	return slices.Concat(byKind[record.Expect], byKind[record.Delete], byKind[record.Update], byKind[record.Insert])
}

// execute outlasts a caller who hangs up, which would leave a transaction in doubt.
func (v *viewing) execute(ctx context.Context, txn side.Txn) side.Outcome {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), duty.LookTimeout)
	defer cancel()
	return v.sides.Source.Execute(ctx, v.state.Epoch, []side.Txn{txn})[0]
}

func (v *viewing) record(ctx context.Context, try records.Try) error {
	if err := ctx.Err(); err != nil && !try.Applied && !try.Refused {
		return err
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), duty.LookTimeout)
	defer cancel()
	if err := v.term.AddTry(ctx, v.tries.list, try); err != nil {
		v.tries = nil
		return err
	}
	v.tries.note(try)
	return nil
}
