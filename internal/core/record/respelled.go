package record

import (
	"cmp"
)

// AsDocument is the As of a JSON column that documents hold nested. It is the one representation that gives a value back in other
// bytes, namely in jsonb's normal form. Rows keep the source's own text, so the two sides' are compared by Table.Matches.
const AsDocument = "document"

// NormalJSON returns a JSON text in jsonb's normal form, or as it is if it has none, as with a NUL in a string.
func NormalJSON(text []byte) (_ []byte, ok bool) {
	normal, err := AppendJSONB(make([]byte, 0, len(text)+len(text)/4), text)
	if err != nil {
		return text, false
	}
	return normal, true
}

// SpellingOf returns the Rule that stands for what AsDocument loses of a column.
func (t *Table) SpellingOf(c *Column) Rule {
	return Rule{Name: t.Name + "." + cmp.Or(c.Named, c.Name), Reason: "as a document it comes back as jsonb would print it", Spelling: true}
}

// Respells reports whether a row may come back from its document in other bytes.
func (t *Table) Respells() bool {
	for i := range t.Columns {
		if c := &t.Columns[i]; c.As == AsDocument || c.Embeds != nil && c.Embeds.Table.Respells() {
			return true
		}
	}
	return false
}

// Matches is the function Matches for a row of each side. It passes over what the mapping gives up.
func (t *Table) Matches(want, stored Row) bool {
	return Matches(want, stored) || want != nil && stored != nil && t.Respells() && Matches(t.respelled(want), t.respelled(stored))
}

func (t *Table) respelled(row Row) Row {
	values := row.Values(nil, len(t.Columns))
	for i, v := range values {
		values[i] = t.Columns[i].Respelled(v)
	}
	return NewRow(values...)
}

// Respelled returns a value as it comes back from a document.
func (c *Column) Respelled(v Value) Value {
	switch {
	case v.State != Present:
	case c.Embeds != nil:
		var rows Pack
		for row := range v.Rows() {
			rows = rows.Append(c.Embeds.Table.respelled(row))
		}
		return ValueOf(rows)
	case c.As == AsDocument && c.Type == Array:
		return c.mapElements(v, (*Column).Respelled)
	case c.As == AsDocument && c.Type == JSON:
		v.Bytes, _ = NormalJSON(v.Bytes)
	}
	return v
}
