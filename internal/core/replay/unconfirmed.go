package replay

import (
	"context"
	"errors"
	"slices"

	"github.com/tidemark/tidemark/internal/core/side"
)

// This file lets a lane that is behind go on while the standby makes its last batches safe from a failover: see
// side.Batch.Taken. Only the lane's own cursor runs ahead. The feed's, which is all that others see, moves when Apply succeeds.

// mostUnconfirmed bounds the batches that a failover can take back, and that the lane keeps for that. The next one waits.
const mostUnconfirmed = 2

// ErrRedone fails a commit that rests on a read of the standby, if the lane has first had to send batches again. The read may have missed them.
var ErrRedone = errors.New("a failover undid batches, which have been sent again")

func despiteRedo(err error) error {
	if errors.Is(err, ErrRedone) {
		return nil
	}
	return err
}

// confirm takes in a cursor that no failover can take back. Those of one lane may come in any order.
func (f *Feed) confirm(lane int, cursor side.Cursor) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.cursors[lane].Behind(cursor) {
		f.cursors[lane] = cursor
		f.Lag.Reach(least(f.cursors))
	}
}

// forgetConfirmed returns how many batches are left.
func (l *lane) forgetConfirmed() int {
	if len(l.unconfirmed) > 0 {
		confirmed := l.feed.Cursors()[l.number]
		l.unconfirmed = slices.DeleteFunc(l.unconfirmed, func(b side.Batch) bool { return !confirmed.Behind(b.To) })
	}
	return len(l.unconfirmed)
}

// runAhead is Apply, but may return as soon as the standby has taken the batch. A failure after that is of no
// interest, since the next batch that is waited for either confirms this one or finds it gone.
func (l *lane) runAhead(ctx context.Context, batch side.Batch) (confirmed bool, _ error) {
	taken, ended, watched := make(chan struct{}), make(chan error, 1), batch
	watched.Taken = func() { close(taken) }
	l.confirming.Go(func() {
		ctx, cancel := context.WithTimeout(ctx, applyTimeout)
		defer cancel()
		err := l.feed.Direction.Standby.Apply(ctx, watched)
		if err == nil {
			l.feed.confirm(l.number, batch.To)
		}
		ended <- err
	})
	select {
	case <-taken:
		l.unconfirmed = append(l.unconfirmed, batch)
		return false, nil
	case err := <-ended:
		return true, err
	}
}

// redo sends again the batches that a failover has taken back, if that explains the stored cursor. It returns ErrRedone if all went well.
func (l *lane) redo(ctx context.Context, stored side.Cursor) error {
	first := slices.IndexFunc(l.unconfirmed, func(b side.Batch) bool { return b.From == stored })
	if first < 0 {
		return ErrContested
	}
	undone := l.unconfirmed[first:]
	if l.fetch != nil { // It may have spared a row for what the standby held without them.
		l.fetch.cancel()
	}
	l.unconfirmed, l.fetch, l.held = nil, nil, heldRows{}
	for _, batch := range undone {
		// Other lanes' rows may be in its way this time, and only a new feed can make other batches.
		err := party{lanes: []*lane{l}, yields: true}.store(ctx, batch)
		if side.Classify(err) == side.AboutRow || errors.Is(err, side.ErrBlocked) || errors.Is(err, side.ErrTooLarge) {
			return ErrContested
		} else if err != nil {
			return err
		}
	}
	return ErrRedone
}
