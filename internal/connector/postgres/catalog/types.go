package catalog

import (
	"cmp"
	"regexp"
	"slices"
	"strconv"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/tidemark/tidemark/internal/connector/postgres/value"
	"github.com/tidemark/tidemark/internal/core/record"
)

// scalarTypes are the types with a form of their own. Any other is a Literal.
var scalarTypes = map[uint32]record.Type{
	pgtype.BoolOID:        record.Bool,
	pgtype.Int2OID:        record.Int16,
	pgtype.Int4OID:        record.Int32,
	pgtype.Int8OID:        record.Int64,
	pgtype.Float4OID:      record.Float32,
	pgtype.Float8OID:      record.Float64,
	pgtype.NumericOID:     record.Decimal,
	pgtype.TextOID:        record.Text,
	pgtype.VarcharOID:     record.Text,
	pgtype.BPCharOID:      record.Text,
	pgtype.NameOID:        record.Text,
	pgtype.ByteaOID:       record.Bytes,
	pgtype.UUIDOID:        record.UUID,
	pgtype.TimestamptzOID: record.Timestamp,
	pgtype.TimestampOID:   record.LocalTimestamp,
	pgtype.DateOID:        record.Date,
	pgtype.JSONOID:        record.JSON,
	pgtype.JSONBOID:       record.JSONB,
}

// firstUserOID is past the OIDs of all that PostgreSQL comes with.
const firstUserOID = 16384

// columnInTree finds the columns that a stored expression reads.
var columnInTree = regexp.MustCompile(`:varattno (\d+)`)

// unstyledTypes have one text, whatever the session's settings.
var unstyledTypes = []record.Type{record.Bool, record.Int16, record.Int32, record.Int64, record.Decimal, record.Text, record.UUID, record.JSON, record.JSONB}

// CodecFor returns what reads the log's text for a type as a column's value, if that is its type or one that it was widened from.
// The text of a real stands for another number than the same text of a double.
func (c Column) CodecFor(oid uint32) (codec value.Codec, ok bool) {
	if oid == c.TypeOID {
		return c.Codec, true
	}
	typ, known := scalarTypes[oid]
	if codec = c.Codec; typ == record.Float32 {
		codec.Type = typ
	}
	return codec, known && typ.Within(c.Codec.Type)
}

// base looks through domains.
func (f *facts) base(oid uint32, modifier int32) (typeFacts, int32) {
	t := f.types[oid]
	if t.Kind == "d" {
		return f.base(t.Base, t.Modifier)
	}
	return t, modifier
}

// baseName returns the name of the type under a domain, or else outer.
func (f *facts) baseName(oid uint32, outer string) string {
	if t := f.types[oid]; t.Kind == "d" {
		return f.baseName(t.Base, t.BaseName)
	}
	return outer
}

// refusesNull reports whether a type is a NOT NULL domain, or a domain over one.
func (f *facts) refusesNull(oid uint32) bool {
	t := f.types[oid]
	return t.Kind == "d" && (t.NotNull || f.refusesNull(t.Base))
}

func scalarType(t typeFacts) record.Type {
	if typ, ok := scalarTypes[t.OID]; ok {
		return typ
	}
	return record.Literal
}

func (f *facts) column(a attributeFacts) (record.Column, Column) {
	base, modifier := f.base(a.Type, a.Modifier)
	codec := value.Codec{Type: scalarType(base)}
	scalar := base
	if base.Element != 0 {
		scalar, modifier = f.base(base.Element, modifier)
		codec = value.Codec{Type: record.Array, Element: scalarType(scalar), Delimiter: base.Delimiter[0]}
	}
	codec.XML = f.xmlIn(scalar.OID)
	described := record.Column{
		Name: a.Name, Number: int(a.Number), Type: codec.Type, Element: codec.Element, Native: a.Native,
		// A document need not have a column that the server computes.
		NotNull: a.NotNull && a.Generated == "", Generated: a.Generated != "",
		Base: f.baseName(base.Element, f.baseName(a.Type, "")), Version: a.Version, InOtherIndex: a.InOtherIndex,
	}
	if a.Type >= firstUserOID && a.Modifier < 0 && scalarType(scalar) == record.Literal {
		described.NativeID = a.Type
	}
	if scalar.Element != 0 {
		described.Base += "[]"
	}
	described.RefusesNull = !described.NotNull && !described.Generated && f.refusesNull(a.Type)
	described.NeverNull = described.Generated && (a.NotNull || f.refusesNull(a.Type))
	described.ElementRefusesNull = !described.Generated && f.refusesNull(base.Element)
	if len(scalar.Labels) > 0 {
		described.Labels = scalar.Labels
	}
	for _, match := range columnInTree.FindAllStringSubmatch(a.Expression, -1) {
		number, _ := strconv.Atoi(match[1]) // it is a few digits
		described.Inputs = append(described.Inputs, number)
	}
	if scalar.OID == pgtype.BPCharOID && modifier >= 0 {
		described.Width = int(modifier - 4)
	} else if scalar.OID == pgtype.NumericOID && modifier >= 0 {
		// Past its offset of 4, the modifier ends in the scale: eleven bits with a sign.
		described.Scale = new(max(0, int((modifier-4)<<21>>21)))
	}
	normalizes := codec.Type == record.Array || codec.Type == record.JSONB || codec.Type == record.Literal && base.Kind != "e"
	styled := false
	f.visitTypes(a.Type, func(part typeFacts) {
		styled = styled || part.Kind == "b" && part.Element == 0 && !slices.Contains(unstyledTypes, scalarType(part))
	})
	return described, Column{
		Styled: styled,
		Codec:  codec, SQL: Quote(a.Name), TypeOID: a.Type, BaseOID: base.OID, BaseSQL: base.SQL,
		Alters:  normalizes || modifier >= 0 || codec.Type == record.Decimal || base.OID == pgtype.NameOID,
		Loose:   normalizes || a.Collation != 0 && !f.collations[a.Collation].Deterministic || base.OID == pgtype.BPCharOID,
		Default: a.Default, ToAllowNull: toAllowNull(described, base), AlwaysIdentity: a.alwaysIdentity(),
	}
}

// xmlIn returns nil for a type that has none.
func (f *facts) xmlIn(oid uint32) *value.XML {
	t, _ := f.base(oid, -1)
	var x value.XML
	if t.Element != 0 {
		x.Element = f.xmlIn(t.Element)
	}
	for _, field := range t.Fields {
		x.Fields = append(x.Fields, f.xmlIn(field))
	}
	if t.OID != pgtype.XMLOID && x.Element == nil && cmp.Or(x.Fields...) == nil {
		return nil
	}
	return &x
}

func toAllowNull(c record.Column, base typeFacts) string {
	switch {
	case c.NotNull:
		return "DROP NOT NULL"
	case c.RefusesNull:
		return "TYPE " + base.SQL
	}
	return ""
}

// visitTypes calls visit for a type and all that it is made of.
func (f *facts) visitTypes(oid uint32, visit func(typeFacts)) {
	t := f.types[oid]
	visit(t)
	for _, part := range t.Parts {
		f.visitTypes(part, visit)
	}
}
