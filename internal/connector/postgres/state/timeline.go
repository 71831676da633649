package state

import (
	"context"
)

// Timelines returns the server's timeline when the log was last known to be whole, and its present one.
func (s State) Timelines(ctx context.Context) (was, now int64, err error) {
	err = s.Pool.QueryRow(ctx, "SELECT timeline, _tidemark.present_timeline() FROM _tidemark.history").Scan(&was, &now)
	return was, now, Translate(err)
}

// AcceptTimeline records that no position in use comes from an abandoned timeline.
func (s State) AcceptTimeline(ctx context.Context) error {
	return s.exec(ctx, "UPDATE _tidemark.history SET timeline = _tidemark.present_timeline() WHERE timeline <> _tidemark.present_timeline()")
}
