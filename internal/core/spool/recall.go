package spool

import (
	"context"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/replay"
	"github.com/tidemark/tidemark/internal/core/side"
)

// A log may stop to ask for the standby's rows, and gives no further horizon until it has them. The lanes
// may need just that horizon to come as far. So the answer is their rows, with the changes that the cut keeps from them.

// recall serves as side.LogRequest.Replayed, over the feed's own.
func (l *Log) recall(ctx context.Context, through side.Position, request side.LookupRequest) ([]side.Entry, []side.Position, error) {
	var given side.Position
	var held []stretch
	if err := retry.Until(ctx, func() (bool, error) {
		l.mu.Lock()
		defer l.mu.Unlock()
		given, held = l.given, slices.Clone(l.queue)
		return !l.queued.Before(through) && (len(l.queue) == 0 || l.held()), nil
	}); err != nil {
		return nil, nil, err
	}
	entries, positions, err := l.writer.Request.Replayed(ctx, given, request)
	if err != nil || entries == nil {
		return nil, nil, err
	}
	later, err := l.heldChanges(ctx, held, request)
	for i, key := range request.Keys {
		for _, c := range slices.Backward(later[string(key)]) {
			switch row := entries[i].Row; {
			case !positions[i].Before(c.Position):
			case !c.Row.Partial():
				entries[i].Row = c.Row
			case row != nil:
				entries[i].Row = record.Merge(row, c.Row)
			}
		}
		positions[i] = side.Later(positions[i], through)
	}
	return entries, positions, err
}

// heldChanges returns those of each key that some stretches have, from the latest back to one that needs no earlier row.
func (l *Log) heldChanges(ctx context.Context, held []stretch, request side.LookupRequest) (map[string][]side.Change, error) {
	found, wanted := map[string][]side.Change{}, map[string]uint64{}
	for _, key := range request.Keys {
		wanted[string(key)] = keyPrint(request.Table, key)
	}
	for _, s := range slices.Backward(held) {
		if s.parcel != 0 && s.mayHave(wanted) {
			var err error
			if s.Changes, err = l.readParcel(ctx, s.parcel); err != nil {
				return nil, err
			}
		}
		for _, c := range slices.Backward(s.Changes) {
			if _, ok := wanted[string(c.Key)]; !ok || c.Table.Name != request.Table.Name || l.writer.State.Skips(side.Target, l.writer.Request.Stream, &c) {
				continue
			}
			if found[string(c.Key)] = append(found[string(c.Key)], c); !c.Row.Partial() {
				delete(wanted, string(c.Key))
			}
		}
	}
	return found, nil
}

func keyPrint(t *record.Table, key record.Key) uint64 {
	return xxh3.HashSeed(key, xxh3.HashString(t.Name))
}

// printsOf returns, in order, those of the keys that a log may ask for.
func printsOf(changes []side.Change) (prints []uint64) {
	for i := range changes {
		if c := &changes[i]; c.Table.EveryVersion {
			prints = append(prints, keyPrint(c.Table, c.Key))
		}
	}
	slices.Sort(prints)
	return slices.Clone(slices.Compact(prints))
}

func (s *stretch) mayHave(keys map[string]uint64) bool {
	for _, wanted := range keys {
		if _, found := slices.BinarySearch(s.prints, wanted); found {
			return true
		}
	}
	return false
}

func (l *Log) readParcel(ctx context.Context, parcel uint64) ([]side.Change, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	number, changes, err := l.writer.parcel(ctx, l.writer.Request.Stream, parcel)
	if err == nil && number != parcel {
		err = replay.ErrContested
	}
	return changes, blame(err)
}
