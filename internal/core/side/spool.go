package side

import (
	"context"
	"time"
)

// Stamp orders a side's transactions across all its streams. The changes of one transaction share a stamp, and a transaction's
// is at least that of any whose writes it has read or replaced. So the changes up to any stamp make a state that the side could
// have had. The upper half is the side's clock in Unix seconds, on which only reports rest.
type Stamp uint64

// StampAt returns a stamp for a time.
func StampAt(t time.Time) Stamp { return Stamp(t.Unix())<<32 | Stamp(t.Nanosecond()) }

// Time returns the second in which the stamp was given.
func (s Stamp) Time() time.Time { return time.Unix(int64(s>>32), 0) }

// Stamping asks a log for stamps and horizons.
type Stamping struct {
	// Ended, unless it is zero, is a position by which every transaction has ended that has a change up to the request's After.
	// A log may give the rest of such a transaction a higher stamp, and then gives no horizon below that.
	Ended Position
	// Highest, if set, returns the highest horizon of any stream. A log whose shard has a clock of its own follows that, so that a wrong one holds nothing up.
	Highest func() Stamp
}

// SpoolHead is where the spool of one stream stands.
type SpoolHead struct {
	// Appends counts the appends so far.
	Appends uint64
	Horizon Stamp
	// Note is package spool's.
	Note []byte
}

// SpoolState is all that a source keeps of one epoch's spool, but for its parcels.
type SpoolState struct {
	Heads map[int]SpoolHead
	// ClosedBy is the latest attempt that has closed the spool, or 0.
	ClosedBy uint64
}

// Horizons are the least and the highest of the streams'.
type Horizons struct{ Cut, Highest Stamp }

// Horizons returns those of so many streams.
func (s SpoolState) Horizons(streams int) Horizons {
	h := Horizons{Cut: s.Heads[0].Horizon}
	for stream := range streams {
		h = Horizons{min(h.Cut, s.Heads[stream].Horizon), max(h.Highest, s.Heads[stream].Horizon)}
	}
	return h
}

// Parcel is a stretch of a stream, as package spool has encoded it. Its number is that of its append.
type Parcel struct {
	Number uint64
	Data   []byte
}

// SpoolAppend moves the spool of one stream on.
type SpoolAppend struct {
	// Epoch is the attempt that made the target live.
	Epoch           uint64
	Stream, Streams int
	To              SpoolHead
	// Data, unless it is empty, becomes the parcel with the number To.Appends.
	Data []byte
	// The stream's parcels with numbers in [TrimFrom, TrimTo) are removed.
	TrimFrom, TrimTo uint64
}

// Spooler is a source that keeps a live target's log, so that it can be opened on whole transactions without the target.
type Spooler interface {
	// Spool returns an epoch's state, which has no heads before its first append. Like ReadSpool, it works under any fence.
	Spool(ctx context.Context, epoch uint64) (SpoolState, error)

	// AppendSpool does all of an append in one atomic step, and returns the horizons after it. It fails with ErrCursorMoved unless the stream
	// has had To.Appends-1 appends, or if a later epoch has a spool. It removes the spools of earlier epochs.
	// It fails with a *FencedError if the fence is not Standby, or has yet to reach the attempt that closed the spool.
	AppendSpool(ctx context.Context, a SpoolAppend) (Horizons, error)

	// ReadSpool returns a stream's first parcel from a number on. It has no Data if there is none.
	ReadSpool(ctx context.Context, epoch uint64, stream int, from uint64) (Parcel, error)

	// CloseSpool raises ClosedBy. Once it returns, no append commits until the attempt is aborted.
	CloseSpool(ctx context.Context, attempt uint64) error

	// DropSpool removes the spools up to an epoch. A source may do so itself when it opens, unless that attempt has closed the spool.
	DropSpool(ctx context.Context, epoch uint64) error
}

// Refusal returns the error with which a store refuses an append, or nil. It holds this state for its latest epoch.
func (s SpoolState) Refusal(latest uint64, fence Fence, a SpoolAppend) error {
	if latest != a.Epoch {
		s.Heads = nil
	}
	switch {
	case fence.Step != Standby || fence.Attempt < s.ClosedBy:
		return &FencedError{Fence: fence}
	case a.Epoch < latest || s.Heads[a.Stream].Appends+1 != a.To.Appends:
		return ErrCursorMoved
	}
	return nil
}
