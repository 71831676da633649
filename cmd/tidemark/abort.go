package main

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/role/cli"
)

func abortCommand() *cobra.Command {
	var request api.AbortRequest
	command := verb("abort", `Give up the migration, with the source live.

After a cutover, roll back first. Removes what Tidemark made in both databases,
except the fence that keeps the target closed. It compares a small copy on MongoDB
with the source, keeps the rows that differ for tidemark kept to print, and drops it.
Any other copy stays under a new name, until you drop it. It refuses if the source
has lost data, until that loss is accepted by name.`, func(ctx context.Context, s cli.Session) error {
		report, err := api.Abort.Do(ctx, s.Control, request)
		if err != nil {
			return err
		}
		done := "Aborted. The source is live, and the target stays closed."
		if report.TargetLeft {
			done += " It could not be cleaned up; until the next start, the cluster does that if it comes back."
		}
		if report.CopyKept != "" {
			done += " Its copy is kept, since it may have rows that the source lacks: " + report.CopyKept + "."
		}
		return s.Done(done)
	})
	command.Flags().BoolVar(&request.WithoutTarget, "without-target", false, "end the migration even if the target cannot be cleaned up, as when it is gone for good")
	command.Flags().StringArrayVar(&request.AcceptLoss, "accept-loss", nil, "drop what may be the only copy of a table, or of the source, that has this `name`; may be repeated")
	return command
}
