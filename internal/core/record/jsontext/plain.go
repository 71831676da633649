package jsontext

import "encoding/binary"

// IsPlain reports whether text is printable ASCII that needs no escape. It looks at eight bytes at a time.
func IsPlain(text []byte) bool {
	if len(text) < 8 {
		word := uint64(eachByte * ' ')
		for _, c := range text {
			word = word<<8 | uint64(c)
		}
		return isPlainWord(word)
	}
	for rest := text; len(rest) > 8; rest = rest[8:] {
		if !isPlainWord(binary.LittleEndian.Uint64(rest)) {
			return false
		}
	}
	return isPlainWord(binary.LittleEndian.Uint64(text[len(text)-8:]))
}

const eachByte = 0x0101010101010101

// isPlainWord goes by the top bits: a subtraction sets one in the first ASCII byte that is too small for it.
func isPlainWord(w uint64) bool {
	return (w|(w-eachByte*' ')|((w^eachByte*'"')-eachByte)|((w^eachByte*'\\')-eachByte))&(eachByte*0x80) == 0
}
