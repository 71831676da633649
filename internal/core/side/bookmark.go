package side

import "context"

// Bookmarked is set in Cursor.Batches by each batch from a Bookmarker. So the standby knows
// that there must be a bookmark, which a backup from before the first one could not tell.
const Bookmarked = 1 << 62

// Bookmarker is a side with one stream, whose positions do not tell one history from another:
// after a restore its log grows past them again. So each of its parts stores, beside
// its rows, how far the log has been read. Package bookmark keeps that ahead of every cursor.
type Bookmarker interface {
	// Bookmark returns the least Commit that any part stores, which is 0 at first. It
	// fails with ErrLostData if that is short of read.
	Bookmark(ctx context.Context, read uint64) (uint64, error)
	// MoveBookmark raises it. It reports false if some part is short of from.
	MoveBookmark(ctx context.Context, from, to uint64) (bool, error)
	// ReadKept calls read. Unless that fails, it returns once no failover can undo what was read, with any watermark that it took for that.
	ReadKept(ctx context.Context, read func() error) (Positions, error)
}

// ReadKept is Bookmarker.ReadKept for any side. Scans and lookups that have a watermark need none.
func (s Side) ReadKept(ctx context.Context, read func() error) error {
	if s.As.Bookmarker == nil {
		return read()
	}
	_, err := s.As.Bookmarker.ReadKept(ctx, read)
	return err
}

// RollCaller is a side that can have parts in which it keeps no cursor and no bookmark.
type RollCaller interface {
	// CallRoll gives a witness to each such part. It fails with ErrLostData, until
	// RenewLog, if one has gone back to before an earlier call.
	CallRoll(ctx context.Context) error
	// MarkWrites makes sure that CallRoll notices the loss of any write so far, and fails
	// as that does. It is cheap while there is no such part.
	MarkWrites(ctx context.Context) error
}

// MarkWrites comes between writes to a standby and the reads that prove them. A
// restore then either shows in those reads, or in the next roll call.
func (s Side) MarkWrites(ctx context.Context) error {
	if s.As.RollCaller == nil {
		return nil
	}
	return s.As.RollCaller.MarkWrites(ctx)
}
