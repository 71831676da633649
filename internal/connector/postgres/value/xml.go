package value

import "bytes"

// XML says where a type has xml, which the server prints without its first newline.
type XML struct {
	// Element is set for an array, and Fields for a composite, with nil for each that has none. With neither, the type is xml.
	Element *XML
	Fields  []*XML
}

// appendPadded appends the input that the server would print as text.
func (x *XML) appendPadded(dst, text []byte) []byte {
	if x == nil || !bytes.Contains(text, []byte("\n")) {
		return append(dst, text...)
	}
	if x.Element == nil && x.Fields == nil {
		if text[0] == '\n' {
			dst = append(dst, '\n')
		}
		return append(dst, text...)
	}
	// A part that has a newline is printed in quotes.
	for field, last := 0, byte(0); len(text) > 0; {
		length := 1
		if text[0] == ',' {
			field++
		}
		var part []byte
		if text[0] == '"' {
			part, length = quotedPart(text)
		}
		inner := x.Element
		if field < len(x.Fields) {
			inner = x.Fields[field]
		}
		if part != nil && (last == '(' || last == '{' || last == ',') {
			dst = appendQuoted(dst, inner.appendPadded(nil, part))
		} else {
			dst = append(dst, text[:length]...)
		}
		last, text = text[0], text[length:]
	}
	return dst
}

// quotedPart reads the quoted part at the start of text. It returns nil and all of text if that never ends.
func quotedPart(text []byte) (part []byte, length int) {
	for i := 1; i < len(text); i++ {
		if i+1 < len(text) && (text[i] == '\\' || text[i] == '"' && text[i+1] == '"') {
			i++
		} else if text[i] == '"' {
			return part, i + 1
		}
		part = append(part, text[i])
	}
	return nil, len(text)
}
