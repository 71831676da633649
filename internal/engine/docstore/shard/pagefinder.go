package shard

import (
	"bytes"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tidemark/tidemark/internal/engine/docstore/wire"
)

// pageFinder reads loaded documents by key.
type pageFinder struct {
	from    source
	indexes [2]*pebble.Iterator
	buffer  *pageBuffer
	// held is the page in buffer. rest is its items from the key that was last found.
	held page
	rest wire.Items
	seek []byte
}

// find returns nil if no page has the key. The document lasts until the next call.
func (f *pageFinder) find(storedKey []byte) (document []byte, err error) {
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

// fetch reads the page that covers a key, if either copy of the index has one.
func (f *pageFinder) fetch(storedKey []byte) (found bool, err error) {
	f.held = page{}
	for i, index := range [...]space{pageSpace, sparePageSpace} {
		if f.indexes[i] == nil {
			if f.indexes[i], err = index.all().iterate(f.from); err != nil {
				return false, err
			}
		}
		var p page
		if f.seek = append(append(f.seek[:0], byte(index)), storedKey[1:]...); f.indexes[i].SeekGE(f.seek) {
			p, err = pageAt(f.indexes[i])
		}
		if err = errors.Join(err, f.indexes[i].Error()); err != nil {
			return false, err
		} else if p.covers(storedKey) {
			return f.hold(p)
		}
	}
	return false, nil
}

func (f *pageFinder) hold(p page) (bool, error) {
	if f.buffer == nil {
		f.buffer = pageBuffers.Get().(*pageBuffer)
	}
	if err := f.from.stored().readPages(f.buffer, p); err != nil {
		return false, err
	}
	f.held, f.rest = p, f.buffer.items
	return true, nil
}

func (f *pageFinder) close() (err error) {
	if f.buffer != nil {
		f.buffer.release()
	}
	for _, index := range f.indexes {
		if index != nil {
			err = errors.Join(err, index.Close())
		}
	}
	return err
}
