package rules

import (
	"context"
	_ "embed" // for the query
	"fmt"
	"math"
	"slices"
	"strconv"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/tidemark/tidemark/internal/connector/postgres/catalog"
	"github.com/tidemark/tidemark/internal/connector/postgres/confine"
	"github.com/tidemark/tidemark/internal/connector/postgres/state"
	"github.com/tidemark/tidemark/internal/connector/postgres/value"
	"github.com/tidemark/tidemark/internal/core/numbers"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// A column may hold fewer numbers than its sequence has. The server is asked how many, by trying the default with some of them.
// What refuses even the next numbers is passed over: the sequence has outgrown it, or it does not depend on their size.

//go:embed sql/limits.sql
var limitsQuery string

// inARow is how many numbers a test looks at. Three show a default that cuts off the last digit.
const inARow = 3

// limit is a row of limitsQuery.
type limit struct {
	Table     uint32
	Attribute int
	Test      string
	Greatest  *int64
}

// Narrow brings the End of some sequences, by their OIDs, in to the furthest number that the columns of some tables can hold.
// The server prints a check or a partition key only under the table's lock, for which it waits with some patience, or without end if that is 0.
func Narrow(ctx context.Context, pool *pgxpool.Pool, tables []uint32, sequences map[uint32]*side.Counter, patience time.Duration) error {
	fillers, drawings, err := fillersWithDefaults(ctx, pool, tables)
	if err != nil {
		return err
	}
	var filled []uint32
	var attributes []int
	for _, f := range fillers {
		if sequences[f.Sequence] != nil {
			filled, attributes = append(filled, f.Table), append(attributes, f.Attribute)
		}
	}
	var limits []limit
	batch := &pgx.Batch{}
	batch.Queue("SELECT pg_catalog.set_config('lock_timeout', $1, true)", strconv.FormatInt(patience.Milliseconds(), 10))
	batch.Queue(limitsQuery, filled, attributes).Query(func(rows pgx.Rows) (err error) {
		limits, err = pgx.CollectRows(rows, pgx.RowToStructByPos[limit])
		return err
	})
	if err := pool.SendBatch(ctx, batch).Close(); err != nil {
		return err
	}
	owners, err := confine.Owners(ctx, pool, filled, true)
	for i, f := range fillers {
		if sequence := sequences[f.Sequence]; sequence != nil && err == nil {
			own := slices.DeleteFunc(slices.Clone(limits), func(l limit) bool { return l.Table != f.Table || l.Attribute != f.Attribute })
			err = trial{pool, owners[f.Table], f, drawings[i], sequence}.narrow(ctx, own)
		}
	}
	return err
}

// trial tries the numbers of a sequence in one column.
type trial struct {
	pool     *pgxpool.Pool
	owner    string
	filler   Filler
	drawing  drawing
	sequence *side.Counter
}

func (t trial) narrow(ctx context.Context, limits []limit) error {
	for _, l := range limits {
		if l.Greatest != nil && t.drawing.expression == "" {
			t.keepWithin(*l.Greatest)
		} else if err := t.search(func(n int64) (bool, error) { return t.passes(ctx, l.Test, n) }); err != nil {
			return err
		}
	}
	if t.filler.Samples == nil {
		return nil
	}
	codec := value.Codec{Type: record.Text}
	if numberType.MatchString(t.drawing.baseType) {
		codec.Type = record.Decimal
	}
	number := invert(codec, t.filler.Samples)
	if number == nil {
		return nil
	}
	return t.search(func(n int64) (bool, error) {
		text, err := t.evaluate(ctx, t.drawing.of(n))
		back, ok := number(record.TextValue(text))
		return ok && back == n, err
	})
}

// keepWithin takes the greatest value of an integer type.
func (t trial) keepWithin(greatest int64) {
	within := *t.sequence
	if within.End = greatest; within.Step < 0 {
		within.End = -greatest - 1
	}
	if left := numbers.Left(within); left > 0 && left < numbers.Left(*t.sequence) {
		*t.sequence = within
	}
}

// search ends the sequence before the first number that does not fit, on the view that no later one does either.
func (t trial) search(fits func(n int64) (bool, error)) error {
	ahead := func(steps uint64) int64 { return t.sequence.Last + int64(steps)*t.sequence.Step }
	good, bad := uint64(inARow), numbers.Left(*t.sequence)
	if bad <= good {
		return nil
	}
	if all, err := fits(ahead(bad)); all || err != nil {
		return err
	}
	if some, err := fits(ahead(good)); !some || err != nil {
		return err
	}
	for bad-good > 1 {
		middle := good + (bad-good)/2
		if bad/4 > good { // The number of digits is found first.
			middle = uint64(math.Sqrt(float64(good) * float64(bad)))
		}
		if ok, err := fits(ahead(middle)); err != nil {
			return err
		} else if ok {
			good = middle
		} else {
			bad = middle
		}
	}
	t.sequence.End = ahead(good)
	return nil
}

// passes runs a limit's test on a number and the two before it.
func (t trial) passes(ctx context.Context, test string, n int64) (bool, error) {
	step := t.sequence.Step
	answer, err := t.evaluate(ctx, fmt.Sprintf("(SELECT %s FROM (VALUES (%s), (%s), (%s)) AS tried (%s))",
		test, t.drawing.of(n-2*step), t.drawing.of(n-step), t.drawing.of(n), catalog.Quote(t.filler.Column)))
	return answer == "t", err
}

// evaluate returns an expression's text, which is empty if the server refuses it.
func (t trial) evaluate(ctx context.Context, expression string) (string, error) {
	text, err := confine.Evaluate(ctx, t.pool, t.owner, "SELECT pg_catalog.concat("+expression+")")
	if err != nil && state.Transient(err) {
		return "", err
	}
	return text, nil
}
