package main

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/role/cli"
)

func waiveCommand() *cobra.Command {
	var request api.WaiveRequest
	command := verb("waive NAME...", `Add rules of the source, or risks of the setup, to the running migration's accept_lost.

A rule that the target cannot enforce blocks a cutover, and finish, until it is
named here or in the migration file. From then on the application has to keep
to it. A risk of the setup blocks a cutover likewise. Status gives each name.`, func(ctx context.Context, s cli.Session) error {
		return cli.Command(ctx, s, api.Waive, request, "Accepted.")
	})
	command.Args = cobra.MinimumNArgs(1)
	command.PreRun = func(_ *cobra.Command, names []string) { request.Names = names }
	return command
}
