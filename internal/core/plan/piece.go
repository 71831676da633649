package plan

import (
	"encoding/json"
	"fmt"
	"iter"
	"unicode/utf8"

	"github.com/tidemark/tidemark/internal/core/record/jsontext"
)

const (
	// Values of up to wholeBytes fit in one call to a control node. So does a piece, however it is escaped.
	wholeBytes = 24 << 20
	pieceBytes = 4 << 20
)

// Piece says which part of a row's values an entry has, counting from 1. It is zero if the entry has them whole.
type Piece struct {
	Part  int `json:"part,omitempty"`
	Parts int `json:"parts,omitempty"`
}

// Label is empty for values that are whole.
func (p Piece) Label() string {
	if p.Parts == 0 {
		return ""
	}
	return fmt.Sprintf("(part %d of %d)", p.Part, p.Parts)
}

// Pieces gives values as they are or, if they are too large for that, as strings that join up to their text.
func Pieces(values json.RawMessage) iter.Seq2[Piece, json.RawMessage] {
	return func(yield func(Piece, json.RawMessage) bool) {
		if len(values) <= wholeBytes {
			yield(Piece{}, values)
			return
		}
		var parts [][]byte
		for rest := values; len(rest) > 0; {
			end := min(len(rest), pieceBytes)
			for end < len(rest) && !utf8.RuneStart(rest[end]) {
				end++
			}
			parts, rest = append(parts, rest[:end]), rest[end:]
		}
		for i, part := range parts {
			if !yield(Piece{i + 1, len(parts)}, jsontext.AppendQuoted(nil, part)) {
				return
			}
		}
	}
}
