package main

import (
	"context"
	"os"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/role/cli"
)

func finishCommand() *cobra.Command {
	var request api.FinishRequest
	var dryRun, yes bool
	command := verb("finish", `End the migration for good, with the target live.

Replay to the source stops, so there is no rollback afterwards. Removes what
Tidemark made in both databases, except the fence that keeps the source closed,
the validators that checks and unique indexes need, which it names, the
gateway's locks on shards, and the documents that were kept or set aside.
Refuses over drift or a foreign write that has not been dismissed, over a halt
or a pause, and if one of its checks cannot be made. On a terminal it asks first.`, func(ctx context.Context, s cli.Session) error {
		if dryRun {
			return s.TryFinish(ctx, request)
		}
		if !yes && term.IsTerminal(int(os.Stdin.Fd())) && term.IsTerminal(int(os.Stderr.Fd())) {
			if err := s.ConfirmFinish(ctx, request, os.Stdin); err != nil {
				return err
			}
		}
		return s.Finish(ctx, request)
	})
	command.Flags().BoolVar(&dryRun, "dry-run", false, "make every check and say what would become final, and end nothing")
	command.Flags().BoolVarP(&yes, "yes", "y", false, "do not ask")
	command.Flags().BoolVar(&request.AcceptUnchecked, "accept-unchecked", false, "go ahead over the checks that cannot be made, as when the source is gone, and give up whatever only the source holds")
	return command
}
