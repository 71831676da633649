package rules

import (
	"cmp"
	"context"
	"regexp"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/tidemark/tidemark/internal/connector/postgres/value"
	"github.com/tidemark/tidemark/internal/core/record"
)

// A default may add the sequence's number to a multiple of the date. No sample tells the two apart, but the value's remainder
// is the number's. A sequence may have outgrown the factor, so the number is the one with that remainder near where it stands.

// The keys of such a default's Samples, which are no probes: the factor, and the least number that a value is taken for.
const factorKey, leastKey = -1, -2

const (
	multiple = `\(.* \* [(']?(\d+)[)']?(?:::\w+)?\)`
	drawn    = `(?:\x00|\(\x00\)::\w+)`
)

var (
	readsClock = regexp.MustCompile(`\b(now|(clock|statement|transaction)_timestamp)\(\)|\b(CURRENT_(DATE|TIME)|LOCALTIME)`)
	numberType = regexp.MustCompile(`^(pg_catalog\.)?"?(smallint|integer|bigint|int[248]|numeric)\b`)
	// addsMultiple matches the printed default, with a NUL for its call to nextval.
	addsMultiple = regexp.MustCompile(`^\((?:` + multiple + ` \+ ` + drawn + `|` + drawn + ` \+ ` + multiple + `)\)$`)
)

func (d drawing) isDated() bool {
	return numberType.MatchString(d.baseType) && readsClock.MatchString(d.expression)
}

// dated returns what takes the place of a dated default's samples. It is empty if the number cannot be had.
func dated(ctx context.Context, pool *pgxpool.Pool, f Filler, d drawing) (map[int64]string, error) {
	var factor int64
	if match := addsMultiple.FindStringSubmatch(strings.Replace(d.expression, d.call, "\x00", 1)); match != nil {
		factor, _ = strconv.ParseInt(cmp.Or(match[1], match[2]), 10, 64) // One that is too large fails the next test.
	}
	first, _ := value.Codec{Type: record.Decimal}.Integer(record.TextValue(f.Samples[1]))
	if factor == 0 || first%factor != 1 {
		return map[int64]string{}, nil
	}
	var rises bool
	var most, last int64
	err := pool.QueryRow(ctx, `SELECT seqincrement > 0, seqmax, coalesce(CASE WHEN has_sequence_privilege(seqrelid, 'SELECT') THEN pg_sequence_last_value(seqrelid) END, seqstart)
		FROM pg_catalog.pg_sequence WHERE seqrelid = $1`, f.Sequence).Scan(&rises, &most, &last)
	if err != nil || !rises {
		return map[int64]string{}, err
	} else if most < factor {
		last = 0
	}
	least := max(last-factor/2, 0) // Numbers from before the cutover may yet be written.
	return map[int64]string{factorKey: strconv.FormatInt(factor, 10), leastKey: strconv.FormatInt(least, 10)}, nil
}

func invertDated(codec value.Codec, factor, least int64) func(record.Value) (int64, bool) {
	return func(v record.Value) (int64, bool) {
		y, ok := codec.Integer(v)
		return least + (y-least)%factor, ok && y >= least
	}
}
