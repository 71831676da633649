package wire

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/engine/loss"
	"github.com/tidemark/tidemark/internal/engine/lsm"
	"github.com/tidemark/tidemark/internal/engine/rowstore/layout"
	"github.com/tidemark/tidemark/internal/engine/rowstore/rowpb"
)

// Vanished is no row, and stands for one that silent damage has removed.
const Vanished = "\xFE"

// Get reads rows by address. Its zero value asks for none.
type Get struct {
	View     *rowpb.View
	KeysOnly bool
	// Quick and TellVanished are as in rowpb.GetRequest.
	Quick, TellVanished bool
	// Room, if set, bounds what is read. Rows past it fail with side.ErrNoRoom.
	Room *side.Room
	// Grace, if set, is how long the last quarter of the groups get once the others have answered.
	Grace     time.Duration
	parts     map[int]*getPart
	count     int
	expecting bool
	// last is the latest ask, and spare is room for more.
	last  *ask
	spare []ask
}

// ask is one row that a Get asks for.
type ask struct {
	table    uint32
	key      record.Key
	place    int
	expected [HashBytes]byte
	// twin is the next ask that takes this one's answer.
	twin *ask
}

func compareAsks(a, b *ask) int {
	if a.table != b.table {
		return cmp.Compare(a.table, b.table)
	}
	return bytes.Compare(a.key, b.key)
}

// getPart is what one group has yet to answer.
type getPart struct {
	asks      []*ask
	low, high uint64
	err       error
}

// Grow makes room for so many more rows.
func (g *Get) Grow(rows int) { g.spare = make([]ask, rows) }

// Add asks for one more row.
func (g *Get) Add(t *layout.Table, key record.Key) {
	group := t.GroupOf(key)
	part := g.parts[group]
	if part == nil {
		if g.parts == nil {
			g.parts = map[int]*getPart{}
		}
		part = new(getPart)
		g.parts[group] = part
	}
	if len(g.spare) == 0 {
		g.spare = make([]ask, g.count+4)
	}
	g.last, g.spare = &g.spare[0], g.spare[1:]
	*g.last = ask{table: t.ID, key: key, place: g.count}
	part.asks, g.count = append(part.asks, g.last), g.count+1
}

// AddExpected asks for a row, which comes back empty if it is the expected one.
// A Get uses either this or Add.
func (g *Get) AddExpected(t *layout.Table, key record.Key, expected record.Row) {
	g.Add(t, key)
	g.last.expected, g.expecting = RowHash(expected), true
}

// Got is the answer to a Get.
type Got struct {
	// Rows is in the order that the rows were asked for.
	Rows []record.Row
	// Low and High are the least and the greatest log index that was read at.
	Low, High uint64
	// Err is the error of a group that failed. ErrAt says which rows are good.
	Err    error
	failed []error
}

// ErrAt returns why row i could not be read, or nil.
func (g Got) ErrAt(i int) error {
	if g.failed == nil {
		return nil
	}
	return g.failed[i]
}

// RefusalAt returns why the application cannot have row i of a Quick read, or nil.
func (g Got) RefusalAt(i int) error {
	if err := g.ErrAt(i); err != nil {
		return Unavailable(err)
	} else if row := g.Rows[i]; row != nil && len(row) == 0 {
		return loss.ErrDamagedRow
	}
	return nil
}

// Run asks the groups, all at once. A Get runs only once.
func (g *Get) Run(ctx context.Context, groups Groups) Got {
	got := Got{Rows: make([]record.Row, g.count), Low: math.MaxUint64}
	var wg sync.WaitGroup
	ctx, answered, stop := g.withGrace(ctx)
	defer stop()
	unasked := len(g.parts)
	for group, part := range g.parts {
		read := func() {
			part.err = g.read(ctx, groups[group], part, got.Rows, len(g.parts))
			answered()
		}
		if unasked--; unasked > 0 {
			wg.Go(read)
		} else {
			read()
		}
	}
	wg.Wait()
	for group, part := range g.parts {
		if errors.Is(part.err, side.ErrNoRoom) && len(g.parts) > 1 {
			part.err = g.read(ctx, groups[group], part, got.Rows, 1)
		}
		if part.high > 0 {
			got.Low, got.High = min(got.Low, part.low), max(got.High, part.high)
		}
		if part.err == nil {
			continue
		}
		if got.failed == nil {
			got.Err, got.failed = part.err, make([]error, g.count)
		}
		for _, unanswered := range part.asks {
			for ; unanswered != nil; unanswered = unanswered.twin {
				got.failed[unanswered.place] = part.err
			}
		}
	}
	return got
}

