package shard

import (
	"bytes"
	"encoding/binary"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tidemark/tidemark/internal/engine/lsm"
)

// found is what a key holds. The zero found is no document.
type found struct {
	document []byte
	// paged says that the document is in a page, whose own checksum has vouched for it.
	paged bool
	sum   uint64
	// vanished says that the key should have a document, and has none. It has a brand once the migration has been told.
	vanished bool
	brand    uint64
}

// foundIn takes a value of the document space apart. An empty one hides a page's document.
func foundIn(value []byte) found {
	switch {
	case len(value) == 0:
		return found{}
	case len(value) < checksumBytes:
		return found{document: []byte{}}
	case len(value) == checksumBytes:
		return found{vanished: true, brand: binary.BigEndian.Uint64(value)}
	}
	return found{document: value[checksumBytes:], sum: binary.BigEndian.Uint64(value)}
}

// check returns the checksum that the collection's sum counts for the document,
// and whether the document still has it.
func (f found) check(storedKey []byte) (sum uint64, sound bool) {
	actual := checksum(storedKey, f.document)
	if f.paged {
		return actual, true
	}
	return f.sum, f.sum == actual
}

// appendValue appends the value that the key has, or would have, in Pebble.
func (f found) appendValue(dst, storedKey []byte) []byte {
	if f.vanished {
		return binary.BigEndian.AppendUint64(dst, f.brand)
	}
	sum, _ := f.check(storedKey)
	return append(binary.BigEndian.AppendUint64(dst, sum), f.document...)
}

// finder reads documents by key. Keys in rising order cost the least.
type finder struct {
	written *lsm.Finder
	loaded  pageFinder
	// roll is opened by the first key that has no value in Pebble.
	roll    *pebble.Iterator
	rollKey []byte
}

func newFinder(from source) *finder {
	return &finder{written: from.NewFinder(), loaded: pageFinder{from: from}}
}

// find returns what a key holds, which lasts until the finder is used again.
func (f *finder) find(storedKey []byte) (found, error) {
	held, written, err := f.findWritten(storedKey)
	if written || err != nil {
		return held, err
	}
	document, err := f.loaded.find(storedKey)
	return found{document: document, paged: document != nil}, err
}

// findWritten is find, unless the key's page has the say.
func (f *finder) findWritten(storedKey []byte) (_ found, written bool, _ error) {
	value, written, err := f.written.Find(storedKey)
	if len(value) > 0 || err != nil {
		return foundIn(value), true, err
	}
	if f.roll == nil {
		if f.roll, err = rollSpace.all().iterate(f.loaded.from); err != nil {
			return found{}, false, err
		}
	}
	var entry []byte
	if f.rollKey = append(append(f.rollKey[:0], byte(rollSpace)), storedKey[1:]...); f.roll.SeekPrefixGE(f.rollKey) {
		entry = rollEntryAt(f.roll)
	}
	held, written := rollCall(written, entry)
	return held, written, f.roll.Error()
}

func (f *finder) close() error {
	err := errors.Join(f.written.Close(), f.loaded.close())
	if f.roll != nil {
		err = errors.Join(err, f.roll.Close())
	}
	return err
}

// documents visits the documents between two stored keys, as walk does keys.
// Unless withContent is set, it leaves the content out.
func (b bounds) documents(from source, withContent bool, visit func(storedKey []byte, f found) bool) (stoppedAt []byte, err error) {
	return b.holdings(from, withContent, func(storedKey []byte, f found) bool { return f.vanished || visit(storedKey, f) })
}

// holdings is documents, which also visits the keys of those that have vanished.
func (b bounds) holdings(from source, withContent bool, visit func(storedKey []byte, f found) bool) (stoppedAt []byte, err error) {
	if bytes.Compare(b.lower, b.upper) >= 0 {
		return nil, nil
	}
	loaded, err := newPageCursor(from, b, !withContent)
	if err != nil {
		return nil, err
	}
	written, err := b.iterateTwins(from, rollSpace)
	if err != nil {
		return nil, errors.Join(err, loaded.close())
	}
	stoppedAt, err = merge(written, loaded, withContent, visit)
	return stoppedAt, errors.Join(err, written.close(), loaded.close())
}

// merge visits what has been written since a load in place of what was loaded.
func merge(written *twinIterator, loaded *pageCursor, withContent bool, visit func([]byte, found) bool) (stoppedAt []byte, err error) {
	for moreLoaded := loaded.next(); (written.valid() || moreLoaded) && loaded.err == nil; {
		order := -1
		if !written.valid() {
			order = 1
		} else if moreLoaded {
			order = bytes.Compare(written.at().Key()[1:], loaded.key[1:])
		}
		key, f, held := loaded.key, found{document: loaded.document, paged: true}, true
		if order <= 0 {
			if key, f, held, err = writtenAt(written, withContent); err != nil {
				return nil, err
			}
		}
		if held && !visit(key, f) {
			return bytes.Clone(key), nil
		}
		if order >= 0 {
			moreLoaded = loaded.next()
		}
		if order <= 0 {
			written.next()
		}
	}
	return nil, nil
}

// writtenAt returns the key that a pass over the documents and the roll is at. Unless held is set, that only hides a page's document.
func writtenAt(written *twinIterator, withContent bool) (storedKey []byte, f found, held bool, err error) {
	if !written.inFirst {
		return documentSpace.of(written.second.Key()), found{vanished: true}, true, nil
	}
	switch value := written.first.LazyValue(); {
	case value.Len() == 0:
		var entry []byte
		if written.inSecond {
			entry = rollEntryAt(written.second)
		}
		f, _ = rollCall(true, entry)
		return written.first.Key(), f, f.vanished, nil
	case withContent || value.Len() == checksumBytes:
		var content []byte
		content, err = written.first.ValueAndErr()
		f = foundIn(content)
	}
	return written.first.Key(), f, true, err
}
