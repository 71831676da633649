package replay

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// fetch is one read of noted keys, which runs beside their lane. It may take seconds, since it waits for
// several commits of the live side, and behind the copy's scans. See journal/reading-notes-beside-the-lane.md.
type fetch struct {
	// taken has the pages, with the keys that are not being read, and requests those that are.
	taken    []side.Notes
	requests []side.LookupRequest
	cancel   context.CancelFunc

	// missed has an entry for each key being read, and grown is the size of their patches. Both belong to the lane's goroutine.
	missed map[heldKey]missed
	grown  int

	// The rest is valid once done is closed.
	done chan struct{}
	// rows has a change for each key, request by request, and bytes their size before any was made needless.
	rows  [][]side.Change
	bytes []int
	began time.Time
	high  uint64
	err   error
}

// missed is what a lane has done to a key since its read was begun.
type missed struct {
	// replaced says that a change has left nothing of the old row.
	replaced bool
	// patch joins the partial changes after that, which the standby has passed over.
	patch record.Row
}

// add takes on up to most of some notes' keys.
func (f *fetch) add(notes side.Notes, most int) (keys int) {
	request := side.LookupRequest{Table: notes.Table, Keys: notes.Keys[:min(most, len(notes.Keys))]}
	notes.Keys = notes.Keys[len(request.Keys):]
	if f.taken = append(f.taken, notes); len(request.Keys) > 0 {
		f.requests = append(f.requests, request)
	}
	for _, key := range request.Keys {
		f.missed[heldKey{notes.Table.Name, string(key)}] = missed{}
	}
	return len(request.Keys)
}

// pass is heldRows.pass, for rows that have yet to come.
func (f *fetch) pass(changes []side.Change) {
	for i := 0; f != nil && i < len(changes); i++ {
		c := &changes[i]
		m, wanted := f.missed[keyOf(c)]
		if !wanted {
			continue
		}
		f.grown -= len(m.patch)
		switch {
		case c.Kind != side.Put || !c.Row.Partial():
			m = missed{replaced: true}
		case m.patch == nil:
			m.patch = slices.Clone(c.Row)
		default:
			m.patch = record.Merge(m.patch, c.Row)
		}
		f.missed[keyOf(c)], f.grown = m, f.grown+len(m.patch)
	}
}

// writes returns the rows as they would be if they had been held since the read was begun.
func (f *fetch) writes() []side.Change {
	writes := slices.Concat(f.rows...)
	for i := range writes {
		m := f.missed[keyOf(&writes[i])]
		if m.replaced {
			writes[i] = needless(&writes[i])
		}
		if m.patch != nil {
			patch(&writes[i], m.patch)
		}
	}
	return writes
}

// start reads the rows when the budget allows it, and then wakes the lane.
func (f *fetch) start(ctx context.Context, l *lane, patience time.Duration) {
	room, keys, from := noteRoom*l.readingBytes(), len(f.missed), l.bookmarked(l.cursor.Position)
	if keys > 1 {
		shared := side.NewRoom(room)
		for i := range f.requests {
			f.requests[i].Room = shared
		}
	}
	f.done = make(chan struct{})
	ctx, f.cancel = context.WithCancel(ctx)
	go func() {
		defer l.queue.pushed.Raise()
		defer close(f.done)
		if len(f.requests) == 0 {
			return
		}
		f.err = l.feed.Rereads.pace(ctx, keys, func() (int, error) {
			f.began = time.Now()
			bytes, err := f.read(ctx, l.feed, from, patience)
			if errors.Is(err, side.ErrNoRoom) {
				bytes = room
			}
			return bytes, err
		})
		if f.err == nil {
			f.spareStored(ctx, l.feed, room)
		}
	}()
}

func (f *fetch) ended() bool {
	select {
	case <-f.done:
		return true
	default:
		return false
	}
}

func (f *fetch) read(ctx context.Context, feed *Feed, from uint64, patience time.Duration) (read int, err error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	var entries []side.Entry
	if entries, f.high, err = feed.readAhead(ctx, f.requests, from); err != nil {
		return 0, err
	}
	for _, request := range f.requests {
		rows, bytes := make([]side.Change, len(request.Keys)), 0
		for i, entry := range entries[:len(rows)] {
			rows[i] = side.Change{Kind: side.Put, Table: request.Table, Key: request.Keys[i], Row: entry.Row, Problem: entry.Problem, Existed: true}
			if entry.Problem != "" {
				rows[i].Kind = side.Unfit
			} else if entry.Row == nil {
				rows[i].Kind = side.Delete
			}
			bytes, read = bytes+rows[i].Weight(), read+max(len(entry.Row), len(request.Keys[i]))
		}
		f.rows, f.bytes, entries = append(f.rows, rows), append(f.bytes, bytes), entries[len(rows):]
	}
	return read, nil
}

// spareStored makes needless the rows that were loaded after their last change, since a read costs a fraction of a write. If it cannot tell, it spares none.
func (f *fetch) spareStored(ctx context.Context, feed *Feed, room int) {
	var requests []side.LookupRequest
	var asked []*side.Change
	shared := side.NewRoom(room)
	for _, rows := range f.rows {
		t := rows[0].Table
		// A document in an earlier shape may read as the row only until it is edited.
		if slices.ContainsFunc(feed.State.Jobs, func(job plan.Job) bool { return len(job.LateEdits[t.Name]) > 0 }) {
			continue
		}
		request := side.LookupRequest{Table: t, Sample: true, Own: true, Room: shared}
		for i := range rows {
			request.Keys, request.Expect, asked = append(request.Keys, rows[i].Key), append(request.Expect, rows[i].Row), append(asked, &rows[i])
		}
		requests = append(requests, request)
	}
	if len(requests) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, notePatience)
	defer cancel()
	stored, _, err := side.LookupAll(ctx, feed.Direction.Standby, requests)
	for i := 0; i < len(asked) && err == nil; i++ {
		// A deletion may have to leave a marker.
		if c := asked[i]; c.Kind == side.Put && stored[i].Row != nil && record.Matches(c.Row, stored[i].Row) {
			*c = needless(c)
		}
	}
}
