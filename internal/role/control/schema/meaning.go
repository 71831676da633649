package schema

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/tidemark/tidemark/internal/core/mapping"
	"github.com/tidemark/tidemark/internal/core/placement"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/role/control/schedule"
)

// This file keeps one rule. While the target is live, a table gets no definition
// under which a stored document would read as another row, or as none.

// liveDefinition is a definition for a live target, with what only the stored values can show of it.
type liveDefinition struct {
	table *record.Table
	// converted has the columns whose values the source may have changed. Its rows must agree with the documents on them.
	converted []int
	// required says that a column no longer takes null.
	required bool
	// rekeyed names a column that places documents, and may no longer hold what they have.
	rekeyed string
	// renumbered says that the source may have converted the values of the key.
	renumbered bool
}

// changedMeaning is the refusal of a definition.
func changedMeaning(table string, cause error, otherWay string) error {
	return fmt.Errorf("table %q cannot take its new definition while the target is live: %w; "+
		"undo the change on the source, run `tidemark recopy` with the table's name (and --as-stored if that leaves values converted), roll back, and then make the change%s", table, cause, otherWay)
}

// carryOver returns the described table as it must be defined to read the documents that were written under old.
func carryOver(now schedule.Situation, old, described *record.Table) (liveDefinition, error) {
	old, _ = markOmissions(now, old, described)
	t, pin := copyOf(described), placement.PinOf(old, now.Sides.Placement)
	d, s := liveDefinition{table: t}, pair(old, t)
	placing := slices.Concat(old.Key, pin.ShardKey)
	before, after := mapping.NewCodec(old), mapping.NewCodec(t)
	for i, was := range old.Columns {
		places := slices.Contains(placing, i)
		if s.places[i] == gone && places {
			s.places[i], d.rekeyed = t.ColumnIndex(was.Name), was.Name
		}
		place := s.places[i]
		if place == gone && (places || was.Number == 0) { // with no number, it may have been renamed
			return d, fmt.Errorf("its documents have column %q, which the table lacks", was.Name)
		} else if place == gone {
			continue
		}
		c := t.Columns[place]
		relabeled := isRelabeled(was, c)
		retyped := !readsAs(was, c) || rescaled(was, c)
		altered := s.altered(was, c)
		d.renumbered = d.renumbered || altered && slices.Contains(old.Key, i)
		switch {
		case was.Excluded != c.Excluded || was.As != c.As:
			return d, fmt.Errorf("the file's mapping of column %q would change", was.Name)
		case was.Generated != c.Generated:
			return d, fmt.Errorf("column %q is generated in only one of the two, and documents need not have its values", was.Name)
		case was.Excluded:
		case retyped && (places || !keepsForm(was, c)):
			return d, fmt.Errorf("the documents hold column %q as %s, and would not read the same as %s", was.Name, typeName(was), typeName(c))
		case !carriesOmitted(was, c):
			return d, fmt.Errorf("the documents that lack column %q stand for a value that %s does not have", was.Name, typeName(c))
		case slices.Contains(old.Key, i) && slices.Contains(t.Key, place) && len(old.Key) == len(t.Key) &&
			(before.Path(i) != after.Path(place) || !slices.Equal(before.Fields(i), after.Fields(place))):
			return d, fmt.Errorf("the documents have key column %q under that name", was.Name)
		case relabeled && places:
			d.rekeyed = was.Name
		case s.outdates(was, c), (retyped || relabeled || altered || was.Type == c.Type && was.Element == c.Element && was.Native != c.Native) && !c.Generated: // a new length or precision may be less
			d.converted = append(d.converted, place)
		}
		d.required = d.required || c.NotNull && !was.NotNull
	}
	if !s.keepsKeys() || s.respellsKey() {
		return d, errors.New("its key has changed, and every document's _id holds the old one")
	}
	if err := cmp.Or(d.carryChildren(now, s), d.takeIn(s.added())); err != nil {
		return d, err
	}
	s.inherit() // a copy reads none of the log's older entries
	s.keepDefaults(false)
	s.giveWay()
	s.keepFields()
	aligned := s.aligned(*pin)
	mapping.KeepClaims(aligned, t)
	keepToLiveTarget(now, aligned, t)
	if t.Pin = old.Pin; !alike(t, old) {
		t.Pin = aligned.Pin
	}
	return d, nil
}

