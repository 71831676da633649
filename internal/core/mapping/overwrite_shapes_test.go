package mapping

import (
	"regexp"
	"slices"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/core/record"
)

// overwritten returns what a stored document becomes when it is given the row of another, both as JSON.
func overwritten(t *testing.T, codec *Codec, stored, next string, open bool) bson.Raw {
	t.Helper()
	var document bson.Raw
	if err := bson.UnmarshalExtJSON([]byte(stored), false, &document); err != nil {
		t.Fatal(err)
	}
	before, err := codec.appendRow(nil, document, open)
	if err != nil {
		t.Fatal(err)
	}
	row, err := familyOf(t, codec, next)
	if err != nil {
		t.Fatal(err)
	}
	given := slices.Repeat([]record.Value{{State: record.Unchanged}}, len(codec.columns))
	given[0] = row.At(0)
	document, err = codec.AppendOver(nil, Stored{Document: document, Row: before, Open: open}, record.Op{Row: record.NewRow(given...)}, row)
	if err != nil {
		t.Fatal(err)
	}
	if read, err := codec.appendRow(nil, document, open); err != nil || !slices.Equal(read, row) {
		t.Errorf("%s reads as another row: %v", document, err)
	}
	return document
}

var newID = regexp.MustCompile(`\{"\$oid":"[0-9a-f]{24}"\}`)

func TestWriteOfAnEmbeddedRowChangesNothingBesideIt(t *testing.T) {
	tables, rules := invoiceTables()
	rules[AllTables] = TableRule{IgnoreFields: []string{"_id"}}
	roots, problems := rules.Map(nil, tables)
	if problems != nil {
		t.Fatal(problems)
	}
	for name, c := range map[string]struct {
		stored, next, want string
		open               bool
	}{
		"ignored fields and spellings": {
			stored: `{"_id":1,"lines":[{"_id":"a","id":5.0,"price":1},{"price":2,"id":6,"_id":"b"}]}`,
			next:   `{"_id":1,"lines":[{"id":5,"price":3},{"id":6,"price":2}]}`,
			want:   `{"_id":1,"lines":[{"price":2,"id":6,"_id":"b"},{"id":5.0,"price":{"$numberDecimal":"3"},"_id":"a"}]}`,
		},
		"a driver's order": {
			stored: `{"_id":1,"lines":[{"id":5,"taxes":[{"code":9,"_id":"a"},{"code":4},{"code":2}]}]}`,
			next:   `{"_id":1,"lines":[{"id":5,"taxes":[{"code":1},{"code":2},{"code":9}]}]}`,
			want:   `{"_id":1,"lines":[{"id":5,"taxes":[{"code":9,"_id":"a"},{"code":2},{"code":1,"_id":NEW}]}]}`,
		},
		"the application's own fields": {
			stored: `{"_id":1,"to":{"address":{"city":"Oslo","zip":1}},"lines":[{"id":5,"gift":true}]}`, open: true,
			next: `{"_id":1,"to":{"address":{"city":"Rome"}},"lines":[{"id":5},{"id":6}]}`,
			want: `{"_id":1,"to":{"address":{"city":"Rome","zip":1}},"lines":[{"id":5,"gift":true},{"id":6,"price":null,"taxes":[],"_id":NEW}]}`,
		},
	} {
		if got, _ := bson.MarshalExtJSON(overwritten(t, NewCodec(roots[0]), c.stored, c.next, c.open), false, false); newID.ReplaceAllString(string(got), "NEW") != c.want {
			t.Errorf("with %s the document is\n%s, want\n%s", name, got, c.want)
		}
	}
}

func TestOverwriteRenewsReceiptsAndLeavesOutNulls(t *testing.T) {
	table := &record.Table{
		Name: "pay", Key: []int{0}, Indexes: []record.Index{{Name: "by_ref", Columns: []int{1}, Unique: true}},
		Columns: []record.Column{{Name: "id", Type: record.Int32}, {Name: "ref", Type: record.Text, NotNull: true}, {Name: "note", Type: record.Text}},
	}
	tables, _ := Apply([]*record.Table{table}, Rules{"pay": {Claims: true, OmitNulls: true}})
	codec := NewCodec(tables[0])
	const next = `{"_id":1,"ref":"b"}`
	row, _ := familyOf(t, codec, next)
	want, _ := codec.AppendDocument(nil, row)
	for _, open := range []bool{false, true} {
		stored := `{"_id":1,"ref":"a","note":"x","_tidemark_claimed":{"by_ref":[1,"a"]},"_tidemark_blank.ts":{"$timestamp":{"t":0,"i":0}}}`
		if got := overwritten(t, codec, stored, next, open); !slices.Equal(got, want) {
			t.Errorf("the document is %s, want %s", got, bson.Raw(want))
		}
	}
}
