package mapping

import (
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"
)

func TestEachChildThatMayHaveAnIDGetsItsOwn(t *testing.T) {
	tables, rules := invoiceTables()
	rules[AllTables] = TableRule{IgnoreFields: []string{"_id"}}
	roots, _ := rules.Map(nil, tables)
	for codec, want := range map[*Codec]int{NewCodec(roots[0]): 4, NewCodec(invoiceFamily(t)): 0} {
		row, err := familyOf(t, codec, `{"_id":1,"to":{"address":{"city":"Oslo"}},"lines":[{"id":5,"taxes":[{"code":1}]},{"id":6}]}`)
		if err != nil {
			t.Fatal(err)
		}
		document, _ := codec.AppendDocument(nil, row)
		text, _ := bson.MarshalExtJSON(bson.Raw(document), false, false)
		ids := map[string]bool{}
		for _, id := range newID.FindAllString(string(text), -1) {
			ids[id] = true
		}
		if back, err := codec.AppendRow(nil, document); len(ids) != want || string(back) != string(row) {
			t.Errorf("%s should have %d ids, and read as its row: %v", text, want, err)
		}
	}
}
