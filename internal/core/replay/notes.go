package replay

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// This file reads again the keys that a lane noted while their table was staged: see side.Stager. The rows are read
// between two commits, and written once the lane has passed what the read may have seen: see heldRows.

const (
	// One commit writes at most mostNotes rows and settles mostSettled keys, so that the log's changes do not wait long for it. A table's first has firstNotes.
	mostNotes, mostSettled, firstNotes = 1000, 4000, 128
	// It should be about noteBatches times the size of a batch, and a read is given up at noteRoom times that.
	noteBatches, noteRoom = 2, 4
	// A lane reads on until it holds heldBatches times the size of a batch, so that lag does not leave it one commit for each wait.
	heldBatches = 4
	// notePatience is how long a lane first waits for a read. The table may be locked, and the lane has others to replay.
	notePatience = 2 * time.Second
)

// rereading is how a lane is getting on with one table's notes.
type rereading struct {
	most     int
	patience time.Duration
	// restsUntil is set when no note is left, or when a read has failed.
	restsUntil time.Time
}

// reread reads some noted keys and commits some that it has read, and reports whether more may be due at once.
func (l *lane) reread(ctx context.Context) (more bool, err error) {
	stager := l.feed.Direction.Standby.As.Arranger
	if stager == nil || l.read != l.cursor.Position {
		return false, nil
	}
	most := heldBatches * l.queue.batchBytes
	if l.held.grown > most && len(l.held.rows) > 1 {
		l.held = heldRows{} // the notes are still stored
	}
	if l.held.bytes < most {
		more = l.holdNotes(ctx, stager)
	}
	if r := l.held.take(l.cursor.Position); r != nil {
		return true, l.commitNotes(ctx, r.writes, r.taken)
	}
	return more, ctx.Err()
}

// holdNotes reads as many noted keys as one commit should settle, and reports whether it may be called again at once.
func (l *lane) holdNotes(ctx context.Context, stager side.Stager) (more bool) {
	var writes []side.Change
	var taken []side.Notes
	room, needed := noteBatches*l.queue.batchBytes, 0
	for _, t := range stager.Landed() {
		r := l.rereadingOf(t)
		if time.Now().Before(r.restsUntil) || room <= 0 || needed >= mostNotes || len(writes) >= mostSettled {
			continue
		}
		began := time.Now()
		notes, rows, err := l.readNotes(ctx, t, r, min(r.most, mostNotes-needed))
		switch {
		case errors.Is(err, side.ErrNoRoom):
			r.most, more = max(r.most/noteRoom, 1), true
		case err != nil:
			slog.Warn("the keys that changed during a table's copy could not be read, and are tried again", "table", t.Name, "error", err)
			r.most, r.patience = max(r.most/2, 1), min(2*r.patience, applyTimeout)
			r.restsUntil = time.Now().Add(max(2*time.Since(began), idleInterval))
		case len(notes.Pages) == 0:
			r.restsUntil = time.Now().Add(idleInterval)
		default:
			bytes := 1
			for i := range rows {
				bytes += rows[i].Weight()
			}
			r.most, r.patience = max(min(noteBatches*l.queue.batchBytes*len(rows)/bytes, 2*noteRoom*r.most, mostNotes), 1), notePatience
			needed += len(rows) - l.spareStored(ctx, t, rows)
			writes, taken, room = append(writes, rows...), append(taken, notes), room-bytes
		}
	}
	if len(taken) == 0 {
		return more
	}
	l.held.add(writes, taken, side.EndOf(l.ahead))
	return true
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

// readNotes returns a change for each of up to most noted keys, and their pages with the keys that it has not read.
func (l *lane) readNotes(ctx context.Context, t *record.Table, r *rereading, most int) (side.Notes, []side.Change, error) {
	ctx, cancel := context.WithTimeout(ctx, r.patience)
	defer cancel()
	notes, err := l.feed.Direction.Standby.As.Arranger.Notes(ctx, l.id, t, l.held.lastPage(t), most)
	if l.feed.State.Tables[t.Name].Halt != nil { // only a new copy ends that
		notes.Keys = nil
	}
	if err != nil || len(notes.Keys) == 0 {
		return notes, nil, err
	}
	request := side.LookupRequest{Table: t, Keys: notes.Keys[:min(most, len(notes.Keys))]}
	if notes.Keys = notes.Keys[len(request.Keys):]; len(request.Keys) > 1 {
		request.Room = side.NewRoom(noteRoom * noteBatches * l.queue.batchBytes)
	}
	entries, err := l.readAhead(ctx, []side.LookupRequest{request}, l.cursor.Position)
	changes := make([]side.Change, len(entries))
	for i, entry := range entries {
		changes[i] = side.Change{Kind: side.Put, Table: t, Key: request.Keys[i], Row: entry.Row, Problem: entry.Problem, Existed: true}
		if entry.Problem != "" {
			changes[i].Kind = side.Unfit
		} else if entry.Row == nil {
			changes[i].Kind = side.Delete
		}
	}
	return notes, changes, err
}

// spareStored makes needless the rows that were loaded after their last change, since a read costs a fraction of a write, and counts them. If it cannot tell, it spares none.
func (l *lane) spareStored(ctx context.Context, t *record.Table, rows []side.Change) (spared int) {
	// A document in an earlier shape may read as the row only until it is edited.
	if len(rows) == 0 || slices.ContainsFunc(l.feed.State.Jobs, func(job plan.Job) bool { return len(job.LateEdits[t.Name]) > 0 }) {
		return 0
	}
	ctx, cancel := context.WithTimeout(ctx, notePatience)
	defer cancel()
	request := side.LookupRequest{Table: t, Sample: true, Own: true, Room: side.NewRoom(noteRoom * noteBatches * l.queue.batchBytes)}
	for i := range rows {
		request.Keys, request.Expect = append(request.Keys, rows[i].Key), append(request.Expect, rows[i].Row)
	}
	stored, _, err := side.LookupAll(ctx, l.feed.Direction.Standby, []side.LookupRequest{request})
	if err != nil {
		return 0
	}
	for i, c := range rows {
		// A deletion may have to leave a marker.
		if c.Kind == side.Put && stored[i].Row != nil && record.Matches(c.Row, stored[i].Row) {
			rows[i], spared = needless(&c), spared+1
		}
	}
	return spared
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