// outdates reports whether a generated column may have a new expression, whose values a live target cannot give its documents.
func (s succession) outdates(was, now record.Column) bool {
	return now.Generated && s.altered(was, now) && !slices.ContainsFunc(s.t.Checks, func(check record.Check) bool {
		return check.OfGenerated() && check.Name == now.Name && mapping.NewCodec(s.t).Breach(check) != nil
	})
}

// altered reports whether a rewrite of the table may have converted a column's values.
func (s succession) altered(was, now record.Column) bool {
	return was.Number != 0 && was.Version != now.Version && s.tableRewritten()
}

// isRelabeled reports whether a change to a column's type, such as a renamed label, has changed its values.
func isRelabeled(was, now record.Column) bool {
	return was.Number != 0 && !now.Generated && was.Revision != now.Revision && !extends(was, now)
}

// carriesOmitted reports whether a column's successor has the value that a missing field stands for.
func carriesOmitted(was, now record.Column) bool {
	value := was.Default
	if was.Unfilled {
		value = was.Fill
	}
	return value == nil || carried(&was, &now, value) != nil
}

// rescaled reports whether a column's successor pads or rounds its values in another way.
func rescaled(was, now record.Column) bool {
	return was.Width != now.Width || now.Scale != nil && !alike(was.Scale, now.Scale)
}

func (s succession) rescaled() (found bool) {
	s.pairs(func(was, now *record.Column) { found = found || was.Number != 0 && rescaled(*was, *now) })
	return found
}

// takeIn fails if the documents stand for no value that a new column takes.
func (d *liveDefinition) takeIn(added []int) error {
	for _, i := range added {
		if c := d.table.Columns[i]; c.NotNull && c.Fill == nil {
			return fmt.Errorf("the documents have no value for column %q, which is NOT NULL", c.Name)
		} else if c.Fill != nil && c.Default == nil && !c.Generated { // perhaps a volatile default, of which a sample shows little
			d.converted = append(d.converted, i)
		}
	}
	return nil
}

func typeName(c record.Column) string { return cmp.Or(c.Native, string(c.Type)) }

// keepsForm reports whether a field that was written for a column reads as the same number, text or time in its successor.
func keepsForm(was, now record.Column) bool {
	if (was.Type == record.Array) != (now.Type == record.Array) || now.Width != 0 && now.Width != was.Width {
		return false
	}
	from, to := cmp.Or(was.Element, was.Type), cmp.Or(now.Element, now.Type)
	both := func(types ...record.Type) bool { return slices.Contains(types, from) && slices.Contains(types, to) }
	if to == record.Decimal {
		return from.IsInteger() || from == to && (now.Scale == nil || was.Scale != nil && *was.Scale <= *now.Scale)
	}
	return from.Within(to) || both(record.Text, record.Literal, record.JSON) || both(record.Timestamp, record.LocalTimestamp)
}

// giveWay gives another field to each new column that would take that of a column which is still there.
func (s succession) giveWay() {
	var kept [][]string
	s.pairs(func(was, _ *record.Column) { kept = append(kept, was.Field) })
	taken := func(path []string) bool {
		return slices.ContainsFunc(kept, func(other []string) bool {
			shared := min(len(path), len(other))
			return shared > 0 && slices.Equal(path[:shared], other[:shared])
		})
	}
	for _, i := range s.added() {
		c := &s.t.Columns[i]
		if !taken(c.Field) {
			continue
		}
		field := []string{c.Field[0]}
		for taken(field) || s.t.ColumnIndex(field[0]) != gone {
			field[0] += "_new"
		}
		c.Field, kept = field, append(kept, field)
	}
}
