package fields

import (
	"bytes"
	"slices"

	"github.com/zeebo/xxh3"
	"go.mongodb.org/mongo-driver/v2/x/bsonx/bsoncore"

	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// Rules say which fields of a document are not simply as a write has them, since they depend on the document before it.
// Each is a kind, the paths of its fields and those of their inputs.
type Rules record.Pack

// The kinds of rule. Their numbers are stored.
const (
	kept = iota
	derived
	derivedUnlessTrusted
	expected
)

func (r Rules) with(kind byte, paths, inputs []string) Rules {
	pack := func(paths []string) (packed record.Pack) {
		for _, path := range paths {
			packed = packed.Append([]byte(path))
		}
		return packed
	}
	return Rules(record.Pack(r).Append([]byte{kind}).Append(pack(paths)).Append(pack(inputs)))
}

// Keep adds the rule that some fields stay as they were.
func (r Rules) Keep(paths []string) Rules { return r.with(kept, paths, nil) }

// Derive adds the rule for a value that is computed from some inputs elsewhere. If none of them changes, it stays unless it was null.
// If one does and the value does not, it becomes null. Given says that the write has the value, which may then be trusted.
func (r Rules) Derive(paths, inputs []string, given bool) Rules {
	if given {
		return r.with(derivedUnlessTrusted, paths, inputs)
	}
	return r.with(derived, paths, inputs)
}

// Expect returns the one rule of a write that its caller has worked out from a document. Over any other it is refused with side.ErrBlocked.
func Expect(old []byte) Rules {
	digest := xxh3.Hash128(old).Bytes()
	return Rules(record.Pack(nil).Append([]byte{expected}).Append(digest[:]))
}

// Amend returns what the rules make of the document that a write has put in the place of old. Null and absent are alike to them.
func (r Rules) Amend(old, document []byte, trusted bool) ([]byte, error) {
	if kind, _, _ := record.Pack(r).Next(); bytes.Equal(kind, []byte{expected}) {
		if !bytes.Equal(r, Expect(old)) {
			return nil, side.ErrBlocked
		}
		return document, nil
	}
	before, damage := parse(old)
	if old == nil || damage != nil {
		return document, nil //nolint:nilerr // a put writes over anything
	}
	after, err := parse(document)
	for rest := record.Pack(r); len(rest) > 0 && err == nil; {
		var kind, paths, inputs []byte
		if kind, rest, err = rest.Next(); err == nil {
			paths, inputs, rest, err = rest.NextPair()
		}
		if err != nil || len(kind) != 1 || kind[0] > derivedUnlessTrusted {
			return nil, errMalformed
		}
		switch {
		case kind[0] == derivedUnlessTrusted && trusted:
		case kind[0] == kept || alike(before, after, inputs) && !alike(before, nil, paths):
			after, err = copyFields(after, before, paths)
		case !alike(before, after, inputs) && alike(before, after, paths):
			after, err = copyFields(after, nil, paths)
		}
	}
	if err != nil {
		return nil, err
	}
	return build(after), nil
}

// unpack lists the paths of a pack, up to any that is malformed.
func unpack(paths record.Pack) (list [][]byte) {
	for path, rest, err := paths.Next(); err == nil; path, rest, err = rest.Next() {
		list = append(list, path)
	}
	return list
}

func alike(a, b []field, paths record.Pack) bool {
	return !slices.ContainsFunc(unpack(paths), func(path []byte) bool { return !sameAt(a, b, path) })
}

func sameAt(a, b []field, path []byte) bool {
	first, _ := find(a, path)
	second, _ := find(b, path)
	return first.Type == second.Type && bytes.Equal(first.Data, second.Data)
}

func copyFields(to, from []field, paths record.Pack) (_ []field, err error) {
	for _, path := range unpack(paths) {
		if value, _ := find(from, path); err == nil && !sameAt(to, from, path) {
			to, err = edit(to, path, func(v *bsoncore.Value) error { *v = value; return nil })
		}
	}
	return to, err
}
