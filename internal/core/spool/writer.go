package spool

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/core/replay"
	"github.com/tidemark/tidemark/internal/core/side"
)

const (
	// callTimeout is how long one append is tried before the feed fails, as a lane's batch is.
	callTimeout     = 25 * time.Second
	longestInterval = 500 * time.Millisecond
)

// writer stores one reading of a stream. Only one goroutine appends.
type writer struct {
	Spool
	Feed
	// lanes is where they stood at first. The reading is stored from the slowest on.
	lanes span
	// ended is that of side.Stamping.
	ended side.Position

	// head and note are as they are stored, and cut and highest are as the last append returned them.
	head    side.SpoolHead
	note    note
	cut     side.Stamp
	highest atomic.Uint64
	// cutMoved is when the cut last rose, or was last this stream's own horizon.
	cutMoved time.Time
	// through and horizon are how far this reading has come, and counts says that it has taken the place of the last.
	through side.Position
	horizon side.Stamp
	counts  bool
	// first is the number of its first append. The parcels from trimmed on may exist, and ends has those that are its own.
	first, trimmed uint64
	ends           []parcelEnd
}

type parcelEnd struct {
	number  uint64
	through side.Position
}

func (s Spool) newWriter(ctx context.Context, feed Feed) (*writer, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	// The lanes are read last, or a rival could trim past them meanwhile, and its reading would seem not to cover them.
	// If it appends after the spool is read, this writer's first append fails.
	var v view
	var err error
	if v.SpoolState, err = s.Source.As.Spooler.Spool(ctx, s.State.Epoch); err == nil {
		v.cursors, err = s.Source.Cursors(ctx, 0)
	}
	if err != nil {
		return nil, fmt.Errorf("read the spool: %w", err)
	}
	stream := feed.Request.Stream
	w := &writer{Spool: s, Feed: feed, lanes: s.span(v, stream), head: v.Heads[stream], first: v.Heads[stream].Appends + 1, cutMoved: time.Now()}
	if w.note, err = noteOf(w.head); s.covers(w.note, w.lanes) {
		w.ended, w.note.Stored = w.note.Through, w.note.Through
	} else if w.note, w.head.Horizon = (note{}), 0; s.unmoved(stream, w.lanes) {
		w.ended = w.lanes.most
	}
	w.note.Writer = rand.Uint64()
	return w, err
}

// awaitsOthers reports whether another stream's horizon keeps the cut down.
func (w *writer) awaitsOthers() bool { return w.counts && w.cut < w.horizon }

// interval is the least time between appends. It grows while another stream keeps the cut still.
func (w *writer) interval() time.Duration {
	if !w.awaitsOthers() {
		return w.Interval
	}
	return max(w.Interval, min(time.Since(w.cutMoved)/8, longestInterval))
}

// append stores a stretch, which may be the zero one. It returns the number of its parcel, if it has one, and the cut once this reading counts.
func (w *writer) append(ctx context.Context, s stretch) (parcel uint64, cut side.Stamp, err error) {
	if w.through, w.horizon = side.Later(w.through, s.Through), max(w.horizon, s.Horizon); w.through.Before(w.lanes.least) {
		return 0, 0, nil
	}
	w.head.Appends++
	a := side.SpoolAppend{Epoch: w.State.Epoch, Stream: w.Request.Stream, Streams: w.streams()}
	if changes := after(s.Changes, w.lanes.least); len(changes) > 0 {
		if a.Data, err = encode(changes, s.bytes); err != nil {
			return 0, 0, err
		}
		parcel, w.ends = w.head.Appends, append(w.ends, parcelEnd{w.head.Appends, w.through})
	}
	a.TrimFrom, a.TrimTo = w.account()
	if w.head.Note, err = json.Marshal(w.note); err != nil {
		return 0, 0, err
	}
	a.To = w.head
	horizons, err := w.commit(ctx, a)
	if w.highest.Store(uint64(horizons.Highest)); horizons.Cut != w.cut || !w.awaitsOthers() {
		w.cutMoved = time.Now()
	}
	if w.cut = horizons.Cut; err != nil || !w.counts {
		return parcel, 0, err
	}
	return parcel, w.cut, nil
}

// account brings the head and the note up to the reading, and returns the parcels that are of no more use.
func (w *writer) account() (trimFrom, trimTo uint64) {
	w.note.Stored = side.Later(w.note.Stored, w.through)
	if !w.counts {
		if w.horizon < max(w.head.Horizon, 1) || w.through.Before(side.Later(w.ended, w.lanes.most)) {
			return w.note.Last + 1, w.first // those of readings that never counted
		}
		w.counts, w.note.Generation, w.note.From = true, w.State.Generation, w.lanes.least
	}
	w.head.Horizon, w.note.Through, w.note.Last = w.horizon, w.through, w.head.Appends
	trimFrom, w.trimmed = w.trimmed, max(w.trimmed, w.first)
	for passed := w.Passed(); len(w.ends) > 0 && !passed.Before(w.ends[0].through); w.ends = w.ends[1:] {
		w.trimmed, w.note.From = w.ends[0].number+1, w.ends[0].through
	}
	return trimFrom, w.trimmed
}

func (w *writer) commit(ctx context.Context, a side.SpoolAppend) (horizons side.Horizons, err error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	spooler := w.Source.As.Spooler
	err = retry.Until(ctx, func() (bool, error) {
		horizons, err = spooler.AppendSpool(ctx, a)
		return !replay.MayPass(err), err
	})
	if errors.Is(err, side.ErrCursorMoved) { // perhaps by an earlier try, whose answer was lost
		var state side.SpoolState
		state, err = spooler.Spool(ctx, a.Epoch)
		if head := state.Heads[a.Stream]; err == nil && (head.Appends != a.To.Appends || !bytes.Equal(head.Note, a.To.Note)) {
			err = replay.ErrContested
		}
		horizons = state.Horizons(a.Streams)
	}
	if err != nil {
		return horizons, fmt.Errorf("store the target's log on the source: %w", err)
	}
	return horizons, nil
}
