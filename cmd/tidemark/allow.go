package main

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/role/cli"
)

func allowCommand() *cobra.Command {
	var request api.AllowRequest
	command := verb("allow TABLE [OP...]", `Set what the gateway's callers may do to a table whose migration has finished.

With fence: gateway, a table keeps the rights that the application had on the
source at finish. This replaces them. Name every op that is to be allowed, of
get, put, insert, update, add and delete, or name no op to allow nothing.`, func(ctx context.Context, s cli.Session) error {
		return cli.Command(ctx, s, api.Allow, request, "The gateways will allow those ops, and no others.")
	})
	command.Args = cobra.MinimumNArgs(1)
	command.PreRun = func(_ *cobra.Command, args []string) { request.Table, request.Ops = args[0], args[1:] }
	return command
}
