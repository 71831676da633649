package record

import (
	"bytes"
	"encoding/binary"
	"slices"
	"unicode/utf8"
)

// This file picks the values of which only PostgreSQL can say whether it takes them, and how it stores them.

// SafeIndexBytes is a size up to which every entry fits in an index. Above it, that depends on how the entry compresses.
const SafeIndexBytes = 2000

// HasLiterals reports whether the values, or their elements, are the source's own text.
func (c *Column) HasLiterals() bool { return c.Type == Literal || c.Element == Literal }

// Doubts reports whether a value is one that only PostgreSQL reads. If it is not written, it is a key to look for.
func (t *Table) Doubts(c *Column, v Value, written bool) (doubts bool) {
	if !c.HasLiterals() && (t.Encoding == "" || !written) {
		return false
	}
	_ = c.eachScalar(v, func(c *Column, v Value) error {
		doubts = doubts || v.State == Present && (written && t.Encoding != "" && c.Type.isText() && !IsASCII(v.Bytes) || t.doubtsLiteral(c, v.Bytes, written))
		return nil
	})
	return doubts
}

func (t Type) isText() bool { return t == Text || t == Literal || t == JSON || t == JSONB }

// IsASCII reports whether text is the same in every encoding of a server.
func IsASCII(text []byte) bool {
	const topBits = 0x8080808080808080
	for len(text) >= 8 && binary.LittleEndian.Uint64(text)&topBits == 0 {
		text = text[8:]
	}
	return !slices.ContainsFunc(text, func(b byte) bool { return b >= utf8.RuneSelf })
}

func (t *Table) doubtsLiteral(c *Column, text []byte, written bool) bool {
	if c.Type != Literal || c.Labels != nil {
		return false
	} else if c.IsVector() {
		printed, read := c.RewordVector(text)
		return !read || !bytes.Equal(printed, text)
	}
	switch c.declared().typeName() {
	case "citext":
		return false
	case "ltree": // it is printed as it was given, if it is taken
		return written
	case "money":
		return !dollarLocales.MatchString(t.MoneyLocale) || !bytes.Equal(printMoney(text), text) || len(text) == 0
	}
	_, known := c.PrintedAs()
	return !known || c.checkPrinted(text) != nil
}

// indexed returns the columns of each index's entries. Those of the indexes that the table has no words for count as one.
func (t *Table) indexed() [][]int {
	entries := [][]int{t.Key, nil}
	for i, c := range t.Columns {
		if c.InOtherIndex {
			entries[1] = append(entries[1], i)
		}
	}
	for _, ix := range t.Indexes {
		if !ix.Declared {
			entries = append(entries, ix.Columns)
		}
	}
	return entries
}

// MayOverfillIndex reports whether a write that makes a whole row of old gives an index so much that PostgreSQL may refuse it.
func (t *Table) MayOverfillIndex(old, row Row) bool {
	if len(row) <= SafeIndexBytes {
		return false
	}
	values, changed := row.Values(nil, len(t.Columns)), t.changes(old, row)
	for _, columns := range t.indexed() {
		size := 0
		for _, i := range columns {
			size += len(values[i].Bytes)
		}
		if size > SafeIndexBytes && slices.ContainsFunc(columns, changed) {
			return true
		}
	}
	return false
}
