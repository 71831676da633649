package mapping

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math/big"
	"slices"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/core/record"
)

// maxFilterCases bounds an index's filter, which MongoDB tests at every write.
const maxFilterCases = 256

// cases is a filter that a document meets if it meets all the terms of any
// case. An index's filter has no negation, and may be nested only so deep.
type cases [][]bson.E

var (
	typesButNull = bson.A{"double", "string", "object", "binData", "objectId", "bool", "date", "int", "timestamp", "long", "decimal"}

	orders = map[record.Operator]string{record.Below: "$lt", record.AtMost: "$lte", record.Above: "$gt", record.AtLeast: "$gte"}

	errFilterSize = errors.New("its condition has too many cases for the filter of an index")
)

func term(f *field, operator string, operand any) cases {
	return cases{{{Key: f.path, Value: bson.D{{Key: operator, Value: operand}}}}}
}

// filter returns what matches the documents of the rows that meet a condition, or nil if none can.
func (c *Codec) filter(condition record.Condition) (bson.D, error) {
	var alternatives bson.A
	for _, tests := range condition {
		all := cases{nil}
		for _, test := range tests {
			passing, err := c.columns[test.Column].passing(test)
			if err != nil {
				return nil, err
			}
			if all = record.Product(all, passing); len(alternatives)+len(all) > maxFilterCases {
				return nil, errFilterSize
			}
		}
		for _, terms := range all {
			alternatives = append(alternatives, conjunction(terms))
		}
	}
	switch len(alternatives) {
	case 0:
		return nil, nil
	case 1:
		return alternatives[0].(bson.D), nil
	}
	return bson.D{{Key: "$or", Value: alternatives}}, nil
}

// conjunction needs $and only where a field has two terms.
func conjunction(terms []bson.E) bson.D {
	var each bson.A
	fields := map[string]bool{}
	for _, t := range terms {
		each, fields[t.Key] = append(each, bson.D{t}), true
	}
	if len(fields) < len(terms) {
		return bson.D{{Key: "$and", Value: each}}
	}
	return append(bson.D{}, terms...)
}

func (col *column) passing(test record.Test) (cases, error) {
	switch {
	case test.Operator == record.NotIn && len(test.Values) == 0 && col.holdsArrays():
		return term(col.field, "$type", append(bson.A{"array"}, typesButNull...)), nil
	case test.Operator == record.NotIn && len(test.Values) == 0:
		return term(col.field, "$type", typesButNull), nil
	case col.holdsArrays():
		return nil, fmt.Errorf("its condition is on column %q, which can hold an array, and MongoDB tests each element", col.Name)
	case test.Operator == record.IsNull:
		return term(col.field, "$eq", nil), nil
	case col.As == AsString && (col.Type == record.Decimal || orders[test.Operator] != ""), col.form == formTimestamp && col.micros == nil:
		return nil, fmt.Errorf("its condition is on column %q, which the mapping stores in a form that compares otherwise", col.Name)
	case test.Operator == record.NotIn:
		return col.outside(test.Values)
	case test.Operator != record.In:
		return col.ordered(test.Operator, test.Values[0])
	}
	var equal cases
	var operands bson.A
	for _, v := range test.Values {
		operand, err := col.operand(v)
		if err != nil {
			return nil, err
		}
		if operands = append(operands, operand); col.micros != nil {
			equal = append(equal, record.Product(col.orderedTime(record.AtLeast, v), col.orderedTime(record.AtMost, v))...)
		}
	}
	if col.micros != nil {
		return equal, nil
	}
	return term(col.field, "$in", operands), nil
}

// operand returns a constant as the column's field would hold it.
func (col *column) operand(v []byte) (bson.RawValue, error) {
	b, typ, err := col.appendValue(nil, record.ValueOf(v))
	if _, finite := new(big.Rat).SetString(string(v)); err != nil || col.form == formDecimal && (!finite || typ != bson.TypeDecimal128) {
		return bson.RawValue{}, fmt.Errorf("its condition has a constant that column %q cannot be compared with in a document", col.Name)
	}
	return bson.RawValue{Type: typ, Value: b}, nil
}

func (col *column) ordered(operator record.Operator, v []byte) (cases, error) {
	if col.micros != nil {
		return col.orderedTime(operator, v), nil
	}
	operand, err := col.operand(v)
	passing := term(col.field, orders[operator], operand)
	if col.form == formDecimal && (operator == record.Above || operator == record.AtLeast) { // PostgreSQL puts NaN above all numbers
		passing = append(passing, term(col.field, "$eq", bson.NewDecimal128(decimalNaN, 0))...)
	}
	if col.ordersStrings { // A string with an exponent, which only a driver writes, is taken to pass.
		field := "$" + col.field.path
		ordered := let(op("$or", isNull("$$a"), op(orders[operator], orderOfDigits(v), 0)), search("$regexFind", field, plainDecimal))
		passing = append(passing, ifType(field, "string", ordered, false))
	}
	return passing, err
}

// orderedTime goes by the date, and within the bound's own millisecond by the companion.
func (col *column) orderedTime(operator record.Operator, v []byte) cases {
	n, later := record.ValueOf(v).Int(), operator == record.Above || operator == record.AtLeast
	if (operator == record.Above || operator == record.AtMost) && !record.Infinite(n) {
		n, operator = n+1, map[bool]record.Operator{true: record.AtLeast, false: record.Below}[later]
	}
	date, micros := bson.DateTime(dateOf(n)), n+record.EpochUnixMicro
	within := term(col.field, "$eq", date)
	switch {
	case !hasMicros(n):
		return term(col.field, orders[operator], date)
	case later:
		return append(term(col.field, "$gt", date), record.Product(within, term(col.micros, "$gte", micros))...)
	}
	return append(term(col.field, "$lt", date), record.Product(within, append(term(col.micros, "$lt", micros), term(col.micros, "$eq", nil)...))...)
}

// outside returns the gaps between the values, in the order that MongoDB has for them.
func (col *column) outside(values [][]byte) (gaps cases, err error) {
	above := cases{nil}
	for _, v := range slices.SortedFunc(slices.Values(values), col.compare) {
		below, err := col.ordered(record.Below, v)
		if err != nil {
			return nil, err
		}
		gaps = append(gaps, record.Product(above, below)...)
		above, _ = col.ordered(record.Above, v)
	}
	return append(gaps, above...), nil
}

func (col *column) compare(a, b []byte) int {
	switch col.form {
	case formText, formUUID, formBool:
		return bytes.Compare(a, b)
	case formBinary:
		return cmp.Or(len(a)-len(b), bytes.Compare(a, b))
	case formString:
		return bytes.Compare(col.Type.AppendText(nil, record.ValueOf(a)), col.Type.AppendText(nil, record.ValueOf(b)))
	case formDecimal:
		var x, y big.Rat
		x.SetString(string(a))
		y.SetString(string(b))
		return x.Cmp(&y)
	}
	return cmp.Compare(record.ValueOf(a).Int(), record.ValueOf(b).Int())
}
