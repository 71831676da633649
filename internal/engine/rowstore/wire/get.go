package wire

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"sync"

	"github.com/tidemark/tidemark/internal/engine/rowstore/layout"
	"github.com/tidemark/tidemark/internal/engine/rowstore/rowpb"
	"github.com/tidemark/tidemark/internal/record"
)

// Get reads rows by address. Its zero value asks for none.
type Get struct {
	View     *rowpb.View
	KeysOnly bool
	// MaxBytes, if set, is about the most to read from one group. Rows past it fail.
	MaxBytes int
	parts    map[int]*getPart
	count    int
}

// getPart is what one group is asked for.
type getPart struct {
	keys      record.Pack
	expected  []byte
	places    []int
	low, high uint64
	err       error
}

func (g *Get) add(t *layout.Table, key record.Key) *getPart {
	group := t.GroupOf(key)
	part := g.parts[group]
	if part == nil {
		if g.parts == nil {
			g.parts = map[int]*getPart{}
		}
		part = new(getPart)
		g.parts[group] = part
	}
	part.keys, part.places = PackAddress(part.keys, t.ID, key), append(part.places, g.count)
	g.count++
	return part
}

// Add asks for one more row.
func (g *Get) Add(t *layout.Table, key record.Key) { g.add(t, key) }

// AddExpected asks for a row, which comes back empty if it is the expected one.
// A Get uses either this or Add.
func (g *Get) AddExpected(t *layout.Table, key record.Key, expected record.Row) {
	part, hash := g.add(t, key), RowHash(expected)
	part.expected = append(part.expected, hash[:]...)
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

// Run asks the groups, all at once. A Get runs only once.
func (g *Get) Run(ctx context.Context, groups Groups) Got {
	got := Got{Rows: make([]record.Row, g.count), Low: math.MaxUint64}
	var wg sync.WaitGroup
	for group, part := range g.parts {
		wg.Go(func() { part.err = g.read(ctx, groups[group], part, got.Rows) })
	}
	wg.Wait()
	for _, part := range g.parts {
		if part.high > 0 {
			got.Low, got.High = min(got.Low, part.low), max(got.High, part.high)
		}
		if part.err == nil {
			continue
		}
		if got.failed == nil {
			got.Err, got.failed = part.err, make([]error, g.count)
		}
		for _, place := range part.places {
			got.failed[place] = part.err
		}
	}
	return got
}

func (g *Get) read(ctx context.Context, group *Group, part *getPart, rows []record.Row) error {
	for size := 0; len(part.places) > 0; {
		if g.MaxBytes > 0 && size > g.MaxBytes {
			return fmt.Errorf("the rows asked for are larger than %d MiB in all", g.MaxBytes>>20)
		}
		request := &rowpb.GetRequest{View: g.View, Keys: part.keys, KeysOnly: g.KeysOnly, Expected: part.expected}
		reply, err := Read(ctx, group, func(ctx context.Context, node *Node) (*rowpb.GetReply, error) {
			return node.Get(ctx, request)
		})
		if err != nil {
			return err
		}
		size += len(reply.Rows)
		part.low, part.high = min(cmp.Or(part.low, reply.Index), reply.Index), max(part.high, reply.Index)
		if err := part.take(reply.Rows, rows); err != nil {
			return err
		}
	}
	return nil
}

// take puts the rows of a reply, at least one, in their places, and drops the
// keys that they answer.
func (p *getPart) take(reply record.Pack, rows []record.Row) (err error) {
	for {
		if len(p.places) == 0 {
			return record.ErrMalformed
		}
		if rows[p.places[0]], reply, err = reply.Next(); err != nil {
			return err
		}
		_, p.keys, _ = p.keys.Next()
		p.places, p.expected = p.places[1:], p.expected[min(HashBytes, len(p.expected)):]
		if len(reply) == 0 {
			return nil
		}
	}
}
