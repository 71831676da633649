package mapping

import (
	"cmp"
	"slices"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/core/record"
)

// Kind is how an application holds a field's value.
type Kind string

// The kinds. Most are BSON's types.
const (
	KindString  Kind = "string"
	KindBool    Kind = "bool"
	KindInt     Kind = "int"
	KindLong    Kind = "long"
	KindDouble  Kind = "double"
	KindDecimal Kind = "decimal"
	KindBinary  Kind = "binary"
	KindUUID    Kind = "uuid"
	KindDate    Kind = "date"
	KindMicros  Kind = "micros" // a time, as a long
	KindJSON    Kind = "json"   // any value that JSON has
	KindArray   Kind = "array"
	KindObject  Kind = "object"
)

var kinds = map[form]Kind{
	formText: KindString, formString: KindString, formArrayText: KindString, formBool: KindBool, formInt32: KindInt, formInt64: KindLong,
	formWholeDecimal: KindDecimal, formDecimal: KindDecimal, formDouble: KindDouble, formBinary: KindBinary, formUUID: KindUUID,
	formTimestamp: KindDate, formDate: KindDate, formMicros: KindMicros, formJSONB: KindJSON, formJSONBElement: KindJSON, formArray: KindArray, formRows: KindArray,
}

// Shape is the type of a document, or of one of its fields.
type Shape struct {
	Name string
	Kind Kind
	// Optional says that a document may lack the field.
	Nullable, Optional bool
	Labels             []string
	Element            *Shape
	Fields             []Shape
	// Or is the second form that some values take.
	Or *Shape
}

// Shape returns the type of the table's documents.
func (c *Codec) Shape() Shape { return c.shapeOf(c.root) }

func (c *Codec) shapeOf(f *field) Shape {
	switch f.role {
	case holdsFields:
		s := Shape{Name: f.name, Kind: KindObject}
		for _, child := range f.children {
			s.Fields = append(s.Fields, c.shapeOf(child))
		}
		s.Optional = !slices.ContainsFunc(s.Fields, func(inner Shape) bool { return !inner.Optional })
		return s
	case holdsMicros:
		return Shape{Name: f.name, Kind: KindLong, Nullable: true, Optional: true}
	case holdsExact:
		s := c.columns[f.column].shape()
		s.Name, s.Nullable, s.Optional = f.name, true, true
		return s
	}
	col := &c.columns[f.column]
	s := col.shape()
	s.Name, s.Optional = f.name, !col.inKey && c.mayBeOmitted(f.column)
	return s
}

func (col *column) shape() Shape {
	s := Shape{Kind: kinds[col.form], Nullable: col.Nullable()}
	switch {
	case col.form == formRows && col.Embeds.One:
		s = col.rows.Shape()
		s.Nullable = true
	case col.form == formRows:
		s.Element, s.Nullable = new(col.rows.Shape()), false
	case col.form == formArray:
		s.Element = new(col.element.shape())
	case col.form == formText:
		s.Labels = col.Labels
	case col.isLong():
		s.Or = &Shape{Kind: KindString}
	case col.mayBePair():
		s.Or = &Shape{Kind: KindObject, Fields: []Shape{{Name: dateName, Kind: KindDate}, {Name: microsName, Kind: KindInt}}}
	}
	return s
}

// Place is where and how a document holds a column.
type Place struct {
	Field string `json:"field"`
	Kind  Kind   `json:"kind"`
	// Element is the Kind of an array's elements.
	Element Kind `json:"element,omitempty"`
	// Type is that of the values, or of an array's elements.
	Type record.Type `json:"type,omitempty"`
	// The source rounds a decimal to Scale and a time to Tick microseconds, and fills a text with blanks to Width.
	Scale *int  `json:"scale,omitempty"`
	Tick  int64 `json:"tick,omitempty"`
	Width int   `json:"width,omitempty"`
	// Padded says that a decimal is a string if it has over 34 digits at its scale, even where the last are zeros.
	Padded bool `json:"padded,omitempty"`
	// A text must match Like whole, and nothing in it Unlike, as the Example does. The source would respell any other.
	Like    string `json:"like,omitempty"`
	Unlike  string `json:"unlike,omitempty"`
	Example string `json:"example,omitempty"`
	// NotNull says that the source refuses a null, and OmitsNull that a document with one lacks the field.
	NotNull   bool `json:"notNull,omitempty"`
	OmitsNull bool `json:"omitsNull,omitempty"`
	// Refusal, if set, says why a client takes no value for it.
	Refusal string `json:"refusal,omitempty"`
	// Copy repeats a key column. Micros is a time's companion, and Exact a key's.
	Copy   string `json:"copy,omitempty"`
	Micros string `json:"micros,omitempty"`
	Exact  string `json:"exact,omitempty"`
	// Constant, if set, is the column's default: canonical extended JSON of what Fields gives for it.
	Constant string `json:"constant,omitempty"`
}