// withGrace returns a context that ends Grace after most of the groups have answered.
func (g *Get) withGrace(ctx context.Context) (_ context.Context, answered, stop func()) {
	if g.Grace == 0 || len(g.parts) < 2 {
		return ctx, func() {}, func() {}
	}
	ctx, cancel := context.WithCancel(ctx)
	var answers atomic.Int64
	return ctx, func() {
		if answers.Add(1) == int64(len(g.parts)*3/4) {
			time.AfterFunc(g.Grace, cancel)
		}
	}, cancel
}

// read asks one group, for at most one of so many shares of the room at a time.
func (g *Get) read(ctx context.Context, group *Group, part *getPart, rows []record.Row, shares int) error {
	// A storage node reads keys fastest in their order.
	run := part.isRun()
	slices.SortFunc(part.asks, compareAsks)
	part.joinTwins()
	for len(part.asks) > 0 {
		request := g.request(part.asks, run)
		if g.Room != nil {
			request.RoomBytes = int64(max(g.Room.Left()/shares, 1))
		}
		reply, err := Read(ctx, group, func(ctx context.Context, node *Node) (*rowpb.GetReply, error) {
			return node.Get(ctx, request)
		})
		if err == nil && g.Room != nil {
			err = g.Room.Take(len(reply.Rows))
		}
		if err != nil {
			return err
		}
		part.low, part.high = min(cmp.Or(part.low, reply.Index), reply.Index), max(part.high, reply.Index)
		if err := part.take(reply.Rows, rows); err != nil {
			return err
		}
	}
	return nil
}

// joinTwins leaves one ask for each row. The asks are sorted.
func (p *getPart) joinTwins() {
	kept := p.asks[:1]
	for _, a := range p.asks[1:] {
		if last := kept[len(kept)-1]; compareAsks(a, last) == 0 && a.expected == last.expected {
			a.twin, last.twin = last.twin, a
		} else {
			kept = append(kept, a)
		}
	}
	p.asks = kept
}

// isRun reports whether the asks came as a scan would give them.
func (p *getPart) isRun() bool {
	return len(p.asks) >= lsm.RunKeys && p.asks[0].table == p.asks[len(p.asks)-1].table && slices.IsSortedFunc(p.asks, compareAsks)
}

func (g *Get) request(asks []*ask, run bool) *rowpb.GetRequest {
	const likelyAddressBytes = 24
	request := &rowpb.GetRequest{View: g.View, KeysOnly: g.KeysOnly, Quick: g.Quick, TellVanished: g.TellVanished, Run: run, Keys: make([]byte, 0, likelyAddressBytes*len(asks))}
	for _, a := range asks {
		if request.Keys = PackAddress(request.Keys, a.table, a.key); g.expecting {
			request.Expected = append(request.Expected, a.expected[:]...)
		}
	}
	return request
}

// take puts the rows of a reply, at least one, in their places, and drops the
// asks that they answer.
func (p *getPart) take(reply record.Pack, rows []record.Row) (err error) {
	for {
		if len(p.asks) == 0 {
			return record.ErrMalformed
		}
		var row record.Row
		if row, reply, err = reply.Next(); err != nil {
			return err
		}
		for a := p.asks[0]; a != nil; a = a.twin {
			rows[a.place] = row
		}
		if p.asks = p.asks[1:]; len(reply) == 0 {
			return nil
		}
	}
}
