package verify

import (
	"context"
	"errors"
	"slices"

	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

const (
	// Where partial rows have to be read whole, one read brings about partialBytes.
	partialBytes = 4 << 20
	// A table's first read has firstPartials keys, and no read has over mostPartials.
	firstPartials = 4
	mostPartials  = 8 * lookupKeys
)

// clearPartial returns the beliefs less those with a partial row whose columns the standby
// bears out, if it can read just those. The rest of such a row may have any size.
func (c Checker) clearPartial(ctx context.Context, beliefs []belief) (rest []belief, err error) {
	if !c.Direction.Standby.Layout().Projects {
		return beliefs, nil
	}
	type shape struct {
		table *record.Table
		known string
	}
	groups := map[shape][]belief{}
	var known []byte
	expected := 0
	for _, b := range beliefs {
		if !b.Row.Partial() {
			rest = append(rest, b)
			continue
		}
		known, expected = b.Row.AppendKnown(known[:0]), expected+len(b.Row)
		groups[shape{b.table, string(known)}] = append(groups[shape{b.table, string(known)}], b)
	}
	var requests []side.LookupRequest
	var asked []belief
	room := side.NewRoom(readBytes + 2*expected)
	for s, group := range groups {
		keys := make([]record.Key, len(group))
		for i := range group {
			keys[i] = group[i].Key
		}
		requests, asked = append(requests, side.LookupRequest{Table: s.table, Keys: keys, Columns: []byte(s.known), Glance: true, Room: room}), append(asked, group...)
	}
	stored, _, err := side.LookupAll(ctx, c.Direction.Standby, requests)
	if errors.Is(err, side.ErrNoRoom) { // The columns have turned large since.
		return beliefs, nil
	}
	bytes := 0
	for i, entry := range stored {
		if bytes += len(entry.Row); !asked[i].table.Matches(asked[i].Row, entry.Row) {
			rest = append(rest, asked[i])
		}
	}
	c.Bytes.Add(int64(bytes))
	return rest, err
}

// doubtPartial is doubt for the beliefs with a partial row, which it reads whole, a few at a time. It also returns the others.
func (c Checker) doubtPartial(ctx context.Context, beliefs []belief) (doubted, rest []belief, _ error) {
	partial := func(b belief) bool { return b.Row.Partial() }
	if !slices.ContainsFunc(beliefs, partial) {
		return nil, beliefs, nil
	}
	byTable := map[*record.Table][]belief{}
	for _, b := range beliefs {
		if partial(b) {
			byTable[b.table] = append(byTable[b.table], b)
		} else {
			rest = append(rest, b)
		}
	}
	for table, group := range byTable {
		known, _ := c.sizes.LoadOrStore(table, partialBytes/firstPartials)
		for largest := known.(int); len(group) > 0; {
			some := group[:min(max(partialBytes/largest, 1), len(group))]
			largest = max(largest/4, partialBytes/mostPartials)
			if err := c.readEach(ctx, c.Direction.Standby, some, lookupKeys, func(i int, stored side.Entry) {
				if largest = max(largest, len(stored.Row)); c.mismatch(some[i], stored) != plan.Equal {
					doubted = append(doubted, some[i])
				}
			}); err != nil {
				return nil, nil, err
			}
			c.sizes.Store(table, largest)
			group = group[len(some):]
		}
	}
	return doubted, rest, nil
}
