package mapping_test

import (
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/core/mapping"
	"github.com/tidemark/tidemark/internal/core/record"
)

// What is wanted is what pgvector prints, or the given text where it refuses that.
func TestDriversVectorReadsAsPostgresStoresIt(t *testing.T) {
	for _, c := range []struct{ native, given, want string }{
		{"public.vector(3)", "[0.0123456789123, -0.5, 1.0]", "[0.012345679,-0.5,1]"},
		{"public.vector", " [1e-50,9e9 , +.00001] ", "[0,8.999999e+09,1e-05]"},
		{"public.vector(2)", "[1.0]", "[1.0]"},
		{"public.vector", "[1.0,NaN]", "[1.0,NaN]"},
		{"public.halfvec(3)", "[0.1, 2049, 1e-7]", "[0.099975586,2048,1.1920929e-07]"},
		{"public.halfvec", "[65520.0]", "[65520.0]"},
		{"public.sparsevec(5)", "{3: 0.10, 2:0, 1:1.50} / 5", "{1:1.5,3:0.1}/5"},
		{"public.sparsevec", "{ }/2", "{}/2"},
		{"public.sparsevec", "{1:1.0,1:2}/2", "{1:1.0,1:2}/2"},
	} {
		table := &record.Table{Key: []int{0}, Columns: []record.Column{{Name: "id", Type: record.Int32}, {Name: "v", Type: record.Literal, Native: c.native}}}
		document, err := bson.Marshal(bson.D{{Key: "_id", Value: 1}, {Key: "v", Value: c.given}})
		if err != nil {
			t.Fatal(err)
		}
		row, err := mapping.NewCodec(table).AppendRow(nil, document)
		if err != nil {
			t.Fatal(err)
		}
		if got := string(row.Values(nil, 2)[1].Bytes); got != c.want {
			t.Errorf("the %s %q reads as %q, want %q", c.native, c.given, got, c.want)
		}
	}
}
