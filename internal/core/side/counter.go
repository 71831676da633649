package side

import (
	"context"
	"errors"
)

// ErrNoSequence refuses a name under which no numbers can be had.
var ErrNoSequence = errors.New("no such sequence")

// Run is Count numbers that follow each other by their sequence's step.
type Run struct{ First, Count int64 }

// Counter stands for a sequence on the target. See package numbers.
type Counter struct {
	Sequence string
	// Last is the furthest number that has been given out or reserved. The next is a Step further, unless that is past End.
	Last, Step, End int64
	Cycles          bool
	// Fit, if set, is the furthest number that the sequence's columns can hold, where that comes before End. It bounds only what is kept spare.
	Fit *int64
	// FitUnknown says that a lock has kept a Drawer from looking. It is never stored.
	FitUnknown bool
	// SharedWith names a table that stays on the source and may draw from the sequence too, if there is one.
	SharedWith string
	// Beside names any table that stays there, other than a schema tool's. Grant is a statement without which the sequence cannot be closed. Neither is stored.
	Beside, Grant string
	// Tied says that one of the migration's own tables owns it or has it as a default. It is not stored.
	Tied bool
	// Drawn is where an open sequence itself stands. Last may be further, by numbers that replay has brought. It is never stored.
	Drawn *int64
	// Spare is what a Draw has taken. It is never stored, or a restore would bring it back.
	Spare []Run
	// Given counts the numbers that have been reserved since the cutover that Migration and Epoch name.
	Given     int64
	Migration string
	Epoch     uint64
	// FinishedBy, if set, is the latest migration whose finish has left the sequence to this counter. From a Drawer, it says that the sequence is closed.
	FinishedBy string
	// Revision is 0 for a counter that is not stored.
	Revision int64
}

// Drawer is the part of a Noter that gives its sequences' numbers to others.
type Drawer interface {
	// LastNumbers returns a counter for each sequence that the migration's tables may use, at the furthest number that is known to be taken.
	LastNumbers(ctx context.Context) ([]Counter, error)
	// Draw takes up to count of a sequence's numbers for good, and returns them as Spare. It takes fewer towards the end, and
	// none once that is reached or the sequence is closed. A side that stands by first passes after, if that is set, and the numbers that replay has brought.
	Draw(ctx context.Context, sequence string, count int64, after *int64) (Counter, error)
	// CloseSequence has one give no more numbers to anyone, and returns how far it had come, which is no less than the given counter says.
	// It fails and changes nothing while a transaction holds the sequence.
	CloseSequence(ctx context.Context, sequence Counter) (Counter, error)
}

// CounterStore is the part of a Schemaless that keeps counters, under any fence and after finish.
type CounterStore interface {
	// Counters returns those of some sequences that are stored, or all.
	Counters(ctx context.Context, sequences ...string) ([]Counter, error)
	// SwapCounters durably stores each of now whose place still has its entry of was, and reports whether all did.
	SwapCounters(ctx context.Context, was, now []Counter) (bool, error)
}
