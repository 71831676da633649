package postgres_test

import (
	"math"
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/core/record"
)

// The extension prints each number of a vector as the server prints a real. A row that was read in other digits would be drift.
func TestVectorsNumbersArePrintedAsTheServersReals(t *testing.T) {
	f := parallel(t, "CREATE TABLE t (id int PRIMARY KEY)")
	column, random := record.Column{Type: record.Literal, Native: "public.vector"}, rand.New(rand.NewPCG(1, 2))
	numbers := []string{"0", "-0", "1e-4", "0.00009999", "999999.94", "1e6", "9e9", "16777216", "3.4028235e38", "0.0123456789123"}
	for exponent := -149; exponent < 128; exponent++ {
		numbers = append(numbers, strconv.FormatFloat(math.Ldexp(1, exponent), 'e', 12, 64))
	}
	for range 20 {
		for len(numbers) < 10000 {
			numbers = append(numbers, strconv.FormatFloat(float64(math.Float32frombits(random.Uint32N(0x7f800000))), 'e', 8, 64),
				strconv.Itoa(random.IntN(10000))+"e"+strconv.Itoa(random.IntN(20)-8))
		}
		given := strings.Join(numbers, ",")
		want := strings.Split(f.text("SELECT array_to_string('{"+given+"}'::real[], ',')"), ",")
		printed, read := column.RewordVector([]byte("[" + given + "]"))
		f.require(read, "the vector was not read")
		for i, got := range strings.Split(strings.Trim(string(printed), "[]"), ",") {
			if got != want[i] {
				t.Errorf("the server prints %s as %s, and not as %s", numbers[i], want[i], got)
			}
		}
		numbers = nil
	}
}
