package changelog

import (
	"context"
	"math"

	"github.com/tidemark/tidemark/internal/connector/mongo/changestream"
)

// Tail tells which collections are written within a few seconds. It reads no document, and no shard that is added meanwhile.
type Tail struct {
	db          *Database
	stream      changestream.Stream
	stopNudging func()
}

// OpenTail begins at the present.
func (d *Database) OpenTail(ctx context.Context) (*Tail, error) {
	now, err := d.Now(ctx)
	if err != nil {
		return nil, err
	}
	q := d.logQuery(nil)
	q.FirstShards = true
	stream, err := d.openStream(ctx, q, now+1)
	if err != nil {
		return nil, err
	}
	t := &Tail{db: d, stream: stream, stopNudging: d.nudge(stream, nil)}
	// A router's first reply can take a second.
	if _, err := t.WrittenAfter(ctx, math.MaxUint64); err != nil {
		t.Close()
		return nil, err
	}
	return t, nil
}

// WrittenAfter reads up to the present. It names a table's collection that has changed after a commit, if there is one.
func (t *Tail) WrittenAfter(ctx context.Context, commit uint64) (collection string, err error) {
	now, err := t.db.Now(ctx)
	for r := (changestream.Reply{}); err == nil && r.Passed <= now; err = r.Err {
		r = t.stream.Next(ctx)
		for _, e := range r.Events {
			changed := e.Emptied(t.db.DB.Name())
			if e.ChangesRow() {
				changed = []string{e.Collection}
			}
			for _, name := range changed {
				if e.Commit > commit && t.db.Tables[name] != nil {
					return name, nil
				}
			}
		}
	}
	return "", err
}

// Close ends the stream.
func (t *Tail) Close() {
	t.stream.Close()
	t.stopNudging()
}
