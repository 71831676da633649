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
}

// foundIn takes a value of the document space apart. An empty one hides a page's document.
func foundIn(value []byte) found {
	switch {
	case len(value) == 0:
		return found{}
	case len(value) < checksumBytes:
		return found{document: []byte{}}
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

// appendValue appends the value that the document has, or would have, in Pebble.
func (f found) appendValue(dst, storedKey []byte) []byte {
	sum, _ := f.check(storedKey)
	return append(binary.BigEndian.AppendUint64(dst, sum), f.document...)
}

// finder reads documents by key. Keys in rising order cost the least.
type finder struct {
	written *lsm.Finder
	loaded  pageFinder
}

func newFinder(from source) *finder {
	return &finder{written: from.NewFinder(), loaded: pageFinder{from: from}}
}

// find returns what a key holds, which lasts until the finder is used again.
func (f *finder) find(storedKey []byte) (found, error) {
	value, written, err := f.written.Find(storedKey)
	if written || err != nil {
		return foundIn(value), err
	}
	document, err := f.loaded.find(storedKey)
	return found{document: document, paged: document != nil}, err
}

func (f *finder) close() error { return errors.Join(f.written.Close(), f.loaded.close()) }

// documents visits the documents between two stored keys, as walk does keys.
// Unless withContent is set, it leaves the content out.
func (b bounds) documents(from source, withContent bool, visit func(storedKey []byte, f found) bool) (stoppedAt []byte, err error) {
	if bytes.Compare(b.lower, b.upper) >= 0 {
		return nil, nil
	}
	loaded, err := newPageCursor(from, b, !withContent)
	if err != nil {
		return nil, err
	}
	written, err := b.iterate(from)
	if err != nil {
		return nil, errors.Join(err, loaded.close())
	}
	stoppedAt, err = merge(written, loaded, withContent, visit)
	return stoppedAt, errors.Join(err, written.Close(), loaded.close())
}

// merge visits what has been written since a load in place of what was loaded.
func merge(written *pebble.Iterator, loaded *pageCursor, withContent bool, visit func([]byte, found) bool) (stoppedAt []byte, err error) {
	for moreWritten, moreLoaded := written.First(), loaded.next(); (moreWritten || moreLoaded) && loaded.err == nil; {
		order := -1
		if !moreWritten {
			order = 1
		} else if moreLoaded {
			order = bytes.Compare(written.Key(), loaded.key)
		}
		if order > 0 {
			if !visit(loaded.key, found{document: loaded.document, paged: true}) {
				return bytes.Clone(loaded.key), nil
			}
		} else if value := written.LazyValue(); value.Len() > 0 {
			var f found
			if withContent {
				content, err := written.ValueAndErr()
				if err != nil {
					return nil, err
				}
				f = foundIn(content)
			}
			if !visit(written.Key(), f) {
				return bytes.Clone(written.Key()), nil
			}
		}
		if order >= 0 {
			moreLoaded = loaded.next()
		}
		if order <= 0 {
			moreWritten = written.NextPrefix() // Next would pass each old version of a hot key
		}
	}
	return nil, nil
}

// removeDocument removes a document, and leaves the tally to the caller.
func (u *update) removeDocument(s *slot) {
	if s.paged {
		u.set(s.storedKey, nil)
	} else {
		u.note(u.batch.Delete(s.storedKey, nil))
	}
}
