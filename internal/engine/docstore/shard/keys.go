package shard

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/zeebo/xxh3"

	"github.com/tidemark/tidemark/internal/core/side"
	pb "github.com/tidemark/tidemark/internal/engine/docstore/docstorepb"
	"github.com/tidemark/tidemark/internal/engine/docstore/wire"
)

const (
	// formatVersion is that of commands, of snapshots, and of the first stored state. Version 2 added pages.
	formatVersion = 1
	// rolledVersion is that of stored state whose roll is complete.
	rolledVersion = 3
)

// space is the first byte of a key.
type space byte

const (
	depositSpace    space = 'b'
	changeSpace     space = 'c'
	documentSpace   space = 'd'
	gapSpace        space = 'g'
	migrationSpace  space = 'i'
	epochSpace      space = 'j'
	collectionSpace space = 'k'
	markSpace       space = 'm'
	pageSpace       space = 'p'
	sparePageSpace  space = 'q'
	rollSpace       space = 'r'
	tallySpace      space = 's'
	intentSpace     space = 't'
	cursorSpace     space = 'u'
	decisionSpace   space = 'v'
	adoptedSpace    space = 'w'
	damageSpace     space = 'x'
	taintSpace      space = 'y'
	progressSpace   space = 'z'
)

func (s space) first() []byte { return []byte{byte(s)} }

func (s space) all() bounds { return bounds{s.first(), (s + 1).first()} }

func (s space) key(collection string, key []byte) []byte {
	return appendKey(make([]byte, 0, 2+len(collection)+len(key)), s, collection, key)
}

func appendKey[Name string | []byte](dst []byte, s space, collection Name, key []byte) []byte {
	return append(append(append(append(dst, byte(s)), collection...), 0), key...)
}

func (s space) txn(id wire.TxnID) []byte { return append(s.first(), id[:]...) }

// of returns the key in this space for a key of the same shape in another.
func (s space) of(key []byte) []byte { return append(s.first(), key[1:]...) }

// prefixBytes is where a document's own key starts in a stored key.
func prefixBytes(collection string) int { return len(collection) + 2 }

// bounds is the stored keys from lower up to, but not including, upper.
type bounds struct{ lower, upper []byte }

func (s space) span(span *pb.Span) bounds {
	b := bounds{s.key(span.GetCollection(), span.GetFrom()), s.key(span.GetCollection(), span.GetTo())}
	if len(span.GetTo()) == 0 {
		b.upper[len(b.upper)-1] = 1
	}
	return b
}

func (s space) whole(collection string) bounds { return s.span(&pb.Span{Collection: collection}) }

func changeKey(p side.Position) []byte {
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(changeSpace.first(), p.Commit), p.Index)
}

func cursorKey(lane side.Lane) []byte {
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(cursorSpace.first(), uint32(lane.Stream)), uint32(lane.Index))
}

// successor returns the least key after key.
func successor(key []byte) []byte { return append(bytes.Clone(key), 0) }

func checkName(collection string) error {
	if collection == "" || strings.IndexByte(collection, 0) >= 0 {
		return fmt.Errorf("%w: %q is no name for a collection", side.ErrInvalid, collection)
	}
	return nil
}

const checksumBytes = 8

func checksum(storedKey, document []byte) uint64 {
	return xxh3.HashSeed(document, xxh3.Hash(storedKey))
}

// get returns a copy of a key's value, or nil if it has none.
func get(r pebble.Reader, key []byte) ([]byte, error) {
	value, closer, err := r.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer closer.Close()
	return append([]byte{}, value...), nil
}

// getStruct reads a fixed-size value, and leaves it alone if the key has none.
func getStruct(r pebble.Reader, key []byte, into any) error {
	value, err := get(r, key)
	if value != nil {
		_, err = binary.Decode(value, binary.BigEndian, into)
	}
	return err
}

func (b bounds) iterate(r pebble.Reader) (*pebble.Iterator, error) {
	return r.NewIter(&pebble.IterOptions{LowerBound: b.lower, UpperBound: b.upper, UseL6Filters: true})
}

// walk visits the keys in order until visit returns false, and returns the key
// that it did so for. The value is nil unless withValues is set. Neither
// outlives the visit.
func (b bounds) walk(r pebble.Reader, withValues bool, visit func(key, value []byte) bool) (stoppedAt []byte, err error) {
	if bytes.Compare(b.lower, b.upper) >= 0 {
		return nil, nil
	}
	it, err := b.iterate(r)
	if err != nil {
		return nil, err
	}
	// Next would step through every old version of a cursor or a hot key.
	for ok := it.First(); ok; ok = it.NextPrefix() {
		var value []byte
		if withValues {
			if value, err = it.ValueAndErr(); err != nil {
				break
			}
		}
		if !visit(it.Key(), value) {
			stoppedAt = bytes.Clone(it.Key())
			break
		}
	}
	return stoppedAt, errors.Join(err, it.Close())
}

func (b bounds) occupied(r pebble.Reader) (bool, error) {
	first, err := b.walk(r, false, func(_, _ []byte) bool { return false })
	return first != nil, err
}
