package shard

import (
	"bytes"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tidemark/tidemark/internal/engine/docstore/wire"
)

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
