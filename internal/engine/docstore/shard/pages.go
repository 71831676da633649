package shard

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/zeebo/xxh3"

	"github.com/tidemark/tidemark/internal/engine/docstore/pagefiles"
	"github.com/tidemark/tidemark/internal/engine/docstore/wire"
)

const (
	// pageBytes bounds a page of several documents, and so what a read by key costs.
	pageBytes = 8 << 10
	// readAheadBytes of adjoining pages are read in one call.
	readAheadBytes  = 128 << 10
	pageHeaderBytes = 32
)

// page is a run of one load's items, where the raft log wrote them. The key
// ranges of a collection's pages never overlap.
type page struct {
	file             pagefiles.ID
	offset           int64
	bytes, documents int
	hash             uint64
	// name is the collection's, with its zero byte. first and last are documents' own keys.
	name, first, last []byte
}

func (p *page) appendValue(dst []byte) []byte {
	dst = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(dst, uint64(p.file)), uint64(p.offset))
	dst = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(dst, uint32(p.bytes)), uint32(p.documents))
	return append(binary.BigEndian.AppendUint64(dst, p.hash), p.first...)
}

// pageAt decodes the index entry that an iterator is at. Its keys last until that moves.
func pageAt(it *pebble.Iterator) (page, error) {
	value, err := it.ValueAndErr()
	if err != nil {
		return page{}, err
	}
	key := it.Key()
	prefix := bytes.IndexByte(key, 0) + 1
	if len(value) < pageHeaderBytes || prefix == 0 {
		return page{}, errors.New("the index of pages is damaged")
	}
	be := binary.BigEndian
	return page{
		file: pagefiles.ID(be.Uint64(value)), offset: int64(be.Uint64(value[8:])),
		bytes: int(be.Uint32(value[16:])), documents: int(be.Uint32(value[20:])), hash: be.Uint64(value[24:]),
		name: key[1:prefix], first: value[pageHeaderBytes:], last: key[prefix:],
	}, nil
}

// storedKey appends the key that one of the page's documents would have in Pebble.
func (p *page) storedKey(dst, key []byte) []byte {
	return append(append(append(dst, byte(documentSpace)), p.name...), key...)
}

// pagesFrom is the index from the first page that ends at or after a stored key.
func pagesFrom(storedKey []byte) bounds {
	return bounds{pageSpace.of(storedKey), pageSpace.all().upper}
}

// pageBuffer holds pages that have been read and checked.
type pageBuffer struct{ items wire.Items }

var pageBuffers = sync.Pool{New: func() any { return new(pageBuffer) }}

func (b *pageBuffer) release() {
	if cap(b.items) <= 2*readAheadBytes {
		pageBuffers.Put(b)
	}
}

// readPages reads adjoining pages. A page that is not as it was written stops
// the replica, as a block of Pebble's does, so that a sound one takes over.
func (s *store) readPages(into *pageBuffer, run ...page) error {
	first, last := &run[0], &run[len(run)-1]
	size := int(last.offset-first.offset) + last.bytes
	into.items = slices.Grow(into.items[:0], size)[:size]
	err := s.files.ReadAt(first.file, into.items, first.offset)
	for i := 0; i < len(run) && err == nil; i++ {
		if xxh3.Hash(into.items[run[i].offset-first.offset:][:run[i].bytes]) != run[i].hash {
			err = fmt.Errorf("the page at byte %d fails its checksum", run[i].offset)
		}
	}
	if err != nil {
		into.items, err = into.items[:0], fmt.Errorf("the stored documents in %s are damaged: %w", s.files.Path(first.file), err)
		s.fault.CompareAndSwap(nil, &err)
	}
	return err
}

// pageFinder reads loaded documents by key.
type pageFinder struct {
	from   source
	index  *pebble.Iterator
	buffer *pageBuffer
	// held is the page in buffer. rest is its items from the key that was last found.
	held page
	rest wire.Items
	seek []byte
}

