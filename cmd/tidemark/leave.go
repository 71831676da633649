package main

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/role/cli"
)

func leaveCommand() *cobra.Command {
	var request api.LeaveRequest
	command := verb("leave NAME...", `Take tables out of the migration, or let what was made after the cutover stay where it is.

The source serves a table that is taken out from then on, and a target that is
not live loses its copy. A live target gives it back as in a rollback: all
writes pause, and its collection is closed once the source has the last one.

A new collection with no table blocks a rollback, and a new table whose rows the
target lacks blocks finish. This lifts either. It deletes nothing, and the
application keeps its rights to what is left.`, func(ctx context.Context, s cli.Session) error {
		return cli.Command(ctx, s, api.Leave, request, "They are outside the migration.")
	})
	command.Args = cobra.MinimumNArgs(1)
	command.PreRun = func(_ *cobra.Command, names []string) { request.Names = names }
	return command
}
