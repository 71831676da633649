package records

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/role/control/kv"
)

// Commands lie apart from the events, so that noting one changes no state and wakes no node.
const commandPrefix = "command/"

type storedCommand struct {
	api.Event
	// Run is the same for all the calls of one command, and their repeats.
	Run string `json:"run"`
}

// NoteCommand puts the command behind a call on record, if there is one.
func (r *Records) NoteCommand(ctx context.Context) error {
	run, line := api.Command(ctx)
	if line == "" {
		return nil
	}
	now := time.Now().UTC()
	value, err := encode(storedCommand{api.Event{Time: now, By: api.Operator(ctx), Text: "ran `" + line + "`"}, run})
	if err == nil {
		_, err = r.store.Commit(ctx, kv.Txn{Put: map[string][]byte{fmt.Sprintf("%s%016x%s", commandPrefix, math.MaxInt64-now.UnixNano(), run): value}})
	}
	return err
}

// HistoryWithCommands returns the latest events and the latest commands, up to limit of each, newest first.
func (r *Records) HistoryWithCommands(ctx context.Context, limit int) ([]api.Event, error) {
	events, err := r.History(ctx, limit)
	if err != nil {
		return nil, err
	}
	items, err := r.store.List(ctx, commandPrefix, "", limit)
	var all []api.Event
	seen := map[string]bool{}
	for _, item := range slices.Backward(items) {
		var command storedCommand
		if err = errors.Join(err, decode(item.Key, item.Value, &command)); seen[command.Run] {
			continue
		}
		// The events keep their own order, whatever the leaders' clocks say.
		for seen[command.Run] = true; len(events) > 0 && events[len(events)-1].Time.Before(command.Time); events = events[:len(events)-1] {
			all = append(all, events[len(events)-1])
		}
		all = append(all, command.Event)
	}
	slices.Reverse(all)
	return append(events, all...), err
}
