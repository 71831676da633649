// Package totals counts a side's rows and adds up the columns that the migration file names, for an auditor.
package totals

import (
	"context"
	"fmt"
	"maps"
	"math/big"
	"slices"
	"strings"

	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

const chunkBytes = 4 << 20

// Total is what one side holds of a table.
type Total struct {
	Rows int64 `json:"rows"`
	// Unreadable counts the documents that fit no row. They are in no other figure.
	Unreadable int64 `json:"unreadable,omitempty"`
	// Sums are exact, by column, and leave nulls out.
	Sums map[string]string `json:"sums,omitempty"`
}

// Table is both sides' totals of one table, which may be embedded.
type Table struct {
	Table  string `json:"table"`
	Source Total  `json:"source"`
	Target Total  `json:"target"`
	Equal  bool   `json:"equal"`
}

// Problems says which of the file's sums cannot be had of these tables.
func Problems(roots []*record.Table, sums map[string][]string) (problems []side.Problem) {
	tables := record.WithEmbedded(roots)
	for _, name := range slices.Sorted(maps.Keys(sums)) {
		i := slices.IndexFunc(tables, func(t *record.Table) bool { return t.Name == name })
		if i < 0 {
			problems = append(problems, side.Problem{Text: fmt.Sprintf("sums names the table %q, which is not in the migration", name), Fix: "correct or remove it"})
			continue
		}
		for _, column := range sums[name] {
			if fault := faultOf(tables[i], column); fault != "" {
				problems = append(problems, side.Problem{Table: name, Text: fmt.Sprintf("sums names the column %q, which %s", column, fault), Fix: "correct or remove it"})
			}
		}
	}
	return problems
}

func faultOf(t *record.Table, column string) string {
	switch i := t.ColumnIndex(column); {
	case i < 0:
		return "the table does not have"
	case t.Columns[i].Excluded:
		return "is excluded"
	case !slices.Contains([]record.Type{record.Int16, record.Int32, record.Int64, record.Decimal}, t.Columns[i].Type):
		return "is neither an integer nor a decimal, and so has no exact sum"
	}
	return ""
}

// Take reads all of both sides, one table at a time. It passes over the sums that Problems names.
func Take(ctx context.Context, source, target side.Scanner, roots []*record.Table, sums map[string][]string) (all []Table, _ error) {
	for _, root := range roots {
		ours, err := read(ctx, source, root, sums)
		if err != nil {
			return nil, fmt.Errorf("add up table %q on the source: %w", root.Name, err)
		}
		theirs, err := read(ctx, target, root, sums)
		if err != nil {
			return nil, fmt.Errorf("add up table %q on the target: %w", root.Name, err)
		}
		for _, t := range root.Family() {
			a, b := ours[t].total(t), theirs[t].total(t)
			all = append(all, Table{t.Name, a, b, a.Rows == b.Rows && a.Unreadable+b.Unreadable == 0 && maps.Equal(a.Sums, b.Sums)})
		}
	}
	return all, nil
}

// tally is a Total in the making.
type tally struct {
	rows, unreadable int64
	sums             map[int]*sum
	values           []record.Value
}

func read(ctx context.Context, s side.Scanner, root *record.Table, sums map[string][]string) (map[*record.Table]*tally, error) {
	tallies := map[*record.Table]*tally{}
	for _, t := range root.Family() {
		tallies[t] = &tally{sums: map[int]*sum{}}
		for _, column := range sums[t.Name] {
			if faultOf(t, column) == "" {
				tallies[t].sums[t.ColumnIndex(column)] = new(sum)
			}
		}
	}
	add := func(t *record.Table, row record.Row) { tallies[t].add(t, row) }
	for request := (side.ScanRequest{Table: root, MaxBytes: chunkBytes, Sample: true}); ; {
		chunk, err := s.Scan(ctx, request)
		for _, e := range chunk.Entries {
			if e.Row == nil {
				tallies[root].unreadable++
			} else if add(root, e.Row); root.Embeds() {
				root.VisitEmbedded(e.Row.Values(nil, len(root.Columns)), add)
			}
		}
		if request.Range = chunk.Rest; err != nil || chunk.Last {
			return tallies, err
		}
	}
}

func (y *tally) add(t *record.Table, row record.Row) {
	if y.rows++; len(y.sums) == 0 {
		return
	}
	y.values = row.Values(y.values[:0], t.Own())
	for column, s := range y.sums {
		switch v := y.values[column]; {
		case v.State == record.Null:
		case t.Columns[column].Type == record.Decimal:
			s.addDecimal(string(v.Bytes))
		default:
			s.add(big.NewInt(v.Int()), 0)
		}
	}
}

func (y *tally) total(t *record.Table) Total {
	total := Total{Rows: y.rows, Unreadable: y.unreadable, Sums: map[string]string{}}
	for column, s := range y.sums {
		total.Sums[t.Columns[column].Name] = s.String()
	}
	return total
}

// sum is digits with scale of them after the point, unless special is NaN or an infinity.
type sum struct {
	digits  big.Int
	scale   int
	special string
}

func shifted(n *big.Int, places int) *big.Int {
	return n.Mul(n, new(big.Int).Exp(big.NewInt(10), big.NewInt(int64(places)), nil))
}

func (s *sum) add(digits *big.Int, scale int) {
	if scale > s.scale {
		shifted(&s.digits, scale-s.scale)
		s.scale = scale
	} else if scale < s.scale {
		shifted(digits, s.scale-scale)
	}
	s.digits.Add(&s.digits, digits)
}

func (s *sum) addDecimal(text string) {
	whole, fraction, _ := strings.Cut(text, ".")
	if digits, finite := new(big.Int).SetString(whole+fraction, 10); finite {
		s.add(digits, len(fraction))
	} else if s.special == "" || s.special == text {
		s.special = text
	} else {
		s.special = "NaN"
	}
}

// String writes the sum as PostgreSQL does.
func (s *sum) String() string {
	if s.special != "" {
		return s.special
	}
	return new(big.Rat).SetFrac(&s.digits, shifted(big.NewInt(1), s.scale)).FloatString(s.scale)
}
