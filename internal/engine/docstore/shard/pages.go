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

var errPageSum = errors.New("fails its checksum")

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
	return decodePage(it.Key(), value)
}

func decodePage(key, value []byte) (page, error) {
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

// pagesFrom passes over both copies of the index, from the first page that ends at or after a stored key.
func pagesFrom(from pebble.Reader, storedKey []byte) (*twinIterator, error) {
	return bounds{pageSpace.of(storedKey), pageSpace.all().upper}.iterateTwins(from, sparePageSpace)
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
// the replica, as a block of Pebble's does, until its files have been replaced.
func (s *store) readPages(into *pageBuffer, run ...page) error {
	first, last := &run[0], &run[len(run)-1]
	size := int(last.offset-first.offset) + last.bytes
	into.items = slices.Grow(into.items[:0], size)[:size]
	err := s.files.ReadAt(first.file, into.items, first.offset)
	for i := 0; i < len(run) && err == nil; i++ {
		if xxh3.Hash(into.items[run[i].offset-first.offset:][:run[i].bytes]) != run[i].hash {
			err = fmt.Errorf("the page at byte %d %w", run[i].offset, errPageSum)
		}
	}
	if err != nil {
		into.items, err = into.items[:0], s.damaged(fmt.Errorf("%s: %w", s.files.Path(first.file), err))
	}
	return err
}

func (p *page) covers(storedKey []byte) bool {
	key, named := bytes.CutPrefix(storedKey[1:], p.name)
	return named && p.file != 0 && bytes.Compare(p.first, key) <= 0 && bytes.Compare(key, p.last) <= 0
}

// eachPage visits the pages that reach between two stored keys, until visit returns false.
func eachPage(from pebble.Reader, span bounds, visit func(*page) (bool, error)) (err error) {
	index, err := pagesFrom(from, span.lower)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, index.close()) }()
	var first []byte
	var p page
	for ; index.valid(); index.next() {
		if p, err = pageAt(index.at()); err != nil {
			return err
		}
		if first = p.storedKey(first[:0], p.first); bytes.Compare(first, span.upper) >= 0 {
			return nil
		}
		if more, err := visit(&p); !more || err != nil {
			return err
		}
	}
	return nil
}
