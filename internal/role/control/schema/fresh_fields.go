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

// kin is a table of a family that both the plan and the description have, with the codecs of its rows.
type kin struct {
	succession
	before, after *mapping.Codec
}

// kinOf returns the root first.
func kinOf(old, t *record.Table) []kin {
	family := []kin{{pair(forebear(old, t), t), mapping.NewCodec(old), mapping.NewCodec(t)}}
	for n := 0; n < len(family); n++ {
		k := family[n]
		for i := k.old.Own(); i < len(k.old.Columns); i++ {
			if place := k.places[i]; place != gone {
				was, now := k.old.Columns[i].Embeds.Table, k.t.Columns[place].Embeds.Table
				family = append(family, kin{pair(forebear(was, now), now), k.before.Embedded(i), k.after.Embedded(place)})
			}
		}
	}
	return family
}

// copyOfFamily is copyOf for the embedded tables too.
func copyOfFamily(described *record.Table) *record.Table {
	t := copyOf(described)
	for i := t.Own(); i < len(t.Columns); i++ {
		embeds := *t.Columns[i].Embeds
		embeds.Table, t.Columns[i].Embeds = copyOfFamily(embeds.Table), &embeds
	}
	return t
}

// keepChosenFields gives the described tables the fields that the operator has chosen.
func (s catalog) keepChosenFields(planned []*record.Table) {
	hasChosen := func(t *record.Table) bool {
		return slices.ContainsFunc(t.Columns, func(c record.Column) bool { return c.Chosen })
	}
	for _, old := range planned {
		if s.tables[old.Name] == nil || !slices.ContainsFunc(old.Family(), hasChosen) {
			continue
		}
		s.tables[old.Name] = copyOfFamily(s.tables[old.Name])
		for _, k := range kinOf(old, s.tables[old.Name]) {
			k.pairs(func(was, now *record.Column) {
				if was.Chosen {
					now.Field, now.Chosen = was.Field, true
				}
			})
		}
	}
}

// takers returns the places of the columns whose field has been another column's. On a live target only a new column takes a field.
// They are held if that column is in the plan, or its values are still in the documents.
func (k kin) takers(now schedule.Situation) (held, earlier []int) {
	owners, added := ownersOfFields(k.before, k.old, k.t), k.added()
	for i, c := range k.t.Columns {
		if inID(k.after, i) || now.State.Live == side.Target && !slices.Contains(added, i) {
			continue
		}
		for _, field := range k.after.Fields(i) {
			wasAnothers := func(m plan.FieldMove) bool { return !m.Early && m.From == field && m.Column != c.Number }
			if owner, owned := owners[field]; owned && owner != i {
				held = append(held, i)
			} else if !owned && slices.ContainsFunc(now.State.FieldMoves[k.t.Name], wasAnothers) {
				earlier = append(earlier, i)
			}
		}
	}
	return held, earlier
}

func inID(codec *mapping.Codec, column int) bool {
	return strings.HasPrefix(codec.Path(column)+".", "_id.")
}

// idPath returns where a codec's _id has a column, or nothing.
func idPath(codec *mapping.Codec, column int) string {
	if column == gone || !inID(codec, column) {
		return ""
	}
	return codec.Path(column)
}

// keyMoves returns the places in _id that columns leave, each with the number that its column has in the plan.
func (k kin) keyMoves(planned *record.Table) (moves []plan.FieldMove) {
	for _, i := range k.old.Key {
		if from, to := idPath(k.before, i), idPath(k.after, k.places[i]); from != to {
			moves = append(moves, plan.FieldMove{From: from, To: to, Column: planned.Columns[i].Number})
		}
	}
	return moves
}

