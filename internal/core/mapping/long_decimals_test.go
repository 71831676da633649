package mapping_test

import (
	"bytes"
	"strings"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"
	"pgregory.net/rapid"

	"github.com/tidemark/tidemark/internal/core/mapping"
	"github.com/tidemark/tidemark/internal/core/record"
)

var prismaDecimal = record.Column{Type: record.Decimal, Native: "numeric(65,30)", Scale: new(30)}

func TestEveryDecimal128IsStoredAsOne(t *testing.T) {
	rapid.Check(t, func(r *rapid.T) {
		digits := rapid.StringMatching(`-?[1-9][0-9]{0,33}`).Draw(r, "digits")
		exponent := rapid.SampledFrom([]string{"-6176", "-6170", "-30", "-7", "0", "1", "40", "6077", "6111"}).Draw(r, "exponent")
		scale := rapid.SampledFrom([]*int{nil, new(0), new(30), new(6200)}).Draw(r, "scale")
		text, err := record.AppendDecimal(nil, []byte(digits+"e"+exponent), scale)
		if err != nil {
			return // the scale is too small for it
		}
		_, codec := withColumn(t, record.Column{Type: record.Decimal, Scale: scale})
		row := record.NewRow(record.IntValue(1), record.ValueOf(text))
		document := bson.Raw(must(codec.AppendDocument(nil, row)))
		if back := must(codec.AppendRow(nil, document)); document.Lookup("v").Type != bson.TypeDecimal128 || !bytes.Equal(back, row) {
			r.Fatalf("it is stored as %.100v, and reads as %.100q", document, back)
		}
	})
}

func TestOnlyADecimalThatNoDecimal128GivesBackIsAString(t *testing.T) {
	zeros := func(n int) string { return strings.Repeat("0", n) }
	for _, c := range []struct {
		text           string
		scaled, number bool
	}{
		{"10000." + zeros(30), true, true}, {"10000." + zeros(28) + "10", true, true}, {"10000." + zeros(29) + "1", true, false},
		{"10000." + zeros(30), false, false}, {"1" + zeros(6144), false, true}, {"1" + zeros(6145), false, false},
		{"0." + zeros(6200), true, true}, {"0." + zeros(6176) + "10", true, false},
	} {
		if v := mapping.Decimal([]byte(c.text), c.scaled, false); v.IsNumber() != c.number {
			t.Errorf("%.50s, of %d characters, is stored as a %s", c.text, len(c.text), v.Type)
		}
	}
}

func TestTableThatAnEarlierReleaseCopiedKeepsTheStringsThatTellRowsApart(t *testing.T) {
	described := &record.Table{Name: "t", Key: []int{0}, Indexes: []record.Index{{
		Name: "once", Columns: []int{1}, Unique: true,
		Where: record.Condition{{{Column: 3, Operator: record.In, Values: [][]byte{{'0'}}}, {Column: 2, Operator: record.Above, Values: [][]byte{{'0'}}}}},
	}}}
	for _, name := range []string{"k", "u", "v", "listed"} {
		c := prismaDecimal
		c.Name = name
		described.Columns = append(described.Columns, c)
	}
	earlier, _ := mapped(t, described, mapping.TableRule{})
	for i := range earlier.Columns {
		earlier.Columns[i].DropsZeros = false
	}
	followed, _ := mapping.Rules{}.Map([]*record.Table{earlier}, []*record.Table{described})
	text := "10000." + strings.Repeat("0", 30)
	row := record.NewRow(record.TextValue(text), record.TextValue(text), record.TextValue(text), record.TextValue(text))
	types := func(table *record.Table) (types string) {
		for _, v := range must(bson.Raw(must(mapping.NewCodec(table).AppendDocument(nil, row))).Values()) {
			types += map[bool]string{true: "n", false: "s"}[v.IsNumber()]
		}
		return types
	}
	if kept, copied := types(followed[0]), types(mapping.ForNewCopy(followed[0])); kept != "ssns" || copied != "nnnn" {
		t.Errorf("the fields have the types %s, and in a new copy %s", kept, copied)
	}
	stored := must(bson.Marshal(bson.D{{Key: "_id", Value: text}, {Key: "u", Value: text}, {Key: "v", Value: text}, {Key: "listed", Value: text}}))
	if back, err := mapping.NewCodec(followed[0]).AppendRow(nil, stored); !bytes.Equal(back, row) {
		t.Errorf("its strings read as %q: %v", back, err)
	}
}

func TestColumnsWithASecondFormAreNamed(t *testing.T) {
	table, codec := mapped(t, &record.Table{Name: "t", Key: []int{0}, Columns: []record.Column{
		{Name: "quoted", Type: record.Timestamp, Native: "timestamp with time zone"},
		{Name: "at", Type: record.Timestamp, Native: "timestamp with time zone"},
		{Name: "times", Type: record.Array, Element: record.Timestamp, Native: "timestamp with time zone[]"},
		{Name: "millis", Type: record.Array, Element: record.Timestamp, Native: "timestamp(3) with time zone[]"},
		{Name: "wide", Type: record.Decimal, Native: "numeric(65,30)", Scale: new(30)},
		{Name: "narrow", Type: record.Decimal, Native: "numeric(34,2)", Scale: new(2)},
	}}, mapping.TableRule{})
	warnings := mapping.SecondForms([]*record.Table{table})
	if len(warnings) != 2 || !strings.Contains(warnings[0].Text, `of "wide" that`) || !strings.Contains(warnings[1].Text, `in "quoted", "times" is`) {
		t.Errorf("the warnings are %+v", warnings)
	}
	var second []string
	for _, f := range codec.Shape().Fields {
		if f.Or != nil || f.Element != nil && f.Element.Or != nil {
			second = append(second, f.Name)
		}
	}
	if got := strings.Join(second, " "); got != "_id times wide" {
		t.Errorf("the models give a second form to %s", got)
	}
}