// Place returns that of a column, which has a constant default unless that is nil.
func (c *Codec) Place(column int, constant record.Row) (Place, error) {
	col := &c.columns[column]
	p := Place{Field: col.field.path, Kind: kinds[col.form], Type: cmp.Or(col.Element, col.Type), Width: col.Width, Padded: col.padded}
	scalar := cmp.Or(col.element, col)
	if col.element != nil {
		p.Element = kinds[scalar.form]
	}
	if _, scale, bounded := scalar.Digits(); bounded {
		p.Scale = &scale
	}
	if tick := scalar.Tick(); tick > 1 {
		p.Tick = tick
	}
	if col.copy != nil {
		p.Copy = col.copy.path
	}
	if col.micros != nil {
		p.Micros = col.micros.path
	}
	if col.exact != nil {
		p.Exact = col.exact.path
	}
	printed := c.printedAs(scalar)
	p.Like, p.Unlike, p.Example = printed.Like, printed.Unlike, printed.Example
	p.NotNull, p.OmitsNull = col.needsValue() && col.form != formRows, c.table.OmitNulls && c.leavesOut(col.field, bson.TypeNull, 0)
	switch {
	case col.form == formRows:
		p.Refusal = "it holds the rows of an embedded table, so write it through the gateway or the driver"
	case col.inKey && (col.Type == record.Array || col.Type == record.JSONB):
		p.Refusal = "a client cannot spell such a key as the documents do, so write it through the gateway"
	}
	fields, err := col.constantFields(constant)
	if fields == nil || err != nil {
		return p, err
	}
	text, err := bson.MarshalExtJSON(fields, true, false)
	p.Constant = string(text)
	return p, err
}

// printedAs is PrintedAs, and knows money in dollars too.
func (c *Codec) printedAs(scalar *column) record.Printed {
	if example := "$1,999.50"; string(c.table.ConformMoney(&scalar.Column, record.ValueOf([]byte("1999.5"))).Bytes) == example {
		return record.Printed{Like: `-?\$(0|[1-9]\d{0,2}(,\d{3})*)\.\d\d`, Unlike: `^-\$0\.00`, Example: example}
	}
	printed, _ := scalar.PrintedAs()
	return printed
}

// constantFields returns nil if the column has no constant default.
func (col *column) constantFields(constant record.Row) (bson.D, error) {
	if col.form == formRows && !col.Embeds.One {
		return bson.D{{Key: col.field.path, Value: bson.A{}}}, nil
	} else if constant == nil {
		return nil, nil
	}
	v, _ := constant.Next()
	if v = col.Conform(v, col.inKey); col.withholds(v) {
		return bson.D{}, nil
	}
	return col.fieldsOf(v)
}

// Taking says how a driver takes a Claim.
type Taking struct {
	Rule       string `json:"rule"`
	Collection string `json:"collection"`
	Receipt    string `json:"receipt"`
	// Fields make the value. The rule covers a document that has all of Present, and none of Absent.
	Fields  []string `json:"fields"`
	Present []string `json:"present"`
	Absent  []string `json:"absent"`
}

// Taking fails for a rule whose condition asks more than which columns are null.
func (c *Codec) Taking(claim *Claim) (_ Taking, ok bool) {
	t := Taking{Rule: claim.Name, Collection: claim.Collection, Receipt: claim.receiptPath(), Fields: []string{}, Present: []string{}, Absent: []string{}}
	for _, f := range claim.parts {
		if t.Fields = append(t.Fields, f.path); f.role == holdsValue && !claim.NullsEqual {
			t.Present = append(t.Present, f.path)
		}
	}
	for _, test := range slices.Concat(claim.Where...) {
		switch path := c.Path(test.Column); {
		case test.Operator == record.IsNull:
			t.Absent = append(t.Absent, path)
		case test.Operator == record.NotIn && len(test.Values) == 0:
			t.Present = append(t.Present, path)
		default:
			return t, false
		}
	}
	return t, claim.Where == nil || len(claim.Where) == 1
}
