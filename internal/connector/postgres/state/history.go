package state

import "context"

// Bookmark returns the bookmark, and the timeline that was noted no later.
func (s State) Bookmark(ctx context.Context) (commit uint64, timeline int64, err error) {
	err = s.Pool.QueryRow(ctx, "SELECT last_value, coalesce(timeline, 0) FROM _tidemark.bookmark, _tidemark.history").Scan(&commit, &timeline)
	return commit, timeline, Translate(err)
}

// MoveBookmark raises the bookmark, unless it is short of from.
func (s State) MoveBookmark(ctx context.Context, from, to uint64) (moved bool, err error) {
	err = s.Pool.QueryRow(ctx, "SELECT _tidemark.raise_counter('_tidemark.bookmark', $1, $2) IS NOT NULL", from, to).Scan(&moved)
	return moved, Translate(err)
}

// RewindBookmark brings back a bookmark that is past the end of the log, as one from another server's dump may be.
func (s State) RewindBookmark(ctx context.Context) error {
	return s.exec(ctx, `
		SELECT setval('_tidemark.bookmark', (pg_current_wal_insert_lsn() - '0/0')::int8)
		FROM _tidemark.bookmark WHERE last_value > pg_current_wal_insert_lsn() - '0/0'`)
}

// Beat writes a number that only this server's log has from now on, and returns it.
func (s State) Beat(ctx context.Context) (beat int64, err error) {
	err = s.Pool.QueryRow(ctx, `
		SELECT _tidemark.raise_counter('_tidemark.beat', 0, greatest(last_value + 1, (extract(epoch FROM clock_timestamp()) * 1e6)::int8))
		FROM _tidemark.beat`).Scan(&beat)
	return beat, Translate(err)
}

// LatestBeat is the query for the last Beat that a server has.
const LatestBeat = "SELECT last_value FROM _tidemark.beat"
