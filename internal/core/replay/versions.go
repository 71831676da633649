package replay

import (
	"context"

	"github.com/tidemark/tidemark/internal/core/side"
)

// withinVersions cuts a batch before the first change that the standby cannot take in one commit with those before it.
// The tail has no changes if there is none.
func (l *lane) withinVersions(batch segment) (head, tail segment) {
	most := l.feed.Direction.Standby.Layout().MostVersions
	if most == 0 || len(batch.changes) <= most {
		return batch, segment{}
	}
	versions := side.NewVersions(most)
	for i := range batch.changes {
		if c := &batch.changes[i]; c.Table.EveryVersion && !versions.Add(c.Table, c.Key, c.Row) {
			if head, tail = batch.cut(batch.changes[i-1].Position); len(tail.changes) == 0 {
				break
			}
			tail.urgent = true
			return head, tail
		}
	}
	return batch, segment{}
}

// shedVersions commits the start of a lane's share of a meeting, until the rest fits one commit.
func (l *lane) shedVersions(ctx context.Context, batch segment) (rest segment, _ error) {
	for {
		head, tail := l.withinVersions(batch)
		if len(tail.changes) == 0 {
			return batch, nil
		} else if err := l.commitApart(ctx, head); err != nil {
			return tail, err
		}
		batch = tail
	}
}
