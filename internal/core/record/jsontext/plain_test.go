package jsontext

import (
	"bytes"
	"testing"
)

func TestEveryByteIsJudgedInEveryPlace(t *testing.T) {
	for size := range 26 {
		for at := range size {
			for c := range 256 {
				text := bytes.Repeat([]byte{" #]\x7f"[size%4]}, size)
				if text[at] = byte(c); IsPlain(text) != (c < 0x80 && len(AppendEscaped(nil, text)) == size) {
					t.Fatalf("%q is misjudged", text)
				}
			}
		}
	}
}