// keyTaker returns a column of the key that would get a place in _id which another has had since the target was first live, or gone.
func (k kin) keyTaker(planned *record.Table, earlier []plan.FieldMove) int {
	for _, move := range k.renumbering(planned, slices.Concat(earlier, k.keyMoves(planned))) {
		for _, i := range k.t.Key {
			arrives := idPath(k.after, i) == move.From && idPath(k.before, slices.Index(k.places, i)) != move.From
			if arrives && !move.Early && move.Column != k.t.Columns[i].Number {
				return i
			}
		}
	}
	return gone
}

// refuseKeyTaker fails if there is such a column. A part of _id has its column's name, so another name mends it.
// The whole of _id has no other name, and passes only once the operator says that those backups are gone.
func (k kin) refuseKeyTaker(planned *record.Table, earlier []plan.FieldMove, noBackups bool) error {
	const harm = "the field %q would pass to column %q, and a backup from when MongoDB was live would serve another column's values under it; "
	switch i := k.keyTaker(planned, earlier); {
	case i == gone:
	case len(k.t.Key) > 1:
		return fmt.Errorf(harm+"give the column %[2]q another name, and run recopy", k.after.Path(i), k.t.Columns[i].Name)
	case !noBackups:
		return fmt.Errorf(harm+"give the table its old key again and run recopy, or destroy those backups and run recopy with --reuse-fields", k.after.Path(i), k.t.Columns[i].Name)
	}
	return nil
}

// refusePassing fails if a field would pass to another column. What a live target still holds is for refuseReuse, giveWay and carryChildren.
func refusePassing(now schedule.Situation, old, t *record.Table, noBackups bool) error {
	if !hasBeenLive(now) {
		return nil
	}
	var fields, flags []string
	family := kinOf(old, t)
	for _, k := range family {
		held, places := k.takers(now)
		if now.State.Live == side.Source {
			places = append(places, held...)
		}
		for _, i := range slices.Compact(slices.Sorted(slices.Values(places))) {
			fields, flags = append(fields, strings.Join(k.t.Columns[i].Field, ".")), append(flags, "--field "+human.Word(k.t.Name+"."+k.t.Columns[i].Name)+"=FIELD")
		}
	}
	if len(fields) > 0 {
		return fmt.Errorf("the fields %q would pass to other columns, and a backup from when MongoDB was live would serve their old values; choose fresh ones for the application to use, by giving recopy %s",
			fields, strings.Join(flags, " "))
	} else if now.State.Live == side.Source {
		return family[0].refuseKeyTaker(old, now.State.FieldMoves[t.Name], noBackups)
	}
	return nil
}

// chooseFields gives the described tables the fields of a request.
func (s catalog) chooseFields(now schedule.Situation, request api.RecopyRequest) error {
	left := maps.Clone(request.Fields)
	for _, old := range now.Sides.Tables {
		t := s.tables[old.Name]
		if len(left) == 0 || t == nil || !hasBeenLive(now) || len(request.Tables) > 0 && !slices.Contains(request.Tables, t.Name) {
			continue
		}
		t = copyOfFamily(t)
		for _, k := range kinOf(old, t) {
			if err := k.choose(now, left); err != nil {
				return err
			}
		}
		for _, k := range kinOf(old, t) {
			if held, _ := k.takers(now); slices.ContainsFunc(held, func(i int) bool { return k.t.Columns[i].Chosen }) {
				return fmt.Errorf("table %q has had a field that was chosen for another column; choose a fresh one", k.t.Name)
			}
		}
		s.tables[old.Name] = t
	}
	if len(left) > 0 {
		return fmt.Errorf("--field is for a column of a table that is brought over, whose field has been another column's; %q are not", slices.Sorted(maps.Keys(left)))
	}
	return nil
}

// choose takes from some fields, which are by TABLE.COLUMN, those of its takers.
func (k kin) choose(now schedule.Situation, fields map[string]string) error {
	t := k.t
	held, earlier := k.takers(now)
	for _, i := range slices.Concat(held, earlier) {
		name := t.Name + "." + t.Columns[i].Name
		field, given := fields[name]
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
		delete(fields, name)
	}
	return nil
}
