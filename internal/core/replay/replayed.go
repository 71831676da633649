package replay

import (
	"context"
	"fmt"
	"slices"

	"github.com/tidemark/tidemark/internal/core/side"
)

// Replayed serves as side.LogRequest.Replayed for the log that the feed runs.
func (f *Feed) Replayed(ctx context.Context, through side.Position, request side.LookupRequest) ([]side.Entry, []side.Position, error) {
	if f.Orders.Unsettled(request.Table.Name) {
		return nil, nil, nil
	}
	if err := f.await(ctx, through); err != nil {
		return nil, nil, err
	}
	entries, positions, err := f.lookUpAtRest(ctx, request)
	if err != nil { // it is not the live side's, and must not be blamed on it
		return nil, nil, fmt.Errorf("read the standby's rows of table %q: %s", request.Table.Name, err.Error())
	}
	if slices.ContainsFunc(positions, func(p side.Position) bool { return p.Before(through) }) {
		return nil, nil, ErrContested
	}
	return entries, positions, nil
}

// lookUpAtRest also returns the position of each key's lane, and fails if one has moved meanwhile.
func (f *Feed) lookUpAtRest(ctx context.Context, request side.LookupRequest) ([]side.Entry, []side.Position, error) {
	ctx, cancel := context.WithTimeout(ctx, applyTimeout)
	defer cancel()
	before, err := f.positionsOf(ctx, request)
	if err != nil {
		return nil, nil, err
	}
	entries, _, err := f.Direction.Standby.Lookup(ctx, request)
	if err != nil {
		return nil, nil, err
	}
	after, err := f.positionsOf(ctx, request)
	if err == nil && !slices.Equal(before, after) {
		err = ErrContested
	}
	return entries, after, err
}

func (f *Feed) positionsOf(ctx context.Context, request side.LookupRequest) ([]side.Position, error) {
	cursors, err := f.Direction.Standby.Cursors(ctx, 0) // only a target's log asks, and a source has one shard
	positions := make([]side.Position, len(request.Keys))
	for i, key := range request.Keys {
		positions[i] = cursors.Of(f.Direction.Standby, f.Direction.LaneOf(request.Table, key).Stream, request.Table, key).Position
	}
	return positions, err
}
