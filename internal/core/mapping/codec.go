package mapping

import (
	"slices"
	"strings"

	"github.com/tidemark/tidemark/internal/core/record"
)

// Codec converts the rows and keys of one table.
type Codec struct {
	table   *record.Table
	root    *field
	id      *field
	columns []column
	// fields is the number of fields under root, at any depth.
	fields int
	// excluded lists the columns whose fields are in no document.
	excluded []int
	// plainID says that every _id that can be read as a key is that key's only _id.
	plainID bool
	claims  []*Claim
}

// column is a column with its place in the document.
type column struct {
	record.Column
	form form
	// element converts the elements of an array.
	element *column
	// rows converts each of the rows that are embedded in it.
	rows  *Codec
	inKey bool
	// vector says that its text is read as the source would print it.
	vector bool
	// padded is what Padded says.
	padded bool
	// ordersStrings says that it has long decimals, and that its filters become expressions, which can order those by their digits.
	ordersStrings bool
	field         *field
	// micros and exact are the companions, or nil.
	micros, exact *field
	// copy repeats a key column beside _id, or is nil.
	copy *field
}

// role is what a field holds.
type role uint8

const (
	holdsFields role = iota
	holdsValue
	holdsMicros
	holdsExact
	holdsCopy
)

// field is a place in the document.
type field struct {
	name, path string
	role       role
	// number tells the field from the document's others.
	number int
	// column is the index of the column, unless the role is holdsFields.
	column int

	children []*field
	byName   map[string]int
	// retired names children that are passed over.
	retired []string
}

// NewCodec returns the codec of a table that Apply has mapped without problems.
func NewCodec(t *record.Table) *Codec {
	c := &Codec{table: t, root: &field{retired: slices.Clone(t.Ignored)}, columns: make([]column, len(t.Columns))}
	for i := range t.Columns {
		c.columns[i] = newColumn(t.Columns[i], slices.Contains(t.Key, i))
		c.columns[i].padded = Padded(t, i)
	}
	for _, i := range t.Key {
		if len(t.Key) == 1 {
			c.place(i, []string{idField})
			c.plainID = c.columns[i].form.hasOneSpelling()
		} else {
			c.place(i, []string{idField, defaultField(t.Columns[i].Name)})
		}
	}
	if len(t.Key) > 0 {
		c.id = c.child(c.root, idField)
	}
	for i := range c.columns {
		col := &c.columns[i]
		if col.inKey && col.Field != nil {
			col.copy = c.leaf(c.parentOf(col.Field), col.Field[len(col.Field)-1], holdsCopy, i)
		}
		switch {
		case col.Excluded:
			col.field, c.excluded = c.leaf(&field{}, defaultField(col.Name), holdsValue, i), append(c.excluded, i)
		case !col.inKey && len(col.Field) == 0:
			c.place(i, []string{defaultField(col.Name)})
		case !col.inKey:
			c.place(i, col.Field)
		case col.form == formDouble || col.Type == record.Decimal && col.Scale == nil:
			col.exact = c.leaf(c.root, defaultField(col.Name)+exactSuffix, holdsExact, i)
		}
	}
	c.passOverRetired()
	if t.Claimed {
		c.planClaims()
	}
	return c
}

// Verbatim lists the columns whose bytes go as they are into a field of the
// document's own, and those fields.
func (c *Codec) Verbatim() (columns []uint32, fields []string) {
	for i := range c.columns {
		col := &c.columns[i]
		if !col.inKey && len(col.Field) <= 1 && (col.form == formText && !col.vector || col.form == formBinary) {
			columns, fields = append(columns, uint32(i)), append(fields, col.field.name)
		}
	}
	return columns, fields
}

func newColumn(c record.Column, inKey bool) column {
	c.NotNull = c.NotNull || inKey
	if c.Default != nil { // it may have more digits than the column keeps
		v, _ := c.Default.Next()
		c.Default = record.NewRow(c.Conform(v, inKey))
	}
	col := column{Column: c, form: formOf(&c, inKey), inKey: inKey, vector: c.IsVector() && !inKey}
	if col.form == formRows {
		col.rows = newElementCodec(c.Embeds)
	}
	if col.form == formArray {
		col.element = new(newColumn(c.ElementColumn(), false))
		if col.element.form == formJSONB {
			col.element.form = formJSONBElement
		}
	}
	return col
}

// parentOf returns the field that holds a path's last, which it adds if need be.
func (c *Codec) parentOf(path []string) *field {
	parent := c.root
	for _, outer := range path[:len(path)-1] {
		parent = c.child(parent, outer)
	}
	return parent
}

func (c *Codec) place(index int, path []string) {
	parent, name := c.parentOf(path), path[len(path)-1]
	col := &c.columns[index]
	col.field = c.leaf(parent, name, holdsValue, index)
	if col.form == formTimestamp && col.field.path != idField {
		col.micros = c.leaf(parent, name+microsSuffix, holdsMicros, index)
	}
}

func (c *Codec) leaf(parent *field, name string, r role, column int) *field {
	f := c.child(parent, name)
	f.role, f.column = r, column
	return f
}

// child returns the named child, which it adds if need be.
func (c *Codec) child(parent *field, name string) *field {
	if i, ok := parent.byName[name]; ok {
		return parent.children[i]
	}
	if parent.byName == nil {
		parent.byName = map[string]int{}
	}
	f := &field{name: name, path: parent.pathOf(name), number: c.fields}
	parent.byName[name] = len(parent.children)
	parent.children = append(parent.children, f)
	c.fields++
	return f
}

func (f *field) pathOf(child string) string { return strings.TrimPrefix(f.path+"."+child, ".") }

// Path returns a column's dotted path, for an index or a shard key. A key
// column's is _id, or within it.
func (c *Codec) Path(column int) string { return c.columns[column].field.path }

// form is how a column's values are written.
type form uint8

const (
	formText   form = iota // a string with the value's bytes
	formString             // a string with the value's text
	formBool
	formInt32
	formInt64
	formWholeDecimal // an integer as a Decimal128
	formDouble
	formDecimal
	formBinary
	formUUID
	formTimestamp
	formMicros
	formDate
	formJSONB
	formJSONBElement // as formJSONB, but never a BSON array, which would read as a dimension
	formArray
	formArrayText // a string with the array's JSON, since no _id holds an array
	formRows
)

var defaultForms = map[record.Type]form{
	record.Bool: formBool, record.Int16: formInt32, record.Int32: formInt32, record.Int64: formInt64,
	record.Float32: formDouble, record.Float64: formDouble, record.Decimal: formDecimal,
	record.Text: formText, record.Literal: formText, record.JSON: formString, record.JSONB: formJSONB,
	record.Bytes: formBinary, record.UUID: formUUID, record.Rows: formRows,
	record.Timestamp: formTimestamp, record.LocalTimestamp: formTimestamp, record.Date: formDate,
}

func formOf(c *record.Column, inKey bool) form {
	switch {
	case c.Type == record.Array && inKey:
		return formArrayText
	case c.Type == record.Array:
		return formArray
	case c.As == AsString || c.Type == record.JSONB && inKey:
		return formString
	case c.As == AsMicros:
		return formMicros
	case c.As == AsDecimal && c.Type.IsInteger():
		return formWholeDecimal
	case c.As == record.AsDocument:
		return formJSONB
	}
	return defaultForms[c.Type]
}

// hasOneSpelling reports whether MongoDB takes all that reads as one value for one _id.
func (f form) hasOneSpelling() bool {
	return f == formText || f == formInt32 || f == formInt64 || f == formUUID || f == formBinary
}
