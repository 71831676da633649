package schema

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/core/mapping"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/role/control/migration"
	"github.com/tidemark/tidemark/internal/role/control/schedule"
	"github.com/tidemark/tidemark/internal/role/control/warden"
)

// This file keeps what has become of each table's fields, for a live target that is restored to before that.

// fieldMoves returns the state's FieldMoves as a revision leaves them.
func fieldMoves(now schedule.Situation, r migration.Revision) map[string][]plan.FieldMove {
	if now.Sides.Target.As.Editor == nil {
		return now.State.FieldMoves
	}
	all := map[string][]plan.FieldMove{}
	maps.Copy(all, now.State.FieldMoves)
	note := func(table string, moves ...plan.FieldMove) {
		for _, move := range moves {
			move.Revision, move.Early = now.State.PlanRevision, !hasBeenLive(now)
			all[table] = append(slices.Clip(all[table]), move)
		}
	}
	for name, t := range r.Define {
		old := now.Sides.Table(name)
		switch {
		case old == nil:
			delete(all, name)
		case t == nil:
			for _, member := range old.Family() {
				delete(all, member.Name)
			}
		case now.State.Live == side.Target:
			note(name, liveMoves(old, t)...)
		default:
			family := kinOf(old, t)
			root := family[0]
			if root.old != old || !root.keepsKeys() { // no edits lead from the old documents to the new ones
				all[name] = root.renumbering(old, beyondEdits(slices.DeleteFunc(slices.Clone(all[name]), func(m plan.FieldMove) bool { return m.Early })))
				if note(name, plan.FieldMove{Change: "it was made again or got another key"}); hasBeenLive(now) {
					note(name, root.renumbering(old, beyondEdits(append(succession{old, t, root.places}.moves(root.before, root.after), root.keyMoves(old)...)))...)
				}
			} else {
				note(name, slices.Concat(root.moves(root.before, root.after), beyondEdits(root.keyMoves(old)), root.changesOfValues())...)
			}
			for _, child := range family[1:] {
				moves := beyondEdits(child.moves(child.before, child.after))
				note(child.t.Name, moves...)
				for _, move := range moves {
					note(name, plan.FieldMove{Change: fmt.Sprintf("%s, in the embedded table %q", move.Change, child.t.Name)})
				}
			}
		}
	}
	return all
}

// beyondEdits returns the moves of fields as changes that no edit can make again. They still say whose each field was.
func beyondEdits(moves []plan.FieldMove) (changes []plan.FieldMove) {
	for _, move := range moves {
		if move.From != "" {
			move.Change, move.To = move.String(), ""
			changes = append(changes, move)
		}
	}
	return changes
}

// renumbering gives moves the numbers that their columns have in a table that may have been made again.
func (k kin) renumbering(planned *record.Table, moves []plan.FieldMove) []plan.FieldMove {
	for n, move := range moves {
		moves[n].Column = gone
		if i := slices.IndexFunc(planned.Columns, func(c record.Column) bool { return c.Number == move.Column }); i != gone && k.places[i] != gone {
			moves[n].Column = k.t.Columns[k.places[i]].Number
		}
	}
	return moves
}

// liveMoves returns the fields that the operator has cleared on a live target for other columns, and the changes to its values.
// Its cursors stand still, so until it has stood by again, every backup counts as older than that.
func liveMoves(old, t *record.Table) (moves []plan.FieldMove) {
	if replaced(old, t) || renumbered(old, t) != "" {
		old = unnumbered(old)
	}
	for _, field := range reusedFields(old, t) {
		moves = append(moves, plan.FieldMove{From: field, Column: gone})
	}
	return append(moves, pair(old, t).changesOfValues()...)
}

