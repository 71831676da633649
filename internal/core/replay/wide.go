package replay

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// This file gives a quiet table that has turned busy all the lanes of its part: see side.Wide. A feed deals its keys in one way
// for as long as it runs, and ends when the cursors say otherwise. So nothing that a lane or its follower remembers outlasts a key's move.

const (
	// A new feed stops replay for a few seconds. So the lanes' loads are compared only after each lateLooks in a row at a lag of lagLimit or more.
	lagLimit, lookInterval, lateLooks = time.Second, time.Second, 5
	// Less than leastLoad in a lane tells nothing. It is the weight of some hundreds of small rows.
	leastLoad = 128 << 10
	// A table is busy if it has twice a lane's share of the feed, as if that had at least fewestLanes. That is four times what is quiet at the start.
	// Its lane must also carry twice what the others of its part do. Once the lag has lasted for patientLooks, half that share and 1.5 times will do.
	fewestLanes, patientLooks = 32, 15
	// A part that has widened it waits up to widenTime for the others, so that one new feed serves them all.
	widenTime = 5 * time.Second
)

// ErrWidened ends a feed whose lanes now have other keys. That is no failure, and a feed from its Cursors goes on.
var ErrWidened = errors.New("a table that has turned busy has been given more lanes")

// load is the weight of what a lane has written lately, by table.
type load struct {
	mu     sync.Mutex
	tables map[*record.Table]int
}

func (d *load) note(writes []side.Change) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for i := 0; i < len(writes) && d.tables != nil; i++ {
		d.tables[writes[i].Table] += writes[i].Weight()
	}
}

// restart forgets the load, and counts from now on if it is told to.
func (d *load) restart(count bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.tables = nil; count {
		d.tables = map[*record.Table]int{}
	}
}

func (d *load) read() (tables map[*record.Table]int, total int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, weight := range d.tables {
		total += weight
	}
	return maps.Clone(d.tables), total
}

// watchLoads calls a meeting when quiet tables hold the feed back. It looks only at the part that is furthest
// behind: while that one is down, a new feed would help nobody.
func (f *Feed) watchLoads(ctx context.Context) error {
	for late := 0; len(f.Direction.Quiet()) > 0 && retry.Sleep(ctx, lookInterval) == nil; {
		if lag := f.Lag.Age(); lag != nil && *lag < lagLimit {
			late = 0
		} else if late++; late > 1 && (late-1)%lateLooks == 0 {
			cursors := f.Cursors()
			last := slices.MinFunc(f.lanes, func(a, b *lane) int { return cursors[a.number].Position.Compare(cursors[b.number].Position) })
			busy, told := f.busyTables(last.part, late >= patientLooks)
			if !told {
				continue
			}
			f.askToWiden(busy)
		} else if late > 1 {
			continue
		}
		for _, l := range f.lanes {
			l.load.restart(late > 0)
		}
	}
	return nil
}

// busyTables returns the quiet tables that overload one lane of a part, unless too little has been written to tell.
func (f *Feed) busyTables(p *part, lasting bool) (busy []*record.Table, told bool) {
	var heaviest map[*record.Table]int
	var most, inPart, inFeed int
	weights := map[*record.Table]int{}
	for _, l := range f.lanes {
		tables, total := l.load.read()
		for t, weight := range tables {
			weights[t] += weight
		}
		if inFeed += total; l.part == p {
			if inPart += total; total > most {
				heaviest, most = tables, total
			}
		}
	}
	excess := 1.0
	if lasting {
		excess = 0.5
	}
	if most < leastLoad || float64(most*(len(p.lanes)-1)) <= (1+excess)*float64(inPart-most) {
		return nil, most >= leastLoad
	}
	for t := range heaviest {
		_, quiet := f.Direction.Quiet()[t.Name]
		if quiet && !t.EveryVersion && !p.wide.Has(t.Name) && float64(weights[t]*max(len(f.lanes), fewestLanes)) >= 2*excess*float64(inFeed) {
			busy = append(busy, t)
		}
	}
	return busy, true
}

// askToWiden calls a meeting in each part that has lately written to one of the tables.
func (f *Feed) askToWiden(tables []*record.Table) {
	var asked []*part
	for _, p := range f.parts {
		var busy []string
		for _, l := range p.lanes {
			written, _ := l.load.read()
			for _, t := range tables {
				if written[t] > 0 && !p.wide.Has(t.Name) && !slices.Contains(busy, t.Name) {
					busy = append(busy, t.Name)
				}
			}
		}
		if len(busy) > 0 {
			p.busy.Store(&busy)
			asked = append(asked, p)
		}
	}
	for _, p := range asked {
		p.call()
	}
}

// widen lists the part's busy tables on all its cursors, if its lanes, which stand still, are at one position.
func (f *Feed) widen(ctx context.Context, p *part, at side.Position) error {
	busy := p.busy.Load()
	if busy == nil || slices.ContainsFunc(p.lanes, func(l *lane) bool { return l.cursor.Position != at }) {
		return nil
	}
	by := party{lanes: p.lanes, together: true, yields: true}
	for _, table := range *busy {
		by.widens = by.widens.With(table)
	}
	err := by.commit(ctx, nil, at)
	if p.busy.Store(nil); errors.Is(err, side.ErrBlocked) { // by notes, which their own lane must settle first
		return nil
	} else if err != nil {
		return err
	}
	slog.InfoContext(ctx, "tables that were quiet at the start hold replay back, and are given more lanes", "tables", *busy, "lanes", len(p.lanes))
	ctx, cancel := context.WithTimeout(ctx, widenTime)
	defer cancel()
	_ = retry.Until(ctx, func() (bool, error) { // a part that is late is asked again by the next feed
		return !slices.ContainsFunc(f.parts, func(p *part) bool { return p.busy.Load() != nil }), nil
	})
	return ErrWidened
}

// found has the next feed deal a part's keys as its stored cursors do.
func (f *Feed) found(p *part, wide side.Wide) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, l := range p.lanes {
		f.cursors[l.number].Wide = wide
	}
	return ErrWidened
}

// LaneOf returns the number within the feed of a key's lane. It is out of range if the key is another feed's.
func (f *Feed) LaneOf(t *record.Table, key record.Key) int {
	standby, first := f.Direction.Standby, f.lanes[0].id.Index
	index := standby.LaneOf(t, key)
	if n := index - first; n >= 0 && n < len(f.lanes) && f.lanes[n].part.wide != "" {
		index = f.lanes[n].part.wide.Lane(standby.Layout(), index, t, key)
	}
	return index - first
}

// ShareProof has the lanes of each part that has widened a table count as proven only as far as the least of them.
// A key may have come to one of them from another, which had yet to read it back.
func ShareProof(d plan.Direction, feed plan.Feed, checkpoints []plan.Checkpoint) {
	lanes, layout := d.Lanes(feed), d.Standby.Layout()
	for n := 0; n < len(lanes); {
		_, count := layout.LanesBeside(lanes[n].Index)
		part := checkpoints[n:][:count]
		if n += count; part[0].Cursor.Wide != "" {
			least := plan.LeastProven(part)
			for i := range part {
				part[i].Proven = least
			}
		}
	}
}
