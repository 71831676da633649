package shard

import (
	"bytes"
	"errors"

	"github.com/tidemark/tidemark/internal/engine/docstore/wire"
)

// pageCursor passes over the loaded documents of a span, in order.
type pageCursor struct {
	store    *store
	span     bounds
	keysOnly bool
	index    *twinIterator
	buffer   *pageBuffer
	rest     wire.Items
	run      []page
	prefix   int

	// key is the stored key that the cursor is at.
	key, document []byte
	err           error
}

func newPageCursor(from source, span bounds, keysOnly bool) (*pageCursor, error) {
	index, err := pagesFrom(from, span.lower)
	if err != nil {
		return nil, err
	}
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
	for ; c.index.valid(); c.index.next() {
		var p page
		if p, c.err = pageAt(c.index.at()); c.err != nil {
			return false
		}
		if first = p.storedKey(first[:0], p.first); bytes.Compare(first, c.span.upper) >= 0 || !c.adjoins(&p) {
			break
		}
		if c.key, c.prefix = p.storedKey(c.key[:0], nil), 1+len(p.name); c.keysOnly && p.documents == 1 {
			c.rest = c.buffer.items[:0].Append(wire.Item{Key: p.first})
			c.index.next()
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
	return errors.Join(c.err, c.index.close())
}