// changesOfValues returns the changes under which an old document would read as another row, or as none, whatever its fields are called.
func (s succession) changesOfValues() (changes []plan.FieldMove) {
	fills := s.fills()
	for place, c := range s.t.Columns {
		var change string
		switch i := slices.Index(s.places, place); {
		case c.Excluded:
		case i < 0:
			if c.Fill != nil || c.NotNull || c.Generated || s.tableRewritten() {
				change = "was added, and the old rows got a value"
			}
		case s.converted(s.old.Columns[i], c):
			change = "got another type or had its values converted"
		case fills[place] != nil || !bytes.Equal(s.old.Columns[i].Default, c.Default):
			change = "got another meaning for a missing field"
		}
		if change != "" {
			changes = append(changes, plan.FieldMove{Change: fmt.Sprintf("column %q %s", c.Name, change), Column: c.Number})
		}
	}
	for _, child := range s.children() {
		for _, move := range child.changesOfValues() {
			changes = append(changes, plan.FieldMove{Change: fmt.Sprintf("%s, in the embedded table %q", move.Change, child.t.Name)})
		}
	}
	return changes
}

// converted reports whether a column's successor may have other values, with nothing in the log.
func (s succession) converted(was, now record.Column) bool {
	return was.Type != now.Type || !readsAs(was, now) || rescaled(was, now) || s.altered(was, now) || isRelabeled(was, now)
}

// refuseOlderFields fails if a live target has gone back to when a field may have held another column's values, or other values of its own.
// No edit can mend that, since a document does not say which it has. The request says what the operator has seen to.
func refuseOlderFields(ctx context.Context, now schedule.Situation, request api.RecopyRequest) error {
	if now.State.Live != side.Target || now.Sides.Target.As.Editor == nil {
		return nil
	}
	reached, err := warden.FieldsDate(ctx, now)
	if err != nil {
		return err
	}
	var reused, changed []string
	for _, move := range now.State.FieldMoves[plan.AnyTable] {
		if !move.DoneBy(reached) {
			changed = append(changed, fmt.Sprintf("the target may have gone back to before %s; `tidemark history` has those, and no renamed field is brought up to date", move.Change))
		}
	}
	for _, t := range now.Sides.Tables {
		before := fmt.Sprintf("table %q: the target may have gone back to before ", t.Name)
		for _, move := range movesOfReusedFields(t, now.State.FieldMoves[t.Name], reached) {
			reused = append(reused, before+move.String()+", and another column has had that field since")
		}
		moves := slices.DeleteFunc(slices.Clone(now.State.FieldMoves[t.Name]), func(m plan.FieldMove) bool { return m.DoneBy(reached) })
		for _, move := range moves {
			if move.Change != "" {
				changed = append(changed, before+move.Change)
			} else if move.To != "" && slices.ContainsFunc(moves, func(m plan.FieldMove) bool { return m.Change != "" && m.Column == move.Column }) {
				changed = append(changed, before+move.String()+", so look which of the two a document has")
			}
		}
	}
	const asAdministrator = "as the target's administrator, with bypassDocumentValidation"
	var refusals []error
	if reused != nil && !request.ReuseFields {
		refusals = append(refusals, fmt.Errorf("%s\nif the documents are that old, rename or remove those fields %s, clearing each field before another takes its name; then add --reuse-fields",
			strings.Join(reused, "\n"), asAdministrator))
	}
	if changed != nil && !request.AsStored {
		refusals = append(refusals, fmt.Errorf("%s\nthe source has the present values, which recopy would overwrite; if the documents are that old, change them likewise %s; then add --as-stored",
			strings.Join(changed, "\n"), asAdministrator))
	}
	return errors.Join(refusals...)
}

// movesOfReusedFields returns the moves that were not done by a generation, and whose fields went to another column afterwards.
func movesOfReusedFields(t *record.Table, moves []plan.FieldMove, reached uint64) (reused []plan.FieldMove) {
	holders, codec := slices.Clone(moves), mapping.NewCodec(t)
	for _, field := range t.Retired {
		holders = append(holders, plan.FieldMove{From: field, Column: gone})
	}
	for i, column := range t.Columns {
		for _, field := range codec.Fields(i) {
			holders = append(holders, plan.FieldMove{From: field, Column: column.Number})
		}
	}
	for i, move := range moves {
		another := func(later plan.FieldMove) bool { return later.From == move.From && later.Column != move.Column }
		if move.From != "" && !move.DoneBy(reached) && slices.ContainsFunc(holders[i+1:], another) {
			reused = append(reused, move)
		}
	}
	return reused
}
