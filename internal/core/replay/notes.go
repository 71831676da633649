package replay

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// This file reads again the keys that a lane noted while their table was staged: see side.Stager. The rows are read
// beside the lane, by a fetch, and written once the lane has passed what the read may have seen: see heldRows.

const (
	// One commit settles at most mostNotes keys, so that the log's changes do not wait long for it. A table's first has firstNotes.
	mostNotes, firstNotes = 2500, 128
	// It should be about noteBatches times the size of a batch, and a read is given up at noteRoom times that.
	noteBatches, noteRoom = 2, 4
	// A lane reads on until it holds heldBatches times the size of a batch, so that lag does not leave it one commit for each wait.
	heldBatches = 4
	// notePatience is how long a read may take at first. The table may be locked, and the lane has others to read.
	notePatience = 5 * time.Second
	// A landed table gets no new notes, and each look for them holds the lane. So the rest after one that finds none doubles, up to longestNoteRest.
	longestNoteRest = 8 * time.Second
)

// rereading is how a lane is getting on with one table's notes.
type rereading struct {
	most     int
	patience time.Duration
	// restsUntil is set when no note is left, or when a read has failed.
	restsUntil time.Time
	rest       time.Duration
}

// reread has some noted keys read and commits some that have been, and reports whether more may be due at once.
func (l *lane) reread(ctx context.Context) (more bool, err error) {
	stager := l.feed.Direction.Standby.As.Arranger
	if stager == nil || l.read != l.cursor.Position {
		return false, nil
	}
	most := heldBatches * l.queue.batchBytes
	// The notes of what is given up are still stored.
	if l.held.grown > most && len(l.held.rows) > 1 {
		l.held = heldRows{}
	}
	if f := l.fetch; f != nil && (f.ended() || f.grown > most && len(f.missed) > 1) {
		if l.fetch = nil; f.ended() {
			l.hold(f)
		}
		f.cancel()
	}
	if l.fetch == nil && l.held.bytes < most {
		l.fetch = l.fetchNotes(ctx, stager)
	}
	rereads := l.feed.Rereads
	rereads.mark(&rereads.due, l.number, l.fetch != nil || len(l.held.readings) > 0)
	if r := l.held.take(l.cursor.Position); r != nil {
		rereads.locked(func() { rereads.moved = true })
		return true, l.commitNotes(ctx, r.writes, r.taken)
	}
	return false, ctx.Err()
}

// fetchNotes starts to read as many noted keys as one commit should settle, if any are due.
func (l *lane) fetchNotes(ctx context.Context, stager side.Stager) *fetch {
	f, free, patience := &fetch{missed: map[heldKey]missed{}}, 1.0, notePatience
	landed := stager.Landed()
	for _, t := range landed {
		r := l.rereadingOf(t)
		// A table whose last read failed is read alone, so that it fails no other's.
		most, alone := int(free*float64(r.most)), r.patience > notePatience
		if time.Now().Before(r.restsUntil) || most < 1 || alone && len(f.taken) > 0 {
			continue
		}
		began := time.Now()
		notes, err := l.listNotes(ctx, stager, t, most)
		if err != nil {
			l.failed(t, began, fmt.Errorf("list the changed keys of table %q: %w", t.Name, err))
		} else if len(notes.Pages) == 0 {
			r.rest, r.patience = min(max(2*r.rest, idleInterval), longestNoteRest), notePatience
			r.restsUntil = time.Now().Add(r.rest)
		} else if r.rest, free, patience = 0, free-float64(f.add(notes, most))/float64(r.most), r.patience; alone {
			break
		}
	}
	failing := slices.ContainsFunc(landed, func(t *record.Table) bool { return l.rereadingOf(t).patience > notePatience })
	if l.feed.Rereads.mark(&l.feed.Rereads.failing, l.number, failing); len(f.taken) == 0 {
		return nil
	}
	f.start(ctx, l, patience)
	return f
}

func (l *lane) listNotes(ctx context.Context, stager side.Stager, t *record.Table, most int) (side.Notes, error) {
	ctx, cancel := context.WithTimeout(ctx, l.rereadingOf(t).patience)
	defer cancel()
	notes, err := stager.Notes(ctx, l.id, t, l.held.lastPage(t), most)
	if l.feed.State.Tables[t.Name].Halt != nil { // only a new copy ends that
		notes.Keys = nil
	}
	return notes, err
}

// hold takes in a read that has ended.
func (l *lane) hold(f *fetch) {
	for i, request := range f.requests {
		switch r, keys := l.rereadingOf(request.Table), len(request.Keys); {
		case errors.Is(f.err, side.ErrNoRoom):
			r.most = max(min(r.most, len(f.missed))/noteRoom, 1)
		case f.err != nil:
			l.failed(request.Table, f.began, fmt.Errorf("read table %q on the source: %w", request.Table.Name, f.err))
		default:
			r.most, r.patience = max(min(l.readingBytes()*keys/max(f.bytes[i], 1), 2*noteRoom*r.most, mostNotes), 1), notePatience
		}
	}
	if f.err == nil {
		l.ahead = max(l.ahead, f.high)
		l.held.add(f.writes(), f.taken, side.EndOf(l.ahead))
	}
}

// readingBytes is the size that one read should have.
func (l *lane) readingBytes() int {
	return l.feed.Rereads.Pacer.PieceBytes(noteBatches * l.queue.batchBytes)
}

func (l *lane) failed(t *record.Table, began time.Time, err error) {
	r, rereads := l.rereadingOf(t), l.feed.Rereads
	rereads.locked(func() { rereads.failure = err })
	slog.Warn("the keys that changed during a table's copy could not be read, and are tried again", "table", t.Name, "error", err)
	r.most, r.patience = max(r.most/2, 1), min(2*r.patience, applyTimeout)
	r.restsUntil = time.Now().Add(max(2*time.Since(began), idleInterval))
}

func (l *lane) rereadingOf(t *record.Table) *rereading {
	if l.rereadings == nil {
		l.rereadings = map[*record.Table]*rereading{}
	}
	if l.rereadings[t] == nil {
		l.rereadings[t] = &rereading{most: firstNotes, patience: notePatience}
	}
	return l.rereadings[t]
}

// commitNotes leaves the lane's position, and the time of its next batch, as they are.
func (l *lane) commitNotes(ctx context.Context, changes []side.Change, taken []side.Notes) error {
	writes, unfit := l.seen.fold(changes)
	if err := l.feed.Accuse.Rejections(ctx, unfit); err != nil {
		return err
	}
	by, last := l.alone(), l.committed
	by.notes = taken
	_, err := by.commitWithout(ctx, writes, l.cursor.Position, func(rows []side.Rejection) error { return l.feed.giveUp(ctx, rows) })
	if l.committed = last; errors.Is(err, side.ErrTooLarge) && len(writes) > 1 {
		for i, notes := range taken {
			r := l.rereadingOf(notes.Table)
			r.most, r.restsUntil = max(min(r.most, len(writes))/2, 1), time.Now().Add(time.Duration(i)*idleInterval)
		}
		l.held = heldRows{} // later readings lack the keys that this one had
		return nil
	}
	for _, notes := range taken {
		if r := l.rereadingOf(notes.Table); len(notes.Keys) > 0 && r.patience == notePatience { // they are in new pages, and no read has failed
			r.restsUntil = time.Time{}
		}
	}
	return err
}
