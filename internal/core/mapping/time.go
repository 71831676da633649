package mapping

import (
	"errors"
	"math"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/core/record"
)

const (
	epochUnixMilli = record.EpochUnixMicro / 1000
	millisPerDay   = 86_400_000

	// The names in the form of a timestamp with microseconds that has no room for a companion.
	dateName   = "date"
	microsName = "micros"
)

// hasMicros reports whether a BSON date falls short of a timestamp.
func hasMicros(n int64) bool { return n%1000 != 0 && !record.Infinite(n) }

// dateOf rounds a timestamp down to a BSON date. The infinities are the extreme dates.
func dateOf(n int64) int64 {
	if record.Infinite(n) {
		return n
	}
	return record.FloorDiv(n, 1000) + epochUnixMilli
}

func dateOfDays(days int64) int64 {
	if record.Infinite(days) {
		return days
	}
	return days*millisPerDay + epochUnixMilli
}

// mayBePair reports whether some of the column's times are stored as {date, micros}.
func (col *column) mayBePair() bool {
	return col.form == formTimestamp && col.micros == nil && col.Tick() < 1000
}

func (col *column) appendTimestamp(dst []byte, n int64) ([]byte, bson.Type) {
	switch {
	case col.form == formMicros && record.Infinite(n):
		return appendInt64(dst, n), bson.TypeInt64
	case col.form == formMicros && n < math.MaxInt64-record.EpochUnixMicro:
		return appendInt64(dst, n+record.EpochUnixMicro), bson.TypeInt64
	case col.micros != nil || !hasMicros(n):
		return appendInt64(dst, dateOf(n)), bson.TypeDateTime
	}
	dst, start := begin(dst)
	dst = appendInt64(appendHeader(dst, bson.TypeDateTime, dateName), dateOf(n))
	dst = little.AppendUint32(appendHeader(dst, bson.TypeInt32, microsName), uint32((n%1000+1000)%1000))
	return endDocument(dst, start), bson.TypeEmbeddedDocument
}

func (col *column) readTimestamp(v bson.RawValue) (int64, error) {
	switch {
	case v.Type == bson.TypeDateTime:
		return timestampOf(int64Of(v), 0)
	case v.Type == bson.TypeEmbeddedDocument:
		date, rest, ok := pair(v, dateName, microsName)
		if micros, err := readInteger(rest); ok && err == nil && date.Type == bson.TypeDateTime {
			return timestampOf(int64Of(date), micros)
		}
	case col.form == formMicros:
		n, err := readInteger(v)
		if err != nil || record.Infinite(n) {
			return n, err
		}
		if n <= math.MinInt64+record.EpochUnixMicro {
			return 0, record.ErrRange
		}
		return n - record.EpochUnixMicro, nil
	}
	return 0, wrongType(v, "a date")
}

func timestampOf(date, micros int64) (int64, error) {
	if record.Infinite(date) && micros == 0 {
		return date, nil
	}
	n := (date-epochUnixMilli)*1000 + micros
	if micros < 0 || micros > 999 || record.Infinite(n) || dateOf(n) != date { // the last catches overflow
		return 0, record.ErrRange
	}
	return n, nil
}

// readWithMicros reads a date and its companion, which holds the whole time
// again. One that names another millisecond is left over from before an
// application set the date, and does not count.
func (col *column) readWithMicros(dst []byte, date, companion bson.RawValue) ([]byte, error) {
	unixMicros, err := readInteger(companion)
	if err != nil {
		return nil, errors.New("field " + col.micros.path + " is not a 64-bit integer")
	}
	if n := unixMicros - record.EpochUnixMicro; date.Type == bson.TypeDateTime && dateOf(n) == int64Of(date) {
		return appendRowInt(dst, n), nil
	}
	return col.read(dst, date)
}

func readDays(v bson.RawValue) (int64, error) {
	if v.Type != bson.TypeDateTime {
		return 0, wrongType(v, "a date")
	}
	date := int64Of(v)
	days := date/millisPerDay - epochUnixMilli/millisPerDay
	switch {
	case record.Infinite(date):
		return date, nil
	case date%millisPerDay != 0:
		return 0, errors.New("the date is not at midnight UTC, and the column has no time of day")
	case !record.Int32.Holds(days):
		return 0, record.ErrRange
	}
	return days, nil
}
