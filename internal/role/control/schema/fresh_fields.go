package schema

import (
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"

	"github.com/tidemark/tidemark/internal/base/human"
	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/core/mapping"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/role/control/schedule"
)

// Once MongoDB has been live, no field passes to another column. A backup from then serves plain drivers as soon as
// it is restored, and they would read one column's values as the other's. So the operator chooses a fresh field.

// freshField leaves out the names that Tidemark makes, which have two underscores or begin with one.
var freshField = regexp.MustCompile(`^[A-Za-z](_?[A-Za-z0-9]){0,31}$`)

// hasBeenLive reports whether a backup of the target may be open to plain drivers.
func hasBeenLive(now schedule.Situation) bool {
	return now.State.Epoch > 0 && now.Sides.Target.As.Editor != nil
}

// forebear returns the planned table as its columns can be paired with t's.
func forebear(old, t *record.Table) *record.Table {
	if replaced(old, t) || renumbered(old, t) != "" {
		return unnumbered(old)
	}
	return old
}

// keepChosenFields gives the described tables the fields that the operator has chosen.
func (s catalog) keepChosenFields(planned []*record.Table) {
	for _, old := range planned {
		if t := s.tables[old.Name]; t != nil && slices.ContainsFunc(old.Columns, func(c record.Column) bool { return c.Chosen }) {
			s.tables[old.Name] = copyOf(t)
			pair(forebear(old, t), s.tables[old.Name]).pairs(func(was, now *record.Column) {
				if was.Chosen {
					now.Field, now.Chosen = was.Field, true
				}
			})
		}
	}
}

// takers returns the places of t's columns whose field has been another column's. On a live target only a new column takes a field.
// They are held if that column is in old, or its values are still in the documents.
func takers(now schedule.Situation, old, t *record.Table) (held, earlier []int) {
	if !hasBeenLive(now) {
		return nil, nil
	}
	old = forebear(old, t)
	owners, codec, added := ownersOfFields(old, t), mapping.NewCodec(t), pair(old, t).added()
	for i, c := range t.Columns {
		if slices.Contains(t.Key, i) || now.State.Live == side.Target && !slices.Contains(added, i) {
			continue
		}
		for _, field := range codec.Fields(i) {
			wasAnothers := func(m plan.FieldMove) bool { return m.Served && m.From == field && m.Column != c.Number }
			if owner, owned := owners[field]; owned && owner != i {
				held = append(held, i)
			} else if !owned && slices.ContainsFunc(now.State.FieldMoves[t.Name], wasAnothers) {
				earlier = append(earlier, i)
			}
		}
	}
	return held, earlier
}

// refusePassing fails if a field would pass to another column. What a live target still holds is for refuseReuse and giveWay.
func refusePassing(now schedule.Situation, old, t *record.Table) error {
	held, places := takers(now, old, t)
	if now.State.Live == side.Source {
		places = append(places, held...)
	}
	var fields, flags []string
	for _, i := range slices.Compact(slices.Sorted(slices.Values(places))) {
		fields, flags = append(fields, strings.Join(t.Columns[i].Field, ".")), append(flags, "--field "+human.Word(t.Name+"."+t.Columns[i].Name)+"=FIELD")
	}
	if len(fields) == 0 {
		return nil
	}
	return fmt.Errorf("the fields %q would pass to other columns, and a backup from when MongoDB was live would serve their old values; choose fresh ones for the application to use, by giving recopy %s",
		fields, strings.Join(flags, " "))
}

// chooseFields gives the described tables the fields of a request.
func (s catalog) chooseFields(now schedule.Situation, request api.RecopyRequest) error {
	left := maps.Clone(request.Fields)
	for _, old := range now.Sides.Tables {
		t := s.tables[old.Name]
		if len(left) == 0 || t == nil || len(request.Tables) > 0 && !slices.Contains(request.Tables, t.Name) {
			continue
		}
		held, earlier := takers(now, old, t)
		t = copyOf(t)
		for _, i := range slices.Concat(held, earlier) {
			name := t.Name + "." + t.Columns[i].Name
			field, given := left[name]
			if !given {
				continue
			}
			shares := func(c record.Column) bool {
				return c.Name != t.Columns[i].Name && len(c.Field) > 0 && c.Field[0] == field
			}
			if !freshField.MatchString(field) {
				return fmt.Errorf("the field %q must be up to 32 letters and digits, with a letter first and single underscores between them", field)
			} else if slices.ContainsFunc(t.Columns, shares) || slices.Contains(t.Ignored, field) {
				return fmt.Errorf("table %q has the field %q already", t.Name, field)
			}
			t.Columns[i].Field, t.Columns[i].Chosen = []string{field}, true
			delete(left, name)
		}
		if held, _ = takers(now, old, t); slices.ContainsFunc(held, func(i int) bool { return t.Columns[i].Chosen }) {
			return fmt.Errorf("table %q has had a field that was chosen for another column; choose a fresh one", t.Name)
		}
		s.tables[old.Name] = t
	}
	if len(left) > 0 {
		return fmt.Errorf("--field is for a column of a table that is brought over, whose field has been another column's; %q are not", slices.Sorted(maps.Keys(left)))
	}
	return nil
}
