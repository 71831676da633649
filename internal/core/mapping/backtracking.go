package mapping

import (
	"math"
	"math/big"
	"regexp"
	"slices"
	"sort"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/tidemark/tidemark/internal/core/record"
)

// MongoDB's PCRE backtracks, and gives up after 200,000 steps from one place in a text. A validator then refuses
// the document, although it may be sound. So a pattern is only tried on a text that is too short for that.

const (
	// mostSteps leaves a margin under PCRE's limit.
	mostSteps = 150_000
	// stepCharacters count as one step when a repeat reads them. PCRE counts none, but takes its time over them.
	stepCharacters = 4096
	// longestText is the most characters that a document has room for.
	longestText = 16 << 20
)

// patternPart matches one part of a pattern of record.OpMatches. Its groups are an atom, its repeat, and the numbers in that.
var patternPart = regexp.MustCompile(`\(\?s\)|\\z|\)\??|[(|^]|(\\.|\[[^]]*]|.)([*+?]|\{(\d+)(?:,(\d*))?})?`)

// ending is what is left of a pattern from some place on.
type ending struct {
	// first has a bit for each ASCII character that it can begin with, and one for all others.
	first *big.Int
	// steps bounds those that PCRE takes to try it on a text of some length.
	steps func(length float64) float64
}

// or is the choice between two endings.
func (e ending) or(other ending) ending {
	return ending{new(big.Int).Or(e.first, other.first), func(n float64) float64 { return 1 + e.steps(n) + other.steps(n) }}
}

// tamed returns a pattern that matches the same texts, and the length up to which PCRE is sure to decide it.
// A repeat is made possessive where nothing that follows could take a character from it.
func tamed(pattern string) (same string, length int) {
	// A group is read from its end: after is what follows it, and branches is the choice of those that have been read.
	type group struct{ after, branches ending }
	never := ending{new(big.Int), func(float64) float64 { return 0 }}
	rest := never // The end costs no step, and takes no character.
	groups := []group{{rest, never}}
	for _, part := range slices.Backward(patternPart.FindAllStringSubmatch(pattern, -1)) {
		text, inner := part[0], &groups[len(groups)-1]
		switch {
		case text == ")":
			groups = append(groups, group{rest, never})
		case text == ")?":
			groups = append(groups, group{rest, rest.or(never)})
		case text == "|":
			inner.branches, rest = inner.branches.or(rest), inner.after
		case text == "(":
			rest, groups = inner.branches.or(rest).remembered(), groups[:len(groups)-1]
		case part[1] != "":
			least, spare := repeats(part)
			takes, after, most := charactersOf(part[1]), rest, least+spare
			if spare > 0 && new(big.Int).And(takes, after.first).Sign() == 0 {
				text, spare = text+"+", 0
			}
			if least == 0 {
				takes.Or(takes, after.first)
			}
			rest = ending{takes, func(n float64) float64 {
				if spare == 0 {
					return min(most, n)/stepCharacters + after.steps(n)
				}
				return min(most, n)/stepCharacters + (1+min(spare, n))*(1+after.steps(n))
			}}.remembered()
		}
		same = text + same
	}
	whole := groups[0].branches.or(rest)
	return same, sort.Search(longestText+1, func(n int) bool { return whole.steps(float64(n)) > mostSteps }) - 1
}

// remembered counts the steps once for a length, although each branch before it asks.
func (e ending) remembered() ending {
	length, steps := -1.0, 0.0
	return ending{e.first, func(n float64) float64 {
		if n != length {
			length, steps = n, e.steps(n)
		}
		return steps
	}}
}

// repeats returns how often an atom must match, and how much more often it may.
func repeats(part []string) (least, spare float64) {
	number := func(digits string, none float64) float64 {
		if n, err := strconv.Atoi(digits); err == nil {
			return float64(n)
		}
		return none
	}
	switch least = number(part[3], 1); {
	case part[2] == "?":
		return 0, 1
	case part[2] == "*":
		return 0, math.Inf(1)
	case part[2] == "+" || strings.Contains(part[2], ","):
		return least, number(part[4], math.Inf(1)) - least
	}
	return least, 0
}

// charactersOf returns those that an atom matches, as ending.first has them. Atoms name only ASCII.
func charactersOf(atom string) *big.Int {
	set, matcher := new(big.Int), regexp.MustCompile("(?s)"+atom)
	for c := range utf8.RuneSelf + 1 {
		if matcher.MatchString(string(rune(c))) {
			set.SetBit(set, c, 1)
		}
	}
	return set
}

// matches compiles a record.OpMatches. A text that is too long for its pattern leaves the check unjudged.
func (k *compiler) matches(e record.Expr, text any) any {
	pattern, length := tamed(string(e.Operands[1].Value))
	if k.longest(e.Operands[0]) > length {
		k.unsure = append(k.unsure, unlessNull(op("$gt", op("$strLenCP", "$$a"), length), text))
	}
	return unlessNull(search("$regexMatch", "$$a", pattern), text)
}

// longest bounds the characters of a text.
func (k *compiler) longest(e record.Expr) (length int) {
	if e.Op == record.OpColumn {
		if most, bounded := k.column(e).MaxLength(); bounded {
			return most
		}
		return longestText
	}
	for _, operand := range e.Operands {
		length += k.longest(operand)
	}
	return min(length+len(e.Value), longestText)
}
