package spool

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// ErrNoCut says that the lanes have moved without the spool, as they have just after an upgrade or a recopy.
var ErrNoCut = errors.New("the source has yet to store the target's log from where replay stands, so it may hold parts of transactions")

// Spool is that of the epoch in which State has the target live. It needs no target.
type Spool struct {
	Source side.Side
	// Tables are those that Source was opened with.
	Tables []*record.Table
	State  *plan.State
}

// Kept reports whether replay in a direction goes through a spool.
func Kept(d plan.Direction, live side.Role) bool {
	return live == side.Target && d.Standby.As.Spooler != nil && d.Live.Layout().Stamped
}

// note is a head's account of the reading that counts.
type note struct {
	// Generation is the one that it was read under, or 0 if no reading counts.
	Generation uint64 `json:"generation,omitempty"`
	// The parcels up to the number Last have all its changes after From and up to Through.
	From    side.Position `json:"from,omitzero"`
	Through side.Position `json:"through,omitzero"`
	Last    uint64        `json:"last,omitempty"`
	// Stored is how far the parcels go, with those of a reading that does not yet count.
	Stored side.Position `json:"stored,omitzero"`
	// Writer tells the latest reading's appends from any other's.
	Writer uint64 `json:"writer"`
}

func noteOf(head side.SpoolHead) (n note, err error) {
	if len(head.Note) > 0 {
		err = json.Unmarshal(head.Note, &n)
	}
	return n, err
}

// span is where the slowest and the fastest lane of a stream stand.
type span struct{ least, most side.Position }

// view is the spool and the lanes at one time, or the lanes somewhat earlier.
type view struct {
	side.SpoolState
	cursors side.Cursors
}

func (s Spool) view(ctx context.Context) (v view, err error) {
	if v.cursors, err = s.Source.Cursors(ctx, 0); err == nil { // a source has one shard
		v.SpoolState, err = s.Source.As.Spooler.Spool(ctx, s.State.Epoch)
	}
	return v, err
}

func (s Spool) streams() int { return len(s.State.Origin.Positions) }

func (s Spool) span(v view, stream int) span {
	at := span{least: v.cursors[side.Lane{Stream: stream}].Position}
	for index := range s.Source.Layout().Lanes {
		p := v.cursors[side.Lane{Stream: stream, Index: index}].Position
		at = span{side.Earlier(at.least, p), side.Later(at.most, p)}
	}
	return at
}

// covers reports whether a reading has all that lies between some lanes.
func (s Spool) covers(n note, lanes span) bool {
	return n.Generation >= max(s.State.OldestCursors(), 1) && !lanes.least.Before(n.From) && !n.Through.Before(lanes.most)
}

// unmoved reports whether some lanes are still at the seal, which no transaction spans.
func (s Spool) unmoved(stream int, lanes span) bool {
	origin := s.State.Origin.Positions[stream]
	return lanes == span{origin, origin}
}

// Cut returns the stamp up to which Drain would now apply. It is 0 if replay is still where the cutover left it.
func (s Spool) Cut(ctx context.Context) (side.Stamp, error) {
	v, err := s.view(ctx)
	if err != nil {
		return 0, err
	}
	return s.cut(v, false)
}

// cut fails unless every stream has a reading that counts. While the spool is open, it may have been trimmed past the view's lanes.
func (s Spool) cut(v view, closed bool) (side.Stamp, error) {
	cut := v.Horizons(s.streams()).Cut
	for stream := range s.streams() {
		n, err := noteOf(v.Heads[stream])
		if err != nil {
			return 0, err
		}
		if !closed {
			n.From = side.Position{}
		}
		if lanes := s.span(v, stream); cut == 0 && !s.unmoved(stream, lanes) || cut > 0 && !s.covers(n, lanes) {
			return 0, ErrNoCut
		}
	}
	return cut, nil
}

// Read visits a stream's stored changes in order, and returns the position that they reach. The first of them may have been
// replayed. All that are stamped above the cut have not. A change that no longer fits its table is Unfit.
func (s Spool) Read(ctx context.Context, stream int, visit func([]side.Change) error) (through side.Position, _ error) {
	state, err := s.Source.As.Spooler.Spool(ctx, s.State.Epoch)
	if err != nil {
		return through, err
	}
	n, err := noteOf(state.Heads[stream])
	for number := uint64(0); err == nil; {
		var changes []side.Change
		if number, changes, err = s.parcel(ctx, stream, number+1); len(changes) == 0 {
			break
		}
		if changes = after(changes, through); len(changes) > 0 {
			through = changes[len(changes)-1].Position
			err = visit(changes)
		}
	}
	return side.Later(n.Stored, s.State.Origin.Positions[stream]), err
}

// parcel reads a stream's first parcel from a number on.
func (s Spool) parcel(ctx context.Context, stream int, from uint64) (number uint64, _ []side.Change, _ error) {
	parcel, err := s.Source.As.Spooler.ReadSpool(ctx, s.State.Epoch, stream, from)
	if err != nil || len(parcel.Data) == 0 {
		return 0, nil, err
	}
	changes, err := decode(parcel.Data, s.Tables)
	if err != nil {
		return 0, nil, fmt.Errorf("parcel %d of the spool of stream %d: %w", parcel.Number, stream, err)
	}
	return parcel.Number, changes, nil
}

// after returns the changes that follow a position.
func after(changes []side.Change, p side.Position) []side.Change {
	n, found := slices.BinarySearchFunc(changes, p, func(c side.Change, p side.Position) int { return c.Position.Compare(p) })
	for found && n < len(changes) && changes[n].Position == p {
		n++
	}
	return changes[n:]
}

// upTo returns how many changes come before the first that is stamped above a cut.
func upTo(changes []side.Change, cut side.Stamp) int {
	for i := range changes {
		if changes[i].Order > cut {
			return i
		}
	}
	return len(changes)
}
