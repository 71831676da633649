package main

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/role/cli"
)

func cutoverCommand() *cobra.Command {
	return switchVerb("cutover", &api.SwitchRequest{To: side.Target}, `Make the target live.

Refuses, with its reasons, unless lag is small and the proof is current and clean.
Writes pause briefly. From then on the target's writes are replayed to the source,
so rollback stays possible until finish.`)
}

func switchVerb(use string, request *api.SwitchRequest, help string) *cobra.Command {
	command := verb(use, help, func(ctx context.Context, s cli.Session) error { return s.Switch(ctx, *request) })
	command.Flags().BoolVar(&request.DryRun, "dry-run", false, "make every check and prepare the other side, and move no traffic")
	return command
}