// find returns nil if no page has the key. The document lasts until the next call.
func (f *pageFinder) find(storedKey []byte) (document []byte, err error) {
	if f.index == nil {
		if f.index, err = pageSpace.all().iterate(f.from); err != nil {
			return nil, err
		}
		f.buffer = pageBuffers.Get().(*pageBuffer)
	}
	if !f.held.covers(storedKey) {
		if found, err := f.fetch(storedKey); !found {
			return nil, err
		}
	}
	key := storedKey[1+len(f.held.name):]
	if item, _, _ := f.rest.Next(); bytes.Compare(item.Key, key) > 0 {
		f.rest = f.buffer.items
	}
	for {
		item, rest, err := f.rest.Next()
		if order := bytes.Compare(item.Key, key); err != nil || order > 0 {
			return nil, err
		} else if order == 0 {
			return item.Body, nil
		}
		f.rest = rest
	}
}

func (p *page) covers(storedKey []byte) bool {
	key, named := bytes.CutPrefix(storedKey[1:], p.name)
	return named && p.file != 0 && bytes.Compare(p.first, key) <= 0 && bytes.Compare(key, p.last) <= 0
}

// fetch reads the page that covers a key, if there is one.
func (f *pageFinder) fetch(storedKey []byte) (found bool, err error) {
	f.held, f.seek = page{}, append(append(f.seek[:0], byte(pageSpace)), storedKey[1:]...)
	if !f.index.SeekGE(f.seek) {
		return false, f.index.Error()
	}
	p, err := pageAt(f.index)
	if err != nil || !p.covers(storedKey) {
		return false, err
	}
	if err := f.from.stored().readPages(f.buffer, p); err != nil {
		return false, err
	}
	f.held, f.rest = p, f.buffer.items
	return true, nil
}

func (f *pageFinder) close() error {
	if f.index == nil {
		return nil
	}
	f.buffer.release()
	return f.index.Close()
}

// pageCursor passes over the loaded documents of a span, in order.
type pageCursor struct {
	store    *store
	span     bounds
	keysOnly bool
	index    *pebble.Iterator
	buffer   *pageBuffer
	rest     wire.Items
	run      []page
	prefix   int

	// key is the stored key that the cursor is at.
	key, document []byte
	err           error
}

func newPageCursor(from source, span bounds, keysOnly bool) (*pageCursor, error) {
	index, err := pagesFrom(span.lower).iterate(from)
	if err != nil {
		return nil, err
	}
	index.First()
	return &pageCursor{store: from.stored(), span: span, keysOnly: keysOnly, index: index, buffer: pageBuffers.Get().(*pageBuffer)}, nil
}

// next reports whether there is another document.
func (c *pageCursor) next() bool {
	for c.err == nil && (len(c.rest) > 0 || c.fill()) {
		var item wire.Item
		item, c.rest, c.err = c.rest.Next()
		if c.key, c.document = append(c.key[:c.prefix], item.Key...), item.Body; c.span.lower != nil && bytes.Compare(c.key, c.span.lower) < 0 {
			continue
		}
		c.span.lower = nil
		return c.err == nil && bytes.Compare(c.key, c.span.upper) < 0
	}
	return false
}

// fill reads the next pages, as far as they adjoin. Those are of one load.
func (c *pageCursor) fill() bool {
	c.run = c.run[:0]
	var first []byte
	for ; c.index.Valid(); c.index.Next() {
		var p page
		if p, c.err = pageAt(c.index); c.err != nil {
			return false
		}
		if first = p.storedKey(first[:0], p.first); bytes.Compare(first, c.span.upper) >= 0 || !c.adjoins(&p) {
			break
		}
		if c.key, c.prefix = p.storedKey(c.key[:0], nil), 1+len(p.name); c.keysOnly && p.documents == 1 {
			c.rest = c.buffer.items[:0].Append(wire.Item{Key: p.first})
			c.index.Next()
			return true
		}
		c.run = append(c.run, p)
	}
	if len(c.run) == 0 {
		return false
	}
	c.err = c.store.readPages(c.buffer, c.run...)
	c.rest = c.buffer.items
	return c.err == nil
}

func (c *pageCursor) adjoins(p *page) bool {
	if len(c.run) == 0 {
		return true
	}
	last := &c.run[len(c.run)-1]
	return !c.keysOnly && p.file == last.file && p.offset == last.offset+int64(last.bytes) && p.offset+int64(p.bytes)-c.run[0].offset <= readAheadBytes
}

func (c *pageCursor) close() error {
	c.buffer.release()
	return errors.Join(c.err, c.index.Close())
}
