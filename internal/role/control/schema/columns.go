package schema

import (
	"bytes"
	"maps"
	"slices"

	"github.com/tidemark/tidemark/internal/core/mapping"
	"github.com/tidemark/tidemark/internal/core/placement"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// gone is the place of a column that has been dropped.
const gone = -1

// succession is how a table's columns have come from those that the plan has.
type succession struct {
	old, t *record.Table
	// places has the index in t of each of old's columns, or gone.
	places []int
}

// placeOf finds a column of an earlier definition in t by its number, or by its name if it has none.
func placeOf(was record.Column, t *record.Table) int {
	if was.Embeds != nil {
		return slices.IndexFunc(t.Columns, func(c record.Column) bool { return c.Embeds != nil && c.Embeds.Table.Name == was.Embeds.Table.Name })
	} else if was.Number == 0 {
		return t.ColumnIndex(was.Name)
	}
	return slices.IndexFunc(t.Columns, func(c record.Column) bool { return c.Number == was.Number })
}

// pair finds each of old's columns in t.
func pair(old, t *record.Table) succession {
	s := succession{old: old, t: t}
	for _, was := range old.Columns {
		s.places = append(s.places, placeOf(was, t))
	}
	return s
}

// succeed pairs the columns. Those without numbers must have kept their places.
// It fails if rows and documents could not be read as rows of t.
func succeed(old, t *record.Table) (s succession, ok bool) {
	s = pair(old, t)
	for i, was := range old.Columns {
		if place := s.places[i]; was.Number == 0 && was.Embeds == nil && place != i || place != gone && !readsAs(was, t.Columns[place]) {
			return s, false
		}
	}
	return s, s.keepsKeys()
}

// keepsKeys reports whether every row still belongs in the same document.
func (s succession) keepsKeys() bool {
	return s.t.Collection == s.old.Collection && slices.Equal(s.moved(s.old.Key), s.t.Key) && slices.Equal(s.moved(s.old.ShardKey), s.t.ShardKey)
}

// respellsKey reports whether a row would keep its key, and belong under another _id.
func (s succession) respellsKey() bool {
	return slices.ContainsFunc(s.old.Key, func(i int) bool { return mapping.RespellsID(s.old.Columns[i], s.t.Columns[s.places[i]]) })
}

// readsAs reports whether every value of a column is one of its successor's, with the same bytes.
func readsAs(was, now record.Column) bool {
	return was.Type.Within(now.Type) && was.Element.Within(now.Element) && was.Generated == now.Generated && was.As == now.As && was.Excluded == now.Excluded &&
		(sameType(was, now) || was.Type != record.Literal && was.Element != record.Literal)
}

// sameType reports whether a column has kept its type, under whatever name.
func sameType(was, now record.Column) bool {
	return was.Native == now.Native || was.Number != 0 && was.NativeID != 0 && was.NativeID == now.NativeID
}

// carried returns a row's one value as a column's successor has it, or nil if that has no such value.
func carried(was, now *record.Column, value record.Row) record.Row {
	if value == nil || readsAs(*was, *now) && !rescaled(*was, *now) {
		return value
	}
	value, _ = mapping.Reread(*was, *now, value)
	return value
}

func (s succession) moved(columns []int) (places []int) {
	for _, column := range columns {
		places = append(places, s.places[column])
	}
	return places
}

// pairs calls visit for each column that is still there.
func (s succession) pairs(visit func(was, now *record.Column)) {
	for i, place := range s.places {
		if place != gone {
			visit(&s.old.Columns[i], &s.t.Columns[place])
		}
	}
}

// added returns the places of the new columns.
func (s succession) added() (places []int) {
	for i := range s.t.Columns {
		if !slices.Contains(s.places, i) {
			places = append(places, i)
		}
	}
	return places
}

// skipped reports whether a column that the plan never had may have come and gone before a new one.
func (s succession) skipped() bool {
	last := s.old.Columns[s.old.Own()-1].Number
	if last == 0 {
		return false
	}
	for _, number := range s.old.Former {
		last = max(last, number)
	}
	added := s.added()
	return len(added) > 0 && s.t.Columns[added[len(added)-1]].Number > last+len(added)
}

// inherit gives t what the log's older entries need to be read: the values that old rows got, and
// the columns' earlier names. It leaves those out, and fails, if a name now stands for another column.
func (s succession) inherit() bool {
	s.pairs(func(was, now *record.Column) { now.Fill = carried(was, now, was.Fill) })
	former, until := maps.Clone(s.old.Former), maps.Clone(s.old.FormerUntil)
	for i, was := range s.old.Columns {
		if place := s.places[i]; place == gone || s.t.Columns[place].Name != was.Name {
			if former == nil {
				former = map[string]int{}
			}
			former[was.Name] = was.Number
			delete(until, was.Name) // it may have lost that name once before
		}
	}
	if slices.ContainsFunc(s.t.Columns, func(c record.Column) bool { number, taken := former[c.Name]; return taken && number != c.Number }) {
		return false
	}
	s.t.Former, s.t.FormerUntil = former, until
	s.keepAscending()
	return true
}

// keepAscending leaves an index as an earlier release planned it, with no directions, so that an upgrade builds none again.
func (s succession) keepAscending() {
	for i, index := range s.t.Indexes {
		if !index.Declared && slices.ContainsFunc(s.old.Indexes, func(was record.Index) bool {
			return was.Name == index.Name && was.Forms == nil && slices.EqualFunc(was.Columns, index.Columns, func(a, b int) bool { return s.places[a] == b })
		}) {
			s.t.Indexes[i].Forms = nil
		}
	}
}

// keepDefaults keeps the meaning of the documents that lack a field. A default changes only
// where they can be given the field first, and none begins where they stand for null.
func (s succession) keepDefaults(editable bool) {
	s.pairs(func(was, now *record.Column) {
		if !editable || was.Default == nil && !was.Unfilled {
			now.Default = carried(was, now, was.Default)
		}
	})
	for _, i := range s.added() {
		if !editable || s.t.Columns[i].Fill == nil {
			s.t.Columns[i].Default = nil
		}
	}
}

// keepFields makes t read the documents as they are, since nothing but the application writes to a live target.
func (s succession) keepFields() {
	s.pairs(func(was, now *record.Column) {
		now.Field, now.Unfilled, now.Withheld, now.Omitted = was.Field, was.Unfilled, was.Withheld, was.Omitted
	})
	s.t.Retired = slices.Clone(s.old.Retired)
	before := mapping.NewCodec(s.old)
	for i, place := range s.places {
		if place == gone {
			s.t.Retired = append(s.t.Retired, before.Fields(i)...)
		}
	}
	for _, i := range s.added() {
		s.t.Columns[i].Unfilled, s.t.Columns[i].Withheld = s.t.Columns[i].Fill != nil, s.t.Columns[i].Fill != nil
		s.t.Retired = slices.DeleteFunc(s.t.Retired, func(field string) bool { return slices.Contains(mapping.NewCodec(s.t).Fields(i), field) })
	}
}

// keepVersions keeps a change that the plan has no other words for, such as a grant or a rebuilt index, from revising it.
func (s succession) keepVersions() {
	if s.t.KeyOrder.Rule == s.old.KeyOrder.Rule {
		s.t.KeyOrder.File = s.old.KeyOrder.File
	}
	s.pairs(func(was, now *record.Column) {
		same := *now
		if same.Version = was.Version; was.Version != "" && alike(was, same) {
			*now = same
		}
	})
}

// edits returns what makes the plan's documents into t's. It fails if a field would change that places them.
func (s succession) edits(placing []int) (edits []side.Edit, ok bool) {
	before, after := mapping.NewCodec(s.old), mapping.NewCodec(s.t)
	for _, i := range placing {
		if i != placement.WholeID && (s.places[i] == gone || before.Path(i) != after.Path(s.places[i])) {
			return nil, false
		}
	}
	for _, move := range s.moves(before, after) {
		edits = append(edits, side.Edit{From: move.From, To: move.To})
	}
	fillings, ok := s.fillings(after)
	return append(edits, fillings...), ok
}

// fillings returns the edits that write out the fills of t, and of the tables that are embedded in it.
func (s succession) fillings(after *mapping.Codec) (edits []side.Edit, ok bool) {
	for place, value := range s.fills() {
		if value != nil {
			edit, err := after.Filling(place, value)
			if edits = append(edits, edit); err != nil {
				return nil, false
			}
		}
	}
	for column, child := range s.children() {
		inner, ok := child.fillings(after.Embedded(column))
		if edits = append(edits, after.Within(column, inner)...); !ok {
			return nil, false
		}
	}
	return edits, true
}

// moves returns the fields that are renamed or removed on the way from the plan's documents to t's.
func (s succession) moves(before, after *mapping.Codec) (moves []plan.FieldMove) {
	for _, field := range s.old.Retired {
		if !slices.Contains(s.t.Retired, field) {
			moves = append(moves, plan.FieldMove{From: field, Column: gone})
		}
	}
	for i, place := range s.places {
		var to []string
		if place != gone {
			to = after.Fields(place)
		}
		for n, field := range before.Fields(i) {
			if n >= len(to) && !slices.Contains(s.t.Retired, field) {
				moves = append(moves, plan.FieldMove{From: field, Column: s.old.Columns[i].Number})
			} else if n < len(to) && to[n] != field {
				moves = append(moves, plan.FieldMove{From: field, To: to[n], Column: s.old.Columns[i].Number})
			}
		}
	}
	for _, move := range moves { // a sub-document goes with its last column
		emptied := plan.FieldMove{From: after.Vacated(move.From), Column: gone}
		if move.To == "" && emptied.From != move.From && !slices.Contains(moves, emptied) {
			moves = append(moves, emptied)
		}
	}
	return moves
}

// fills returns, for each of t's columns, the value to write into the documents that lack its field, if any.
func (s succession) fills() []record.Row {
	fills := make([]record.Row, len(s.t.Columns))
	for i, place := range s.places {
		if was := s.old.Columns[i]; place != gone && was.Unfilled && !s.t.Columns[place].Unfilled {
			fills[place] = was.Fill
		} else if place != gone && (was.Omitted && !s.t.Columns[place].Omitted || !bytes.Equal(was.Default, s.t.Columns[place].Default)) {
			fills[place] = was.Default
		}
	}
	for _, place := range s.added() {
		if !s.t.Columns[place].Unfilled {
			fills[place] = s.t.Columns[place].Fill
		}
	}
	return fills
}

// aligned returns the plan's table with t's columns, so that the two can be compared place by place.
func (s succession) aligned(pin record.Pin) *record.Table {
	old := *s.old
	if !slices.Contains(pin.ShardKey, placement.WholeID) {
		pin.ShardKey = s.moved(pin.ShardKey)
	}
	old.Columns, old.Key, old.ShardKey, old.Pin, old.Indexes = s.t.Columns, s.t.Key, s.t.ShardKey, &pin, nil
	for _, index := range s.old.Indexes {
		index.Columns, index.Where = s.moved(index.Columns), slices.Clone(index.Where)
		kept := !slices.Contains(index.Columns, gone)
		for i := range index.Where {
			index.Where[i] = slices.Clone(index.Where[i])
			for j, test := range index.Where[i] {
				moved, ok := s.movedTest(test)
				index.Where[i][j], kept = moved, kept && ok
			}
		}
		if kept {
			old.Indexes = append(old.Indexes, index)
		}
	}
	return &old
}

// movedTest returns a test of one of the plan's columns as a test of its successor, if that can be.
func (s succession) movedTest(test record.Test) (record.Test, bool) {
	was := &s.old.Columns[test.Column]
	if test.Column, test.Values = s.places[test.Column], slices.Clone(test.Values); test.Column == gone {
		return test, false
	}
	for i, constant := range test.Values {
		row := carried(was, &s.t.Columns[test.Column], record.NewRow(record.ValueOf(constant)))
		if row == nil {
			return test, false
		}
		v, _ := row.Next()
		test.Values[i] = v.Bytes
	}
	return test, true
}
