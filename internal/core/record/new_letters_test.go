package record_test

import (
	"bytes"
	"testing"

	"github.com/tidemark/tidemark/internal/core/record"
)

func TestSpellingsOfANewerLetterShareAClaim(t *testing.T) {
	table := &record.Table{Columns: []record.Column{{Type: record.Text}}, Indexes: []record.Index{{Unique: true, Columns: []int{0}, Collation: &record.Collation{Strength: 1}}}}
	claim := func(text string) []byte { return table.Claims(record.NewRow(record.TextValue(text)))[0] }
	for _, pair := range [][2]string{{"\uA798a", "\uA799A"}, {"\u13A0", "\uAB70"}, {"a\u1AB0", "a"}, {"\uA69C", "\u044A"}} {
		if !bytes.Equal(claim(pair[0]), claim(pair[1])) {
			t.Errorf("%+q have different claims", pair)
		}
	}
}
