package main

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/role/cli"
)

func waiveCommand() *cobra.Command {
	var request api.WaiveRequest
	command := verb("waive RULE...", `Add rules of the source to the running migration's accept_lost.

A uniqueness, exclusion or row-security rule that the target cannot enforce
blocks a cutover, and finish, until it is named here or in the migration file.
From then on the application has to keep to it.`, func(ctx context.Context, s cli.Session) error {
		return cli.Command(ctx, s, api.Waive, request, "The target will not enforce them.")
	})
	command.Args = cobra.MinimumNArgs(1)
	command.PreRun = func(_ *cobra.Command, names []string) { request.Names = names }
	return command
}
