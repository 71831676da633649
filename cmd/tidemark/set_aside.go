package main

import (
	"context"
	"encoding/json"

	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/role/cli"
)

func setAsideCommand() *cobra.Command {
	var request api.SetAsideRequest
	command := verb("set-aside TABLE KEY...", `Put documents that the source refuses out of a rollback's way.

Give each key as verify prints it. Its document moves, whole, to a collection that
outlasts the migration, and the history names it. The key then holds the row that
the source last took for it, or nothing, and the application sees that at once.
The key of an orphan, which breaks a foreign key of the source, then holds nothing.`, func(ctx context.Context, s cli.Session) error {
		place, err := api.SetAside.Do(ctx, s.Control, request)
		if err != nil {
			return err
		}
		return s.Done("They are in " + place + ".")
	})
	command.Args = cobra.MatchAll(cobra.MinimumNArgs(2), func(_ *cobra.Command, args []string) error {
		request.Table = args[0]
		for _, key := range args[1:] {
			if request.Keys = append(request.Keys, json.RawMessage(key)); !json.Valid([]byte(key)) {
				return usagef("the key %s is not JSON; give it as verify prints it, in quotes", key)
			}
		}
		return nil
	})
	return command
}
