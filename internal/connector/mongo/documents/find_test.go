package documents

import (
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/core/mapping"
	"github.com/tidemark/tidemark/internal/core/record"
)

func TestDecodeTellsAMissingValueFromOtherProblems(t *testing.T) {
	c := &Collection{Codec: mapping.NewCodec(&record.Table{Name: "notes", Key: []int{0}, Columns: []record.Column{
		{Name: "id", Type: record.Int64, NotNull: true},
		{Name: "note", Type: record.Text, NotNull: true, Field: []string{"note"}},
	}})}
	for note, null := range map[any]bool{nil: true, 7: false} {
		document, err := bson.Marshal(bson.D{{Key: "_id", Value: int64(1)}, {Key: "note", Value: note}})
		if err != nil {
			t.Fatal(err)
		}
		if entry := new(Arena).Decode(c, document, nil); entry.Problem == "" || entry.Null != null {
			t.Errorf("a note of %v gives %+v", note, entry)
		}
	}
}
