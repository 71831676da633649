package mapping

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/tidemark/tidemark/internal/core/record"
)

// everyField ends the key of an index on all that a field holds.
const everyField = "$**"

// IndexRule declares an index that only the target has.
type IndexRule struct {
	// Keys are dotted paths. A leading minus makes one descend.
	Keys   []string `json:"keys"`
	Unique bool     `json:"unique,omitempty"`
	// Where has the values, as text, of which each field must hold one. None stands for null.
	Where map[string][]string `json:"where,omitempty"`
}

// declareIndexes adds the file's indexes. Once a table is planned, each goes with its columns when they are renamed, and goes away with any of them.
func (m *mapper) declareIndexes(rules []IndexRule, planned *record.Table) {
	if len(rules) == 0 || len(m.problems) > 0 {
		return
	}
	t := &m.table
	t.Indexes = slices.Clone(t.Indexes)
	for i, rule := range rules {
		d := declaration{IndexRule: rule, table: t, paths: m.paths(), name: fmt.Sprintf("%s.declared%d", t.Name, i+1)}
		d.follow(planned)
		if index, err := d.index(); err == nil {
			t.Indexes = append(t.Indexes, index)
		} else if planned == nil {
			m.refuse("Correct it under indexes, or remove it. An index on an embedded table's fields goes under that table's name.", "index %d of the mapping %v", i+1, err)
		}
	}
}

// paths returns each column's field, or nothing if it has none.
func (m *mapper) paths() []string {
	paths := make([]string, len(m.table.Columns))
	for i, c := range m.table.Columns {
		if paths[i] = strings.Join(c.Field, "."); c.Field == nil && m.inID(i) {
			paths[i] = NewCodec(&m.table).Path(i)
		}
	}
	return paths
}

// declaration reads one IndexRule.
type declaration struct {
	IndexRule
	name  string
	table *record.Table
	paths []string
	// known has the column of each field that the plan has settled, or -1 if that is gone, and the path within it.
	known map[string]located
}

type located struct {
	column int
	within string
}

func (d *declaration) tested() []string { return slices.Sorted(maps.Keys(d.Where)) }

// follow notes which columns the fields stood for when the table was last planned.
func (d *declaration) follow(planned *record.Table) {
	if planned == nil {
		return
	}
	at := slices.IndexFunc(planned.Indexes, func(ix record.Index) bool { return ix.Name == d.name && len(ix.Columns) == len(d.Keys) })
	if at < 0 {
		return
	}
	successor := func(column int) int {
		was := planned.Columns[column]
		if was.Number == 0 || !numberedAlike(planned, d.table) {
			return d.table.ColumnIndex(was.Name)
		}
		return slices.IndexFunc(d.table.Columns, func(c record.Column) bool { return c.Number == was.Number })
	}
	index := planned.Indexes[at]
	d.known = map[string]located{}
	for i, key := range d.Keys {
		d.known[strings.TrimPrefix(key, "-")] = located{successor(index.Columns[i]), index.Form(i).Within}
	}
	for i, test := range slices.Concat(index.Where...) {
		d.known[d.tested()[i]] = located{column: successor(test.Column)}
	}
}

// locate's errors, like those of its callers, complete "the index".
func (d *declaration) locate(field string) (located, error) {
	if at, known := d.known[field]; known && at.column >= 0 && d.paths[at.column] != "" {
		return at, nil
	}
	for i, path := range d.paths {
		within, nested := strings.CutPrefix(field, path+".")
		switch {
		case path == "" || field != path && !nested:
		case !nested:
			return located{column: i}, nil
		case formOf(&d.table.Columns[i], slices.Contains(d.table.Key, i)) != formJSONB:
			return located{}, fmt.Errorf("names %q, and field %q holds no document", field, path)
		case slices.ContainsFunc(strings.Split(strings.TrimSuffix("."+within, "."+everyField), ".")[1:], unfitInKey):
			return located{}, fmt.Errorf("names %q, which has an empty part, or one that starts with $", field)
		default:
			return located{i, within}, nil
		}
	}
	fields := slices.DeleteFunc(slices.Clone(d.paths), func(path string) bool { return path == "" })
	return located{}, fmt.Errorf("names the field %q, and the documents have only %s", field, strings.Join(fields, ", "))
}

func unfitInKey(part string) bool {
	return part == "" || part[0] == '$' || strings.Contains(part, "\x00")
}

func (d *declaration) holdsArrays(column int) bool {
	form := formOf(&d.table.Columns[column], slices.Contains(d.table.Key, column))
	return form == formArray || form == formJSONB
}

func (d *declaration) index() (record.Index, error) {
	index := record.Index{Name: d.name, Unique: d.Unique, Declared: true}
	if len(d.Keys) == 0 || len(d.Keys) > maxIndexFields {
		return index, fmt.Errorf("must have 1 to %d keys", maxIndexFields)
	}
	for _, key := range d.Keys {
		field, descends := strings.CutPrefix(key, "-")
		at, err := d.locate(field)
		switch {
		case err != nil:
			return index, err
		case d.holdsArrays(at.column) && d.Unique:
			return index, fmt.Errorf("is unique, and %q can hold an array, of which MongoDB would compare each element", field)
		case d.holdsArrays(at.column) && slices.ContainsFunc(index.Columns, d.holdsArrays):
			return index, fmt.Errorf("has two keys that can hold an array, the second %q, and MongoDB would refuse a document in which both do", field)
		case slices.Contains(index.Columns, at.column):
			return index, fmt.Errorf("has the key %q twice", field)
		case strings.HasSuffix(at.within, everyField) && len(d.Keys) > 1:
			return index, fmt.Errorf("has the key %q, which must be its only one", field)
		case descends && d.Unique:
			return index, fmt.Errorf("is unique, so %q cannot descend", field)
		}
		index.Columns, index.Forms = append(index.Columns, at.column), append(index.Forms, record.KeyForm{Within: at.within, Descending: descends})
	}
	var tests []record.Test
	for _, field := range d.tested() {
		test, err := d.test(field)
		if tests = append(tests, test); err != nil {
			return index, err
		}
	}
	if tests != nil {
		index.Where = record.Condition{tests}
	}
	return index, nil
}

func (d *declaration) test(field string) (record.Test, error) {
	at, err := d.locate(field)
	if err != nil {
		return record.Test{}, err
	}
	c, test := &d.table.Columns[at.column], record.Test{Column: at.column, Operator: record.IsNull}
	if d.holdsArrays(at.column) {
		return test, fmt.Errorf("has a condition on %q, which can hold an array", field)
	}
	for _, text := range d.Where[field] {
		if !c.Type.IsInteger() && c.Labels == nil && !slices.Contains([]record.Type{record.Text, record.Bool, record.UUID}, c.Type) {
			return test, fmt.Errorf("has a condition on %q, whose type can only be tested for null", field)
		}
		value, err := c.AppendParsed(nil, []byte(text))
		if err != nil || c.Labels != nil && !slices.Contains(c.Labels, text) {
			return test, fmt.Errorf("has a condition on %q with a value that it cannot hold", field)
		}
		test.Operator, test.Values = record.In, append(test.Values, value)
	}
	return test, nil
}
