package shard

import (
	"errors"
	"path/filepath"

	"github.com/tidemark/tidemark/internal/engine/docstore/pagefiles"
	"github.com/tidemark/tidemark/internal/engine/docstore/wire"
	"github.com/tidemark/tidemark/internal/engine/lsm"
)

// ownSpaces hold what a shard cannot do without.
var ownSpaces = []space{depositSpace, changeSpace, gapSpace, migrationSpace, collectionSpace, markSpace, tallySpace, intentSpace, cursorSpace, decisionSpace, damageSpace, progressSpace}

// wreck is a replica's damaged state.
type wreck struct {
	lsm.Wreck
	pages *store
}

func openWreck(dir string) (*wreck, error) {
	db, err := lsm.OpenWreck(dir, pebbleOptions())
	if err != nil {
		return nil, err
	}
	files, err := pagefiles.Open(filepath.Join(dir, pagesDir))
	if err != nil {
		return nil, errors.Join(err, db.Close())
	}
	return &wreck{db, &store{files: files}}, nil
}

func (w *wreck) close() error { return errors.Join(w.Close(), w.pages.files.Close()) }

// surveyPages visits the pages that can be read, and returns the ranges of the others.
func (w *wreck) surveyPages(visit func(*page, wire.Items) error) (lsm.Ranges, error) {
	var damaged []lsm.Range
	var buffer pageBuffer
	read := func(key, value []byte) error {
		p, err := decodePage(key, value)
		if err == nil {
			err = w.pages.readPages(&buffer, p)
		}
		if err == nil {
			return visit(&p, buffer.items)
		} else if errors.Is(err, lsm.ErrDamaged) {
			damaged, err = append(damaged, lsm.Range{From: p.storedKey(nil, p.first)[1:], To: successor(key[1:])}), nil
		}
		return err
	}
	unlisted, err := w.Survey(byte(pageSpace), read)
	if err != nil {
		return nil, err
	}
	_, err = w.Survey(byte(sparePageSpace), func(key, value []byte) error {
		if unlisted.Has(key[1:]) {
			return nil
		} else if listed, err := get(w, pageSpace.of(key)); listed != nil || err != nil {
			return err
		}
		return read(key, value)
	})
	return unlisted.Join(damaged...), err
}

// Unreadable returns the ranges of documents that a damaged folder cannot give.
// A key there is a collection's name, a zero byte and the document's own key.
func Unreadable(dir string) (_ lsm.Ranges, err error) {
	w, err := openWreck(dir)
	if errors.Is(err, lsm.ErrDamaged) {
		return lsm.Ranges{{}}, nil
	} else if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, w.close()) }()
	written, err := w.Survey(byte(documentSpace), func(_, _ []byte) error { return nil })
	if err != nil {
		return nil, err
	}
	paged, err := w.surveyPages(func(*page, wire.Items) error { return nil })
	return written.Join(paged...), err
}

// CopyReadable copies all but the Unreadable ranges to a new folder, and returns
// those. The copy has no pages. It keeps the tallies, so the scrub sees the loss.
func CopyReadable(dir, to string) (_ lsm.Ranges, err error) {
	w, err := openWreck(dir)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, w.close()) }()
	into, err := lsm.NewCopier(to, pebbleOptions(), byte(documentSpace))
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, into.Finish()) }()
	for _, s := range ownSpaces {
		if err := into.Whole(w.Wreck, byte(s)); err != nil {
			return nil, err
		}
	}
	unrolled, err := w.Survey(byte(rollSpace), into.Put)
	if err != nil {
		return nil, err
	}
	written, err := w.Survey(byte(documentSpace), into.Put)
	if err = errors.Join(err, into.Commit()); err != nil {
		return nil, err
	}
	paged, err := w.surveyPages(func(p *page, items wire.Items) error { return copyPage(into, p, items, written) })
	if err = errors.Join(err, into.Commit()); err == nil && len(unrolled) > 0 {
		err = completeRoll(into.DB)
	}
	return written.Join(paged...), err
}

// copyPage leaves out each document that was written since, or may have been.
func copyPage(into *lsm.Copier, p *page, items wire.Items, unreadable lsm.Ranges) error {
	var key []byte
	for len(items) > 0 {
		item, rest, err := items.Next()
		if err != nil {
			return err
		}
		key, items = p.storedKey(key[:0], item.Key), rest
		value, err := get(into, key)
		if err == nil && value == nil {
			value, err = get(into, rollSpace.of(key))
		}
		if err == nil && value == nil && !unreadable.Has(key[1:]) {
			err = errors.Join(into.Put(key, found{document: item.Body, paged: true}.appendValue(nil, key)), into.Put(rollSpace.of(key), rolledValue))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// Vouch has the replica say again that a key has no document, in the ranges that
// have been mended, and serve its branded ones. No command that was refused for the loss may then run again.
func (s *Shard) Vouch(prefixes ...[]byte) error {
	_, err := read(s, func(v view) (any, error) {
		for _, prefix := range prefixes {
			name := string(prefix[:len(prefix)-1])
			if err := errors.Join(s.unbrand(v, name), s.endGap(v, name)); err != nil {
				return nil, err
			}
		}
		s.mu.Lock()
		defer s.mu.Unlock()
		if err := s.db.Flush(); err != nil {
			return nil, err
		}
		return nil, s.losses.Vouch(prefixes...)
	})
	return err
}
