package rules

import (
	"bytes"
	"strconv"
	"strings"

	"github.com/tidemark/tidemark/internal/connector/postgres/value"
	"github.com/tidemark/tidemark/internal/core/record"
)

// probes differ in their length and at both ends, so that the texts made from
// them share nothing but what the default adds, padding left out.
var probes = []int64{1, 2, 93, 924, 92_345, 9_234_567, 923_456_789_123_456_789}

// invert returns the reverse of a default, given its text for some probes, or
// nil. It knows a×n + b, and n in decimal or hexadecimal between other text.
func invert(codec value.Codec, samples map[int64]string) func(record.Value) (int64, bool) {
	if factor, err := strconv.ParseInt(samples[factorKey], 10, 64); err == nil {
		least, _ := strconv.ParseInt(samples[leastKey], 10, 64) // It comes with the factor.
		return invertDated(codec, factor, least)
	} else if codec.Type != record.Text {
		return invertLine(codec, samples)
	}
	prefix, suffix := samples[1], samples[1]
	for _, text := range samples {
		for !strings.HasPrefix(text, prefix) {
			prefix = prefix[:len(prefix)-1]
		}
		for !strings.HasSuffix(text, suffix) {
			suffix = suffix[1:]
		}
	}
	for _, base := range []int{10, 16} {
		number := template{prefix, strings.TrimRight(suffix, " "), base}.number
		recovers := func(probe int64) bool {
			n, ok := number(record.TextValue(samples[probe]))
			return ok && n == probe
		}
		if recovers(1) && recovers(93) {
			return number
		}
	}
	return invertLine(codec, samples)
}

func invertLine(codec value.Codec, samples map[int64]string) func(record.Value) (int64, bool) {
	at := func(probe int64) (int64, bool) {
		return value.Codec{Type: record.Decimal}.Integer(record.TextValue(samples[probe]))
	}
	first, hasFirst := at(1)
	second, hasSecond := at(2)
	slope := second - first
	if !hasFirst || !hasSecond || slope == 0 {
		return nil
	}
	for _, probe := range probes {
		if y, ok := at(probe); ok && y != first+(probe-1)*slope {
			return nil
		}
	}
	return func(v record.Value) (int64, bool) {
		y, ok := codec.Integer(v)
		rise := y - first
		return 1 + rise/slope, ok && rise < y == (first > 0) // unless it overflowed
	}
}

// template is a number between two texts. Their digits may be any, since they are often a date.
type template struct {
	prefix, suffix string
	base           int
}

func (t template) number(v record.Value) (int64, bool) {
	text := bytes.TrimRight(v.Bytes, " ")
	end := len(text) - len(t.suffix)
	if end < len(t.prefix) || !resembles(text, t.prefix) || !resembles(text[end:], t.suffix) {
		return 0, false
	}
	n, err := strconv.ParseInt(string(bytes.TrimLeft(text[len(t.prefix):end], " ")), t.base, 64)
	return n, err == nil
}

func resembles(text []byte, start string) bool {
	isDigit := func(b byte) bool { return '0' <= b && b <= '9' }
	for i := range len(start) {
		if text[i] != start[i] && (!isDigit(text[i]) || !isDigit(start[i])) {
			return false
		}
	}
	return true
}
