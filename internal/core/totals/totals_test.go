package totals

import (
	"context"
	"fmt"
	"math"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

func TestDecimalsAddUpExactly(t *testing.T) {
	for values, want := range map[string]string{
		"": "0", "0.1 0.2": "0.3", "1.10 -2 0.005": "-0.895", "-0.5 0.50": "0.00", "99999999999999999999999999999999999999.99 0.01": "100000000000000000000000000000000000000.00",
		"1 Infinity Infinity": "Infinity", "Infinity -Infinity": "NaN", "NaN 1": "NaN",
	} {
		var s sum
		for value := range strings.FieldsSeq(values) {
			s.addDecimal(value)
		}
		if s.String() != want {
			t.Errorf("%s add up to %s, not %s", values, s.String(), want)
		}
	}
}

// rows gives one in each chunk.
type rows []record.Row

func (rows) Split(context.Context, *record.Table, side.Range, int) ([]side.Range, error) {
	return nil, nil
}

func (r rows) Scan(_ context.Context, request side.ScanRequest) (side.Chunk, error) {
	i := len(request.Range.From)
	return side.Chunk{Entries: []side.Entry{{Row: r[i]}}, Rest: side.Range{From: make([]byte, i+1)}, Last: i == len(r)-1}, nil
}

var entries = []*record.Table{{Name: "entries", Key: []int{0}, Columns: []record.Column{
	{Name: "id", Type: record.Int64}, {Name: "cents", Type: record.Int64}, {Name: "rate", Type: record.Float64}, {Name: "fee", Type: record.Int64, Excluded: true},
}}}

func TestSidesAreEqualOnlyInEveryFigure(t *testing.T) {
	row := func(cents record.Value) record.Row {
		return record.NewRow(record.IntValue(1), cents, record.Value{}, record.Value{})
	}
	most, null := row(record.IntValue(math.MaxInt64)), row(record.Value{})
	for want, target := range map[string]rows{
		"{3 0 map[cents:18446744073709551614]} true":  {null, most, most},
		"{3 0 map[cents:9223372036854775807]} false":  {null, null, most},
		"{2 0 map[cents:18446744073709551614]} false": {most, most},
		"{3 1 map[cents:18446744073709551614]} false": {null, most, nil, most},
	} {
		all, err := Take(t.Context(), rows{most, most, null}, target, entries, map[string][]string{"entries": {"cents", "gone"}})
		if err != nil || fmt.Sprint(all[0].Target, all[0].Equal) != want {
			t.Errorf("got %v (%v), not %s", all, err, want)
		}
	}
}

func TestEverySumThatCannotBeHadIsNamed(t *testing.T) {
	problems := Problems(entries, map[string][]string{"entries": {"cents", "rate", "fee", "gone"}, "other": {"id"}})
	for i, words := range []string{"no exact sum", "is excluded", "does not have", "not in the migration"} {
		if len(problems) != 4 || !strings.Contains(problems[i].Text, words) {
			t.Fatalf("the problems are %v", problems)
		}
	}
}
