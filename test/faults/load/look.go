package load

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/test/faults/history"
)

const samplePause = 20 * time.Millisecond

// viewer reads what a side stores, past its fence.
type viewer interface {
	// lookup returns the first row of each key.
	lookup(ctx context.Context, table string, ids []int64) ([]*leg, error)
	// scan calls found for every row of a table.
	scan(ctx context.Context, table string, found func(id, number int64, row *leg)) error
}

// sample records each change that it sees in the keys written lately. It reads
// a counter's first row alone, since replay may part the two for a moment.
func (l *Load) sample(ctx context.Context, role side.Role) {
	seen := map[history.Key]history.Row{}
	for turn := 0; retry.Sleep(ctx, samplePause) == nil; turn++ {
		for _, s := range l.look(ctx, role, tables[turn%len(tables)]) {
			if row, ok := seen[s.Key]; !ok || row != s.Row {
				seen[s.Key] = s.Row
				l.Recorder.Add(history.Event{Sample: &s})
			}
		}
	}
}

func (l *Load) look(ctx context.Context, role side.Role, table string) (samples []history.Sample) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	var ids []int64
	for _, key := range l.picker.written(table) {
		ids = append(ids, key.ID)
		samples = append(samples, history.Sample{Key: key, Side: role, Copying: l.isCopying(role, key)})
	}
	start := l.Recorder.Now()
	legs, err := l.viewers[role].lookup(ctx, table, ids)
	if err != nil {
		return nil
	}
	for i, leg := range legs {
		s := &samples[i]
		s.Span, s.Row = history.Span{Start: start, End: l.Recorder.Now()}, rowOf(s.Key, leg)
		s.Copying = s.Copying || l.isCopying(role, s.Key)
	}
	return samples
}

func (l *Load) isCopying(role side.Role, key history.Key) bool {
	return role == side.Target && l.copying[l.shardOf(key)].Load()
}

// Contents reads all that a side stores, table by table.
func (l *Load) Contents(ctx context.Context, role side.Role) ([]history.Contents, error) {
	return l.contents(ctx, role, true)
}

// Leftovers reads what an abort has left on the target. On MongoDB a counter's
// rows lie in different lanes, which stop at different places, so there it takes only the first.
func (l *Load) Leftovers(ctx context.Context) ([]history.Contents, error) {
	return l.contents(ctx, side.Target, l.engines != nil)
}

func (l *Load) contents(ctx context.Context, role side.Role, everyLeg bool) (all []history.Contents, err error) {
	for _, table := range l.stored {
		c := history.Contents{Span: history.Span{Start: l.Recorder.Now()}, Side: role, Table: table, Rows: map[int64]history.Row{}}
		legs := map[int64][]*leg{}
		err := l.viewers[role].scan(ctx, table, func(id, number int64, row *leg) {
			if legs[id] == nil {
				legs[id] = make([]*leg, legsOf(table))
			}
			if number >= 0 && number < legsOf(table) {
				legs[id][number] = row
			} else {
				legs[id] = append(legs[id], &leg{}) // Nobody wrote it, so the key counts as torn.
			}
		})
		if errors.Is(err, errCopyDropped) {
			clear(legs)
		} else if err != nil {
			return nil, fmt.Errorf("read %s on the %s: %w", table, role, err)
		}
		for id, stored := range legs {
			if !everyLeg {
				stored = stored[:1]
			}
			c.Rows[id] = rowOf(history.Key{Table: table, ID: id}, stored...)
		}
		c.End = l.Recorder.Now()
		all = append(all, c)
	}
	return all, nil
}
