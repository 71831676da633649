package lsm

import (
	"bytes"
	"slices"
	"sort"
)

// Range is the keys from From up to, but not including, To. An empty To is no limit.
type Range struct {
	From []byte `json:"from,omitempty"`
	To   []byte `json:"to,omitempty"`
}

func (r Range) endsAfter(key []byte) bool { return len(r.To) == 0 || bytes.Compare(key, r.To) < 0 }

// Ranges are in order, and do not overlap. Their methods leave them as they are.
type Ranges []Range

// from returns the ranges that end after a key.
func (rs Ranges) from(key []byte) Ranges {
	return rs[sort.Search(len(rs), func(i int) bool { return rs[i].endsAfter(key) }):]
}

// Has reports whether a key is in a range.
func (rs Ranges) Has(key []byte) bool {
	rest := rs.from(key)
	return len(rest) > 0 && bytes.Compare(rest[0].From, key) <= 0
}

// Join returns the keys of both, with ranges that touch made one.
func (rs Ranges) Join(more ...Range) (joined Ranges) {
	all := slices.Concat(rs, more)
	slices.SortFunc(all, func(a, b Range) int { return bytes.Compare(a.From, b.From) })
	for _, r := range all {
		last := len(joined) - 1
		if last < 0 || !joined[last].endsAfter(r.From) && !bytes.Equal(joined[last].To, r.From) {
			joined = append(joined, r)
		} else if len(joined[last].To) > 0 && r.endsAfter(joined[last].To) {
			joined[last].To = r.To
		}
	}
	return joined
}

// Within returns the parts that lie in a range.
func (rs Ranges) Within(bounds Range) (parts Ranges) {
	for _, r := range rs.from(bounds.From) {
		if !bounds.endsAfter(r.From) {
			break
		}
		if bytes.Compare(r.From, bounds.From) < 0 {
			r.From = bounds.From
		}
		if len(bounds.To) > 0 && r.endsAfter(bounds.To) {
			r.To = bounds.To
		}
		parts = append(parts, r)
	}
	return parts
}

// Without returns the parts that lie outside a range.
func (rs Ranges) Without(gap Range) (parts Ranges) {
	if len(gap.From) > 0 {
		parts = rs.Within(Range{To: gap.From})
	}
	if len(gap.To) > 0 {
		parts = append(parts, rs.Within(Range{From: gap.To})...)
	}
	return parts
}
