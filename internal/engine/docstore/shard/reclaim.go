package shard

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/engine/docstore/pagefiles"
	"github.com/tidemark/tidemark/internal/engine/raftlog"
)

const (
	// A file is given up once less than this part of it is current documents.
	leastLivePart = 0.6
	// One step moves so many bytes of pages into Pebble, while commands wait. A rest of stepRestFactor times its length follows.
	dissolveStepBytes = 64 << 10
	stepRestFactor    = 4
	// A survey of the files is followed by a rest of restFactor times its length, or of leastRest.
	restFactor = 200
	leastRest  = 5 * time.Second
)

// Reclaim gives back, until ctx ends, the room of files that hold few current
// documents: those of wiped collections, of documents that were overwritten, and
// of a log that held little but replay. It moves what is left in them into
// Pebble, and calls pause before each step. It must end before Close.
func (s *Shard) Reclaim(ctx context.Context, pause func(context.Context) error) error {
	for {
		surveyed, err := s.reclaim(ctx, pause)
		if ctx.Err() != nil {
			return nil
		} else if err != nil && !errors.Is(err, side.ErrUnavailable) {
			return err
		}
		select {
		case <-time.After(max(leastRest, restFactor*surveyed)):
		case <-s.wiped:
		case <-ctx.Done():
		}
	}
}

func (s *Shard) reclaim(ctx context.Context, pause func(context.Context) error) (surveyed time.Duration, err error) {
	began := time.Now()
	sparse, err := s.sparseFiles(ctx)
	if surveyed = time.Since(began); err != nil || len(sparse) == 0 {
		return surveyed, err
	}
	// The removals below must meet their pages' entries in a compaction, and so need a file of their own.
	err = s.db.Flush()
	var step time.Duration
	for rest := documentSpace.all(); rest.lower != nil && err == nil; {
		if err = errors.Join(retry.Sleep(ctx, stepRestFactor*step), pause(ctx)); err == nil {
			err = s.commitLocally(func(u *update) (err error) {
				defer func(began time.Time) { step = time.Since(began) }(time.Now())
				u.routine = true // Whoever still takes a key for a page's only leaves a needless mark when deleting it.
				rest.lower, err = u.dissolve(rest, func(p *page) bool { return sparse[p.file] })
				return err
			})
		}
	}
	if err == nil {
		// Until the removals are compacted away, each search for a key with no document steps over all of them.
		err = errors.Join(s.db.Flush(), s.db.Compact(ctx, pageSpace.all().lower, sparePageSpace.all().upper, false))
	}
	if err != nil {
		return surveyed, err
	}
	return surveyed, errors.Join(s.db.files.Remove(slices.Collect(maps.Keys(sparse))), s.db.files.CloseRemoved())
}

// sparseFiles returns the files that are not worth their room.
func (s *Shard) sparseFiles(ctx context.Context) (map[pagefiles.ID]bool, error) {
	sizes, err := s.settledFiles()
	if err != nil || len(sizes) == 0 {
		return nil, err
	}
	now := s.db.NewSnapshot()
	defer now.Close()
	live, err := liveBytes(ctx, now)
	sparse := map[pagefiles.ID]bool{}
	for id, size := range sizes {
		if float64(live[id]) < leastLivePart*float64(size) {
			sparse[id] = true
		}
	}
	return sparse, err
}

func (s *Shard) settledFiles() (map[pagefiles.ID]int64, error) {
	if err := s.db.files.CloseRemoved(); err != nil {
		return nil, err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	// If the log no longer has the last command, it does not grow in a file of ours.
	var applied raftlog.Location
	if s.locate != nil {
		applied, _ = s.locate(s.progress.Applied)
	}
	return s.db.files.Settled(applied.Segment)
}

// liveBytes estimates each file's current documents. It reads no page, and takes
// every key that was written within a page's range for one of the page's.
func liveBytes(ctx context.Context, from source) (_ map[pagefiles.ID]int64, err error) {
	written, err := documentSpace.all().iterate(from)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, written.Close()) }()
	live, more := map[pagefiles.ID]int64{}, written.First()
	var first, last []byte
	err = eachPage(from, documentSpace.all(), func(p *page) (bool, error) {
		first, last = p.storedKey(first[:0], p.first), p.storedKey(last[:0], p.last)
		if more && bytes.Compare(written.Key(), first) < 0 {
			more = written.SeekGE(first)
		}
		current := p.documents
		for ; current > 0 && more && bytes.Compare(written.Key(), last) <= 0; more = written.NextPrefix() {
			current--
		}
		live[p.file] += int64(p.bytes * current / p.documents)
		return true, ctx.Err()
	})
	return live, err
}

// dissolve moves some of the chosen pages of a span into Pebble, which changes
// no document. It returns the stored key to go on from, or nil.
func (u *update) dissolve(span bounds, chosen func(*page) bool) (next []byte, err error) {
	// Passing a page by costs about as much as moving this many bytes.
	const passBytes = 64
	stored, buffer, work := newFinder(u.shard.db), pageBuffers.Get().(*pageBuffer), 0
	defer buffer.release()
	stored.written.Run = true
	err = eachPage(u.shard.db, span, func(p *page) (bool, error) {
		if work += passBytes; work > dissolveStepBytes {
			next = p.storedKey(nil, p.first)
			return false, nil
		} else if !chosen(p) {
			return true, nil
		}
		work += p.bytes
		last := p.storedKey(nil, p.last)
		u.note(errors.Join(u.batch.Delete(pageSpace.of(last), nil), u.batch.Delete(sparePageSpace.of(last), nil)))
		err := u.shard.db.readPages(buffer, *p)
		var key []byte
		for rest := buffer.items; len(rest) > 0 && err == nil; {
			item, after, _ := rest.Next()
			key, rest = p.storedKey(key[:0], item.Key), after
			f, isWritten, findErr := stored.findWritten(key)
			if err = findErr; !isWritten {
				u.setDocument(key, checksum(key, item.Body), item.Body)
				u.enrol(key)
			} else if f.vanished {
				u.noteVanished(key, f.brand)
			} else if f.document == nil {
				u.removeDocument(key, false)
			}
		}
		return true, err
	})
	return next, errors.Join(err, stored.close())
}

// dissolveAll moves every page that reaches into a span into Pebble. The caller holds mu.
func (s *Shard) dissolveAll(span bounds) (err error) {
	for span.lower != nil && err == nil {
		u := s.newUpdate(s.progress.Applied, 0)
		span.lower, u.err = u.dissolve(span, func(*page) bool { return true })
		err = u.commit()
	}
	return err
}
