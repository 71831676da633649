package shard

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"

	"github.com/zeebo/xxh3"

	"github.com/tidemark/tidemark/internal/core/side"
	pb "github.com/tidemark/tidemark/internal/engine/docstore/docstorepb"
	"github.com/tidemark/tidemark/internal/engine/docstore/fields"
	"github.com/tidemark/tidemark/internal/engine/docstore/pagefiles"
	"github.com/tidemark/tidemark/internal/engine/docstore/wire"
	"github.com/tidemark/tidemark/internal/engine/lsm"
)

// load stores the rows that replay has not written. Their items start at
// itemsAt in the command, unless that is 0. As a rule they stay there, and only their pages are noted.
func (u *update) load(load *pb.Load, itemsAt int) error {
	if err := u.control.requireStandby(); err != nil {
		return err
	}
	declared, err := u.control.migrated(load.Collection)
	if err != nil {
		return err
	}
	switch u.tally(declared.Name).Gate.Compare(side.Gate{Generation: load.Generation, Step: side.GateOpen}) {
	case 1:
		return side.ErrGateClosed
	case -1:
		return side.ErrLostData
	}
	span, repeats, err := u.checkLoad(declared, load.Items)
	if err != nil || span.From == nil {
		return err
	}
	l := loader{update: u, name: declared.Name, total: u.tally(declared.Name), key: documentSpace.key(declared.Name, nil)}
	if l.written.Iterator, err = documentSpace.span(span).iterate(u.shard.db); err != nil {
		return err
	}
	defer func() { u.note(l.written.Close()) }()
	if l.marks.Iterator, err = markSpace.span(span).iterate(u.shard.db); err != nil {
		return err
	}
	defer func() { u.note(l.marks.Close()) }()
	overlaps := false
	if err := eachPage(u.shard.db, documentSpace.span(span), func(*page) (bool, error) { overlaps = true; return false, nil }); err != nil {
		return err
	}
	if itemsAt > 0 && !repeats && !overlaps {
		if file, offset := u.shard.linkCommand(u.progress.Applied); file != 0 {
			return l.keepInPlace(load.Items, page{file: file, offset: offset + int64(itemsAt)})
		}
	}
	return l.copyRows(load.Items)
}

// checkLoad returns the span of a load's keys, and whether any comes twice.
func (u *update) checkLoad(declared *collection, items wire.Items) (span *pb.Span, repeats bool, err error) {
	span = &pb.Span{Collection: declared.Name}
	for len(items) > 0 {
		var row wire.Item
		if row, items, err = items.Next(); err != nil {
			return nil, false, fmt.Errorf("%w: %w", side.ErrInvalid, err)
		}
		order := bytes.Compare(span.To, row.Key)
		if order > 0 {
			return nil, false, fmt.Errorf("%w: a load's keys are out of order", side.ErrInvalid)
		}
		if err := errors.Join(u.shard.place.checkKey(declared, row.Key), checkDocument(row.Body)); err != nil {
			return nil, false, err
		}
		if span.To, repeats = row.Key, repeats || order == 0; span.From == nil {
			span.From = row.Key
		}
	}
	span.To = successor(span.To)
	return span, repeats, nil
}

// linkCommand returns the file and offset of a command's bytes, or no file if
// they cannot stay there: the log may be on another file system.
func (s *Shard) linkCommand(index uint64) (file pagefiles.ID, offset int64) {
	if s.locate == nil {
		return 0, 0
	}
	at, err := s.locate(index)
	if err == nil {
		file, err = s.db.files.Link(at.Segment)
	}
	if err != nil {
		s.warnUnlinked.Do(func() { slog.Warn("loads are written twice, because the log's files cannot be linked", "error", err) })
	}
	return file, at.Offset
}

// loader merges one load's rows with what is stored in their span.
type loader struct {
	*update
	name           string
	total          *tally
	written, marks lsm.Stepper
	// key is the stored key of the row at hand.
	key []byte
}

func (l *loader) moveTo(key []byte) { l.key = append(l.key[:prefixBytes(l.name)], key...) }

// mark returns the marker or the stub under the key at hand, or nil.
func (l *loader) mark() ([]byte, error) {
	l.key[0] = byte(markSpace)
	marked := l.marks.Has(l.key)
	if l.key[0] = byte(documentSpace); !marked {
		return nil, nil
	}
	stub, err := l.marks.ValueAndErr()
	return append([]byte{}, stub...), err
}

// storeMarked stores a row under a stub, and discards one under a marker.
func (l *loader) storeMarked(document, mark []byte) (err error) {
	if len(mark) == 0 {
		l.result.Discarded++
	} else if document, err = fields.Set(document, mark); err == nil {
		l.addDocument(l.total, l.key, document)
		l.enrol(l.key)
	}
	return err
}

// keepInPlace cuts items that start at p into pages. A row that must be
// discarded or completed stays in its page too, hidden by a key in Pebble.
func (l *loader) keepInPlace(items wire.Items, p page) error {
	var key, value []byte
	notePage := func() {
		p.hash = xxh3.Hash(items[:p.bytes])
		key, value = appendKey(key[:0], pageSpace, l.name, p.last), p.appendValue(value[:0])
		l.set(key, value)
		key[0] = byte(sparePageSpace)
		l.set(key, value)
		items, p = items[p.bytes:], page{file: p.file, offset: p.offset + int64(p.bytes)}
	}
	for rest := items; len(rest) > 0; {
		row, after, _ := rest.Next()
		size := len(rest) - len(after)
		if p.documents > 0 && p.bytes+size > pageBytes {
			notePage()
		}
		if p.documents == 0 {
			p.first = row.Key
		}
		p.last, p.bytes, p.documents, rest = row.Key, p.bytes+size, p.documents+1, after
		if err := l.keepRow(row); err != nil {
			return err
		}
	}
	notePage()
	return nil
}

func (l *loader) keepRow(row wire.Item) error {
	if l.moveTo(row.Key); l.written.Has(l.key) {
		l.result.Discarded++
		return nil
	}
	mark, err := l.mark()
	switch {
	case err != nil:
		return err
	case mark == nil:
		l.total.add(checksum(l.key, row.Body), row.Body)
		return nil
	case len(mark) == 0:
		l.removeDocument(l.key, true)
	}
	return l.storeMarked(row.Body, mark)
}

// copyRows stores each row in Pebble.
func (l *loader) copyRows(items wire.Items) (err error) {
	loaded := pageFinder{from: l.shard.db}
	defer func() { l.note(loaded.close()) }()
	l.batch.Bulk = true
	for last := []byte(nil); len(items) > 0 && err == nil; {
		row, rest, _ := items.Next()
		if bytes.Equal(row.Key, last) {
			l.result.Discarded++
		} else {
			err = l.copyRow(row, &loaded)
		}
		items, last = rest, row.Key
	}
	return err
}

func (l *loader) copyRow(row wire.Item, loaded *pageFinder) error {
	l.moveTo(row.Key)
	var stored bool
	if l.written.Has(l.key) {
		value := l.written.LazyValue()
		stored = value.Len() > 0
	} else if document, err := loaded.find(l.key); err != nil {
		return err
	} else {
		stored = document != nil
	}
	if stored {
		l.result.Discarded++
		return nil
	}
	mark, err := l.mark()
	if err != nil {
		return err
	} else if mark != nil {
		return l.storeMarked(row.Body, mark)
	}
	l.addDocument(l.total, l.key, row.Body)
	l.enrol(l.key)
	return nil
}
