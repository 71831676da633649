package record

import (
	"bytes"
	"cmp"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// This file reads the types of the extension pgvector. They round each number, so an application seldom writes one as it is printed.

var sparseVector = regexp.MustCompile(`^\s*\{([^}]*)\}\s*/\s*(\d+)\s*$`)

const (
	maxDenseLength, maxSparseLength = 16000, 1_000_000_000
	// A half has 11 significant bits, and nothing finer than 2^-24.
	halfBits, finestHalf, maxHalf = 11, -24, 65504
)

// typeName returns the declared type's name without its schema.
func (d declaration) typeName() string { return d.head[strings.LastIndexByte(d.head, '.')+1:] }

// IsVector reports whether the values, or their elements, are of a type of pgvector's.
func (c *Column) IsVector() bool {
	if !c.HasLiterals() || c.Labels != nil {
		return false
	}
	name := c.declared().typeName()
	return name == "vector" || name == "halfvec" || name == "sparsevec"
}

// RewordVector returns a vector's text as PostgreSQL would print it. Any other text comes back as it was, with false.
func (c *Column) RewordVector(given []byte) (_ []byte, read bool) {
	d := c.declared()
	reword := rewordDense
	if d.typeName() == "sparsevec" {
		reword = rewordSparse
	}
	if printed, length := reword(given, d.typeName() == "halfvec"); length > 0 && (!d.sized || length == d.size) {
		return printed, true
	}
	return given, false
}

func rewordDense(given []byte, half bool) (printed []byte, length int) {
	numbers, opens := bytes.CutPrefix(trimBlanks(given), []byte("["))
	numbers, closes := bytes.CutSuffix(numbers, []byte("]"))
	if !opens || !closes {
		return nil, 0
	}
	printed = append(make([]byte, 0, len(given)), '[')
	for number := range bytes.SplitSeq(numbers, []byte(",")) {
		f, ok := readReal(number)
		if half {
			f = roundToHalf(f)
		}
		if length++; !ok || half && math.Abs(f) > maxHalf || length > maxDenseLength {
			return nil, 0
		}
		printed = append(appendReal(printed, f), ',')
	}
	return append(printed[:len(printed)-1], ']'), length
}

func rewordSparse(given []byte, _ bool) (printed []byte, length int) {
	parts := sparseVector.FindSubmatch(given)
	if parts == nil {
		return nil, 0
	}
	length, err := strconv.Atoi(string(parts[2]))
	if err != nil || length > maxSparseLength {
		return nil, 0
	}
	type entry struct {
		place int
		value float64
	}
	var entries []entry
	for pair := range bytes.SplitSeq(parts[1], []byte(",")) {
		if len(trimBlanks(parts[1])) == 0 {
			break
		}
		index, number, _ := bytes.Cut(pair, []byte(":"))
		place, err := strconv.Atoi(string(trimBlanks(index)))
		f, ok := readReal(number)
		if err != nil || !ok || place < 1 || place > length || f == 0 && bytes.ContainsAny(number, "123456789") || len(entries) == maxDenseLength {
			return nil, 0
		}
		entries = append(entries, entry{place, f})
	}
	slices.SortFunc(entries, func(a, b entry) int { return cmp.Compare(a.place, b.place) })
	printed = []byte("{")
	for i, e := range entries {
		if i > 0 && entries[i-1].place == e.place {
			return nil, 0
		} else if e.value != 0 {
			printed = append(appendReal(append(strconv.AppendInt(printed, int64(e.place), 10), ':'), e.value), ',')
		}
	}
	return strconv.AppendInt(append(bytes.TrimSuffix(printed, []byte(",")), "}/"...), int64(length), 10), length
}

func trimBlanks(text []byte) []byte { return bytes.Trim(text, " \t\n\r\v\f") }

// readReal reads a finite number in decimal, rounded to four bytes.
func readReal(text []byte) (float64, bool) {
	text = trimBlanks(text)
	f, err := strconv.ParseFloat(string(text), 32)
	return f, err == nil && len(bytes.Trim(text, "0123456789.eE+-")) == 0
}

func roundToHalf(f float64) float64 {
	_, exponent := math.Frexp(f)
	step := max(exponent-halfBits, finestHalf)
	return math.Ldexp(math.RoundToEven(math.Ldexp(f, -step)), step)
}

// appendReal prints a real as PostgreSQL does: with the fewest digits that are nearer to it than to its neighbours.
func appendReal(dst []byte, f float64) []byte {
	bits := 32
	// Go also takes digits that lie just halfway, and picks others beside a power of two.
	if fraction, _ := math.Frexp(math.Abs(f)); fraction == 0.5 || math.Abs(f) >= 1<<24 && math.Abs(f) < math.MaxFloat32 {
		f, bits = math.Copysign(fewestDigits(math.Abs(f)), f), 64
	}
	if size := float32(math.Abs(f)); size == 0 || size >= 1e-4 && size < 1e6 {
		return strconv.AppendFloat(dst, f, 'f', -1, bits)
	}
	return strconv.AppendFloat(dst, f, 'e', -1, bits)
}

// fewestDigits returns the shortest decimal that is strictly between the midpoints of a positive real and its neighbours.
func fewestDigits(f float64) float64 {
	low, high := (f+float64(math.Nextafter32(float32(f), 0)))/2, (f+float64(math.Nextafter32(float32(f), math.MaxFloat32)))/2
	for digits := 0; ; digits++ {
		for _, near := range []float64{f, (low + high) / 2} {
			if rounded, _ := strconv.ParseFloat(strconv.FormatFloat(near, 'e', digits, 64), 64); low < rounded && rounded < high {
				return rounded
			}
		}
	}
}
