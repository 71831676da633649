package side

import "context"

// Bookmarker is a side with one stream, whose positions do not tell one history from another:
// after a restore its log grows past them again. So each of its parts stores, beside
// its rows, how far the log has been read. Package bookmark keeps that ahead of every cursor.
type Bookmarker interface {
	// Bookmark returns the least Commit that any part stores, which is 0 at first. It
	// fails with ErrLostData if the side has had a bookmark, and has not had one at read.
	Bookmark(ctx context.Context, read uint64) (uint64, error)
	// MoveBookmark raises it. It reports false if some part is short of from.
	MoveBookmark(ctx context.Context, from, to uint64) (bool, error)
}

// RollCaller is a side that can have parts in which it keeps no cursor and no bookmark.
type RollCaller interface {
	// CallRoll gives a witness to each such part. It fails with ErrLostData, until
	// RenewLog, if one has gone back to before an earlier call.
	CallRoll(ctx context.Context) error
}
